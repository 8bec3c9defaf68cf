# DA9. A poller took a mark under a lost lock

Status: fixed for `last_value` and the clock, and in part for `nextval`. It was [a known limit](../5e2a1ea6/sl9-poller-that-rolls-back-misses-rows.md), and an independent test of such limits showed it on real processes.

**How it showed.** The lock's leaseholder was killed, and a writer took the lock and drew an id. The poller read `last_value` and rolled back, with no error. The row then committed below its mark.

**Cause.** Only a COMMIT confirmed the locks. We had argued that a ROLLBACK reports no error, and overlooked that the statement which reads the mark can.

**Fix.** That statement confirms them (`confirmMark` in `kv/txn/marks.go`). This alone is not enough. A speculative writer that has drawn earlier is refused only by the place key, which a ROLLBACK wrote in the background,
and a failover before then let that writer in. So the statement first writes the place keys. It then counts its reading of the clock as made after those, or they would refuse its own commit.

**Cost.** Each read of a sequence's position under a lock takes a round and a trip more.

**Marks from `nextval` and the clock.** These were left at first, since every payment draws or reads the clock under its lock. But a payment mostly does so in or after a write, or under a key, or is sent whole.
So `confirmDrawnMark` confirms the mark at the end of any other statement. An ORM that locks a row and then sends `SELECT nextval` before its first write pays a trip for that, and `SELECT clock_timestamp()` costs a round too.

**What is left.** A transaction that has itself drawn under the lock only confirms it, since the place keys would refuse its own values. So a failover between its mark and its ROLLBACK can let a speculative writer in.
`TestADrawnMarkHoldsThroughAFailoverBeforeItsRollback` in `sim` is expected to fail. A poller that is sent whole, has written, or has `order_open_draws` off must still commit such a mark.

**Test.** `TestAPollerThatHasLostItsLockIsGivenNoMark` in `server/node` takes the lock away with a migration, and fails without the fix, as does its twin for `nextval` and the clock. `TestAMarkFailsIfItsLockHasGoneWithItsLeaseholder` and
`TestAMarkHoldsThroughAFailoverBeforeItsRollback` in `sim` each catch a planted bug.
