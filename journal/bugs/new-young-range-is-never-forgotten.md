# An idle range kept a removed node for ever after a split

Status: fixed.

**How it showed.** In simulator seed 205020215, a range split while it moved. It never dropped a learner on a node that had
been removed, and stayed degraded. A decommission would have waited for it until somebody wrote to it.

**Cause.** A range drops no replica until its new halves have had leaders, and a timer looks for that. Closing the range's
timestamp did the leader's work early, and cancelled that timer.

**Fix.** The timer stays while the range has young halves, or is stalled.

**Test.** `TestAnIdleRangeGoesOnLookingAtItsYoungHalf` in `kv/replica`. The seed passes.

**Cost.** None.
