# Backups from a store that forgets after five minutes

Status: in use. This entry dates from ed4b558.

**Problem.** Old versions and deletion markers are collected after five minutes. A backup may take hours, and an incremental one
comes a day after its parent.

| For an incremental backup | Reads | Cost between backups | Wrong if |
| --- | --- | --- | --- |
| Ask ranges for versions newer than the parent | what changed | a day of versions, on rows that change thousands of times a second | a marker was collected |
| Keep only deletion markers until the next backup | all keys | a promise that every node, snapshot and restart must keep | one of them does not; or a table is discarded, which leaves no markers |
| Read everything, and compare with the parent's files | everything, and the parent | none | never |

These were reasoned, not measured.

**The choice.** At first the last, which saves space and no time. It is now only the fallback: see
[point-in-time recovery](point-in-time.md).

A running backup holds its timestamp by a row that it renews and that every node polls. Nothing rests on that: a range refuses a read
below what it may have collected. A node keeps that threshold on its disk.

**Wrong guesses.** A read at a timestamp is not enough: DROP discards a span with all its versions, and an older read then finds nothing
and no error. So a backup ends by comparing the catalog with that of its own moment. And a restore that writes the catalog last is not
enough: a table made in the meantime would get a restored table's keys, so schema changes are refused until it is done.

**What gocloud.dev costs.** Its S3 driver brings 99 packages of Amazon's, 64 of gRPC and 40 of OpenTelemetry. Compiling them took
60 s of CPU, once, on a busy machine. The binary went from 50 to 75 MB, all of backup's code and a few other commits included.

**The hold, tried.** On one node whose rows were all overwritten five times, a backup slowed to 6 min 35 s restored to the rows of its
first moment. Beside it, a node without a backup refused a transaction of 6 min 10 s as too old, and one with `version_retention = '1h'` did not.

## In parallel, and behind live traffic

**Problem.** At first all rows passed through one node and the command, which needs no shared folder and no credentials on nodes, but is far short of what 30 TB needs.
Its pace was a fixed rest after each page. It had been tried on 13 MiB.

**The choice.** One worker, which runs either in the command or (`--direct`) in every node. A request for work ends after ten seconds and says what is left, so nodes keep no state and
any node can repeat it. The node at `--host` passes requests on, since an operator may reach only that one. A restore first cuts ranges where the old cluster had them.
Each node paces its own reading (package `pace`) by how long work waits for a core, in its shards and on its links: 30% slower when the mean is over 2 ms, else 15% faster, four times a second.
Catch-up's flows were not reused: they put up with 10 ms at the least of their probes, which suits one link, and a commit meets about ten of a node's queues.

Five nodes on one machine of 8 cores, with TLS; [the first version's results](results/first-version.md#tls-backups-and-the-console) have the command.

| Design | Data, and transfers/s | A backup took | p99 without, and with, ms |
| --- | --- | --- | --- |
| One node, fixed rests (21099ce); one run | 5 million small rows, 1,000 | 8 to 11 s | 159, 159 |
| | the same, 2,000 | 16 and 21 s | 167, 187 |
| Every node, paced by queues, whole files at once (df602ff); one run | the same, 1,000 | 5 to 9 s | 158, 159 |
| | the same, 2,000 | 8 and 12 s | 160, 163 |
| The same (7cf4a06); nine steps in three runs | 1.4 to 1.9 GiB, 1,000 | 28 to 43 s | 159 when calm; 170, 171, 208, 217, 240, 260, 302, 330, 334 |
| Compressed in blocks of 128 KiB, from pages of that size (05d69d8), on a quiet host | 1.9 GiB, 1,000 | 18 s | 157, 160 |
| The same, while the host took up to half of the cores; five steps | | 39 to 173 s | 159 to 371; 170, 171, 184, 206, 285 |

**Does the pace matter?** One cluster at 2,000/s with 2 million accounts (6867fc4), in steps of 12 s, taking turns with the rests switched off. Paced, p99 went from 160 to 158 ms
and from 172 to 165; the second of those backups met a busy host and took 41 s instead of 6. Unpaced, it went from 160 to 168 and from 157 to 192, with backups of 4 to 6 s.

**What failed.** Small rows hid the trouble. With large ones the median hardly moved, while local reads stalled for 100 to 500 ms at a time. Only reading was paced: a node's eight workers, fed in turn,
filled their files together, and then encoded, compressed and summed 8 MiB each on four processors, leaving some 400 MB of garbage a second. **Wrong guess:** that the files' syncs held up the logs,
which shared their disk. Writing them to memory instead was no better (260, 334, 217 and 302 ms above). The host was busy in some of those steps, so not all of the gain need be the blocks'.
An incremental backup still reads its parents a whole file at a time, and has not been measured under load.

## One history to a place

**Problem.** A cluster whose folders are put back to earlier copies keeps its id, and runs again over the same timestamps
([V13](bugs/v13-backup-after-a-folder-was-put-back.md)). PostgreSQL begins a timeline when it is told to recover, but here
nothing is told: the nodes see an ordinary restart.

| How to notice | Why not |
| --- | --- |
| The place is ahead of the cluster's time | It is so only until that time has caught up. It is kept for files without receipts. |
| A random id for each clock epoch | A copy of running nodes ends within an epoch, and the cold start jumps over some 30 s that the lost history had used. |
| The cluster keeps the name of the last backup and segment | The command can die between storing a file and reporting it, which looks the same as a copy from that moment. |
| Compare the archive's end with the cluster's changes | It is exact, but only while the hold lasts, and says nothing of backups. |
| Always compare every row with the parent | It mends incremental backups and not the archive, and reads everything. It is kept for a parent without a receipt. |
| **Commit a receipt after each read, before the file is stored** | |

These were reasoned, not measured.

**The choice.** Receipts. Each process of a node counts in its own row. With one count for the cluster, the second history
would soon reach the first one's numbers; and a node that died in its commit would hold up the archive. A backup gets one
receipt when it begins, which its end checks, so that the folders cannot be put back in between; and one after its reads.

**Clones that race.** Two that run side by side can both pass a check of the place's files, so the store must decide.

| Option, reasoned and not measured | Why not |
| --- | --- |
| Look again after the write | A writer that dies in between leaves its file. |
| Link each file to the last, and judge at the restore | The loser learns nothing until then, and pruning breaks the links. |
| An owner's file, replaced only when the writer changes | A paused writer stores one more file after it is deposed. |
| **Create the next numbered file, a turn, before each manifest or segment** | |

A turn's receipt stands for the turn before too. Expiry frees old numbers, so a writer checks afterwards that the turn before
its own is still there. Turns rest on the store's exclusive create, which `single_writer=true` and a file system without hard
links lack. So [each turn is also signed](bugs/new-clones-race-for-a-place.md#on-a-store-with-no-exclusive-create).

**What it does not see.** All receipts are in one range. Copies that were made of running nodes at different moments can
leave another range older than that one, and such a cluster is not consistent in itself. Clones of a machine's memory share
a process, and [are told apart](bugs/94960018/k16-a-clone-of-memory-mixed-a-place.md) by where and how it counts.
And files from before receipts cannot be judged: after an upgrade the archiver takes a backup that compares every row, and
only the moments before that one rest on them. For these cases a restore
[compares the segments that overlap](bugs/new-second-history-in-a-place.md), which misses a difference from before its backup.

## Reading beside the shards

**Problem.** A backup of narrow rows moved 21 MB/s on a busy machine. It read 1,000 rows at a time on the shards, allocated each row three times, and slowed down for
queues that it had made itself.

It now reads pages as a report does, with a voucher, and asks for the next page while it compresses one. A restore's batches are twice as large, so that they go straight to the bottom. These are three runs of each build, in turn, on a quiet
machine: one node with four cores, 25.6 million rows in 0.81 GB, and the command on other cores, with no limit on its rate.

| | a2d16f61 | After |
| --- | --- | --- |
| A backup, s | 22.4, 22.1, 22.8 | 12.4, 11.0, 10.8 |
| The node's CPU for it, with some merges, s | 36, 38, 36 | 19, 18, 16 |
| A restore, s | 12.3, 13.1, 12.5 | 9.0, 8.7, 8.4 |

That is 66 to 75 MB/s and 84 to 90, against an aim of 100. By calculation the pace spent six of those seconds on its way up, so it now starts 32 times as high while the cluster
serves no payments. That has been timed only on the busy machine, where 2.9 GB took 41 and 43 s. Beside 500 payments a second it wrote 274 MB in 20 s there, and their p99 was 47 ms.

**What stands in the way.** The node takes about 0.5 µs a row, and the command 0.75, of which 0.45 is zstd finding the keys' shared prefixes. Leaving those out would need a new format. One range is read by
one worker, so a small store ends with few at work. A restore keeps three of the node's cores busy, with the arena, the flush and the packing of blocks.

**Expiry.** In a store of 28 GB, with the least `key_retention` lowered in the build, 191,594 idempotency keys were deleted in 7 s, at under 10 µs of CPU each. The keys have a span of their own, so the
other rows do not matter. A pass still reads every key, and billions of keys have not been tried.

## A page is a block

**Problem.** A backup had to reach 100 MB/s. Each row was copied four times, was listed twice at 40 bytes, and zstd spent more on finding the keys' prefixes than the node did on reading them.

The node now writes each page once, as a block whose keys leave out what they share (`server/backup/block.go`). A full backup compresses that as it is. That is format 12.

| For 28.8 million rows in 0.89 GB, with `--direct`, on a busy machine; one run each | CPU, s | The backup, MiB |
| --- | --- | --- |
| Format 11 | 41 | 582 |
| Keys share prefixes | 24 | 677 |
| And the lengths lie apart from the bytes | 24 | 619 |

With the prefixes gone, zstd's fastest level found no match of six bytes, and stored the blocks as they were. **Forcing its entropy coder changed nothing,** as that wants to save a sixteenth. The backup stays 6% larger.

Three more changes were not measured apart:

- A file has 8 MiB of blocks, where narrow rows filled one with 1.5 MB. Each file costs three syncs, and a line of the manifest.
- A range with over a quarter of a worker's share of the database is cut into parts, and the largest tasks go first.
- A restore checks only the files' checksums before it begins. It used to decode every row twice. `backup verify` still decodes them.

**A wrong turn.** Our backups took 28 s whatever we changed. They began a second after a restart, when no range has been measured yet, so all ranges seemed empty and went to one worker. That lasts until the first checkpoint, and is not mended.

These are three runs of each build, in turn, on a quiet machine. The node had four cores, and the command four others. The ranges' sizes were known.

| For 0.89 GB | b611df48 | With all of this |
| --- | --- | --- |
| A backup, s | 6.2, 5.6, 6.3 | 5.8, 5.6, 5.6 |
| Its CPU in the node, s | 19, 16, 18 | 17, 13, 14 |
| Its CPU in the command, s | 17, 16, 18 | 7, 6, 6 |
| A restore, s | 12.9, 11.2, 10.4 | 12.1, 8.6, 10.5 |
| Its CPU in the node, s | 38, 33, 31 | 37, 27, 32 |
| Its CPU in the command, s | 15, 13, 12 | 8, 8, 8 |

So the old build's backup had already reached 141 to 159 MB/s, on eight cores. The new one has 153 to 159, for 40% less CPU. **A restore has 71 to 99 MB/s, and still misses 100.**

**What stands in the way.** A restore keeps three of the node's four cores busy, at about 1.1 µs a row. In a profile, a fifth of that packed each block for the log and unpacked it again, and most of the rest went to the arena and the flush.
A backup still reads through the block cache, and pushes the payments' blocks out of it. A manifest lists every file, which for 30 TB is 2.6 million of them, in about 600 MB.
