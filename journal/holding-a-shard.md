# No request holds a shard for long

**Status:** in use. Slices date from 0f047af. Large transactions have since been [divided](#a-large-transaction).

**Problem, and how we knew.** A shard is one loop that serves an eighth of a node's ranges. On eb4638d, right after
two inserts of 100,000 rows into a table with two indexes, `SELECT ... ORDER BY id DESC LIMIT 1` failed with `57P03`
after 10 s, and so did other sessions' writes. Scans were already [done in slices](counting-at-the-ranges.md).

## The cause

Our first guess was the lock table, which holds every row of a load until the outcome is applied, and which each slice
walked whole. That was a fault too, but a profile showed 90% of the time in Pebble's `switchToMaxHeap`.

Going backward, a scan meets a key's oldest version first. So for each row it sought forward to the right version, and
stepped back. Pebble keeps a large batch as a sorted list until it is flushed. When a forward seek passes the
iterator's upper bound, that list's iterator jumps to the list's end, and the step back then walks from there, over
every index entry of the load. In `TestABackwardScanAfterALoadTakesLinearTime` a row took 12,010 comparisons.

The scan now only steps backward, and remembers the last version that it has passed. A key with more than four versions
gets two seeks, and no step follows the forward one.

## Other requests of the same kind

- **A scan over deleted rows, or rows newer than its snapshot.** Only rows that it returned counted against its slice.
  *Now:* every key counts.
- **A scan beside a large lock table.** Each slice walked all the locks in its span, twice. *Now:* it looks 64 ahead,
  and checks for undecided writes once.
- **A scan with a large filter.** A row counted as one, whatever the number of conditions. *Now:* sixteen conditions
  count as a row.
- **Validating a scan at commit.** It visited every row of the span. *Now:* pebble's block properties skip the blocks
  that are too old.
- **A transaction with many spans.** Comparing a prepare with its record, or with other writes, was quadratic. *Now:*
  binary search.
- **A get or a lock of many keys.** One seek for each, in one turn. *Now:* pages of 4,096 keys.
- **A recheck of many keys.** The same. *Now:* slices of 512.
- **A large prepare.** The same, and it must be judged in one step. *Now:* its rows are read into the lock table in
  slices first.

The longest wait of a client that updates one row of the same range every 10 ms, on three processes of one busy
machine. Each figure is one run, so only the large differences mean anything.

| Meanwhile | eb4638d | 0f047af |
| --- | --- | --- |
| The backward scan above | over 10 s | not probed; the scan takes 0.8 s |
| `LIMIT 1` over a million deleted rows, backward | 1,828 ms | 3 ms |
| The same, forward | 176 ms | 15 ms |
| Counting a million rows, and then writing one | 53 ms | 8 ms |
| Inserting a million rows | 2,265 ms | **1,492 ms** |
| Deleting them | 2,061 ms | **1,153 ms** |

**The costs.** The forward scan over deleted rows takes 0.8 s on a busy shard where it took 0.2 s, since it now yields.
The large insert takes 9 s where it took 5. The block property costs nothing that we could measure: `BenchmarkLedger`
with two million rows took 6.0 to 6.8 µs of CPU a write with it, and 6.1 to 6.8 without, in three runs each.

**A trap.** A prepare that takes seconds to preload is older than the outcomes that a checkpoint drops meanwhile, and
the range would then refuse it, on every try. So a leader drops no outcome above an attempt that it is preloading.
Its timestamp rises meanwhile too, and must stay inside its gateway's lease on the catalog. So a second before that
ends, it reads all the remaining rows in one turn.

## A large transaction

Slices left one miss. A record is one log entry, and decoding, admitting, encoding, applying and releasing it each take
0.2 to 0.5 µs a row, in one turn. A transaction may have 192 MiB, which is several million small rows.

| Option (only the last was built) | Trouble |
| --- | --- |
| Refuse a part of more than some 30,000 rows | `COPY`, `pg_restore` and `DELETE FROM t` would fail where PostgreSQL succeeds, and users cannot see where ranges end. |
| Several records for one part | The commit rule, recovery, splits and merges would all have to know of a part that is half prepared. |
| Slice each of the five steps | Every other request would have to cope with a record that is half admitted, or half applied. |
| **Split the range first** | A bulk load leaves many small ranges, and each split costs it a few trips. |

Before a transaction with more than 32,768 keys locks or prepares, its gateway looks at every 4,096th key, and splits
each range that would get more than that many (`kv/txn/divide.go`). The commit protocol does not change: a transaction
over many ranges is the ordinary case. The new ranges are not pinned, so they merge again if they are left empty.
Splitting before the locks matters, since a split copies all the locks of its range in one turn.

Two more things grew with the whole transaction. The anchor's record lists every key, for recovery, and each replica
decoded that list; it now stays in its binary form (`rpc.Packed`). And the outcome came to all the ranges of a shard in
the same turn; large outcomes now take turns, like slices.

The longest wait of 13 clients that each update one row every 50 ms, in 13 ranges of which one is the large table's.
Three processes on a machine whose load average was 40 to 50 on 32 cores, one run each:

| Meanwhile, a million rows are | Before (88f1769) | Divided | And outcomes take turns |
| --- | --- | --- | --- |
| inserted | 2,027 ms | 308 ms | 343 ms |
| updated | 1,531 ms | 502 ms | 395 ms |
| deleted, and that is rolled back | 349 ms | 92 ms | 28 ms |
| deleted | 1,550 ms | 1,206 ms | 133 ms |

The last two columns differ by little more than this machine's noise. The insert took 16.1 s before and 6.7 s now, since
eight shards share its work.

## What is left

In the last of those runs the longest turn of any shard took 375 ms. It had applied one entry, and all eight shards of
the node were slow in the same second, so the cause is something that they share, such as Pebble's writes or the garbage
collector. We have not found out which.

The limit counts keys, and not bytes: [an entry of 160 MB](size-limits.md) is still slow to replicate. The spans that a
transaction has read are not divided either. Also unbounded by us: one step of Pebble's iterator passes any number of
its own tombstones until a compaction removes them, and importing a chunk of a snapshot visits all the local versions
that the chunk replaces ([since bounded](bugs/k41-import-holds-a-shard.md)).
