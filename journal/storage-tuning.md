# What a row costs in Pebble, and finding old versions cheaply

Status: in use, but [an arena](arena.md) has replaced the memtable. This entry dates from b9c1ebf.

**Problem.** Every replica writes six rows for each transfer, at random places. That is among the largest costs of a
transfer, so we looked for a setting that lowers it.

`go test ./internal/disk/mvcc -run '^$' -bench Ledger -benchtime 8000000x`: 8 million rows shaped like the ledger's, from
8 goroutines, with a flush every 500,000 and `Memory` 4 GiB. CPU time, background work included. One run of each unless more
are given, several at once on a busy 32-core VM. Reads are timed after compactions have settled, which flatters them.

| Setting | µs a write | Bytes written a row | Account, µs | Miss, µs | Sorted runs |
| --- | --- | --- | --- | --- | --- |
| First guess: 128 MiB memtables, 4 KiB blocks, Snappy | 10.5, 11.5 | 226, 230 | 4.6, 4.0 | 1.9, 1.5 | 1 |
| 32 MiB memtables | 9.7 | 171 | 8.4 | 2.6 | 2 |
| 8 MiB memtables | 10.4 | 236 | 4.7 | 2.0 | 2 |
| Row blocks instead of columnar | 9.6 | 200 | 5.4 | 2.1 | 1 |
| No compression | 10.8 | 306 | 4.7 | 2.0 | 1 |
| 16 KiB blocks | 11.2 | 236 | 4.3 | 2.6 | 1 |
| Level 0 compacted at 8 runs, not 4 | 9.9 | 167 | 5.4 | 3.1 | 3 |
| **Chosen:** 32 MiB memtables, and the base level sized to match | 8.5, 9.4 | 167, 212 | 8.7, 5.6 | 3.6, 2.3 | 3, 2 |
| The same code with `Memory` 256 MiB | 9.0 | 238 | 9.9 | 3.3 | 3 |

**Wrong guesses.** We expected large memtables and no compression to help. Neither does, and most differences here are no larger
than those between two runs. In the first guess's profile 31% of the time is the search in the memtable's skip list, 31% is
writing files, and only 3% is Snappy's encoder. The smaller memtable was chosen because it is no slower and takes less memory.
To save more, write fewer rows. A larger store will have more levels, and cost more than this.

A new iterator costs 0.2 to 1.8 µs more than a reused one, so readers may be refreshed freely. An idle store that has flushed 50
times holds 5 to 6 MB, whatever `Memory` is.

## A larger store

**Wrong guess: that a minute shows the cost.** After twelve minutes at 8,000 transfers/s, compactions had grown from 9% of the nodes' CPU to 29%, and a store of 1.5 GB had written 27.
The benchmark above had hidden it twice over. It wrote faster than compactions could run, so that they took many flushes at once; and Pebble's threshold of 4 means two flushes, not four.
It now waits for compactions after each flush, and reads one row in five before writing it, as a node does. 30 million rows, one run of each, all at once:

| Level 0's threshold | Base level, MiB | Ratio of levels | µs a write, with its share of reads | Bytes written a row | Miss, µs | Sorted runs at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 4 (before) | 128 | 10 | 17.6 | 530 | 4.3 | 4 |
| 8 | 256 | 5 | 16.3 | 445 | 4.2 | 4 |
| **16** | **128** | **10** | **13.5** | 288 | 7.5 | 10 |
| 16 | 512 | 10 | 14.7 | 325 | 7.3 | 8 |
| 16 | 512 | 5 | 14.5 | 324 | 7.4 | 9 |
| The same, with 16 KiB blocks | | | 13.4 | 308 | 8.6 | 9 |
| The same, with row blocks | | | 12.7 | 291 | 5.0 | 7 |
| 24 | 256 | 4 | 13.8 | 228 | 7.0 | 11 |
| 32 | 512 | 5 | 15.2 | 219 | 8.5 | 9 |
| 48 | 1,024 | 8 | 16.8 | 163 | 8.4 | 15 |

Beyond 16, reads take back what writes save. Row blocks gain a little more, but that older format has no checksum on a file's footer.

## Collecting old versions

Two thirds of these rows are written once and never have anything to collect. A plain pass over them costs 0.8 to 1.5 µs for each
row in the store: 6 to 12 s here, every time, and growing with the ledger.

A block property of version times cannot help, since old rows are the very ones that it would select. Instead each block notes
the time from which it holds *garbage*: a deletion, or a version stored next to an older one. The same pass then takes under
0.3 ms. The price is that versions in different files are noticed only when a compaction brings them together.

- Pebble hides values from block properties, so that a version is a deletion had to go into its key.
- An iterator that skips blocks also skips tombstones, and so shows deleted keys. It only suggests rows; a plain one decides.
- What is collected then depends on background compactions. A store under 1 MiB is searched in full, so that simulations replay.

## Old versions beside the new

Under steady updates a node with `--memory 256MiB` and 8 MB of live heap swung up to 346 MB. 95% of all that it allocated was in compactions: Pebble sets a key's older values
aside in blocks of their own, and until the file is done it holds a buffer of 256 KiB for each block, which here has 4. The first guess, the block cache filling, was wrong.

| `BenchmarkNewestOfManyVersions`, 2,000 rows of 30 versions; a busy machine, two runs | Allocated to write 14 MiB | Get, 40 and 600 bytes | Scan, 40 and 600 bytes |
| --- | --- | --- | --- |
| Set aside, as Pebble does | 221 MiB | 1.6 and 3.3 µs | 1.1 and 2.2 ms |
| **In place** | 7 MiB | 1.5 and 3.4 µs | 1.4 and 4.3 ms |

A scan of rows that are all rewritten often is slower. Memory that can be planned for is worth more.

Go's heap was then flat, at 35 to 70 MB, and resident memory still crept up by 2 MB a minute: a node with 50 MB of cache and memtables had 185 MB of its own pages. The cache is in the C heap, which by default
gives back little of what is freed. Above three quarters of `--memory` a node now calls `malloc_trim` every ten seconds.
`TestANodeNearItsAllowanceReturnsTheCHeapsFreePages` tests it, and so did [the runs](test-runs.md#sick-disks-restarts-and-steady-updates).

## Two ways to bring a deleted row back

Both were foreseen, and `TestASnapshotMergesIntoAStaleReplica` fails if either guard is removed.

- A snapshot's chunk ends after a deletion, `Collect` drops that deletion, and the next chunk brings the version it hid.
  So `Collect` skips a row that an import has delivered in part.
- A deletion exactly at the GC threshold hides a version with the same time. If the sender dropped both, the receiver would keep the
  version, as `Import` removes only what is below the GC threshold. So a deletion at the GC threshold stays.

## Larger memtables, again

In a node that has run for minutes, a read searches up to ten sorted runs. We hoped that flushes four times as large
would give fewer runs and fewer compactions. `BenchmarkLedger` with 30 million rows and a flush every 720,000, at
2fc8e3b; one run of each, all at once on a busy machine:

| Memtable, MiB | Level 0's threshold | µs a write, with its share of reads | Bytes written a row | Miss, µs | Runs at the end |
| --- | --- | --- | --- | --- | --- |
| **32** | **16** | 16.6 | 275 | 9.1 | 8 |
| 128 | 8 | 17.8 | 238 | 4.8 | 5 |
| 128 | 16 | 18.9 | 179 | 8.1 | 8 |

They do, but the total is no better, presumably because the deeper skip list takes the saving back. Nothing was changed.
