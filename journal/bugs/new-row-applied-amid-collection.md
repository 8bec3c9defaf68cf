# A deleted row could come back on a replica that caught up while it collected

Status: fixed.

**How it showed.** It was found by reading, and reproduced in the store alone. No run of a cluster has met it.

1. A row is written twice, and then deleted. One replica is cut off before all three, for longer than the retention.
2. It is sent part of a snapshot, from a replica that has collected the first version. The snapshot breaks off.
3. Its own collection finds the second version and the deletion. Both are old enough to go.
4. Before they are removed, another leader catches it up from its log, and it applies all three versions.
5. Collection removes the two that it saw. The first version is now that replica's newest.

A restart can stand in for the snapshot, if the first version was collected before its entry was checkpointed. But collection
begins no sooner than the retention after a restart, so the replica must then also have been cut off or stalled for that long.
Either way step 4 must fall within one step of a pass, which takes milliseconds.

**Cause.** `Collect` was safe beside writes only if none was below its threshold. Nothing saw to that: a node takes the threshold
from the time, however far behind its replicas are.

**Fix.** The store notes the oldest version that is written during a step. If that is below the threshold, the step is done again,
and leaves the deletions (`disk/mvcc/collect.go`). No write can come between that check and the removal.

**Test.** `TestARowThatIsAppliedDuringCollectionStaysDeleted` in `disk/mvcc`. The simulator cannot show it, as nothing runs there
during a step.

**Cost.** A batch of rows takes a shared lock, and waits while a step's removals are committed. That was not measured. While a replica
catches up from beyond the retention, some steps on its node are done twice, and their deletions stay until a later pass.
