# TV1. A poller that undoes its advisory lock misses rows

Status: partly fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
[The fix of SL9](sl9-poller-that-rolls-back-misses-rows.md) misses it, and 5e2a1ea6 has it too.

**Promise.** If a poller reads `last_value` under the writers' lock and then commits, no value up to that mark commits later.

**Steps.** A writer sends `pg_advisory_xact_lock(1)`, an INSERT with a serial id and a sum over 900,000 numbers as one string. Once `last_value` has risen, a poller
takes the same lock, and reads `last_value` and the table. The writer's row then commits below the mark, every time, in each of these forms. None misses it in PostgreSQL.

- The poller takes the lock after a savepoint, returns to that at its end, and commits. It may be sent whole or a statement at a time.
- The poller is sent whole, and ends with ROLLBACK.

**Cause** (read). The writer speculates, and has no real lock. `KeepAdvisory` gives the poller's lock up and leaves no key behind. And `tookMark` needs `locksRows`, which an advisory lock does not set.

**Test.** There is none in the project yet.

**Fix.** An advisory lock now counts as a row's does, so the form with ROLLBACK misses nothing. The form with a savepoint is open, and no fix has been tried:
`Txn.Unlock` removes the claim, so the commit leaves no mark for it.

**Test.** `TestAMarkHoldsThoughItsAdvisoryLockIsUndone` in `server/node` demands the first, and expects the second to fail.
