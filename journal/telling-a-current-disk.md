# Can a rebooted node tell that its disk is current?

Status: tried, and not kept.

**Problem.** Four sound nodes [wait for an operator](bugs/k33-three-replicas-gone-or-rebooted.md) if the fifth is dead and two or
more of them have rebooted. [The proof that they must](two-lost-disks.md#what-cannot-be-narrowed) assumes that a rebooted node
cannot tell its disk from an older copy.

**What was built.** A copy of a folder has new inodes. So at each start a node noted, in its log, the inode number and the birth time
that `statx` gives for the log's folder. If they were unchanged after a reboot, it skipped recovery. That took eight lines in
`node.open`. Each row is one run on five real processes.

| Faults | As it is | Trusting the inode |
| --- | --- | --- |
| All reboot, and one stays dead | No write | Writes go on |
| One dies, and two others reboot | No write | Writes go on |
| Three acknowledge a row, and two of their ext4 disks are put back to earlier images. All reboot, the third of those late. | The four wait, and the row is kept | The four serve without the row, and it stays lost when the fifth is back |

A snapshot of a volume keeps the inodes, and is the usual way in which a disk comes to be old. So that was not kept.

**What else was weighed,** by argument only.

| Option | Trouble |
| --- | --- |
| Keep the sync stamp on a second disk | An image of the machine puts both back, which is safe today. Each commit would wait for a second sync. |
| Keep it in a TPM's counter | The counter must rise with every sync before that is acknowledged, and a TPM is far too slow. Raised only at a clean stop, it does nothing for a blackout. A virtual TPM is put back with its machine. We had none to try. |
| Ask the two nodes that stayed up | For all they know, the other three were only cut off, and went on committing. |
| Have the four take the dead node's vote away | Its return would then need three of the four. If two of those are lost first, three sound nodes wait, which serve today. |

The last row is general. Any three sound replicas must be able to commit with no word to the other two. If two of the three may then
be put back without trace, the four that remain cannot serve. Only storage that cannot be put back would break that.

**A small cluster and a silent address.** Two nodes likewise [wait for an address in `--join`](bugs/5e2a1ea6/kb40-silent-address-stops-a-small-cluster.md)
that has never answered. We let them skip that wait after a mere restart, when the stamp page vouches for the folder.
`TestTheLoneFoundersFormerMachineWaitsForItsSeeds` and `TestTwoFormerMachinesOfASmallClusterWaitForTheirSeeds` then failed: the
nodes may have moved to other machines, and the cluster may have grown there. A restart that is quicker than any such move
would be safe only if the machine's clock had not stopped, which we no longer assume.

**The choice.** The waits stay. An operator who knows that no disk was put back can end the first with `recover`, and
[then loses nothing](bugs/5e2a1ea6/kb18-what-recover-loses.md).
