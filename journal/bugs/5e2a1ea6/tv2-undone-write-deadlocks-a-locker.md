# TV2. An undone write deadlocks with the holder of LOCK TABLE

Status: partly fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
It came with [the fix of TP5](tp5-undone-write-holds-up-a-table.md). 5e2a1ea6 can give `40001` instead.

**Promise.** Few deadlocks come that PostgreSQL would not have.

**Steps.** A sets a savepoint, fails to insert row 1 as a duplicate, and returns to the savepoint. An undone UPDATE will do too. B locks the table in SHARE ROW EXCLUSIVE mode,
and updates all rows in its next message. A updates row 1. One of them gets `40P01`, every time. Both commit in PostgreSQL, and at fc9ab64e.

**Cause** (read). The return ends A's use of the table, but keeps its lock of the row. So B gets the table and waits for the row, and A then waits for the table.

**Fix.** A table stays in use if the transaction keeps the lock of one of its stored rows or index entries (`keepsRowsOf` in `sql/ordering/undo.go`).

**Cost.** LOCK TABLE waits for such a transaction, as it did before TP5's fix, and as it would not in PostgreSQL. A return looks at up to 1,000 keys of each index, and keeps the table if there are more.

**What is left.** An undone insert of a new key frees the table, and keeps that key's lock. If the locker inserts that very key, and the first writes the table again, one gets `40P01`.
To keep the table then would bring all of TP5 back. To give the lock up would only turn that into `40001`: the first has seen the key absent, so it comes before the locker,
and it writes after waiting for the table, so it comes after. PostgreSQL commits both because it forgets what an undone insert has shown.

An insert that has failed on a duplicate keeps that row's lock, and so holds up LOCK TABLE. It could give the lock up, and rely only on there being a row.
That was not tried, since the buffer cannot tell it from an undone `ON CONFLICT DO UPDATE`, whose client may have seen the whole row.

**Test.** `TestATableStaysInUseWhileAnUndoneWriteKeepsItsRow` in `server/node` fails without the fix. `TestALockerInsertsTheKeyOfAnUndoneInsert` is expected to fail.
Two cases of `TestAnUndoneWriteHoldsUpNoLockTable` asked for the table while a stored row stayed locked. They now fail on a new key.
Their first forms are in `TestAnUndoneDuplicateHoldsUpNoLockTable`, which is expected to fail.
