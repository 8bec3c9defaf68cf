# Bulk loads: sorted blocks in ordinary commits, and a new space for any size

Status: in use. The code is `kv/sorted`, `kv/replica/participant/locks/ingest.go`, `sql/bulk` and `sql/catalog/load.go`.

**Problem, and how we knew.** At 85308f66 `pg_restore` of 4.8 million rows failed at ADD PRIMARY KEY, where PostgreSQL took 34 s. An index on a
million rows took 70 s against 1.2. A loaded row cost 100 µs of CPU over five replicas. There were two causes: every row was a write of its own at each
layer, and a statement's writes had to fit in one commit.

**The floor.** A row with two indexes is three entries. Parsing and encoding it takes about 1.5 µs, and sorting 0.5. Each of five replicas must log an entry and
write it to a file, at about 0.1 and 0.25 µs. That is 7 µs. Each compaction of all three then adds 9.

## The designs

These were compared on paper. Only the last was built.

| | Why not |
| --- | --- |
| Send finished files beside the log, and link them in at the outcome | A stored key ends in its commit's timestamp, so each replica must rewrite the file anyway. Staged files need their own rules in snapshots, splits, merges, restarts and repairs. |
| Write the rows first at a reserved timestamp, and undo them on failure | Readers of the table, the feed and backups wait for the whole load. |
| Provisional versions, which readers translate through a table of outcomes | It alone gives a live table any size with no wait. But it changes every iterator, on the transfer's path. |
| Commit a promise, and copy staged rows into place afterwards | The rows cross the regions twice, and the table is unreadable meanwhile. |
| **Sorted blocks in the prepare record. Beyond one commit, many such commits into keys that nobody can see** | A live table is still limited to one commit's size. |

The first four also make one commit of any size, and the feed and the archive hold a commit in memory. The last adds no state to a range, and no message to the protocol.
Its rows pass through the log and the arena, so it needs no new rule about what is durable first, and the simulator's checks of disks cover it as they are.

Smaller choices:

- **Runs were not merged at first.** An external sort would need encrypted room on the gateway's disk, and nothing could be sent until the input had ended.
- **A load takes a new space, and not new index numbers.** Reserving one then changes no table, so it outdates no plan.
- **A COPY holds neither the table nor the turn to change the catalog while it streams.** A client that feeds two COPYs from one thread would hang. Rows that
  others have written meanwhile are copied at the end.
- **A receipt for each chunk,** at the price of a trip. Asking the participants for a lost outcome fails once they have forgotten it.

## The result

All of this section is from a quiet machine of 32 cores: five regions of five cores and 4 GiB each, with `regionfast bench ledger` sending
1,000 payments a second. A row has an id, a skewed account, a random reference, an amount and a time, and is 68 bytes of text. "Two indexes" are a unique one
on the reference and one on account and time. Latencies are those of ten sessions in all regions that each update one row, **not of the payments themselves.** With no
bulk work their p99 is 96 ms. CPU is that of all nodes during the statement, with the payments' one core and any compactions that earlier steps left. Each cell has three alternating runs.

**Before (c92ccd5a) and after, on a million rows.** These ran while the cluster was still settling, and p99 was then 200 ms with no bulk work.

| | Before, s | After, s | CPU a row before, µs | After | p99 before, ms | After |
| --- | --- | --- | --- | --- | --- | --- |
| Four COPYs of 50,000 rows at a time, two indexes | 17.0, 12.5, 14.7 | 8.2, 6.4, 7.9 | 126, 90, 108 | 51, 40, 47 | 198, 201, 264 | **259, 266, 403** |
| CREATE INDEX | 7.0, 8.0, 7.0 | 4.6, 5.8, 4.0 | 44, 65, 50 | 34, 41, 29 | 101, 257, 103 | 102, 132, 99 |
| One COPY, two indexes | not run | 6.1, 5.2, 5.4 | | 54, 43, 42 | | 107, 105, 103 |

A COPY that is one commit is not paced, so the same work in half the time made the tail worse.

**Against PostgreSQL 15, on five million rows.** PostgreSQL had the machine to itself, with no standby and no payments, so this is harsher than the goal.

| | PostgreSQL, s | Regionfast, s | CPU a row, µs | p99, ms | Longest, ms |
| --- | --- | --- | --- | --- | --- |
| One COPY, two indexes | 51.3, 46.2, 45.7 | 41.3, 29.6, 32.5 | 80, 55, 65 | 123, 123, 138 | 461 |
| One COPY, no key | 7.7, 5.2, 5.9 | 20.8, 18.5, 18.3 | 52, 46, 46 | 132, 117, 108 | 510 |
| ADD PRIMARY KEY | 3.1, 1.2, 1.4 | 17.3, 16.4, 14.5 | 44, 40, 38 | 107, 107, 109 | 191 |
| CREATE INDEX | 3.9, 2.2, 2.2 | 16.8, 15.9, 15.2 | 40, 37, 35 | 107, 102, 102 | 134 |
| ADD FOREIGN KEY | 1.8, 1.3, 1.3 | 13.2, 12.6, 11.8 | 28, 24, 23 | 98, 99, 98 | 238 |
| `pg_restore -j4` of 1.4 million rows | 2.9, 2.7, 3.0 | 50.6, 51.0, 47.4 | | 114, 101, 105 | 1,102 |

So COPY with indexes and the p99 beside a load meet their goals. **20 µs a row, an index in twice PostgreSQL's time, and `pg_restore` are missed by far.**

**Compactions are now the largest cost.** On four shared cores with no payments, a COPY of a million rows took 22 µs a row, and the next six idle seconds took 17 more.
Three million took 34 and 9. Pebble needs about 1 µs to rewrite an entry. On the quiet machine each node kept about two cores busy even through a step of half a second.
We did not profile that, but take it for compactions too.

**Faults.** Five real nodes were killed or paused at random, 79 times in two runs, during 13 rounds of COPY, CREATE INDEX and ADD PRIMARY KEY on 600,000 rows. Every table was whole or empty,
and its indexes gave the right counts. A node of 256 MiB took three million rows through all of these, and a foreign key, within 453 MiB.

## Step by step

These are from the shared machine, where the same code varies by a fifth.

| Step | Before | After |
| --- | --- | --- |
| Read the plain form of a timestamp directly | 1,065 ns | 110 ns |
| Insert into the arena's last leaf, with no search from the root (`BenchmarkBlock`) | 310, 285, 395 ns a row | 154, 108, 132 |
| Keep a large batch's memory for the next | 147, 141, 147 ns | the same runs, so unproven there; growing it was 0.35 s of a follower's 3.1 |
| Give rows that overlap nothing a file of their own (9cf7a290) | 92% of their bytes went to level 0 | under 10%; **no gain was seen in a cluster,** whose small store is rewritten whole at every sixth flush |
| Check a foreign key page by page, in parallel (a million rows, one run) | 5.8 s | 2.6 s |

Restoring in blocks, sizing a run by the last, and not counting chunks as traffic were not measured by themselves.

## Wrong guesses

- We expected writing files directly to be the main gain. The arena's insert and its flush are 0.4 µs an entry, and one compaction is more than twice that.
- We first let a COPY drop its data as soon as it began a load. Several that had found one table empty would then all but one have failed. It now keeps the data for as long as that is cheap.
- A large rewrite first trusted that closing a table stops every writer. Its commit now checks that, as the old one did by reading the table.
- Discarding an old index pins ranges at its ends. We took those for a user's splits, and a million rows went as one commit.

## Next

[The next entry](parallel-loads.md) took up the compactions, `pg_restore` and index builds.
