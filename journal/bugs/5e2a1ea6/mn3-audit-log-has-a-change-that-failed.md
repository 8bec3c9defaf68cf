# MN3. The audit log showed a change as made that failed after a takeover

Status: fixed. Found by an independent test of the manual.

**How it showed.** A node was killed during ADD CONSTRAINT. Another removed the constraint, and no entry said so.

**Cause.** Only the client's session wrote the second entry.

**Fix.** The node that takes over commits an entry with the removal. It names the table, but no role, since that is not stored.

**Test.** `TestAChangeThatFailsAfterATakeoverIsAudited` failed without the fix.

**Cost.** None.

**The same mistake elsewhere.** A change that ends in `40003` is taken over in the same way. A session's own second entry still
goes through the queue, so after a kill it may be only in the node's log.
