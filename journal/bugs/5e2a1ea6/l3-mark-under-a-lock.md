# L3. A row committed below a mark that was taken under its writer's lock

Status: fixed. An independent test of transactions found it.

**How it showed.** Whole writers and a poller all took one row `FOR UPDATE`. The poller read `last_value`, or the clock, as its mark.
A row below that mark committed after the poller had gone.

**Cause.** A speculative writer has no real lock, and is refused only for the row's place key. A transaction that wrote nothing left
that key alone, on the ground that nobody could tell when it had committed. Its own client can.

**Fix.** Reading a sequence's position and `setval` now count as reading the clock does. A transaction that has done any of those
under a lock, or has drawn, and writes nothing, has the place keys written apart before its locks go (`kv/txn/afterlock.go`). So its
reads need not hold at a commit. That happens after a ROLLBACK too, in the background. A speculative one writes the keys itself.

**Test.** `TestNoRowCommitsBehindAMarkThatWasTakenUnderItsLock` in `server/node`. All five forms fail without the fix.

**Cost.** Such a transaction's COMMIT takes a round, where it took none, and its locks last that much longer.

**A later fix.** This one missed [a poller that is sent whole and ends with ROLLBACK](sl9-poller-that-rolls-back-misses-rows.md).
