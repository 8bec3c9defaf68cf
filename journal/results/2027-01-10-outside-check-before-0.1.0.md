# An outside check before 0.1.0

Somebody who had not written these changes tested them on real processes, on a machine of 32 cores that other work kept very busy.
Every run is listed, the failed ones too.

## What was found

| Find | State |
| --- | --- |
| The guarantees said that a range with a second voter loses nothing by an old copy of the founder. It lost its part of one or two transactions of the last 0.6 s, which also used a range of the founder alone. | The other range's record is on no disk, so nothing can show that they committed. The guarantees now say so. |
| A shard and the log's syncer woke each other without end while a snapshot's file was being written. The simulator hung on that in 1 of 600 disasters. | Fixed |
| [A range stayed without a leader after `recover`](../bugs/cb830dda/half-dropped-replicas-block-recover.md). | Fixed |
| `ctid` gave wrong answers in silence: in a comparison of rows, under an alias, in `SET`, and in a subquery on `pg_class`, which matched every row. | Those get `0A000` since 63b6cade. Its value can still be had through an array or a list of column aliases. |
| `status` called the check of a partition due for ever, if its rows were out of bounds under new time zones. | Fixed in 7525de2a |
| After a region was killed, one table took no write for 19 s. | Seen once, and not explained. See below. |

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
The same seven runs passed at 86a5ab84, whose backups have format 12.

## The day's changes

The load average was 100 to 700. No run lost a commit or gave a wrong answer, but for `ctid`.

| Run | Build | Result |
| --- | --- | --- |
| The ledger with TLS, an ordinary role and 15 nodes, seed 601: six faults, 42,094 transactions | 18550805 | **Promise 3 failed**, at a load of 540. The other checks passed. |
| The same, with 43,831 transactions | 63b6cade | Passed, at a load of 144. Writes were back within 2.1 s of a region's loss. |
| `verify`, mixed, for 4 minutes on 15 nodes, seed 621: 34,762 transactions | 2231c74e | All promises kept. Every range took a write within 4.4 s. |
| A history of 6,378 transfers on 15 nodes, with stopped clocks and replaced nodes, seed 611 | 941bee19 | Passed |
| Ids that are drawn under a row's lock, in up to 16 forms, on 15 nodes, beside pollers, sharers, rollbacks and faults; three runs | 60d58189, and its branch | No poll of 11,900 missed an id, and no rollback left a row, a key or a notification. Amid the faults, the slowest waited 16, 38 and 41 s. |
| Five nodes rolled to other time zones, amid kills, schema changes and a paused node; four runs | d1748cb1 | Eleven kinds of index agreed with their table throughout. Two runs were stopped by the find about `status`. The others also restored three moments each. |
| Five backups of large ranges of odd shapes, beside splits and kills | about b1de0f8d | Each restored whole. |
| Rebuilds and returns among splits and merges, seed 601 | b1de0f8d | All replicas agreed. |
| 6,585 polls over long runs of deleted keys, beside splits, COPY and reads of the past | 18550805 | All agreed with a model. |
| 70 random sessions whose routines make temporary tables amid writes | 18550805 | All gave PostgreSQL's answers. |

**The stall of 19 s.** An index on a column that every payment changes had been committed 2 s after the kill. A few writes passed just then, so its range had a leader. All others ended
together with the `DROP INDEX` that followed. Payments on that table's hot rows had waited 10 s before the fault, so their backlog may be the cause. That build had no joint locks yet.
Seven kills amid such an index build, with no hot rows, stopped writes for at most 3.3 s.

## The cases of earlier reviews

| Suite | Build | Passed | The others |
| --- | --- | --- | --- |
| Faults | 18550805 | 57 of 59 | U4 and Y8 were too slow at a load of 300. Y8 failed once more, as did b611df48 beside it. Both passed at 86a5ab84, at a load of 100. |
| Bugs | 18550805 | 169 of 170 | A2 did not compile. It passes since d7448fa7. |
| Hunt | 18550805 | 153 of 162 | KB30, KB31 and KB40 fail as before. E4, E5 and E6 had no room to spill, as the disk was over nine tenths full, and passed with room. KB52 lost its program to a clean-up, and Z1 could not carry its load; both passed at 86a5ab84. KB44 could not carry its load in either run. See below. |
| Reports | 63b6cade | 11 of 12 | W7 had no room to spill, and passed with room. |
| Rights and SQL | 63b6cade | 3 of 3 | |

**KB44** offers 3,600 transfers a second on four cores, and cuts a region off if nine tenths of them commit. We ran it six more times at loads of 50 to 110, in turns.
b611df48 held 3,169, 2,310 and 1,994, and so had no verdict. fd111f1a held 1,912, 3,427 and 2,878. In its one run with a cut it **failed**: the longest wait was 33.5 s, and 7,670 transfers
got no answer. Those cores were full before the cut, which is [the known issue of nodes with no CPU to spare](../bugs/k21-promise-3-needs-cpu.md). It needs a quiet machine to show whether anything has changed.

700 disasters of the simulator, from seed 62000001, passed at c04d4ac1. Of the 600 from 61000001, only the one that hung had failed.
