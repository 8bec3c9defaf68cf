# Indexing rows that never stand still

Status: in use. This entry dates from 9506771.

**Problem.** The entry of an old row is right only if the row has not changed since it was read, and the busiest rows always have. A build must also be quick, and leave transfers alone.

## What a chunk relies on

Five regions on one loaded machine, 240 accounts, 20 transfers a second on 24 of them, `CREATE INDEX` on the balance:

| | Builds | Median, s | Slowest |
| --- | --- | --- | --- |
| The rows are as they were; after one try, lock them | 17 | 5 | 19 |
| Four tries that leave out the rows whose entries have moved, then lock | 12 | 3 | 5 |

Making the chunk smaller after each failure took 3 to 7 s, and in a test did not finish. Both still ended in the rows' lock queues, where under faults a build stood for 40 s.

**The choice: rely on the entry, not on the row.** A writer that moves an entry deletes the old key even if it is not there yet, and a deletion is a version. So a chunk checks only that its *entries'* keys have no version since it read
the rows. The table's ranges take no part in its commit, and a row that changes while its entry does not is no conflict. A chunk that fails leaves out what writers have indexed meanwhile. After three tries it locks the entries, never the rows, and skips those that are taken.

## Speed

2 million accounts in 100 ranges, 300 transfers a second, five nodes on one machine of 8 cores; one run each. Without a build p99 was 156 to 158 ms. "In order" is an index whose keys follow the rows', and in "scattered" each chunk goes to every range.

| | In order: s | p99, ms | Scattered: s | p99, ms |
| --- | --- | --- | --- | --- |
| 40 chunks of 1,024 rows at once | 19 to 21 (two runs) | 242 to 251 | 29 | 420 |
| 120 chunks of 256 | 17 | 262 | 36 | 476 |
| **The same, spaced out by the backups' pacer, and with no read of the entries the first time** | 24 | 160 | 45 | 165 |

Before, there was one chunk of 4,096 at a time, and no index on 10 million rows had been built to its end.

**A wrong guess.** We thought that a chunk held a shard for too long, but smaller ones were worse. Chunks that start whenever another ends travel in a convoy, and a shard takes all that has arrived in one turn. What mattered was to space them evenly, and to
slow down when the node's queues grow.

**An attack with serial ids.** Five indexes and a foreign key were built beside 6,000 transfers with serial ids, while two nodes were
killed and two were paused. Each index then equalled its table.
