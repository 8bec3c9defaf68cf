# TV1. A poller that undoes its advisory lock misses rows

Status: fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
[The fix of SL9](sl9-poller-that-rolls-back-misses-rows.md) misses it, and 5e2a1ea6 has it too.

**Promise.** If a poller reads `last_value` under the writers' lock and then commits, no value up to that mark commits later.

**Steps.** A writer sends `pg_advisory_xact_lock(1)`, an INSERT with a serial id and a sum over 900,000 numbers as one string. Once `last_value` has risen, a poller
takes the same lock, and reads `last_value` and the table. The writer's row then commits below the mark, every time, in each of these forms. None misses it in PostgreSQL.

- The poller takes the lock after a savepoint, returns to that at its end, and commits. It may be sent whole or a statement at a time.
- The poller is sent whole, and ends with ROLLBACK.

**Cause** (read). The writer speculates, and has no real lock. `KeepAdvisory` gives the poller's lock up and leaves no key behind. And `tookMark` needs `locksRows`, which an advisory lock does not set.

**A first fix.** An advisory lock now counts as a row's does, so the form with ROLLBACK misses nothing. That left the savepoint, as `Txn.Unlock` removes the claim.

**Fix.** The commit is too late for the place key, since the writer could commit as soon as the lock has gone. So `KeepAdvisory` first has the places written for the locks
under which a mark was taken (`sql/ordering/marks.go`). If that fails, or a lock was lost and used by another, the commit gets `40001`.

**The same mistake** was in four more places, and each missed a row in the test.

- A `READ ONLY` transaction's lock is held by a transaction apart, which left nothing behind at a ROLLBACK.
- A procedure's ROLLBACK did not count as a client's.
- A failed statement forgot the row locks that it had drawn under, although its error may have shown its mark.
- A ROLLBACK left nothing if the last statement had failed, even after a return to a savepoint.

A statement that started again also kept its advisory lock without the claim. That was read, and has no test.
`pg_advisory_unlock` was right already, since it deletes a token that the writer has looked at.

**Test.** `TestAMarkHoldsThoughItsLockIsGivenUpEarly` in `server/node`. Eleven of its 13 forms fail without the fix.

**Cost.** A return to a savepoint takes a commit and one more trip, if it releases a lock under which the transaction has drawn or read the clock.
In an outage it may wait for 15 s, even past `statement_timeout`. A transfer that draws an id stores one more integer.

**On three nodes,** with a poller and a writer at each for 50 s, seven forms missed a row in 185 of 1,351 polls before the fix, and in none of 1,339 after it. No poller and no writer got an error after it.
