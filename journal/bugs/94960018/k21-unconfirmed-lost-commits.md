# K21. A consumer was not told of lost commits that it had not confirmed

Status: fixed. A review of the known bugs pointed it out. What is left of [KB15](../5e2a1ea6/kb15-consumer-is-not-told-of-lost-commits.md) needs whole machines to be put back, and has no fix.

**How it showed.** A consumer that names no position was sent a commit, and went away before it confirmed that. The data folder was put back. The consumer then went on with no error, and kept a row that the database had lost.

**Cause.** The memo outside the folder said only how far the consumer had confirmed. That was a choice, so that a reader which only looks at a slot would not get its consumer refused. But a refusal can be overridden, and a lost row cannot be seen.

**Fix** (`noteDelivery` in `sql/feed/memo.go`). Before a stream sends any part of a transaction, the memo says that it has.

**Cost.** A stream that sends transactions syncs its memo twice a second, where it did once, and a transaction may wait for one such sync. After folders are put back, a consumer without a position is also refused if another reader got the lost commits, or if it was sent only older ones again.

**Tests.** `TestAMachineTellsAConsumerOfLostCommitsThatItHasNotConfirmed` and `TestAConsumerThatWasSentNoLostCommitGoesOn` in `server/node`.
