# KB15. A consumer that names no position is not told of lost commits

Status: open. No fix is possible if whole machines are put back. An independent test of the known issues confirmed it.

**How it showed.** A lone node's folder was put back to an earlier copy. `pg_recvlogical` started again with no error, and
kept a row that the database had lost. Drop the slots when you put folders back.

**Cause** (read). The slot goes back with the folder, and such a consumer brings no position to compare with it. PostgreSQL's slot is in its folder too.

**Why no fix is possible.** Take two stories. In one, the power fails when the disks are in some state. In the other, that state is kept as a
snapshot, the cluster goes on, and the snapshot is put back before a reboot. The disks, and the consumer's request, are then the same bit for bit.
The manual promises that the consumer goes on in the first story, so it must in the second.

A node could notice that its files were copied, from their inodes and times of birth. We did not build that. It misses snapshots of disks,
and it would stop the consumers of a folder that has only been moved, which work today.

**Test.** `TestAConsumerThatNamesNoPositionIsToldOfLostCommits` in `server/node` is expected to fail.

**A second reading** found that the argument does not cover a folder that is put back alone. A position that is kept outside
the folder, as [the list of peers](kb69-a-founders-copy-serves-alone.md) is, would tell. That is left to try.
