# A recorded check of 0.1.0, and of the builds after it

Somebody who had written none of 0.1.0 tested it on real processes, and then mended what that found. Every run is listed, the failed ones too.
The clusters had three nodes in each of five regions, the real round trips, TLS, a role with a password, and a boot id for each node, unless a row says otherwise.
Each had eight cores, ahead of other work on a machine of 32. That work kept the load average at 150 to 420, so the times here are no benchmarks.

## What was found

| Find | State |
| --- | --- |
| **Wrong rows.** A subquery with `GROUP BY ctid` matched no row. A `ctid` that came through an alias, a scalar subquery or an array could be compared with a literal, and then matched the wrong rows. | Fixed in dfc7eca5 |
| **A stall that did not end.** After an overload, additions to a merchant's row waited behind the executor's [joint locks](../joint-locks.md#wrong-guesses-and-what-failed) until the test stopped, eight minutes later. | Fixed in 60d32cb1 |
| **With 150 payers on a few hot rows, on full cores and among faults, one attempt in seven to nine takes over 10 s.** A few get no answer in 45 s, which fails D16. The fixes did not change that. | [Open](../bugs/5e2a1ea6/payments-wait-long-among-hot-rows.md) |
| While a node sent some clients away, the example's HAProxy cut all of its sessions. That included open transactions, and the locks, listeners and temporary tables that the manual says stay. | Fixed in 8b8a8882 |
| A psycopg pipeline around `transaction()` reports a lost connection after its commit, in half of the cases in which its session is ended. | That is a commit in doubt, and its key covers it. The manual now says so. |

No run lost an acknowledged commit, paid twice, or read a stale row.

## The recorded runs

**The ledger** is [`ledgercheck`](../../checks/ledgercheck/README.md) with `--secure --nodes-per-region 3`. It has 24 forms of payment on a few hot rows, and so commits only about 35 payments a second, though it fills its cores.

**The crossed runs** have two loads at once. The first has 1,200 connections. It finds the cluster's peak of whole transfers, and then offers half of that. A tenth of its transfers pay one merchant, and a fiftieth lock two of eight rows.
It checks each attempt against the rows, the keys and the balances, and reads some acknowledged transfers at once through another node. The second load has transfers, fresh and stale reports, COPYs, index builds, splits, merges and changes of home.
Its reports must fit one order that agrees with real time. It also probes six stretches of keys after each loss.

| Run | Build | Faults | Record | Result |
| --- | --- | --- | --- | --- |
| 1. Ledger, seed 701, `--backups --payers 150 --duration 9m` | 0.1.0 | 15, one at a time | 100,833 transactions, 12 restores | **D16 failed.** Two payments got no answer in 45 s. Their node was stopped by a fault after 12 and 24 s of that. 53 other promises passed. |
| 2. Crossed, seed 711, 3,115 of 6,231 a second | 0.1.0 | Nine: the six below, and three of them again | 1,040,667 transfers, 30,314 reads | **Failed** by the merchant's stall, with waits of up to 107 s. The first load's record was right. The second has **no verdict**, as its script audited the COPYs with a role that could not read them. |
| 3. Crossed, seed 711, 2,963 of 5,925 | Just before 2de4869a, with the fix of that stall | The six below | 834,005 transfers, 23,261 reads, 340 reports | Passed |
| 4. Ledger, seed 703, `--overlap --payers 60 --duration 7m` | 71bf4678 | 11, most beside a second: emptied and old disks, a drain, a decommission, a replacement and an overload among them | 69,560 transactions | Passed |
| 5. Crossed, seed 712, 3,196 of 6,393 | 0.1.0 and 71bf4678 together | Three losses amid a roll, in which ten nodes went forward and five back; two regions that could not hear; two pauses | 756,442 transfers, 20,800 reads, 303 reports | Passed. Every stretch took a write within 2.7 s. |
| 6. Ledger, as run 1 | a2d6dd99 | 16, one at a time | 94,794 transactions | **D16 failed** again, by six payments. Five had waited 13 to 19 s when their node was paused for 35 s. The sixth began just after that, and its client gave up after 14 s. 53 other promises passed. |
| 7. Crossed, seed 711, 3,781 of 7,561 | a2d6dd99, with five nodes taken back to 0.1.0 | The six below, a second merge, and a loss amid that roll | 1,343,963 transfers, 37,783 reads, 435 reports | Passed. Every stretch took a write within 2.4 s of a loss. Outside the starvation, no transfer waited over 9.2 s. |

These were the faults of run 3. The wait is that of the first load's slowest transfer, with all of its retries.

| Fault | Every stretch took a write within | Longest wait |
| --- | --- | --- |
| A region is killed | 1.2 s | 3.1 s |
| All 15 nodes share one core for 35 s, and a region is cut off for 12 s of those | | 45.6 s |
| Two nodes stop with their clocks, and wake cut off | | 8.6 s |
| A region comes back with its disks from before about 190 splits, which are then undone | 1.7 s | 6.3 s |
| A region comes back while those ranges merge | 1.6 s | 2.8 s |
| A region is lost while two witnesses elsewhere run a fifth of the time | 1.6 s | 2.9 s |

**Starving all nodes did not repeat the stop of 110 s** that an earlier check had seen after a cut. In runs 2 and 3, some 10 to 50 transfers a second went on committing after the cut had healed, and about 1,900 a second within 6 s of the cores' return.
In run 3 the slowest transfer of each second then stayed near 2.3 s for about 40 s, where it had been 0.6 s, and the rate was about a sixth short. Run 7 did the same, with 2 to 4 s. We did not find out why.

Run 7 also tried the rules for hot rows that came after 0.1.0. Its 787 further payments each summed 600 to 1,400 entries of one account through an index, and then added one to that sum. Some read a row `FOR SHARE` and drew an id, some locked
the hot row late, and some took no lock. The sums that they saw were consecutive, so they had a serial order.

## The verdicts

The numbers are those of [the list of promises](../promises.md). *Kept* means that a run put the promise to the test and found nothing, and it clears no known issue.

| Verdict | Promises |
| --- | --- |
| Kept in all three runs of the ledger | Commits are kept (B1), strict serializability (B2), no stale read (B4), honest outcomes and one payment for a key (B5). D1 to D15, D17, D20, D23 to D25, D27, D28, D32, D34 to D40, D45, D46, D54 to D57, D61, D62, D67, D82 and D88. The crossed runs 3, 5 and 7 kept the first four too. |
| Kept in runs 1 and 6 | Writes within 10 s of a region's loss (B3), where the slowest took 5.6 s. Paused and skewed leaseholders (B7). D29, D47, D51, D52, D59 and D60. |
| Kept in run 4 | Emptied and old disks (D58), the end of an overload (D63), and the removal of nodes (D69). |
| Kept in runs 5 and 7 | 0.1.0 and later builds serve together, and a node can go back. No upgrade was finalized, since the version has not risen. |
| Kept in runs 3 and 7, and by the test of witnesses below | One or two machines may stop with their clocks. |
| Broken by 0.1.0, and mended | An overload ends by itself (D63, in run 2). SQL gives PostgreSQL's rows or an error (`ctid`). Sessions with a lock or a listener stay when clients are sent away. |
| **Broken** | No statement hangs (D16), in runs 1 and 6. |
| Not checked here | All others. Those include the brief's sizes (B6, B10), an hour's absence (B8), losses of power, and full or slow disks. |

## The changes just before 0.1.0

| Change | What was tried | Result |
| --- | --- | --- |
| Ending sessions with `57P01` | One node with TLS was made to send all clients away about ten times a second. Its clients were psql, psycopg in seven ways, SQLAlchemy, pgx in five, JDBC in four, and PgBouncer. They made 18,913 writes, with COPYs and cursors among them. | No write was there twice, no acknowledged one was missing, and none was there after `57P01` or `57P03`. All 212 sessions with a `LISTEN`, an advisory lock, a temporary table or a held cursor stayed. A session with only a `SET` is ended. psycopg's pipelines and SQLAlchemy mostly report a lost connection, and PgBouncer that or `08P01`. |
| The same, behind the example's HAProxy | Each of three nodes was made to send its clients away once. Three tries to cause that by load alone had sent nobody away. | Before the fix, 13 sessions with such state were cut, and so were 4 open transactions. After it, none was. |
| Near leaseholders as witnesses | One or two nodes of a region stopped with their clocks, ten times. A row then committed in another region, and 140 blind commits were laid at the stopped nodes. | The feed had all of them after that row. With `--clocks-never-stop`, 6 of 90 came before it, so the test can fail. |
| Early pre-votes | The losses, pauses and stutters of all the recorded runs | No stale read. In run 1, writes were back within 2.4 s of a region's loss. |
| `40003` early in a failover | The first load of runs 2, 3 and 5 | Of 3,772 such answers, 2,323 had committed, and no retry paid again. We did not tell those of the new rule from the others. |
| Joint locks | The ledger with no fault and 150 payers for 2 minutes, on five nodes, beside b611df48 on the same cores | Both passed. 0.1.0 committed 4,708 payments, and b611df48 2,430. Of all their attempts, 512 and 734 took over 10 s. Run 2 found the stall. |
| `ctid` | 3,348 statements on nine kinds of table, beside PostgreSQL 15, and 3,672 after the fix | The usual batches agreed. The wrong rows above are gone, and a subquery on a sequence, which matched every row, is now refused too. `ctid`s are ordered by key, and those of two tables never match. |

a6bce781 runs a refused COPY in blocks again. Of 36 COPYs of 120,000 rows among pauses and kills, 28 were whole, and 8 were rightly refused as duplicates. The nodes counted only one retry, so that hardly tested it.
