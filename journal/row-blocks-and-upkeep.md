# Blocks of rows, and less upkeep for each range

Status: in use. It follows [the short path](flat-raft.md) and [the arena](arena.md). [Sorted runs](sorted-runs.md) rest on it.

**Problem.** With full cores and 60,000 ranges, replication and the shards' loop took 176 µs of a transfer, against a
floor of 2. Compactions took another 70 to 80 in bursts.

**Every timing here is from a machine with three to five times more work than cores.** Builds were run side by side, and
their CPU was counted. Compare only within a round, and trust the counts, which repeat. Nothing was timed on a quiet
machine, or in an aged cluster. Replication is still far from its floor.

## Where it went

This is the shards' work apart from serving requests, in one profile of five nodes with 60,000 ranges at 4,000
transfers a second. A transfer took 863 µs in all. The rows overlap, as each includes its own fetching.

| Work | µs |
| --- | --- |
| Fetching replicas' memory | 57 |
| Applying | 41 |
| Indexing rows in the arena | 25 |
| Decoding, of which requests and their objects are over half | 24 |
| The leaders' ticks and updates | 26 |
| The log's append, of which encoding, the checksum and the lock are 11 | 18 |
| Checkpoints | 16 |
| Telling every node of small ranges' sizes (mostly outside the shards) | 17 |

In a loop in C, a cache line that was fetched in a batch cost about 10 ns, whether or not it lay beside the others: four
lines of one object took 46 ns, and one line of each of four took 45. So joining a range's objects gains little by itself.

## Blocks of rows

Pebble writes blocks of columns by default. Their writer was half of a compaction: it works out a block's size anew for
each row, and hands each block to another goroutine. Row blocks [had been tried](storage-tuning.md) before the arena, when
the skip list and the noise hid the gain.

`BenchmarkAgedLedger`, 60 flushes, three runs of each. Figures are µs for a transfer on one replica, or for one read.

| Blocks | Flushes and compactions | Collect | Bytes written; on disk | Get | Scan of 20 |
| --- | --- | --- | --- | --- | --- |
| Columns | 21.6, 21.8, 21.3 | 7.0, 7.0, 6.9 | 1,024; 258 | 15.2, 16.3, 15.8 | 48, 42, 44 |
| **Rows** | 12.9, 13.1, 12.8 | 7.9, 8.0, 8.1 | 842; 225 | 17.7, 16.9, 17.4 | 44, 47, 45 |

On five replicas that saves 43 µs, and collection takes 5 back. A read of the files costs up to a tenth more.

Two clusters that differed only in this ran side by side for 190 s, once, with 4,000 ranges at 2,500 transfers a second.
Their other stages agreed within 3 µs.

| Blocks | Compaction | Flush | Go's scheduler | The store's reads | All stages | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Columns | 66 | 16 | 160 | 42 | 1,339 | 172 |
| **Rows** | 38 | 14 | 138 | 42 | 1,286 | 173 |

These variants of the benchmark had 30 flushes:

| Blocks | Flushes and compactions | Bytes on disk |
| --- | --- | --- |
| Columns | 17.3 | 260 |
| ... of 8 KiB | 15.5 | 252 |
| **Rows** | 10.4 | 221 |
| ... of 8 KiB | 10.2 | 213 |
| ... with a whole key every 8 rows, not 16 | 11.0, 11.0, 11.0 | 224 |
| ... every 4 | 11.2, 11.5, 11.1 | 229 |

The change had two costs that needed mending.

- **A long backward scan was a fifth to two fifths slower.** We blamed the distance between whole keys, wrongly. The
  profile showed seeks, among range tombstones and past a row's versions. A scan now steps through 16 small versions
  before it seeks, and not 4. In one round a row took 736 and 764 ns with columns, 1,049 and 1,057 with rows, and 780 and
  830 with that change. Forward scans are the same.
- **The footer of this format has no checksum.** With one bit of its format's number flipped, Pebble panicked. The store
  now checks that number. `TestADamagedFooterIsAnErrorAndNeverAnAnswer` flips every bit of a footer, and found the panic.
  Damage to several bytes could still name a part of the index as the whole, and rows were then left out with no error. So
  the store also checks both handles against the table's layout (`disk/mvcc/footer.go`).

## Replication

`BenchmarkReplication` had been timing only refusals, since a prepare's timestamp became an upper bound. It now fails if
nothing commits. Its figures are µs of its thread's CPU for a prepare and its outcome, in four rounds.

| Build | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 51 | 73 | 56 | 74 |
| Step 1 | 51 | 60 | 51 | |
| Steps 1 to 4 | | | 51 | 65 |
| Steps 1 to 5 | | | | 61 |

| Step | What changed | By itself |
| --- | --- | --- |
| 1. Fetching less | A follower's hot fields fill two lines, where a tick fetched five. The log's lists are fetched only at their ends. Applying had fetched the oldest entries in memory, which at a leader are applied already. | See above. |
| 2. The arena's index; **removed again** | 32 rows go down the tree abreast, and wait once for each level and for each round of ties. | Its share of the shards' time in the benchmark fell from 13% to 7%; one run each. **Nothing in `BenchmarkAgedLedger`** (4.6, 4.6 against 4.7, 4.8 µs), where the tree stays in the cache. |
| 3. Integers | One call for a field, and long ones written by the word. | Not shown: 16.7 and 10.3 ns before, 10.0 and 13.8 after. |
| 4. Saving a state | It uses the shard's buffer, and its descriptor is fetched in the batch. | With step 1, checkpoints fell from 2.0 s to 1.5 s of a cluster's profile; one run each. |
| 5. Commits that are on time | A range that was named while its next commit was under way took a whole tick, and then another from a timer. It now stays on the shard's lists. | With 0.8 writes a second to each range, a prepare has 0.21 whole ticks, not 0.54, and 0.10 timers, not 0.37. It has 0.61 updates, not 0.60. |
| 6. The directory | News of a range finds its slot in the flat copy. | The search that it replaces was 0.7% of a young cluster's CPU. Not timed after. |

### In a cluster

Builds before and after all of this entry's steps ran side by side for 60 s, once, with 60,000 ranges at 4,000 transfers
a second. Neither held its p99. Stages that had not changed agreed within 3 µs.

| µs | Raft | Log's append | Applying | Decoding | Loop and upkeep | Leaseholder | Store's writes | Flush and compaction | All | Allocations | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 27 | 44 | 34 | 40 | 140 | 90 | 37 | 52 | 1,072 | 151 | 267 |
| After | 26 | 36 | 31 | 36 | 141 | 85 | 37 | 31 | 1,024 | 143 | 312 |

So replication with the loop fell by only 15 µs of 285. Checkpoints fell by a third, from 4.6 s of the profile to 3.0.

- **Step 2 gained nothing:** indexing took 6.2 s, against 5.8 before. Its gain in `BenchmarkReplication` did not carry
  over to a ledger's keys, so it was removed. It is in 54f0ee1e and 234c6f74.
- **Step 5 did not show:** whole ticks took 2.1 s, against 1.9. At this rate a range's commits seldom overlap, which may
  be why. It stays for its counts at higher rates. What asks for the remaining ticks was not found out.
- An earlier pair, with steps 1 to 4, gave 930 µs before and 992 after. Its unchanged stages differed by up to two fifths,
  and its medians were 136 and 98 ms, so the two had probably not had equal shares of the machine.

## A test that had lost its strictness

`TestABackwardScanAfterALoadTakesLinearTime` counted only Pebble's comparisons. Its store also flushed the load before
the scan, so no arena was read at all. Arenas now use the store's comparer, and the test keeps a load in one. With a
planted walk of the arena at each step, it fails with 7,247 comparisons for a row.

## Not built, and next

- **One log record for a frame** would save part of 11 µs, and cost a format. **Flat arrays** gain only if they also
  shrink what a step touches. By a rough count, that was 800 lines for a prepare.
- **Fewer rounds are the largest gain left,** perhaps 36 µs. At a write a second, about half of all outcomes travel alone,
  each with four appends, four acknowledgements and a commit. Holding them for longer delays follower reads.
- A leader ranks its successors again every 10 s, for about 5 µs of a transfer. Most of that is the same for all ranges
  with the same nodes and home.
- A request is decoded into several objects, and an outcome's is kept until it is applied.
- A checkpoint still visits a range up to three times, and each report of a size searches every node's spans.
