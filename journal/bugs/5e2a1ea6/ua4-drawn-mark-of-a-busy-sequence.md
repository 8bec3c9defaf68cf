# UA4. A poller that draws its mark from a busy sequence, and undoes its lock, misses rows

Status: fixed. An independent test of the late fixes of statements and locks found it, on three nodes with no fault.
[The fix of TV1](tv1-advisory-poller-misses-rows.md) leaves it, and 5e2a1ea6 has it too.

**Promise.** Transactions that call `nextval` after taking one lock commit in the order of their values, so a poller misses none.

**Steps.** Eight clients on two nodes call `nextval` of a table's sequence every few milliseconds, which makes it busy. Two writers send `pg_advisory_xact_lock(1)`, an INSERT and a sum over 100,000 numbers as one string.
A poller on the third node sends `BEGIN; SAVEPOINT s`, the same lock, `nextval` and `ROLLBACK TO s; COMMIT` as one string, and then counts the rows up to its value.
A lower id committed later after 49 of 667 polls, and after 193 of 951. None did without the savepoint, or in PostgreSQL.
A poller that is sent whole and ends with ROLLBACK misses rows too, and so does a procedure's ROLLBACK. Marks from `last_value` or the clock held.

**Cause.** A busy sequence's value lies ahead of the clock. `commitWithoutWrites` waits for that time before it writes the place keys, and `Txn.LeavePlaces` does not.
A trial build that called `outwaitDraws` there first missed no row in 1,767 polls. `releaseAfterLeaving` has no such wait either, which was only read.

**Fix.** `Txn.LeavePlaces` first waits until the transaction's values are past. It is called first, also if the lock is that of `LOCK TABLE` or is held by a transaction apart.
A poller's ROLLBACK waits likewise, in `keepMarks`. On three nodes, forms with a savepoint, with ROLLBACK, and with `LOCK TABLE` and ROLLBACK missed no row in 2,637 polls.

**A failed attempt.** The ROLLBACK's wait was first in `releaseAfterLeaving`. But by then the transaction has ended, and a leaseholder that asks about it drops the lock. A simulated mark 2 s ahead showed that.

**Cost.** Such a poller keeps its lock until its value's time, as one that commits does. It is not on a plain transfer's path.

**Tests.** `TestAPollersLockLastsUntilItsMarkIsPast` in `sim` and `TestAPollerRollsBackOnlyOnceItsMarkIsPast` in `sql` fail without the fix.

**Not tried.** A poller that draws its mark under a session's advisory lock, and calls `pg_advisory_unlock` in the same string.
