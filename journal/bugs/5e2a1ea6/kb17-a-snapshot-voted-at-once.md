# KB17. A machine that was put back to a snapshot voted at once

Status: fixed, wherever another node can know of it. Found by an independent run of the known bugs on the real programs.

**How it showed.** Two nodes were down, and three acknowledged a row. One of the three was put back with its memory. With
the two that had been down it elected a leader, and the row was gone for good.

**Cause.** The stamp page vouches for the folder, and a snapshot of the whole machine puts back both.

**Fix.** A node counts *beats* beside its stamp page, and sends them with its pings (`disk/syncstamp/beats.go`). Each peer
keeps the last one beside its own page, and repeats it in every handshake. A node that is told of a beat that it has not
reached closes its connections before a message has passed, and starts again in recovery. A peer that has forgotten has
rebooted, so it is in recovery itself. A running machine that is resumed has lost its connections, and meets the same handshake.

The first plan was to take a higher boot at every start. That sees only a snapshot from before the node's last start, and
it would add a round trip and a sync to every restart. A count of syncs in place of beats misses a snapshot of an idle node.

**What is left.** If neither of the other two has heard from the node since its snapshot, nothing is noticed. The three then
hold, bit for bit, what they would hold if that node had only stood still and the rest had been destroyed. A range must
survive the loss of two replicas, so they must serve. A peer hears a beat with each ping, so a snapshot from the last
half second or so before that peer stopped is as good as unheard. [The guarantees](../../../docs/guarantees.md) state that.

To check that, take any design that outlives a pause of a machine and the loss of two others. Nodes A and B are cut off from C, D and E.

1. C is paused. D and E are destroyed. C goes on, and reaches A and B. The three must serve.
2. A snapshot is taken of C at that same instant. C, D and E commit a row, as they must. D and E are cut off, C is resumed from
   the snapshot, and reaches A and B.

A, B and C have the same memory, disks and messages in both runs, so they serve in the second too, without the row. A jump of
the wall clock comes in both. Only the hypervisor knows the difference. Some show it in a generation id, which we had no means to test.

**Test.** `TestAMachineThatIsPutBackWithItsMemoryDoesNotVote` in `server/node`, which fails without the fix, and
`beats_test.go`. No real virtual machine was resumed: the test of a running node overwrites its page.
`TestASnapshotThatNoSurvivorCanKnowOfServesItsOldRows` shows what is left, which is [a limit](../../../docs/guarantees.md#disks-that-go-back).

**Cost.** Nine bytes in a ping, and 32 KiB more in the stamp page's file. The file of an older release still vouches.
