# Loads and schema changes that run side by side

Status: in use. It follows [bulk loads](bulk-loads.md). **The goals for `pg_restore`, index builds and the payments' p99 are still missed.**

**Problem.** `pg_restore -j4` took 51 s where PostgreSQL took 3, an index 16 s against 2.2, and a loaded row cost 65 µs over five replicas.

**The floor.** With no compactions, the gateway needs about 6.4 µs for a row with two indexes, and each replica 2. That is 16 µs.
A schema change needs one commit, which is about 75 ms.

Every figure below is one run. Those of the shared machine vary by a fifth or more, so small differences prove nothing.

## The turn to change the catalog

A lock for each table would let changes run at once. But names, dependencies and the catalog's lease all rest on one order of changes. So there is still one turn,
and less is done in it.

| Step, on the shared machine | Before | After |
| --- | --- | --- |
| Load indexes and check rows before the turn; TRUNCATE of an empty table takes none; merge runs. `pg_restore -j4` of 1.4 million rows | 45.7 s | 20.4 s |
| Waiting jobs share one commit. `pg_restore -j8` of the month-end ledger, 1.5 million entries | 56.3 s | 36.1 s |
| Open notices, on the same | 36.1 s | 29.9 s |

Open notices, a turn with no second trip, and ranges that are split ahead changed statements in a row as follows. These are medians of nine, in ms.

| | From the catalog's region, before | After | From the next region, before | After |
| --- | --- | --- | --- | --- |
| CREATE TABLE | 383 | 166 | 561 | 200 |
| ATTACH PARTITION | 170 | 76 | 374 | 231 |
| ADD PRIMARY KEY | 170 | 77 | 415 | 277 to 390 |
| CREATE INDEX | 167 | 77 | 458 | 260 |
| ADD FOREIGN KEY | 164 | 82 to 174 | 447 | 307 |

The price of an open notice is that a node's first use of an object waits for a recall. After one, the changer sends none for two seconds.

## The cost of a row

Two million rows, on eight cores of the shared machine:

| | COPY with two indexes | CPU a row | CREATE INDEX |
| --- | --- | --- | --- |
| Before | 15.0 s | 32.8 µs | 6.4 s |
| Merge runs, and make rows on several cores | 13.6 s | 35.5 µs | 6.2 s |
| Compress a block once, and triple the pace | 9.0 s | 22.1 µs | 2.9 s |

The second line gained next to nothing, since the pacer was the limit. Compression on four links had been 5.4 of the gateway's 16.3 s of CPU.

## The pace

This is `bench month-end` with four million entries and 200 payments a second, on a quiet machine of 32 cores. Each load still had a pace of its own.

| First rate, and queueing allowed | COPY | Index on 1.3 million rows | `pg_restore -j8` |
| --- | --- | --- | --- |
| 32 MiB/s, 2 ms | 19.9 s | 5.3 s | not done after 40 s |
| **96 MiB/s, 6 ms** | 14.9 s | 5.1 s | 41.5 s |
| 192 MiB/s, 16 ms | 11.3 s | 5.6 s | failed |
| PostgreSQL with standbys | 26.1 s | not measured | not measured |

Only the third run's other figures were kept. A row cost 20.2 µs, or 16.1 without the payments' share. Their p99 was 368 ms alone, 453 beside the COPY and 419 beside the index, and none failed there.
Beside the restore it was 2 s. On the shared machine that pace [overloaded a node](bugs/new-restore-overloads-its-node.md), so a node's loads now share the second pace.
These restores of 1.5 million entries ran there one after another, not in alternation. The latencies are those of single updates from all regions.

| | `pg_restore -j8`, s | p99, ms | Longest, ms | Refused |
| --- | --- | --- | --- | --- |
| The third pace, for each load | 63, 69, 75 | 577, 531, 788 | 2,229 | Five updates, and one index |
| The second, for all together | 50, 46, 47 | 362, 246, 254 | 733 | None |

That is no cure where cores are short. Later, with far more else on the machine, one restore had four updates refused beside it. In another run no payment failed, but their p99 was 1.2 s.

## Faults

Five real nodes were killed or paused 40 times during seven rounds of COPY, CREATE INDEX and ADD PRIMARY KEY, and 40 times more with shares of 4 MiB.
Other nodes took only about ten shares in that run. Every table and index was right. A feed, a backup and the archive each gave back the loaded rows.

## What failed

- **A load's commit with a barrier, and no notice.** It would spare the writers of a partitioned table their wait of half a second. A test lost a DELETE that was planned with the old catalog.

## Next

1. `pg_restore` sends its first statements, and each ATTACH of an index, one at a time. Those trips are over a quarter of its time.
2. It builds a partition's indexes before its primary key, which builds them again.
3. Measure shares. They have run only on small tables.
4. `regionfast restore` has blocks but no merge, and no row in `pg_stat_progress_copy`.

## Four million entries, beside PostgreSQL

These are single runs of `regionfast bench month-end` with four million entries, on a quiet machine of 32 cores. Five regions took 200 payments a second.
The restore's jobs each had a pace of their own then, so it may now take longer beside payments.

| | Regionfast | PostgreSQL 15, with standbys over the same links |
| --- | --- | --- |
| COPY into a partitioned table, with its indexes | 15 s | 26 s |
| CREATE INDEX CONCURRENTLY, on 1.3 million rows | 5 s | not measured |
| `pg_restore -j 8` of the whole ledger | 42 s | not measured |
