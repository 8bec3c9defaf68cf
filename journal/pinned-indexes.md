# Pinning the indexes, so that a look-up in a large store reads one block

Status: in use. It follows [sorted runs](sorted-runs.md), and corrects [the calculation for a terabyte](growing-data.md).

**Problem, and how we knew.** With 25 GB of narrow rows and the advised 800 MiB, a transfer read about 1.1 MiB, against 5 KiB at
3 GB. The indexes took 2.5 to 3.1% of the data in the block cache, and the filters 4.2%, while the cache was 1.3%. A miss read a
whole filter, or 64 KiB of an index, on a shard. After a restart every first look-up in a file did so.

**The floor.** A transfer and its read look for two accounts and four or five absent keys. That is about seven blocks if the
indexes are in memory and the runs' filters spare all else. A filter for the bottom would be larger than the cache.

## Options

| Option | Why not |
| --- | --- |
| Advise 80 GiB for a terabyte | A shard would still read 10 MB for one filter after a restart. |
| Filters in small blocks, in the block cache | A miss costs a read, as the block that it might spare does. |
| Our own iterators and block cache, with an index of 8 bytes a block | It is the fastest, but needs tombstones, cut tables and block properties again: some 700 lines on the path of every read. |
| **Pin each file's index as it is on the disk, beneath Pebble** | |

Only the last was built. Pebble reads an index block as before, and the file's `ReadAt` copies it from memory. So no rule of
reading changes, and old files are pinned as they are. Three things make that fit and keep it cheap:

- An index's keys share prefixes, and times below the GC threshold are rounded, so that they compress.
- A store of over sixteen block caches writes blocks of 8 KiB.
- An index is in parts of 2 KiB, and not 64, since each miss decompresses one.

Filters used to be kept by ranges of keys, only as they were written. They now belong to files, and are derived from Pebble's
list of tables at each change. That needs no care after a failed ingestion, and brings them back after a restart. Pebble uses
none in its last level.

## Result

One node with `--memory 800MiB` on four cores took 1,000 transfers a second, each with an idempotency key and a read. The store was
loaded by seven COPYs, with an eighth of its accounts scattered. The machine's load average was 130 to 200, so trust the bytes more
than the times. The files were in the page cache.

| Build and store | KiB read | Misses of the cache | CPU, µs | Look-ups and scans, as a share of all other CPU but merges |
| --- | --- | --- | --- | --- |
| cb830dda, 25 GB, in an earlier run | about 1,100 | | | |
| a2d16f61, 3.3 GB | 7.9 | 3.6 | 1,080 | |
| This, 2.8 GB | 5.9 | 2.7 | 1,032 | 0.25 |
| This, 28 GB, two runs | 56; 60 | 11.5; 10.6 | 1,418; 1,434 | 0.66; 0.56 |
| ... less the merge into the bottom that was under way | 26; 25 | | 1,142; 1,101 | |

The merge's reads were taken from an idle spell, in which it read 1.35 bytes for each that it wrote. The last column does not
depend on the machine's speed, and puts the large store at 33% and 25% more CPU. **So the aim of 25% is missed, or only just met.**
A second run of the small store was lost to a stall, in which the node refused 2,648 transfers. Three earlier runs, of 28 GB and of
1 GB, had such stalls too, at load averages of up to 670. We blame the machine, and did not make sure.

A later build ran both sizes side by side, on three cores each, for three spells of 20 s. The store of 24.4 GB was merging into its bottom throughout, and the payments went to 400,000 of its million accounts.

| | KiB read | Less the merge's, at 1.35 for each byte written | CPU, µs | Most resident of 800 MiB |
| --- | --- | --- | --- | --- |
| 2.8 GB | 6.5, 6.1, 4.2 | | 1,270, 1,250, 1,244 | 820 |
| 24.4 GB | 52, 52, 50 | 20, 19, 19 | 1,792, 1,862, 1,864 | 831 |

So during such a merge both aims are missed. The merge could be spread over the hours until the next is due. We did not build that: the old runs would stay beside the new ones for longer, and every scan seeks in each.
In a loop, a look-up that misses the cache takes 25 µs, of which a path of our own might save half. That is about 7% of a transfer.

On the disk an index is 0.46% of a file with blocks of 8 KiB, and 0.67% with 4 KiB. After `kill -9`, with nothing in the page cache, the node
of 28 GB was ready in 7.3 s, and had read 288 MB. Its first 20 s of payments had a p99 of 208 ms. A store that a2d16f61 had written opened, and
its sums were right.

**What stands in the way.** A look-up that misses the cache takes about 40 µs, of which the read is 5. The rest is spread over Pebble's
iterators, its cache and two decompressions. Reading the block ourselves would take about 15 µs, by estimate, but would need its own open
files, and would do without the cache for hot blocks.

## Loads that outrun the merges

Seven COPYs had taken a store of 7 GB to 100 runs, where shards wait. A store now says that it is behind from 24 runs or three arenas, and the
commits of loads wait at their gateways. Refusing them at the leaseholder would waste their work, and parking them there would hold their other ranges' keys. In a load
from 3 to 28 GB, no sample that we looked at had more than 31 runs. A flush with a load's rows also no longer stops the merges of runs.

These are three runs of each build, in turn, on a quiet machine: four cores, `--memory 1GiB`, and a store of 0.8 GB. The newer build also has
[paced merges](tail.md), and we did not tell the two apart.

| Seven COPYs beside 300 payments a second | a2d16f61 | After |
| --- | --- | --- |
| The payments' p50, ms | 19, 23, 20 | 7, 4, 7 |
| Their p99, ms | 229, 121, 147 | 123, 102, 127 |
| Loaded in 21 s, GB | 0.77, 0.72, 0.71 | 0.50, 0.53, 0.54 |
| Most resident, MiB | 1,247, 1,349, 1,255 | 1,094, 1,066, 1,145 |
| 0.8 GB with no payments, s | 22, 20, 21 | 23, 24, 20 |

That node has no other regions to wait for, which would add their trip. On the busy machine, beside a store of 7 GB and with the older merges, p99 was 270 to
1,844 ms, and the node said that it was short of CPU. **Memory is still 4 to 12% over.** The program and the C library's spare pages were in nobody's
share. The heap now makes way for them while collections are cheap, but it never gets less than half as much again as is live.

**The rest of the overdraft** had two causes. A load's arenas take a third of the block cache within a second, and the C library kept the freed pages until its next trim, up to ten seconds later. And the heap's
limit aimed at exactly `--memory`, half a second late. A node above nine tenths now trims at once, and the heap leaves a twelfth free. With the cache full at the start, and on a busy machine,
the most that was resident went from 1,070 to 998 MiB of 1,024, in one run each. On a quiet machine it was 1,068, 1,096 and 1,089 before, and 1,015, 1,001 and 1,021 afterwards, with the
payments' p99 at 284, 202 and 150 ms, and then at 159, 130 and 222.

**That does not hold for a smaller node.** Seven COPYs keep up to 270 MB live, whatever `--memory` is. With 800 MiB, on a starved machine, a load to 10 GB reached 977 MiB.
In one to 23 GB, a shard once stood still for 1.7 s. The live heap then grew by 60 MB a second to 970 MB, and the node to 1,770 MiB, before it fell back.

To repeat that, stop such a node for two seconds amid seven COPYs of 80,000 scattered rows each: it reached 1,958 MiB. **Wrong guess:** prepares that were sent again. A profile showed the COPYs going row by row, with a lock for each.
A COPY whose commit in blocks had failed ran again as INSERTs (`sql/session/loader_copy_route.go`), at about 1 KB a key, and a stall failed them all at once.

### COPYs after a stall

Those commits fail as busy, with no key named, which is how a leaseholder refuses a prepare that is sent again. A COPY now stays in blocks after one such refusal, and its second run repeats a refused commit by itself. It goes row by row
if its rows have a fault or are scattered, if a leaseholder has named occupied keys, or if it has lost twice. Our first try left out the faults. A COPY would then have named a malformed line in place of an earlier duplicate.

Each run stopped a node of 800 MiB five times for two seconds, amid seven COPYs. All rows were there afterwards. A stop refuses commits only if it catches them under way, so the runs that count are those that logged refusals.

| | Refused commits | Most resident, MiB | Seconds for the load |
| --- | --- | --- | --- |
| The old rule | 14 | 2,319 | 155 |
| The first try | 7 | 777 | 43 |
| 0.1.0 | not logged | 769 | 38 |
| The new rule, two runs | not logged | 760; 761 | 47; 53 |

Seven COPYs that all do meet occupied keys would still take that memory. A node lets its transactions have a gigabyte however small it is, and counts 400 bytes for such a key.

## A sweep that doubled the store

After a restart in the middle of a merge into the bottom, the store grew from 27.5 to 30.5 GB in two minutes. **Wrong guess:** that some
iterator held the old files. A step that adds few keys to a full table ends just before that table does. The next step passed over the stub, as no
run had a key there, and the stub kept its whole file. A test with 600 scattered writes made 8.6 MB take 15.8. The stub is now written again.
