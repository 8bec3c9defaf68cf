# A recorded check of 5e2a1ea6

An independent test ran the unchanged program under faults, and recorded each client's requests, answers and times. A checker
replayed the change feed's order of commits, and compared it with every answer, with real time and with the final tables.
It caught all 21 errors that were planted in the record of run 1.

In 165,958 tries it found no lost commit, no second payment under one key, no stale read and no crash. Separate scripts showed four new bugs.

## The runs

The load had transfers under idempotency keys, serial ids, locks, queues, stale and past reads, reports and listeners. Most runs also had
loads and schema changes. Round trips were 30 to 150 ms. From run 2 on, `dead_node_delay` was 15 s, `merge_delay` 1 s and
`key_retention` 1 h. *Short faults* are kills, stops, reboots, pauses and cuts of a node or a region, for up to 6 s. During a cut, the wall clock was 300 ms or 3 h off.
*Lossy links* are resets, delays and stalls of up to 12 s in a TCP relay, since the kernel had no way to drop packets at random.

| Run | Nodes | Faults | Tries | Commits |
| --- | --- | --- | --- | --- |
| 1 | 5 | Pauses of 355 and 170 s, and a cut of 130 s | 23,227 | 12,270 |
| 2 | 10 | Joins, decommissions and rebuilds, with short faults | 11,910 | 6,094 |
| 3 | 5 | Eight regions added and eight removed, on lossy links | 9,504 | 5,003 |
| 4 | 10 | Joins, drains and decommissions, with no fault | 7,230 | 3,738 |
| 5 | 5 | Nine live or dead regions replaced, and six kills of all nodes | 6,478 | 3,384 |
| 6 | 15 | Changes of members, short faults and lossy links | 5,181 | 3,179 |
| 7 | 10 | Joins and decommissions, and eight reboots of all nodes | 8,086 | 4,272 |
| 8 | 10 | Paused or cut-off nodes that come back after their decommission | 19,173 | 10,240 |
| 9 | 6 | Three regions, with changes of members and short faults | 14,111 | 7,240 |
| 10 | 5 | Short faults on lossy links | 16,590 | 6,870 |
| 11 | 10 | Two changes of members at a time, on lossy links | not checked | |
| 12 | 15 | Changes of members and short faults, under 150 clients | 44,468 | 30,085 |

Run 11 went beyond the promises. It removed one node and emptied two more before 12 ranges were rebuilt. Those ranges waited, and `status` said why.

A further script paused a gateway for seven minutes, under 20 open transactions, two COPYs and an index build. Each failed, or gave the right result.

## The verdicts

| Promise | Verdict |
| --- | --- |
| 1. Commits are kept. | Kept. |
| 2. Transactions are strictly serializable. | Kept. |
| 3. Writes resume within 10 s of a region's loss. | Kept in run 1, with 1.8 s. The others overlapped their faults on crowded cores, and were not judged. |
| 4. No read is stale beyond its bound. | Kept. |
| 5. A retry under one key commits once. | Kept in the runs. Broken by [TA1](../bugs/5e2a1ea6/ta1-outage-expires-keys.md), where an outage uses up `key_retention`. |
| Lowering safety needs `--accept-reduced-safety`. | Broken by [TA2](../bugs/5e2a1ea6/ta2-decommission-counts-a-dead-node.md). |
| With no fault, no client gets `40003` or `57P03`. | Broken by [TA3](../bugs/5e2a1ea6/ta3-decommission-cuts-off-commits.md) and [TA4](../bugs/5e2a1ea6/ta4-drained-executor-fails-others.md), which run 4 showed first. |
| Notifications come in the order of their commits. | Broken in runs 2, 8, 9, 10 and 12, among commits of one timestamp. That is the known bug F4. |

The checker's only other alarm was a REINDEX in run 8, which got `55006` while an index of its table was being built.

## Leads

- One COPY of 70,000 rows on the woken gateway ran for about 90 s, and ended with `57P03` although its range was healthy. It was in
  `Txn.lockAgain`, waiting for a split. The machine was overloaded, and two simpler tries took under a second.
- Twice a COPY lost its connection as its node woke from a pause of 14 s, beside a schema change. It committed nothing. Three more tries were clean.
- A decommission often exits half-way, with "has not heard of every range", while ranges split and merge. Running it again works.
- In run 11, 12 ranges still had a removed node as a voter about 15 s after its removal.
- Under short faults on lossy links, a range took no write for up to 14.2 s. That may be [the known wait](../bugs/new-lossy-links.md).
- `Steward.Admit` announces a replacement after its commit. If the node dies in between, the old member may run on until the next change of members (read).
- Not tried: real loss of packets or of power, clocks that stop, TLS, and `key_retention` in real time.
