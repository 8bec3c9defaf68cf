# A recorded check of fc9ab64e

An independent test extended [the check of the fixes](2027-01-09-recorded-check-of-the-fixes.md). In 96,207 tries under faults and splits it found no lost commit,
second payment or wrong read. Separate scripts showed [four bugs](../bugs/5e2a1ea6/test-of-the-core-and-migrations.md), of which one loses rows.

## The runs

Each node had a boot id of its own, and a preloaded library could stop its clocks. Lossy links were resets and stalls in a TCP relay.
Runs 1 to 4 replayed the change feed against the answers, and runs 5 to 8 replayed each transaction on PostgreSQL. Both had stale reads, splits, merges and moves of leases.
Runs 5 to 9 had shorter round trips. Runs 4 and 8 are of 45d03ee2.

| Run | Nodes | Faults | Tries |
| --- | --- | --- | --- |
| 1 | 15 | Kills, cuts, pauses, stopped clocks and lossy links, while nodes joined, drained and left | 20,016 |
| 2 | 10 | Two stops of a region with its clocks for 330 s, while nodes joined and left | 19,615 |
| 3 | 10 | Four kills of all nodes, old disks and cuts, on lossy and slow links | 9,350 |
| 4 | 15 | 23 kills, cuts and stops on lossy links, while nodes joined and left | 4,872 |
| 5 | 5 | Only changes of placement | 12,230 |
| 6 | 5 | Short faults and lossy links, beside schema changes | 5,332 |
| 7 | 10 | Short faults and changes of members, under savepoints and timeouts | 13,917 |
| 8 | 5 | Short faults and lossy links, under batch jobs and serial ids | 8,188 |
| 9 | 5 | Short faults and lossy links, under procedures, chains and pipelines with three commits | 2,687 |

Run 2 raised one alarm, for four clients that had not ended. The second stop had outlasted the load, and its two nodes had four clients.

## The verdicts

Of the 252 promises, 9 were broken, 97 kept and 146 not checked. 46 of those with a verdict had none in the earlier check.
The verdicts are model-labelled. A promise is kept only as far as the last column says, and that clears no known bug.

| IDs | Verdict | By |
| --- | --- | --- |
| B1, B2, D12, D13, D25, D32 | broken | TS1, which b266e2c8 has fixed. The recorded runs raised no alarm for these. |
| D16, D124 | broken | TS2 and TS3 |
| D35 | broken | TS4. Locks did survive two each of a new home, a drain and a SIGTERM. |
| B3 | kept | Five probed rows in runs 1 to 4; the longest gap was 5.6 s |
| B4, B5, B7, B9, B11, D1, D2, D4, D5, D7, D8, D9, D11, D14, D17, D20, D21, D23, D24, D34, D37, D38, D39, D40, D45, D46, D54, D55, D56, D57, D58, D61, D67, D69, D91, D92, D93, D94, D96, D98, D107, D122, D129, D137, D138, D159 | kept | The recorded runs, as far as answers and final rows show. Their times and limits were not judged. |
| D108, D109, D110, D111 | kept | Stops of one or two nodes with their clocks, for up to 330 s |
| D191, D192 | kept | Nodes joined and left beside lost regions, and no commit was lost |
| D101 | kept | Rows that one transaction wrote and deleted were in the feed |
| D134 | kept | Run 9 |
| D3, D103 | kept | 728 retries over 52 minutes under a retention of 1 h, with ten cold starts and steps of the wall clock. No key was old enough to expire. |
| D15, D148, D150, D152, D153 | kept | The random interleavings, for answers only |
| D126, D128 | kept | Holders of each kind kept their rivals out, or got `40001` if they wrote |
| D10, D28, D29, D30, D31, D33, D41, D43, D44, D50, D70, D72 | kept | One run of their tests in `checks/clauses`, with `-slow` |
| D19 | kept | It takes one round and the witnesses' cost. But see the first of the leads. |
| D60, D71, D112 | kept | With three of five nodes killed: `57P03`, not ready, and `status` said why. Writes resumed 5.2 s after the restart. |
| D106 | kept | 68 ms, which is the trip to the witnesses, against 198 ms for a fresh read |
| D6, D62, D113, D114, D115, D116, D120, D121, D127, D130, D145, D146, D147, D154, D185, D199 | kept | One try of one clause of each |
| D27, D47, D49, D51, D52, D59, D68, D76, D81, D82, D83, D84, D88, D89, D99, D102, D105, D117, D132, D133, D136, D141, D142, D143, D144, D156, D160, D164, D174, D198, D207 | not checked | The earlier check has a verdict. |
| B6, B8, B10, D18, D22, D26, D36, D42, D48, D53, D63, D64, D65, D66, D73, D74, D75, D77, D78, D79, D80, D85, D86, D87, D90, D95, D97, D100, D104, D118, D119, D123, D125, D131, D135, D139, D140, D149, D151, D155, D157, D158, D161, D162, D163, D165, D166, D167, D168, D169, D170, D171, D172, D173, D175, D176, D177, D178, D179, D180, D181, D182, D183, D184, D186, D187, D188, D189, D190, D193, D194, D195, D196, D197, D200, D201, D202, D203, D204, D205, D206, D208, D209, D210, D211, D212, D213, D214, D215, D216, D217, D218, D219, D220, D221, D222, D223, D224, D225, D226, D227, D228, D229, D230, D231, D232, D233, D234, D235, D236, D237, D238, D239, D240, D241 | not checked | Neither check has one. |
