# A recorded test of the core under TLS, changes of members and migrations

An independent test recorded 236,570 tries in 20 runs, and found no lost commit, second payment or wrong read.
Separate scripts showed [TX1](tx1-lost-shared-lock-is-not-reported.md), and then [TX2](tx2-lost-key-lock-is-not-reported.md) in its fix.

## The runs

Runs 1 to 15 are of 7500bf99, and the others of 4dd745a3. From run 2 the nodes had TLS and encrypted folders, and from run 3 a boot id each.
Most runs had shortened round trips. Lossy links were resets and stalls in a TCP relay, as the kernel had no netem.
Each transaction was replayed on PostgreSQL in the feed's order. From run 6, many were sent in random pieces, with Sync, Flush and limits on rows.
The replay caught four planted errors of four.

| Run | Nodes | Faults and load | Tries |
| --- | --- | --- | --- |
| 1 | 10 | Kills, pauses and cuts, with the earlier load and no TLS | 8,860 |
| 2 | 10 | Kills, stopped clocks, a drain and an emptied folder | 2,741 |
| 3 | 10 | All ordinary faults, joins, removals and floods | 11,523 |
| 4 | 5 | Short faults, under migrations, TRUNCATE and LOCK TABLE | 5,775 |
| 5 | 5 | None, under the same load | 3,450 |
| 6 | 5 | None, under views, triggers, domains and timeouts | 9,626 |
| 7 | 15 | Eight nodes replaced, beside kills, stopped clocks and emptied folders | 19,610 |
| 8 | 10 | 12 minutes of faults beside bulk writes, with `balance_load` and a `catch_up_rate` of 2 MB | 38,773 |
| 9 | 5 | None, under changes of partitions, domains, keys and views | 12,338 |
| 10 | 10 | Old, cloned and traded folders, and four regions replaced | 20,019 |
| 11 | 5 | None, under migrations with timeouts from 10 ms | 12,182 |
| 12 | 5 | Short faults, under serial ids and clock readings on hot rows | 11,458 |
| 13 | 10 | Eleven floods, beside lost regions and removals | 5,917 |
| 14 | 10 | Every kind | 15,585 |
| 15 | 5 | Changes of placement, under cursors, queues, jobs and table groups | 6,421 |
| 16 | 10 | Every kind | 12,944 |
| 17 | 5 | Short faults, under migrations of grouped tables | 8,677 |
| 18 | 5 | Old, cloned and emptied folders, and changes of members | 11,157 |
| 19 | 10 | Lost regions, lossy links and floods, at full round trips | 8,278 |
| 20 | 10 | Every kind | 11,236 |

Five kinds of alarm were the test's own, and two more runs ended in its errors.

- Two notices differ from PostgreSQL's (runs 3, 4 and 9). Run 9 passed when it was checked again without them.
- `UPDATE m SET k = id` met a duplicate only in PostgreSQL's order of rows (run 11).
- Ids were out of order after `ROLLBACK TO` had given up their advisory lock (runs 17 and 18).
- The test did not restart the second of two clones that had both exited (run 18).
- PostgreSQL refuses a `FOR` loop over a statement that returns no rows, and Regionfast runs it. That run was repeated as run 6.

## The verdicts

Of the 252 promises, 1 was broken, 77 were kept and 174 were not checked. The verdicts are model-labelled.
A promise is kept only as far as the last column says, and that clears no known bug.

| IDs | Verdict | By |
| --- | --- | --- |
| D35 | broken | TX1 and TX2. Locks did survive a SIGTERM, splits and a new home. |
| B1, B2, B4, B5, B7, B9, B11, D1, D2, D4, D5, D7, D8, D9, D11, D12, D13, D14, D15, D17, D20, D21, D23, D24, D25, D27, D32, D34, D37, D38, D39, D40, D91, D92, D93, D96, D107, D126, D128, D129, D137, D138, D141, D147, D148, D150, D152, D153, D159 | kept | The replay, for answers and final rows. Their times and limits were not judged. |
| B3, D59, D60 | kept | Five probed rows. The longest gap was 4.5 s, and 12 s across a kill of all nodes. One region was lost at a time. |
| D108, D109, D110 | kept | Stops of one or two nodes with their clocks. None of 375 reads that waited at a stopped node was stale. |
| D58, D67, D69, D181, D191, D192 | kept | Old and emptied folders, drains, joins, removals and new regions lost no commit. Speeds were not judged. |
| D56, D61, D186 | kept | No node panicked, and all replicas that were read at the end agreed. But see the first two leads. |
| D16 | kept | No run without faults had `40003` or `57P03`. Random migrations and table locks made others wait for up to 27 s. |
| D63 | kept | Floods of up to 1,750 clients at a time got `53000`, their ledger balanced, and the other clients' answers were right. |
| D68, D79, D80, D86, D90 | kept | Only the first `init`, refusals without TLS or a certificate, a search of the folders for one row, and renewals under load |
| D97 | kept | Only snapshots of 15 s, under faults |
| D135 | kept | `clock_timestamp()` under eight forms of lock, in run 12 |
| D36, D118, D123, D125 | kept | One trial with 20 to 80 clients in each queue. The longest transaction took 21 s, and the excess got `53000`. |
| B6, B8, B10, D3, D6, D10, D18, D19, D22, D26, D28, D29, D30, D31, D33, D41, D42, D43, D44, D45, D46, D47, D48, D49, D50, D51, D52, D53, D54, D55, D57, D62, D64, D65, D66, D70, D71, D72, D73, D74, D75, D76, D77, D78, D81, D82, D83, D84, D85, D87, D88, D89, D94, D95, D98, D99, D100, D101, D102, D103, D104, D105, D106, D111, D112, D113, D114, D115, D116, D117, D119, D120, D121, D122, D124, D127, D130, D131, D132, D133, D134, D136, D139, D140, D142, D143, D144, D145, D146, D149, D151, D154, D155, D156, D157, D158, D160, D161, D162, D163, D164, D165, D166, D167, D168, D169, D170, D171, D172, D173, D174, D175, D176, D177, D178, D179, D180, D182, D183, D184, D185, D187, D188, D189, D190, D193, D194, D195, D196, D197, D198, D199, D200, D201, D202, D203, D204, D205, D206, D207, D208, D209, D210, D211, D212, D213, D214, D215, D216, D217, D218, D219, D220, D221, D222, D223, D224, D225, D226, D227, D228, D229, D230, D231, D232, D233, D234, D235, D236, D237, D238, D239, D240, D241 | not checked |  |

A copy of a running node's folder did not split the cluster in two tries, where a witness of the copy restarted and then reached only the original's side.

## Leads

- Two copies of one folder that were started together both exited, once. D186 says that one does. A restart of either is enough.
- Run 8 was not healthy 40 s after its end, and a decommission had been waiting for one replica for ten minutes. Catching up went on at the cap, and was not watched to its end.
  One range of the cluster's own data had ten replicas meanwhile, and the ranges that split from it had nine or ten.
- Under faults, migrations with `TRUNCATE` and a new foreign key on tiny tables took 24 to 34 s four times. One with no fault and no foreign key took 27 s. The cause was not sought.
- Not tried: real loss of packets, losses of power, full disks, the expiry of keys, an overload that lasts minutes, and a transaction that stays undecided (D178).
