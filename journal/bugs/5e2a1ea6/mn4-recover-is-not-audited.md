# MN4. `recover` left no audit entry on a node that was still starting

Status: fixed. Found by an independent test of the manual.

**How it showed.** Neither the table nor the node's log said who had accepted the loss of data.

**Cause.** A node that has had no majority has no catalog, and took the log to be off.

**Fix.** Such a node writes each command to its own log, and keeps up to 1,024 entries until it has read the catalog.

**Test.** `TestACommandBeforeTheCatalogIsReadIsAudited` failed without the fix.

**Cost.** The node's own log has those lines even if the audit log is off, and twice if it is on.

**The same mistake elsewhere.** Refusals of commands take the same path.
