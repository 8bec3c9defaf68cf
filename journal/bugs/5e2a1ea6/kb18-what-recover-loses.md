# KB18. `recover` loses the commits that no survivor has

Status: a limit, which [the guarantees](../../../docs/guarantees.md#what-recover-can-lose) state. No fix is possible. An independent review of the known bugs listed it, and could not reproduce it.

**How it shows.** On real processes, two of five nodes were killed, and the other three acknowledged a row. One of those was then
lost, and the disks of two were put back to earlier images. The four waited. After `recover --accept-data-loss` the row was gone.

**Cause.** No disk within reach had the row, so no rule could have brought it back. Nor can one undo the other half of a transfer:
a range that has applied its half has the same bits whether or not the missing node has the only copy of the rest.

**How far it goes.** It takes three of a range's five disks, each gone or old, which is more than promise 1 covers. A commit is on
three disks, and after `recover` a replica still hears from every survivor, and elects no log that is shorter than the best. So
nothing is lost if `recover` only ends [a wait after reboots](../k33-three-replicas-gone-or-rebooted.md) with three sound disks up.

**A second bug, which is fixed.** The first test started the missing node again, against the manual's advice. In one seed of 30 its
replica then differed from the others. It had applied the lost entries, and Raft takes a committed index for the same in every log.
Now a range that has done without a voter leaps to a far higher term. A node that is sent an entry of such a term, at an index that
it has applied, removes itself from the cluster, and its folder stays as it is (`repair.Shard.Contradicts`). We first removed the missing
nodes at once. But one that has nothing lost can rejoin today, and `TestReplicasInDoubtSayWhomTheyWaitFor` demands that.
`TestANodeThatHasAppliedWhatAnOverrideGaveUpLeaves` fails without the fix.

**Test.** `TestAnOverrideLosesACommitThatNoSurvivorHas` in `sim` shows the loss. `TestAnOverrideLosesNothingWhileThreeDisksAreSound`
cuts the power under load, while only three disks have the last commits, and takes two of those away. It checks the whole history.

**A third, also fixed.** An independent reading found that `Contradicts` looked only at appends. If the log has been cut, the missing node is sent
a snapshot, which is laid over the rows that it has, so the lost ones stayed. A snapshot from after the leap now removes a node that has applied
as far or further. One from further on cannot tell, so it replaces all the replica's rows. `TestASnapshotLeavesNoRowThatAnOverrideGaveUp` found replicas that differed without the fix.
