# K33, K35, KB31. Three replicas that are each gone or just rebooted wait for an operator

Status: open.

**How it showed.** All five machines reboot, and one comes back with an empty disk, or not at all. The four wait for it,
and it cannot be replaced without them (also listed as KB30). Time waits in the same way if a seat's last or new holder is dead and two more
die during its move (K35).

**Cause.** A commit may be on just the missing disk and two of the rebooted ones. If those two are old copies and the
missing one is only unmounted, every assumption holds, and the four have what they would have without that commit.

**Fix.** None is possible while any two disks may be old, and an empty one may be merely unmounted:
[the proof](../two-lost-disks.md#what-cannot-be-narrowed). To go on by itself would trade a wait for a lost commit, as
[was seen](r8-replaced-disk-and-two-reboots.md) with a node that had been removed too soon. In K35 three of the nodes that
may have given out the latest time are silent. The others cannot know how far it got, or that it has stopped.
[An attempt to let a node tell that its disk is current](../telling-a-current-disk.md) ended the waits, and lost a commit.

**Test.** `TestABlackoutWithOneEmptyDiskNeedsNoOperator` in `sim` is expected to fail. So is
`TestADeadRegionAndTwoRebootsNeedNoOperator`, in which a region dies and two other machines then reboot (KB31),
and `TestABlackoutWithOneDeadNodeNeedsNoOperator` (KB30).

**Cost.** None.

**Known issue.** If three of a range's replicas are each gone or just rebooted, and one stays gone, the range waits for
`regionfast recover`. So does the whole cluster after a blackout from which one node comes back empty, or not at all.
A node's folder that a disk has been mounted over counts as gone, until that is unmounted. A long `regionfast verify --scenario rare`
can run into that, and then calls promise 1 broken because it cannot read the rows.
