# Sending a returning node the rows that have changed

**Status:** in use. The code is `kv/replica/copy.go`, `trim.go`, `transfer/read.go` and `disk/mvcc/export.go`.

**Problem, and how we knew.** A node that had been away was sent the log. A range's entries lie scattered among those of all
other ranges, so a cold log took one read of the disk for each entry, on the shard that serves payments. After twelve minutes away, p99
went from 184 ms to 3.2 s. An hour left 8 GB of log on every node. And once the log had lapsed, a node that had missed 100 MB was
sent all 3.1 GB.

**The floor.** A transfer leaves about 230 bytes of rows, and takes 1,300 bytes of log. New rows lie together in the newest
runs, in the order of their keys. So the rows are the cheaper thing to read, to send and to take in.

## Log or rows

| Option | Verdict |
| --- | --- |
| Read the log beside the shard, in large pieces, for all ranges at once | Not built. It reads in order, but still sends and applies six times the bytes, keeps them on every disk, and serves the ranges in the log's order and not by their need. A lapsed log would need the next row anyway. |
| **Keep the log for a minute, and then send the versions that the old copy lacks** | Chosen. |

`regionfast bench return --secure --ranges 2000 --rate 1000 --ballast-gb 0 --headroom 0 --uniform --outage 8m`, with all files dropped from the page
cache at the return. Five nodes and the load shared five cores of a busy machine. Each ran once.

| | Sent | Log on each node | Healthy after | p99 before; during | Longest wait | Refused with `53000`, with the loss |
| --- | --- | --- | --- | --- | --- | --- |
| The log (a2d16f61) | 567 MB | 630 MiB, and growing | 33 s | 193; 2,257 ms | 4.3 s | 8,402 |
| The rows (6e61c24a) | 87 MB | 18 to 125 MiB | 15 s | 195; 539 ms | 1.7 s | 441 |

That change also has chunks that are packed, the task that reads them, and short turns for the log. They were not measured apart.

## A whole hour

The same five cores ran `--rate 1700 --outage 1h --headroom 6` with uneven accounts, once, at 6e61c24a. Other programs used those cores too, and the
machine's load average was about 280 at the return. Several times during the outage they starved the nodes, and clients waited. No transfer failed, and every answer was checked.

| Target | Result |
| --- | --- |
| All ranges healthy within ten minutes | Met: 91 s. It was sent 1,048 MB, in place of about 8,400 MB of traffic that it had missed. |
| Room on the disks | The four logs together had at most 699 MiB when they were looked at, where 32 GB were expected. |
| p99 within 20% | **Missed:** 359 ms against 197. Most seconds of the catching up had 240 to 380 ms, also after the leases had gone home. |
| No wait over 1 s | **Missed:** 1.5 s. |

We cannot say how much of those misses is the machine's. The leaders' count of what was left to send was too low in that run, 309 MB.
[A later entry](return-tail.md) found three causes of them.

Leases went home at 100 a second in both runs, which is a twentieth of the ranges. They now move at 2% of them, or 40 a second. Its gain has not been measured.

## How a replica knows what it has

| Option | Verdict |
| --- | --- |
| Compare hashes of stretches of rows | It needs no argument, but both sides read the whole terabyte. |
| The time of the last write, less the most that any write has been late | A range that one COPY has filled would be sent whole, and one batch job would spoil the bound for good. |
| **The closed timestamp, or less if a record is below it** | Follower reads already rely on it. A batch job's reservation is a record, so writes at old timestamps are covered. |

It is saved with the state. A range that has gone quiet is saved once more, when the timestamp has passed its last write. The simulator
fails a run in which any row is written at or below it. The leader asks for it in a round trip of its own. To put it in each answer to a heartbeat
would have made every failover dearer. The receiver checks each chunk against what it has by then, so a late answer from a disk that has since been
put back does no harm.

## Deletions

A deletion is collected after five minutes, and then no version shows it.

| Option | Verdict |
| --- | --- |
| Keep deletions while a member is away | Not built. It is the only one whose cost follows the changes alone. But it needs a second threshold for each range, stored before the collector acts, and a queue's table would slow down throughout an outage. |
| **Name the old rows that are left** | Exact, and with no state. Both sides read all the range's keys, and narrow rows with random keys send about 40% of their size. |
| **Keep the log of such a range,** while that is under a thirty-second of its files | It spares a large table with a few deletions from being listed. Its log is still read on the shard, but in turns of 2 ms that take a quarter of its time at most. |

## What went wrong

- The first leftovers that a snapshot could build on included those of a forked copy, which kept the fork's rows.
  `TestNoRowOfAResumedFounderReachesARangeThatHasSpread` found it. Now only what has split off a replica that carries on counts.
- Compression made the simulator's rows, which are padded with zeros, travel in no time, so that tests of slow snapshots had none. The simulator's
  chunks are therefore not compressed.
- On a starved machine, 19 replicas caught up at about 30 kB/s for minutes. A read's wait for a core was charged as CPU, and eight tiny chunks for each late turn could not use the
  flow's rate, which therefore could not rise. Both are now bounded, but we have not shown that either was the cause.
- We expected the receiver to be nearly idle. It spends 9% of its CPU on importing, but 24% on the flushes that installations ask for, and on the merges behind those.

## What stands in the way

- Once catching up is short, p99 is set by the leases that go home, each of which stops its range for about 200 ms, and by the region's clients, who all log in at once.
- A partial snapshot is imported on the shard. With a list of old rows, that reads up to 8,192 rows for a chunk.
- A range that has merged is sent all the rows that it has gained. A restart forgets what a leftover is complete through.
- A replica that does not lead sends only whole snapshots.
