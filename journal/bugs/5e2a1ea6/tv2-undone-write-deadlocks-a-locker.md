# TV2. An undone write deadlocks with the holder of LOCK TABLE

Status: open. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
It came with [the fix of TP5](tp5-undone-write-holds-up-a-table.md). 5e2a1ea6 can give `40001` instead.

**Promise.** Few deadlocks come that PostgreSQL would not have.

**Steps.** A sets a savepoint, fails to insert row 1 as a duplicate, and returns to the savepoint. An undone UPDATE will do too. B locks the table in SHARE ROW EXCLUSIVE mode,
and updates all rows in its next message. A updates row 1. One of them gets `40P01`, every time. Both commit in PostgreSQL, and at fc9ab64e.

**Cause** (read). The return ends A's use of the table, but keeps its lock of the row. So B gets the table and waits for the row, and A then waits for the table.

**Test.** There is none in the project yet.
