# A short path for replication, and followers that apply late

Status: in use. It follows [a transfer's CPU, after table groups](cost-of-a-transfer.md).

**Problem.** With 60,000 ranges, replication took about 300 of a transfer's 1,400 µs: 60 at leaders, 35 to append at
followers, 50 to apply there, 85 to decode messages and find and warm their replicas, and 70 for ticks, closed timestamps
and checkpoints. Syncing the log took another 40 at a high rate, and 245 at 2,000 transfers a second.

**The floor.** A transfer is 6 entries, so 24 appends, 24 acknowledgements, 12 mentions in updates and 30 applies. With
two cache lines for each range, all fetched in parallel, that is 2 µs. With today's structures it is some 2,000 lines,
or 28 µs at 14 ns each. Where a batch has only one or two items, each of about 80 visits also waits three or four times
for memory, at 170 ns, which is another 45 µs. So the cost is the number of visits, and the lines and the depth of each.

## The steps

`BenchmarkReplication` in `kv/replica` runs five nodes' shards on one goroutine, with 30,000 ranges. One operation is a
prepare and its outcome on all five replicas. It includes the leaseholder, the store and the benchmark's own gateway.

| Step | What changed | By itself |
| --- | --- | --- |
| 1. Records stay as bytes (e6c8f6d3) | A replica decoded each prepare into some six objects, to read its keys and rows once. Those now go from the entry's bytes to the store. Long integers are read a word at a time. | Its objects were 24% of all that a node allocated, and are gone. Not timed alone. |
| 2. The short path (edfd63ea) | Appends and acknowledgements have types of their own, and each kind of step fetches only what it touches. Followers apply late. A leader counts a majority only when enough followers are ahead. The lists of written ranges replace two timers and two whole ticks for each write. | 102 to 84 µs, and 63 to 54 allocations; one run each, on a busy machine. Its parts were not timed apart. |
| 3. Padded segments (51c9f2bd) | A sync of a growing log no longer makes its file longer. | See below. |
| 4. The finder (e3ece26e) | A flat table, whose slot is fetched during decoding, in place of a map. | Look-ups in maps fell from 0.57 s to 0.24 s of the benchmark's profile; one run each. |
| 5. One follower for an acknowledgement | It had about 25 lines fetched, and touches nine. | By count only. The gain is below the noise. |

### All five together

Two builds that differ only by these steps, run alternately on a quiet machine of 32 cores. Each run is a young cluster
of five nodes on two cores each, with 30,000 ranges, at 7,500 transfers a second for 20 s. The host took CPU from the
first two pairs, and none of those four runs was held. Every ledger check passed.

| | Before | After |
| --- | --- | --- |
| CPU for a transfer and its read, µs | 1,164, 1,114, 921 | 1,053, 1,029, 913 |
| ... Raft, appending, applying, decoding and the shards' loop | 329, 312, 246 | 251, 237, 206 |
| ... ... of which the loop, with all prefetching | 131, 136, 110 | 119, 118, 107 |
| ... writing and syncing the log | 49, 53, 68 | 46, 47, 51 |
| ... Go's collector | 23, 18, 13 | 9, 8, 7 |
| ... Go's scheduler | 42, 47, 76 | 62, 74, 86 |
| Allocations | 336, 336, 339 | 221, 222, 224 |
| p99, ms | 705, 441, 159 | 288, 217, 159 |
| `BenchmarkReplication`, µs, on a busy machine | 122, 81, 79 | 66, 66, 78 |

Each pair gains 10%, 8% and 1%, but the ranges overlap, so the total is not shown to be lower. The stages of replication
fell by 40 to 78 µs, where we had guessed 280. At the same rate, some of what is freed goes to the scheduler.

### Syncing

A loop of 1,000 writes of 3 KB, each with a sync, on ext4; two runs on a busy machine, in µs for each.

| The file | Thread's CPU | Wall time |
| --- | --- | --- |
| Allocated ahead, and growing: a new segment, before | 97, 95 | 568, 566 |
| Allocated with its length set | 88, 83 | 541, 447 |
| **Written before, and cached: a padded or a recycled segment** | 56, 47 | 364, 283 |
| Written before, with `O_DIRECT` and `O_DSYNC` | 50, 37 | 382, 338 |

Padding gains nothing once segments are recycled. It matters in a young cluster, on lightly loaded nodes, which take
minutes to fill their first segments, and while a node is away, when the log only grows. It then writes the log's bytes
twice. Direct writes would gain little more, and catching up would lose the page cache. The zeros are written beneath
the encryption: through it, they would have put the key stream on the disk.

## Why applying late is safe

Only prepares and outcomes of up to 4 KiB wait, and at most 64 of them. They change nothing that an election looks at.
The applied index stays true to the rows, so a replica that has not caught up is only a follower that has yet to hear of
a commit, which every rule already allows for. Reads, peeks, the feed and all other messages still catch it up first, so
that it refuses no more than before. The differential test lets our side lag only by such entries.

A failover is no slower in the simulator. Over the same 300 seeds, with 39 lost regions, every range took a write after
1.8 s at the median and 5.1 s at most before, and after 1.7 s and 2.8 s now.

## What failed, and wrong guesses

- **A write's tick did more than it seemed to.** The first light tick was taken whenever no attempt was under way. Then
  9 of 200 seeds never became healthy, as that tick was also what told the directory that a range was whole again. The
  light tick is now only for ranges that are published as whole, and every 10 s it is a whole one anyway.
- **A commit that was only in memory could be forgotten.** An empty append raises the commit index without a record, and
  a vote then made the library start from the log. Applying had hidden that. The differential test found it at seed 27.
- **A whole cluster on a shared machine could not steer this work.** With 15,000 ranges on five busy cores it collapsed
  into elections, and its profile was of those. Hence the benchmark.

## Considered, and not built

- **One log record for a frame.** At 7,000 transfers a second, a shard's row from one peer holds about two appends. It
  would save a lock and a checksum for each, and cost a new format.
- **The hot state in flat arrays.** Each range is still five objects. Putting the log's lists inside its group would take
  one wait from each append, and add a fifth to an idle replica's memory.
- **Saving a quiet range's state less often.** A restart would apply three times as much log.
- **Longer pauses between syncs.** Halving the syncs saves 1% on a full node, and adds to every commit's wait.

**What we would try next.** The profile is now flat, and its largest item is the prefetches themselves. Fewer visits
would gain more than cheaper ones: an outcome that travels in the update which names its range would save half of all
appends and acknowledgements. Updates are still decoded into objects, and a checkpoint visits each range two or three times.
