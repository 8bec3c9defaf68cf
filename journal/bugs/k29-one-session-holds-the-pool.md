# K29. One session could hold all the memory for statements, and the catalog was not counted

Status: fixed.

**How it showed.** An idle transaction of a role with no privileges kept cursors that filled the sessions' half of
`--memory`. Others' statements that needed over 256 KiB then failed with `53200`. And a superuser, or a routine of one,
could grow the catalog without limit, although every node must hold all of it in order to start.

**Cause.** The pool was first come, first served, and nothing measured the catalog.

**Fix.** A statement that finds no room stops the largest sessions of a role that holds over twice what its own would,
or one session of its own role that holds over half the pool: see `sql/reclaim.go`. Fixed shares were rejected, as they
would refuse a large statement on a node with room for it. A statement that takes the stored catalog beyond 1/32 of
`--memory` (at least 16 MiB) fails with `53200`, but for REVOKE and ALTER ROLE.

**Test.** `TestOneSessionCannotTakeAllTheMemoryForStatements`, `TestOneRoleCannotTakeAllTheMemoryForStatements` and
`TestTheCatalogCannotOutgrowTheNodesMemory` in `sql`.

**Cost.** A session with most of the pool can now be stopped for a smaller one. A statement may wait 3 s for that.
An ordinary role cannot stop a superuser, so it still gets `53200` beside one that holds everything.
