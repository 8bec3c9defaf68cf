# An arena in place of the memtable, and a cheaper collection

Status: in use, but [the store now merges its own runs](sorted-runs.md). This entry dates from 7e97baa0.

**Problem, and how we knew.** In a profile of an aged cluster the store took about 320 µs of a transfer's 1,400: 62 in
Pebble's memtable, 30 in flushes, 146 in compactions and 83 in collecting old versions. A transfer is six rows on each of
five replicas.

**The floor.** A row must be copied and put in order (0.43 µs by a plain sort), and written about three times. A writer of
plain files takes 0.3 µs each time, so the floor is 1.3 µs a row, or 8 for a transfer on one replica. Pebble takes 0.35 µs
to write a row and 0.6 to rewrite it, which makes about 12 the floor for as long as it does the compactions.

## The benchmark

```sh
go test ./internal/disk/mvcc -run '^$' -bench AgedLedger -benchtime 60x
```

That is ten minutes of one replica at 6,500 transfers/s: 23 million rows of a table group, Zipf accounts and a merchant, a
flush every ten seconds, and from the third minute a pass of `Collect` every minute. Figures are µs of CPU for a transfer on
one replica. "Files" is flushes and compactions. A scan is of an account's last 20 entries. Each run had one core of a **busy**
machine, where the same code varied by a fifth between rounds. So compare within a table, and trust the counts of bytes and
runs, which repeat. The benchmark has no ranges' states.

## The result

Three runs of each, side by side. The earlier code is cd3b168c, with this benchmark copied in.

| | Write | Files | Collect | **Sum** | Bytes written; on disk | Get | Scan |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 13.0, 12.7, 12.7 | 42.9, 42.0, 42.8 | 8.4, 7.9, 8.3 | **64, 63, 64** | 2,433; 249 | 20.9, 20.5, 20.7 | 55, 51, 54 |
| After | 5.3, 5.5, 5.9 | 18.8, 18.3, 20.8 | 8.5, 8.3, 9.3 | **33, 32, 36** | 1,024; 258 | 18.5, 18.9, 20.4 | 49, 50, 55 |

So collection is no cheaper than it was. Its new rule only pays for the runs and the old blocks that early compactions used to remove.

In a young cluster on six shared cores (`bench ledger --cost --accounts 100000 --ranges 1000 --memory 512MiB --rate 2000
--duration 21s`; two runs of each, in turn; µs of all nodes for a transfer):

| | Reads | Writes | Flushes | All stages | p99, ms | Most memory, MiB | Elections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 82, 68 | 91, 84 | 28, 26 | 1,768, 1,768 | 180, 175 | 241, 243 | 0, 0 |
| After | 54, 55 | 42, 42 | 17, 17 | 1,754, 1,823 | 170, 162 | 228, 227 | 5, 0 |

The store's stages fell by about 75 µs, and **the total did not.** At an equal rate freed CPU tends to go on smaller turns, but that
was not checked here, and the five elections were not explained. Nothing has been timed on a quiet machine, or in an aged cluster.

## Step by step

### Settings, with the memtable (36 flushes, one run of each)

| | Write | Files | Collect | Bytes written | Sorted runs |
| --- | --- | --- | --- | --- | --- |
| Before | 11.0 | 29.7 | 5.5 | 1,803 | 3.3 |
| No compactions for dense tombstones | 10.7 | 20.9 | 6.8 | 1,230 | 4.6 |
| No compression | 10.8 | 27.5 | 5.7 | 2,270 | 3.5 |
| 16 KiB blocks | 11.3 | 33.6 | 5.3 | 2,267 | 3.7 |
| Memtables of 64 MiB, so one flush for a checkpoint | 11.5 | 14.5 | 7.7 | 869 | 4.9 |
| ... and 8 KiB blocks | 11.2 | 13.8 | 8.0 | 811 | 4.9 |
| ... and no compression | 11.6 | 13.6 | 7.3 | 1,198 | 4.9 |
| ... and MinLZ | 11.1 | 14.9 | 7.9 | 796 | 4.9 |
| ... and a base level of 1 GiB | 11.0 | 13.6 | 8.4 | 830 | 4.5 |

**The surprise was that collection caused a third of the compactions.** Pebble compacts a file in which a tenth of the blocks
are dense with tombstones. For a flush that takes all of level 0 along, however little is there. The threshold is now a half.
The other large cause was that a checkpoint's rows just overflowed a memtable, and so made two runs.
[Larger memtables](storage-tuning.md#larger-memtables-again) had gained nothing before, in a benchmark that wrote no
tombstones between its flushes. Most of the gain in "files" thus needs no arena at this rate. But a skip list takes 120 bytes
for a row, and grows slower as it fills.

### The arena (7e97baa0; 36 flushes, one run of each)

| | Write | Files | Collect | Bytes written | Sorted runs | Get | Scan |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The memtable of 64 MiB, from above | 11.5 | 14.5 | 7.7 | 869 | 4.9 | 18.5 | 47 |
| **An arena of 96 MiB** | 4.5 | 10.9 | 7.8 | 686 | 4.5 | 13.8 | 50 |
| ... and no compression in level 0 | 4.6 | 10.4 | 8.1 | 744 | 4.6 | 12.8 | 49 |
| ... and level 0 compacted at 12 flushes | 4.6 | 9.1 | 9.9 | 535 | 6.5 | 14.6 | 55 |
| ... and a base level of 128 MiB, not 384 | 4.5 | 14.3 | 7.6 | 868 | 4.9 | 13.0 | 51 |

The plan was to append rows unsorted, and sort them once. But one transfer in ten comes with a scan, which needs order at once.
These were weighed on paper only:

- **A hash table, and a sort at each scan.** The first scan after a quiet spell would sort for 80 ms on a shard.
- **A sorted run for each batch, merged in tiers.** It makes as many comparisons as a tree, has pauses, and adds runs to each scan.
- **Only rows in the arena, and the rest in the memtable.** A file is durable at once, so each threshold, clear and state would
  need its own argument about order. An ingestion that overlaps the memtable also flushes it.

So the arena has a B+ tree with eight bytes of each key in its nodes, and **every** write goes through it. A crash leaves a
prefix of the batches, as before, and no rule of the callers has changed. Neither has the format of the files. An entry's offset
is its sequence number, so a reader needs only the arena's length to see a fixed state. And since a commit changes no file, a
reader keeps its Pebble iterator from one flush to the next, for scans too. The table of recently written rows is gone.

**Old versions cannot go in the arena.** They are kept for five minutes, and an arena lives for ten seconds.

### One file for a flush (aea478a2; 48 flushes, one run of each)

Files of 16 MiB wrote 859 bytes for a transfer, and one file 678, presumably since files that are cut at random places overlap
more of their neighbours. At 36 flushes there was no difference, and at 60 it is 942 against 909 the other way. **So this gain
is unproven:** the count depends on whether a run ends just before a large compaction or just after. What is certain is that a
load in order, without the metadata above it, goes straight to the last level (`TestALoadInOrderIsWrittenOnce`).

### Collecting (50c5d798; 48 flushes, one run of each)

In a table group nearly every block has an old version. So a pass read everything, and for each updated row it made a seek of
10 µs, to save 25 bytes with a tombstone of the same size.

| A block is visited if | Collect | Bytes on disk for a transfer |
| --- | --- | --- |
| It has any old version (before) | 9.4, 9.3 | 273 |
| **A quarter is old, or it may have a large version, or it has a deletion** | 5.8 | 271 |
| ... and a range tombstone from 32 versions, not 256 | 5.8 | 268 |
| A quarter is old, or it has a deletion | 5.0 | 270 |
| Half is old, or it may have a large version, or it has a deletion (a slower round) | 4.6, 4.9 | 269 |
| The same, but not for ending in an old version | 2.1 | 267 |

Collecting less took no more space. The last line is not safe: Pebble hides sizes from block properties, so the only sign of an
old value of a megabyte is that it ends its block, and one block in six does that by chance.

### Keeping reads as fast (60 flushes, one run of each)

The early compactions had kept the runs few. Without them a scan was 13% slower: 56 to 60 µs in three runs, against 50 to 51.

| Level 0 is compacted at | Files | Collect | Bytes written | Sorted runs | Get | Scan |
| --- | --- | --- | --- | --- | --- | --- |
| 8 flushes | 16.9 | 9.0 | 942 | 4.8 | 19.4 | 52 |
| ... with 8 KiB blocks | 15.8 | 9.2 | 904 | 4.8 | 18.8 | 52 |
| ... with index blocks of 512 KiB | 16.5 | 9.5 | 942 | 4.8 | 19.1 | 59 |
| **6 flushes** | 17.5 | 7.8 | 1,024 | 4.1 | 16.7 | 51 |
| ... with 8 KiB blocks | 16.6 | 7.9 | 995 | 4.1 | 16.9 | 47 |
| ... with a base level of 256 MiB | 17.8 | 7.2 | 1,056 | 4.2 | 16.9 | 50 |

Six cost the same in all, as collection reads too. Blocks of 8 KiB look a little better, but were not tried on a store larger than its cache.

### What gained nothing

- **Suspecting only rows with two versions below the threshold** (c2d8c8d7): 4.6 against 4.9, and 9.3 against 9.4.
- **A buffer of 64 KiB for writing tables** (90e04b3a): 12.7 against 13.1. It also spoiled the pacing of compactions under a
  container's quota, which a test caught.
- Blocks of 2 KiB: 13.6 against 13.8, and 5% more space.

### Two mistakes in the first version

- It made the block cache give way for a whole arena at once, and let a shard's reader unmap it. Each can take milliseconds (feaa18dc).
- Pebble ingests by a hard link, and does not fall back to copying if that is not permitted. Staged files are now renamed
  (`TestAFlushNeedsNoHardLinks`).

## What it costs

- An arena has up to 128 MiB, where a memtable had 32. The block cache gives way for it. Its index, up to a third as large, is in Go's heap.
- Batches are indexed one at a time, at about 1.5 million rows a second. Pebble indexed them side by side, but published them in order.
- A few small old versions may stay for good among rows that are never written again.

## Next

- **Loads, index builds, restores and snapshots** should use `sortedFiles`, which takes sorted entries and spans to clear. It is
  private, and today only a flush calls it. Files must take their turn among the arenas, and be readable until then, or else be
  for a span that nobody reads or writes. `mvcc.Watcher` must then be told of them.
- A pass revisits a block until a compaction brings it its tombstones. A lower bound on the times would end that, at the risk of
  missing garbage that a compaction finds late.
- `Collect` still runs at the usual priority, since it holds a lock that a shard's import waits for.
- The rest is Pebble's own cost for a row, in a flat profile. Only compactions of our own, which could drop old versions for
  nothing, would halve it.
