# An outside check before 0.1.0

Somebody who had not written these changes tested them on real processes, on a machine of 32 cores that other work kept very busy.
Every run is listed, the failed ones too.

## What was found

| Find | State |
| --- | --- |
| The guarantees said that a range with a second voter loses nothing by an old copy of the founder. It lost its part of one or two transactions of the last 0.6 s, which also used a range of the founder alone. | The other range's record is on no disk, so nothing can show that they committed. The guarantees now say so. |
| A shard and the log's syncer woke each other without end while a snapshot's file was being written. The simulator hung on that in 1 of 600 disasters. | Fixed |
| [A range stayed without a leader after `recover`](../bugs/cb830dda/half-dropped-replicas-block-recover.md). | Fixed |

## The fixes of KB25, UB7 and TL3

These ran at cd8aeecc, with no TLS and no distance between the nodes.

| Fix | What was tried | Result |
| --- | --- | --- |
| [The order of loads in the feed](../bugs/5e2a1ea6/kb25-feed-reorders-statements.md) | 270 random transactions of up to four steps, on ten kinds of table, beside PostgreSQL 15. They had COPY in three formats, large INSERTs, CREATE TABLE AS, savepoints, TRUNCATE and new columns. One in eight had a COPY of 37 MB. | The 3.7 million changes came in PostgreSQL's order, but for a COPY into partitions. There PostgreSQL holds rows back for each partition, and we keep the file's order. The first 150 compared only three characters of each value. |
| [A copy's last commits](../bugs/5e2a1ea6/ub7-recover-drops-a-copys-last-commits.md) | A founder was copied amid payments across two tables. Its ranges split, one to four nodes joined, and the copy was put back while some ranges had spread. `recover` followed. That was 12 runs. | Every payment that was acknowledged before the copy was whole. Each counter matched its entries, and all replicas agreed. |
| [A resumed founder](../bugs/5e2a1ea6/tl3-resumed-founder-rejoins.md) | The same, but the copy first served alone and split its ranges. Its note of timelines was then put back, as a resumed process would have left it. That was 12 runs. | No row of the fork reached a range that had spread, and all replicas agreed. |

Three of those 24 runs failed the script's first rule, which is the first find above. No machine was really resumed with its memory, and every copy was from before the first join.

## The history of lock waits, the console's history, and loaded keys

- An ordinary role saw no key, statement or address of another role's nine waits. They were on tables with no grant, with row security, in a closed schema, in a partition and in a group.
  The log had no parameter and no key. The role could not turn `log_lock_waits` off, but it can raise its own `deadlock_timeout`, which in PostgreSQL takes a superuser.
- The console's history gained exactly the 300 commits that were made. It lacks those of a node that is down.
- 820,000 keys were loaded by four COPYs, and those that were tried gave `23505`. An ordinary role got `42501` from 15 forms of writing.

## Earlier builds

`checks/run old-builds` has each old program write its own data under load. At cd8aeecc, all rows agreed for eb4638d, a1363c0, 85308f66, 5e2a1ea6 and cb830dda, and with
encryption for a1363c0 and cb830dda. Each had about 55,000 rows in twelve tables. The first has only backups. For the others that covers three killed folders, a node that
was rebuilt from them, two backups, the old archive, and the archive and the backups that today's build added to the same place.
