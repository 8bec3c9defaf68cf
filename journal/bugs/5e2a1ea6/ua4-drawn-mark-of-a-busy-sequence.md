# UA4. A poller that draws its mark from a busy sequence, and undoes its lock, misses rows

Status: open. An independent test of the late fixes of statements and locks found it, on three nodes with no fault.
[The fix of TV1](tv1-advisory-poller-misses-rows.md) leaves it, and 5e2a1ea6 has it too.

**Promise.** Transactions that call `nextval` after taking one lock commit in the order of their values, so a poller misses none.

**Steps.** Eight clients on two nodes call `nextval` of a table's sequence every few milliseconds, which makes it busy. Two writers send `pg_advisory_xact_lock(1)`, an INSERT and a sum over 100,000 numbers as one string.
A poller on the third node sends `BEGIN; SAVEPOINT s`, the same lock, `nextval` and `ROLLBACK TO s; COMMIT` as one string, and then counts the rows up to its value.
A lower id committed later after 49 of 667 polls, and after 193 of 951. None did without the savepoint, or in PostgreSQL.
A poller that is sent whole and ends with ROLLBACK misses rows too, and so does a procedure's ROLLBACK. Marks from `last_value` or the clock held.

**Cause.** A busy sequence's value lies ahead of the clock. `commitWithoutWrites` waits for that time before it writes the place keys, and `Txn.LeavePlaces` does not.
A trial build that called `outwaitDraws` there first missed no row in 1,767 polls. `releaseAfterLeaving` has no such wait either, which was only read.
