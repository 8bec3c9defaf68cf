# Why waits are not normal soon after a loss: Go's collections

**Status:** a record of measurements. Nothing was changed, and the model's cut at 12,000 transfers a second still misses its verdict.

**Problem, and how we knew.** [Just before 0.1.0](results/2027-01-10-model-before-0.1.0.md), waits were normal only 22 to 27 s after that cut, where b611df48 had needed 11 and 15 s.
Normal means that p99 stays under 300 ms in every three seconds until the run ends, so one late spike decides it. We suspected the shedding of clients, longer beats, and leases that pile up.

## The timeline

These runs were on a quiet machine of 32 cores. The cut came at second 10, and a run ended at second 45. We read every node's `/metrics` each second.

| Build | Wait for the host, s | Longest wait, s | Waits over 2 s | Normal after, s | Later seconds with a p99 over 400 ms, and which node of the US collected then |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 53 | 6.3 | 12,596 | 32 | 24 and 25: us-central-1. 26: us-central-3. 41: us-central-2. |
| 0.1.0 | 6 | 6.4 | 8,994 | 30 | 26: us-west-2. 29 and 30: us-central-1 and -3. 37: us-central-2. |
| 0.1.0, never shedding clients | 3 | 5.4 | 8,084 | 27 | 28 and 29: us-central-3. 35 and 36: us-central-2 and us-west-2. |
| 0.1.0, never shedding clients | 260 | 32.5 | 123,935 | never | It was overloaded before the cut. |

In the first three runs the backlog was gone about 10 s after the cut, and an ordinary second then had a p99 of 205 to 270 ms. No node sent a client away, no node was sick, and a region's nodes committed equal shares.
**Each later spike came with a collection of Go's garbage.** Flushes, checkpoints and merges ran in most seconds, also in the normal ones.

Each node of the model has one core. With us-east gone, those of us-central are 80 to 88% busy and those of us-west 68 to 73%. A node has about 230 MB and 640,000 live objects, and marks them with 140 to 160 ms of CPU.
Go gives that work a quarter of the core, so it lasts 500 to 580 ms, and the write barrier and the sweep come on top. The node is overloaded for that long, and a transfer passes its queues several times.

## The older build passed by the timing of its collections

We ran b611df48 once for 80 s. Its cores waited 47 s for the host.

| | First collections after the cut, in us-central and us-west | The next ones | p99 around the later ones, ms | Longest wait, s |
| --- | --- | --- | --- | --- |
| b611df48 | seconds 11 to 20, inside the backlog | seconds 52 to 74 | 600 to 836 | 8.2 |
| 0.1.0 | seconds 15 to 41, nearly all after the backlog | after the run | 400 to 754 | 5.4 to 6.4 |

b611df48 was normal from second 22 to second 50, which would have met the verdict of a run of 45 s. Over 80 s it was never normal.
0.1.0 [allows more garbage](collections-and-the-tail.md), so its collections are rarer, and the first falls later. So **this is no regression, and the earlier verdicts at 12,000 a second said less than they seemed to.**
Keeping collections out of the backlog may be part of why the longest wait fell, but we did not measure that alone.

## What we tried

In one run of 130 s with us-east gone, one node of the US collected every three seconds, in turns. [A patch](results/collections-with-other-processors.patch) gave it another number of processors for that time, on the same one core.
Each figure is the worst p99 of those three seconds.

| Processors | A node of us-central, ms | A node of us-west, ms |
| --- | --- | --- |
| **1, as it is** | 467; 557; 803; 934; 1,311 | 303; 459; 459; 557; 688 |
| 2, so that the kernel shares the core with the sweeper | 573; 623; 623; 639; 786 | 279; 287; 541; 573; 606 |
| 4, so that marking has a thread of its own | 524; 557; 1,343; 1,376; 3,539 | 344; 418; 3,146; 3,473 |
| 8 | 1,245; 1,540; 3,146 | 360; 1,180; 1,180; 1,278 |

A bad collection also spoils the next one's figure. Two processors were no clear gain, and more were far worse.

| Other option | Why not |
| --- | --- |
| Mark with 6% of the core, in a copy of Go's runtime with `gcBackgroundUtilization` changed | Marking lasted 1.4 to 1.6 s, and the tasks that allocate then did almost half of it, so it still took 12%. Both runs were overloaded before the cut, on a busy host, so they say nothing about p99. It could not be shipped with an ordinary Go. |
| Collect during the backlog, as b611df48 happened to | It would meet the verdict of a 45 s run, but the next collection comes all the same, and the longest wait would probably grow. It was not built. |
| Fewer live objects | The heap's profile is flat. Its largest part is the directory, with a sixth of the objects. |

## The check of a loss on four cores

[That check](seconds-of-a-loss.md#a-loss-with-no-cpu-to-spare) had passed at cb830dda and failed at 0.1.0, so we ran both side by side on the quiet machine, each on four cores and with its own client.
It allows a longest wait of 10 s, and gives no verdict if under nine tenths of the load commit before the cut. A *copy* also read the nodes' metrics each second.

| Clusters at once | 0.1.0's longest waits, s | cb830dda's |
| --- | --- | --- |
| Six, of the copy | no verdict, twice | 20.3; no verdict |
| Six, of the copy | 15.7; **8.5** | 16.1; 18.3 |
| Four | 26.2; 28.7 | no verdict, twice |
| Two, of the copy | **6.5** | **6.8** |
| Four | **6.9**; **8.6** | 10.7; 17.1 |

So 0.1.0 passed four of seven, and cb830dda one of six. With each build's nodes under the other's client, the waits were 14.3 and 16.1 s for 0.1.0's nodes, and 16.4 s and no verdict for cb830dda's.
On a crowded machine neither build carried the load before the cut, in two runs each.

The outcome follows the speed of the cores. Even in a run that passed, only a quarter of a core was idle before the cut. The cut leaves a backlog of some 5,000 transfers,
and the client's share then doubles, from 0.37 to about 0.8 of a core. In the run of 6.5 s the backlog was gone after 8 s, and in that of 15.7 s the survivors committed little more than was offered for ten seconds.
The former's profile is flat: 42% for the clients' batches, 28% for the shards, 3% for logins and 1% for marking. We found nothing to mend there but the cost of a transfer.

## What stands in the way

A node of one core needs about a third of it spare to collect without a queue, and a loss at 12,000 a second leaves us-central a sixth. Either a transfer must cost less there,
or a node's clients and commits must go round it while it collects. Go has no setting for the share that marking takes.
