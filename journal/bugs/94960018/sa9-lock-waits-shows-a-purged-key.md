# SA9: views showed the key of a row that was deleted before the grant

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** `regionfast.lock_waits` showed a purged card's number to a role that was granted SELECT afterwards. The bounds in `regionfast.ranges` did the same.

**Cause.** Both keep keys for longer than their rows, and judged them by today's rights.

**Fix.** A wait notes the catalog's version, and `access.SeesOldKeys` shows its key only if nothing that the role's rights rest on is newer. A range does not know when its bound was chosen. So a role that does not own the table sees a bound only while a row has that key.

**Cost.** Any later change of the table, the role or its groups hides the keys of earlier waits from that role. An exact list of each wait's readers would have grown with the number of roles. A reader of `regionfast.ranges` that is not the owner makes one stale read of the bounds, of at most a second, and no longer sees bounds that lie between rows.

**Tests.** `TestAViewShowsNoKeyThatWasGoneBeforeTheGrant`.

**A new owner.** At first a role that was made a table's owner saw all its bounds, however old. A table now notes that it has been `HandedOver`, and its owner then sees only the bounds that have rows.
A change of owner under an earlier release left no note. `TestANewOwnerSeesNoBoundWhoseRowWasGoneBefore` in `sql/session` shows the fix.
