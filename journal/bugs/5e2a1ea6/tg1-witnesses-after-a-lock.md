# TG1, TG2. The witnesses missed a stop during a lock's wait, and held three nodes up when one left

Status: fixed.

**Found by** an independent test of [the witnesses](../../stopped-clocks.md), on real processes.

| | TG1 | TG2 |
| --- | --- | --- |
| How it showed | A poller waited `FOR UPDATE`, and its machine stopped for 0.4 s. It then missed the row that the lock's holder had committed. | One node of three was drained and stopped. All reads and writes on the others waited for 1.9 s, which they had not in 5e2a1ea6. |
| Cause | The snapshot after a lock went by the witnesses of the transaction's start. | The others waited out the time that they had lent it. |
| Fix | It goes by witnesses that were asked after the lock. | A node that exits gives its time up, and says so (`clock/farewell.go`). |
| Test in `sim`, seen to fail without the fix | `TestAPollerThatStopsWhileItWaitsForALockSeesItsHoldersCommit` | `TestOneOfThreeNodesThatEndsInGoodOrderHoldsNobodyUp` |
| Cost | One more trip to the witnesses, for a read that follows a lock and precedes any write. | An exit takes 20 ms longer. A kill still holds three nodes up for 2 s. |
