# A busy range is held back by itself, and its backlog waits at its clients

**Status:** in use. This is what was built of rules 1, 2 and 6 of [the design](busy-accounts.md), for ranges. The code is in `kv/admission`: `ranges.go`, `quick.go` and `crowd.go`.

**Problem, and how we knew.** One account at twice its peak made other payments wait 16 s ([LA4](bugs/94960018/la4-backlog-takes-the-pool.md)). Its late commits halved each gateway's calls to the whole node, its old retries then
took all that was left, and each refusal kept a connection for 0.7 s.

All runs below shared 32 cores with a load average of 100 to 300. That does not affect the simulator. It makes the real runs weak evidence.

## What limits a range

The simulator has five nodes of eight cores, with shards slowed thirtyfold. The merchant is offered 700 transfers a second for 16 s, on pools of 300. Each cell has the seeds 1 to 3, and all rows have quick refusals.

| The limit | The merchant's commits a second | Longest wait of others on its node, s | Timeouts a second |
| --- | --- | --- | --- |
| The node's rule, by range: halve for commits over 500 ms, double otherwise, lapse after 2 s ([patch](results/busy-ranges-halving.patch)) | 152; 304; 161 | 13.2; 1.4; 12.5 | 568; 117; 390 |
| Each commit steers by its own lag behind the node's other shards | 258; 300; 304 | 0.87; 0.46; 0.68 | 94; 106; 85 |
| **Each steers by the lag of the shard's quickest recent commit** | 278; 307; 298 | 1.00; 1.08; 0.71 | 67; 98; 95 |

The design had the first, and it collapsed. Whenever the ceiling lapsed or had doubled, the whole backlog was sent at once, and its clients hung up. The second would take a lock that is often held for an overload, since a prepare
hears of a lock only after 400 ms. A full shard delays every commit, and a lock only some, so the third goes by the quickest.

The timeouts that remained were the 32 waiters of a queue, who counted as few and so waited for 5 s. They ended once a crowd outlasted its count by a second.

`TestABusyAccountHoldsUpNoOtherPaymentAndKeepsItsRate` offers 600 a second for 8 s, on pools of 200. At 8a55074f the best four seconds of a rising load were 298 to 344 a second, in four seeds.

| Build | Seeds | The merchant's commits a second | Others' longest wait, s | The same from the third second on |
| --- | --- | --- | --- | --- |
| 8a55074f | 1 | 215 | 11.9 | |
| Aiming at a lag of 120 ms, and cutting by at most half in a round | 1 to 10 | 271 to 370 | 0.33 to 0.97 | 0.25 to 0.84 |
| Aiming at 150 ms | 1 to 10 | 309 to 374 | 0.33 to 1.49 | 0.28 to 1.14, which failed two seeds |
| At 120 ms again, after other changes to commits | 1 to 10 | 297 to 368 | 0.41 to 2.26 | the same, which failed one seed |
| **As built: that, cutting by up to four fifths** | 1 to 10 | 305 to 360 | 0.33 to 0.97 | 0.32 to 0.79 |

Before the discounts went, two of the ten seeds had waits of 1.2 and 1.4 s. The lag takes half a second to show, and the shard's queue grows meanwhile. So the test allows the 4 s of a shared pool for the first two seconds.

**A wrong guess: that a general overload drops out of the lag.** On 50 machines at 100,000 offered, with all nodes short of CPU, the first version held the merchant to about half of its rate. Its median wait was 19 s, where the others' was 1.5 s.
Refusals rose from 3.2 to 14 million, since the test for a gateway with CPU to spare was a delay under 25 ms, which is just where a full node is held. That test is now 12.5 ms, and a gateway takes twelve times its own delay off the lag.
**That has not been run on 50 machines,** and the simulator did not show the same. There, on two cores a node with 220 and 480 a second offered, the merchant's shard is really full, and the change gives up most of the gain:

| In a general overload, seeds 1 and 2 | The merchant's commits a second | The others' | The others' median wait, s |
| --- | --- | --- | --- |
| No ranges' accounts, no quick refusals, and the shards' mean, much as before | 20; 31 | 294; 313 | 1.7; 1.4 |
| Ranges' accounts that ignore the gateway's delay | 97; 79 | 436; 456 | 0.42; 0.45 |
| **As built** | 9; 21 | 322; 356 | 0.75; 0.59 |

We went by the real machines. Neither is good for the merchant, so this is the place to look next.

## Quick refusals

The design refused a waiter after 50 ms. By calculation that leaves too few connections of a pool turning over, so a stuck queue keeps its oldest 32 and refuses at once. It does so at a node's account too, since a merchant can fill a small node.
The design's budget was a tenth of the CPU. LA4's backlog of 27,000 must turn over in 4 s on four cores, at 65 µs a refusal, so we took a fifth. Neither smaller figure was run. The refusal carries no time to come back, since clients double their pauses.

LA4 needs seven cores, and we had four. So its four gateways shared two.

| Build | The merchant's measured peak | What it kept | Others' longest wait on the shared pool, s |
| --- | --- | --- | --- |
| 8a55074f | 1,332 | | 10.7 |
| With quick refusals, before rows had accounts | 1,461 | 1,942 | 1.5 |
| With rows' accounts, three runs beside a whole CI | 0, 243 and 366 | under 100 in the third | 70 in the third; the others did not start |
| The same, three more | 6, 99 and 106 | did not start | |

In the third of those the nodes stood still for seconds, and got 0.03 to 0.5 cores. Run one after the other at that load, 8a55074f had a peak of 369 and the new build one of 258.
So the host explains most of it, and LA4 has yet to be run on the finished code.

Twice the peak of plain transfers for 8 s, with five nodes on three cores, gave no verdict. In its one calm run the new build committed 10,000 a second after a measured peak of 6,100, and was normal 4 s after the load fell.
Its other run and both of 8a55074f never recovered, while the nodes got about a quarter of a core each.

## One test of crowding

The design had one limit of 32. That would have refused 33 patient clients in a failover, where 256 now wait it out. So all waits share 256 places, and a wait for credits takes eight, a late read four, and a wait for a leaseholder one.
That replaces three counts, two memories of having been over them, and the separate rule for bystanders' reads. A late scan is now refused in any crowd of its role, and not only among 64 late reads.
The count of 32 clients at a node that is cut off stays, since it must act before anybody has waited.

## What was deleted

`TestOverloadThreeTimesThePeak`, seed 1:

| Build | The worst five seconds, of the peak | The regions' answers in the flood | Normal after, s |
| --- | --- | --- | --- |
| 8a55074f | 112% | 4,347 to 5,131 | 26 |
| Ranges' accounts and one crowd, without `fairness.go` | 120% | 4,561 to 5,426 | 25 |
| Also without the two discounts | 123% | 4,552 to 5,374 | 25 |

Those nodes are equal. On unequal machines fairness once [narrowed a gap of six times to two](credits.md), and that gain is gone.

In place of the discounts, admission subtracts what the health monitors say a sync takes. That needs no state, and it sees the followers' disks, which the design's own quickest sync would not. With syncs of 200 ms and 800 a second offered,
the worst five seconds had 781, against 820 with the discount.

## Shedding stays, and stays off

It was to go if it gained nothing beyond the runs' range. One node of four in a region loses half of its CPU at 60% of the peak, in the simulator, with the seeds 1 to 5.

| `balance_load` | p99 from the third second on, ms |
| --- | --- |
| on | 161, 160, 160, 161, 161 |
| off | 166, 198, 165, 170, 321 |

The ranges do not overlap. The 321 is one spike of 455 ms, and fails that test's limit at seed 5. At 8a55074f that seed has a spike of 534 ms just before the measured time. With a region away and a node starved, both settings gave about 245 ms.

`Core.Reception` now answers for the SQL listener and the health check. The router keeps its own rule for a node that is cut off, which acts within 100 ms, and on single transactions.
