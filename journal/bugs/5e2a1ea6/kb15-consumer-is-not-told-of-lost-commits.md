# KB15. A consumer that names no position is not told of lost commits

Status: fixed where only the folders are put back. No fix is possible if whole machines are put back, which is [a limit](../../../docs/guarantees.md#disks-that-go-back). An independent test of the known issues confirmed it.

**How it showed.** A lone node's folder was put back to an earlier copy. `pg_recvlogical` started again with no error, and
kept a row that the database had lost. Drop the slots when you put folders back.

**Cause** (read). The slot goes back with the folder, and such a consumer brings no position to compare with it. PostgreSQL's slot is in its folder too.

**Why no fix is possible.** Take two stories. In one, the power fails when the disks are in some state. In the other, that state is kept as a
snapshot, the cluster goes on, and the snapshot is put back before a reboot. The disks, and the consumer's request, are then the same bit for bit.
The manual promises that the consumer goes on in the first story, so it must in the second.

A node could notice that its files were copied, from their inodes and times of birth. We did not build that. It misses snapshots of disks,
and it would stop the consumers of a folder that has only been moved, which work today.

**Test.** `TestAConsumerThatNamesNoPositionGoesOnAfterWholeMachinesArePutBack` in `server/node` shows the limit.

**A second reading** found that the argument does not cover a folder that is put back alone. A position that is kept outside
the folder, as [the list of peers](kb69-a-founders-copy-serves-alone.md) is, would tell.

**Fix** (`sql/feed/memo.go`). A slot draws an id for each *era*, which is its use between two cold starts. Before a stream sends anything, its
node notes the era, how far it may send and how far the consumer has confirmed, in a file beside its list of peers. What such a memo has and the
slot lacks is a *gap*. A node reports its gaps to the slots when it starts, so the consumer may come back to any node. If it comes before
that node is up, its stream ends once the gap is reported. A reader that names no position gets `55000` if a transaction of a gap was confirmed.

`TestAMachineTellsAConsumerWithoutAPositionOfLostCommits` in `server/node` shows it. The test above keeps no memo, as if the whole machine were put back.

A reader that was sent lost commits, and had confirmed none, [is now told too](../94960018/k21-unconfirmed-lost-commits.md).

**Cost.** Each stream syncs a small file once a second, and each slot's name leaves one such file behind. A consumer that had only
confirmed old transactions since the copy is refused too, although it has lost none.
