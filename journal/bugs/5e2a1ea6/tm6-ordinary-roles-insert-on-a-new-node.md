# TM6. In a new node's first seconds, an ordinary role's large INSERT still fails

Status: fixed. An independent test of the fixes of REINDEX, policies and upgrades found it. [The fix of TK10](tk10-ordinary-roles-insert-is-limited.md) misses it.

**Promise.** `INSERT ... SELECT` may have any size if its table was created or truncated in the transaction.

**Steps.** Start a new node with `--memory 384MiB`. At once, have a role that is no superuser send BEGIN, CREATE TABLE and an `INSERT ... SELECT` of 240 MB.
It failed with `53200` after two seconds, in every run. Its second try commits. So does the first if the node is 12 s old, or if a superuser sends it.

**Cause.** It has not been found. A restarted node was not tried.

**Fix.** Until a node has first looked at the slots, it takes every table for one that a feed may send, and an INSERT into
such a table never becomes a load. It now looks before it decides.

**Test.** `TestAnOrdinaryRolesInsertIntoItsNewTableIsALoad` fails without the fix.
