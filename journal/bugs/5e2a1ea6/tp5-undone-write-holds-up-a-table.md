# TP5. LOCK TABLE waits for a write that ROLLBACK TO has undone

Status: fixed. An independent test of the fixes of locks, sequences and queries found it. It came with [the fix of KB24](kb24-locks-keep-too-few-out.md).

**Promise.** Locks keep out those that they keep out in PostgreSQL. `ROLLBACK TO` is said to keep only the locks of rows.

**Steps.** A transaction inserts a row after a savepoint, rolls back to that, and stays open. Another asks for the table in SHARE mode. It waits until the first ends,
and payments to any row of the table wait behind it. Nobody waits for the first in PostgreSQL, or in 5e2a1ea6.

**Cause** (read). A return to a savepoint leaves `users.arrivals` as it is.

**Fix.** A return to a savepoint, an error after one, and a routine's exception handler end the uses of tables that have begun since (`sql/ordering/undo.go`).
That covers the gates too. Or else the locker would wait for the share of a closed one, and its closing would fail the other's commit.
A table [stays in use](tv2-undone-write-deadlocks-a-locker.md) if one of its stored rows stays locked.

**Cost.** Each statement notes four more numbers.

**Test.** `TestAnUndoneWriteHoldsUpNoLockTable` and `TestAWriteBeforeOrAfterAnUndoneOneHoldsUpLockTable` in `server/node`.
