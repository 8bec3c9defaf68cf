# Snapshots from past a split left the other half on one disk

Status: fixed.

**How it showed.** In the simulator, after a suspicion from reading. Two followers acknowledged a split, and died before
they heard that it had committed. The other two were behind. All four were then sent the left half by snapshot, and
dropped the rows of the right half, which only the leader had started. Its one disk was lost before it had sent those
again, and with it committed rows. The same happened if the left half had removed the two meanwhile, or been dropped.

**Cause.** A split counts as committed when a majority has it in their logs. But a replica could throw that entry away
without applying it.

**Fix.** A range remembers those that have split off until they have had a leader (`kv/replica/young.go`). Its snapshots
name them, and a receiver that has the split in its log applies that first. Until then the range removes no replica and
is not merged away. A replica that cannot apply its log does not acknowledge a split that has yet to commit.

**Test.** `TestASnapshotFromPastASplitKeepsTheOtherHalf`, `TestASplitOutlivesTheOnlyNodeThatAppliedIt` and
`TestARangeKeepsItsReplicasUntilItsOtherHalfHasStarted` in `sim`, and those of `young_test.go` in `kv/replica`, each with
a planted bug.

**Cost.** Protocol: a snapshot's state may have a list after it. Disk format 12: that list is stored beside the state,
from a split until the next checkpoint after the new range's election. An older binary refuses a folder that has one.
