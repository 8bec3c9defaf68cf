# U1. SKIP LOCKED gave far regions no job

Status: fixed for `FOR UPDATE` over one table, before the transaction's first write.

**How it showed.** With workers in five regions, four did no job until the nearest stopped.

**Cause.** Each trip tried only the next `LIMIT` rows of an old list, and near workers had taken those.

**Fix.** The leaseholder locks the first free one of many candidates. [The design](../queues.md) has the figures, the costs
and the wrong guesses.

**Test.** `TestAFarWorkerOfAQueueDoesNotStarve` and its neighbours in `sql/queue_test.go`, `TestWorkersOnAllNodesDoEachJobOnce`,
and `TestRowsAreChosenAmidFaults` in the simulator.
