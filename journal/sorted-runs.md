# Merging sorted runs by size, so that a cluster does not age

Status: in use. It follows [the arena](arena.md) and [blocks of rows](row-blocks-and-upkeep.md).

**Problem, and how we knew.** In a steady run on a quiet machine, compactions rose from 26 µs of a transfer in the first
minute to 125 in the fifth. From the sixth, "the store's writes" doubled, and allocations went from 118 to 211.

**Wrong guess: that removing old versions was the second cost.** It was *measuring*. Once the first notes were five minutes
old, the collector asked for the size of every range once a minute, to see whether a pass was worth it. Pebble decodes a
file's properties for each such question. In a profile that took 25 µs and 80 allocations, and the passes 6 µs. The
report's rules had put it among the writes.

**The floor.** A transfer is 30 stored rows. Reading, merging and writing one takes about 0.1 µs, and compressing it as much
again. So each rewrite costs a transfer 6 µs, where Pebble took 30. And an hour's flushes need four rewrites if runs may
pile up as they already did in level 0, where levels need about ten. Those two counts are calculated.

## Options

| Option | Why not |
| --- | --- |
| More of Pebble's settings | [Tried twice](storage-tuning.md). They change neither the cost of a row nor its growth. |
| Larger flushes | An arena would hold a minute, and a restart would replay that much. |
| A copy of Pebble with a compaction filter | It would drop old versions, and leave the rest. |
| Our own merges into one level, by ingesting and excising | Excising removes every level, so each merge rewrites the whole store: 22 times in an hour. |
| A store of our own | It would gain little more, and need its own manifest, cache and migration. |
| **A prefix in Pebble for each run, and our own merges** | |

Only the last was built. Pebble still has the manifest, the cache and all reads, and the files are in its format.

## Result

`BenchmarkAgedLedger` with 60 flushes, one run of each on a busy machine. Figures are µs of CPU for a transfer on one replica,
or for one read. The old code calls `Collect` from the third minute, and the new one only raises its threshold.

| | Files | Collect | Bytes written; on disk | Runs | Get | Scan of 20 | A long scan forward; backward, ns a row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 13.1 | 7.9 | 842; 225 | 4.0 | 21.3 | 47 | 606; 746 |
| **After** | 6.6 | 0 | 765; 205 | 3.5 | 15.1 | 41 | 392; 358 |
| Before, with 360 flushes: an hour | 34.5 | 14.6 | 1,942; 199 | 5.1 | 36.5 | 94 | 648; 775 |
| **After,** likewise | 9.9 | 0 | 1,072; 190 | 4.9 | 24.5 | 70 | 440; 456 |

The machine was busier in the old code's long run: its plain writes took 5.5 µs, against 4.0.

So ten minutes show the cheaper row and the free collection, and hardly the fewer rewrites. Two fifths of what is left is
compression. **Blocks of rows stay,** since the writer and the reader rest on them, and both of their costs are gone.

### In a cluster

4d8c395d and 81310224 ran side by side for ten minutes, **once,** on a machine of 32 cores that ran only them and the cluster
below. Its cores waited 500 s in all for the host's. The newer build also has [slabs](fewer-objects.md) and cheaper sessions.
Every ledger passed its check.

```sh
regionfast bench ledger --cost --cores-per-region 1 --ranges 12000 --memory 512MiB --duration 60s --rate 4000,4000,...
```

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Compaction and collection, µs: old | 46 | 61 | 101 | 172 | 171 | 168 | 226 | 309 | 281 | 347 |
| ... new | 31 | 36 | 40 | 51 | 49 | 37 | 49 | 44 | 51 | 54 |
| All, µs: old | 911 | 918 | 958 | 1,038 | 1,040 | 1,000 | 1,124 | 1,221 | 1,217 | 1,206 |
| ... new | 817 | 809 | 800 | 816 | 815 | 784 | 839 | 846 | 872 | 825 |
| p99, ms: old | 236 | 203 | 209 | 196 | 205 | 240 | 309 | 388 | 418 | 325 |
| ... new | 174 | 171 | 167 | 168 | 167 | 168 | 179 | **225** | **220** | 176 |

Two minutes still missed 200 ms, as the heap came up to its limit. No wait was over 570 ms. A node ended at 539 MiB, and an old
one at 595. Both builds had a few elections in some minutes, which we did not tell apart from splits and moved leases.

Two earlier runs of eight minutes on the shared machine did worse. With only the merges, the seventh minute collapsed into
refusals and logins, from a cause that was not found. With slabs too, but every stage a third slower, p99 was 294 to 462 ms.

The third cluster had 81310224, two cores a region, 60,000 ranges and 3 GiB:

| Minute | 1 to 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- |
| Offered | 7,000 | 10,000 | 13,000 | 17,000, of which 12,812 were achieved |
| µs | 778; 798; 795; 809; 800; 763 | 652 | 629 | 745 |
| Busy, % | 53 to 57 | 65 | 82 | 96 |
| p99, ms | 161 to 170 | 216 | 823 | 17,465 |

So it no longer ages in those minutes. **It is still far from the aim of 400 µs, and its p99 does not hold at 65% busy.**

## Reads

Pebble takes 2 µs to reach a table's Bloom filter, and a look-up asks every run. These are µs of a transfer in a leader's
look-ups and puts, with 12,000 ranges at 4,000/s, in one run of each.

| | µs |
| --- | --- |
| Before | 34 |
| **The store keeps the filters that it writes** | 27 |
| ... and the leaseholder then builds none of its own (71b1323b, removed) | 32 |

Each filter also has its table's newest time, so a look-up skips the runs that have only older versions. In the benchmark
that took a Get from 10.7 and 9.8 µs to 7.5 and 7.1.

## What had to be got right

- **Pebble shows an excision before the tables that come with it,** as we read its code. So no read asks Pebble for an
  iterator. All are cloned from one that was made between two changes.
- **Pebble's snapshots do not survive an excision.** An export keeps the files instead. Merges into the bottom wait once it
  may be keeping a sixteenth of the store.
- **A removal of one key** is an entry of its run. Pebble's own tombstones would have had to go into every run. At first
  it stayed until the bottom's turn, which in a large store would have left a queue hours of them to step over (`removals.go`).
- **A cleared span** does get Pebble's tombstones, in each run that has any of it, so that its space comes back at once. Such a
  flush waits for the steps under way, which might otherwise write the span again.
- **A merge never drops a deletion,** and acts on a threshold only once that is durable.
- **An import could have lost a row.** It skipped a version that was already there, while a merge dropped that for a newer one,
  which the import then removed. It now writes such a version again.
- The buffer of 64 KiB spoiled the pacing under a container's quota, [as it had before](arena.md#what-gained-nothing). That now
  counts bytes.

Three faults were found within the hour, all in how Pebble cuts a table. A step that failed between two cuts was repeated, and
replaced its own output with less (74360ccb). Pebble takes a failed read for the end of a table (9a389743). And
[a sound store could look damaged](bugs/new-sound-store-looks-behind.md). The models had failed only writes, and never a read.

## What it costs

- Rows that are overwritten at random can take up to twice their space, until the bottom has 8 GiB. From 64 GiB it is an eighth more.
- An iterator is one of Pebble's for each run.
- About 1,800 more lines.
