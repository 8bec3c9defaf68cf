# The main job on 50 machines

**Status:** a record of measurements on separate machines.

## The first cluster

**Questions.** Do 50 servers of four cores hold 100,000 transfers a second, with TLS and 200 million accounts? If not, which rate do they hold,
and where does the time go? Does a loss under TLS collapse when the clients have machines of their own? One machine has a sixth of those cores.
The cluster is those 50, and four load machines of four cores in each region. The build is a2d16f61, before any of this round's work on speed.

Every run passed the ledger's check. Making the ranges took 57 s, and loading the accounts 38 s. **No rate was held, and we had spoiled the test ourselves.**

| Pools | Offered, for 20 to 30 s | Achieved | Median, ms | p99, ms | CPU, µs | Connections opened |
| --- | --- | --- | --- | --- | --- | --- |
| growing | 40,000 | 37,719 | 176 | 46,006 | 2,040 | 209,941 |
| growing | 60,000 | 54,863 | 189 | 39,322 | 1,490 | 227,728 |
| growing | 80,000 | 53,212 | 4,735 | 36,700 | 1,760 | 1,344,807 |
| growing | 100,000 | 68,186 | 5,063 | 37,749 | | 965,825 |
| fixed | 20,000 | all | 136 | 698 | 3,284 | |
| fixed | 40,000 | all | 143 | 426 | 1,892 | 4,653 |
| fixed | 60,000 | 55,189 | 377 | 20,283 | 1,587 | 71,562 |
| fixed | 80,000 | 67,284 | 1,364 | 18,317 | 1,386 | 69,687 |
| fixed | 100,000 | 67,435 | 3,654 | 23,986 | | 99,951 |

**Watching took a quarter of the nodes' CPU.** A scrape of `/metrics` walked all 60,000 ranges once for each region, which took 0.4 s of CPU. Our sampler
scraped each second. Worse, each of the 20 load machines scraped every node at both ends of a step, which is eight seconds of CPU on every node
as its load begins. The earlier runs [at full size](full-size.md) had ten load machines, and so half of that. Nodes had always offered the cheap `?scope=node`,
which the benchmark now uses. But users scrape too, so a report now judges each set of replicas once, and not each range.

**The hosts were busy.** A server lost a median of 0.4 of its four cores, and a tenth of them lost 1.5 to 2.5. Which ones changed within a minute.
Some load machines lost 2.7 cores throughout, and their generators ran up to 27 s late. A quiet local read took 22 to 25 ms at the median.

We then cut us-east off at 30,000/s, with growing pools. The benchmark had already mistaken two silent seconds of one node for the loss, and
some load machines were already tens of seconds behind, so its verdict (missed, with a longest wait of 110 s) says little. The nodes' own counters show
the lost leases elected again within ten seconds, and 26,000 to 29,000 commits a second after that.

## The second cluster

**Question.** Without those scrapes, where does the time go at the highest rate that is held, and why are the slowest transfers slow? Nodes now name the stage and the
node that each slow statement waited for. We start 13 servers and six load machines in each region, measure for 20 s how much CPU the hosts take from each, and keep the best ten and four.

The build is 63b42bd3, in which witnesses share frames. Pools grow, as by default. The steps took 25 s each, on a young cluster, and the ledger passed its check.
Of the 65 servers, 19 lost over 1.3 cores in the trial, and choosing helped little: others were as slow two minutes later.

| Offered | Achieved | Median, ms | p99, ms | Over 2 s | CPU, µs | Packets between nodes, for a transfer |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | all | 122 | 409 | 0.004% | 2,617 | 16.6 |
| 40,000 | 38,410 | 190 | 14,451 | 8.5% | 1,687 | 8.1 |
| 60,000 | 56,934 | 359 | 21,496 | 20% | 1,359 | 5.7 |
| 80,000 | 64,742 | 1,284 | 25,035 | 44% | 1,366 | 4.8 |
| 100,000 | 78,690 | 2,208 | 25,199 | 54% | 1,154 | 4.3 |

### Where the time goes

The limits are counted so. No commit beats the round trip to its ranges' majorities, which puts p99 at 153 ms, and a local transfer from us-central at 40.
A quiet local read needs two round trips in its region, one from the client and one to the leaseholder, at 3 ms each. The roofline of CPU is about 105 µs for a transfer and its read:
52 for their own work, 39 for syncs and sleeps, 8 for frames and 6 for TLS.
The shares of a server's four cores are from `/proc/stat`, each second (`tools/machines/report.py`).
Each cell of those is the median server, the 90th percentile and the worst, where more is worse.

| | The limit | 20,000 offered | 40,000 offered | 100,000 offered |
| --- | --- | --- | --- | --- |
| Commits a second, in the middle 20 s | all | 19,626 | 37,776 | 83,228 |
| A typical transfer; the slowest 1%, ms | about 70; 153 | 122; 409 | 190; 14,451 | 2,208; 25,199 |
| A typical quiet read; the slowest 1%, ms | 6 | 15; 257 | 46; 9,110 | 1,518; 20,382 |
| The nodes' CPU for a commit, µs | 105 | 2,690 | 1,710 | 1,090 |
| Cores computing or sending, in the node's process | | 1.04; 1.26; 1.47 | 1.28; 1.44; 1.76 | 1.84; 2.00; 2.17 |
| Cores sending, in the tunnel's process | | 0.54; 0.58; 0.60 | 0.53; 0.61; 0.64 | 0.61; 0.65; 0.66 |
| Cores in the rest of the kernel, by subtraction | | 0.39 | 0.35 | 0.45 |
| Cores taken by the host | 0 | 0.28; 1.85; 2.35 | 0.67; 1.86; 2.51 | 0.29; 0.68; 2.66 |
| Cores waiting for the disk | | 0.04 | 0.04 | 0.02 |
| Cores idle, at the median | | 1.53 | 1.06 | 0.65 |
| Packets that a server sends a second | | 8,612; 9,259; 10,077 | 9,855; 11,605; 12,035 | 12,884; 15,627; 16,360 |
| What slow statements waited for: admission; reads; prepares; the clock | | 1%; 57%; 35%; 7% | 52%; 25%; 19%; 4% | 48%; 29%; 19%; 3% |

**Why the last were last: slower machines.** At 40,000/s, four servers lost 2.1 to 2.5 cores throughout the step. They had 0.3 idle cores, and their work waited 21 to 27 ms
for one. None was found sick, so each kept its 1,200 leases and rationed its credits. One prepared 1,245 records a second, where its neighbours prepared about 2,100.
The gateways of us-central and us-west refused 270 to 830 attempts a second each, while most had over one idle core. Upkeep explains little: the nodes' queues were long
in 110 of 1,246 seconds, and at most 36 of those had a checkpoint, a collection, a flush or a merge.

**The machines were also busy with a cost that hardly depends on the load.** At 400 transfers a second, a server already used two cores, and at 1,660 it used three.
Its links write as often as they may at either rate. A machine that is left 1.6 cores cannot even pay that fixed part.

So the order of work is to move load off slow machines by degrees and within a second or two, then to send fewer packets, and then to cut the CPU of SQL and the gateway.
The clients' connections took 45% of us-east's profile at 80,000/s, and the shards 26%.

A scrape of the whole `/metrics` now took 0.16 s on an idle node.

## The third cluster

**Questions.** Nodes now judge starvation by their supply of CPU, write a region's frames together, and ration TLS handshakes. Which rate do 50 machines hold now, and what stops them
next? Does moving ranges off the merchant's node help? How do a loss and a return go under TLS? The servers are taken as they come, and the load machines are the best four of six.

The build is 31c725ad. A first try failed while loading, as a sick node broke off a COPY with `08006`; the run below retried that error. Every run passed the ledger's check.
Between 3 and 11 of the 50 nodes were sick at any time under load, and there were 117 such verdicts in 20 minutes.

| Offered, for 22 to 25 s | Achieved | Median, ms | p99, ms | Over 2 s | CPU, µs | Packets between nodes, for a transfer | The second cluster's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | all | 105 | 186 | none | 2,250 | 17.8 | 409 |
| 30,000 | all | 107 | 203 | | 1,650 | | |
| 40,000 | all | 116 | 294 | none | 1,390 | 9.5 | 14,451 |
| 50,000, for the 12 s before a loss | all | 110 | 191 | none | 1,190 | | |
| 60,000 | all | 124 | 1,055 | 0.3% | 1,090 | 6.0 | 21,496 |
| 80,000 | 78,141 | 160 | 3,105 | 2.6% | 960 | 4.2 | 25,035 |
| 100,000 | 81,762 | 1,532 | 21,103 | 47% | 980 | 3.8 | 25,199 |

The machines were other ones than the second cluster's, so this is no comparison of builds in turns.

| | The limit | 20,000 offered | 50,000 offered | 80,000 offered |
| --- | --- | --- | --- | --- |
| A typical transfer; the slowest 1%, ms | about 70; 153 | 105; 186 | 110; 191 | 160; 3,105 |
| The nodes' CPU for a commit, µs | 105 | 2,330 | 1,190 | 970 |
| Cores computing or sending, in the node's process | | 0.91; 1.06; 1.10 | 1.22; 1.33; 1.45 | 1.57; 1.76; 1.88 |
| Cores sending, in the tunnel's process | | 0.50; 0.55; 0.60 | 0.55; 0.60; 0.61 | 0.56; 0.59; 0.60 |
| Cores in the rest of the kernel, by subtraction | | 0.43 | 0.56 | 0.55 |
| Cores taken by the host | 0 | 0.31; 1.44; 2.74 | 0.28; 1.04; 2.30 | 0.16; 0.97; 2.65 |
| Cores waiting for the disk | | 0.04 | 0.03 | 0.02 |
| Cores idle, at the median | | 1.64 | 1.34 | 1.04 |
| Packets that a server sends a second | | 8,569; 9,908; 10,152 | 11,421; 13,145; 13,783 | 11,381; 13,781; 14,061 |
| What slow statements waited for: admission; reads; prepares; the clock | | 0%; 82%; 15%; 2% | 1%; 76%; 19%; 4% | 10%; 58%; 27%; 4% |

**Why the last were last: more work, on one machine.** The median server still had an idle core at 80,000/s. The merchant's leaseholder prepared 12,700 records a second, where its neighbours
prepared about 4,500, and it also ran a full share of SQL clients. It is the node that slow statements waited for most, at every rate.

**Sickness piles leases up within a bucket.** A range has one replica in each region, all in the same bucket. So a sick node can hand its leases only to the four others of its bucket, and never to its idle neighbours.
At 65,000/s the merchant's leaseholder came to hold 3,971 leases that way. Its work then waited 27 ms for a core, beside neighbours with over one idle core each.

**Moving ranges by load showed no gain.** At 65,000/s, p99 was 976 and 759 ms in two steps before `balance_load` was set to `auto`, and then 526, 4,948 and 5,767. The last two are the steps with those
inherited leases. The merchant's node shed 435 ranges, which did not save it.

**A loss no longer collapses, but misses its verdict.** We cut us-east off for 38 s at 50,000/s, with growing pools and the sweep. No transfer failed.

| | Median, ms | p99, ms | Longest, s |
| --- | --- | --- | --- |
| Before | 110 | 191 | 0.6 |
| The loss, and 10 s more | 234 | 4,153 | 26.6 |
| The next 28 s | 174 | 1,157 | 15.8 |
| 47 s after the return | 134 | 468 | 6.4 |

Every range had been written after 9.5 s, and the backlog was gone after 15.8 s. The clients opened 196,000 connections. The longest wait was the merchant's, and no other transfer waited over 11.3 s.
Its lease went to eu-central, which is the farthest region, and that node was again the busiest. Some ranges were not yet healthy 45 s after the return, as sick nodes kept leases from home.

**What stands in the way of 100,000.** The first limit is the merchant's node, and the leases that gather on it. The second is the fixed cost of packets: a server still sends 8,600 a second at a
fifth of the target, and those take a whole core outside the node's process. The third is that these hosts take over one core from a tenth of the machines, in turns.
A local transfer from us-central also takes 80 ms at the median, where its majority is 40 ms away. We have not found out why. No run lasted six minutes at one rate.

## The fourth cluster

**Questions.** A busy node now sends SQL clients to its neighbours, near leaseholders are a commit's witnesses, and a refused transaction keeps its age. Do those end the merchant's node as the first limit, and the 27 s wait after a loss?
Does `balance_load` then gain anything? The build is 46d9f32a. Each region has ten servers as they come, and four load machines of six cores.

**100,000 transfers a second were committed for the first time,** in the last of four rising steps of 25 s. Every run passed the ledger's check. No step met the p99 of 200 ms.

| Offered, all achieved | Median, ms | p99, ms | p99.9, ms | CPU, µs | Packets between nodes, for a transfer | The third cluster's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 122 | 346 | 558 | 1,420 | 6.5 | 294 |
| 60,000 | 114 | 234 | 443 | 1,070 | 4.6 | 1,055 |
| 80,000 | 123 | 332 | 916 | 910 | 3.3 | 3,105 |
| 100,000 | 132 | 472 | 819 | 790 | 2.6 | 21,103, with 82,000 achieved |

The hosts took over 1.2 cores from 9 to 13 servers in the first step, and from only one or two in the last. So this is again no comparison of builds in turns.

**A cold start at 100,000/s, in the seventh minute, did not recover in 100 s.** Its three steps achieved 93,700, 102,200 and 94,500, with a p99 of 10.9, 3.5 and 4.2 s. `balance_load` was `auto` in the last two, and changed nothing that we could see.

| | The limit | 60,000 offered | 100,000, rising | 100,000, cold and older |
| --- | --- | --- | --- | --- |
| A typical transfer; the slowest 1%, ms | about 70; 153 | 114; 234 | 132; 472 | 906; 4,235 |
| A typical quiet read; the slowest 1%, ms | 6 | 19; 156 | 26; 261 | 795; 3,334 |
| The nodes' CPU for a commit, µs | 105 | 1,110 | 820 | 960 |
| Cores in the node's process | | 1.33; 1.55; 1.64 | 1.62; 1.87; 2.00 | 1.85; 2.09; 2.32 |
| Cores in the tunnel and the rest of the kernel, by subtraction | | 1.06 | 1.17 | 1.13 |
| Cores taken by the host | 0 | 0.37; 1.20; 2.50 | 0.15; 0.54; 1.54 | 0.20; 0.56; 2.23 |
| Cores waiting for the disk | | 0.02 | 0.02 | 0.02 |
| Cores idle, at the median | | 1.22 | 1.04 | 0.80 |
| Packets that a server sends a second | | 10,655; 12,430; 13,403 | 13,420; 16,563; 17,372 | 14,060; 17,167; 18,598 |
| What slow statements waited for: admission; reads; prepares; the clock | | 1%; 79%; 16%; 3% | 3%; 70%; 24%; 3% | 17%; 52%; 28%; 3% |

**The median is 40 ms above its limit, and the network has a part in that.** Under load, a bare TCP handshake inside a region took 2.5 to 7 ms at the median and 5 to 23 ms at the 90th percentile, and 5 to 9 ms to a load machine.
A quiet read makes three such trips.

**Sending clients away went too far.** 15 to 25 of the 50 nodes did so at once. After the loss, two nodes in us-central ran 235 and 446 commits a second with over 1.2 idle cores, beside others at 3,400 with 0.5.

**A cut at 60,000/s missed its verdict.** No transfer failed, and the survivors committed 57,000 a second from the third second on. But every range had been written only after 14.0 s, the longest wait was 25.2 s, and the backlog never went,
though the median server had an idle core. The clients opened 484,000 connections. Their pools were also bounded, at 350 for each node and load machine, which we had overlooked: 3.4 million requests found theirs full.

## The fifth cluster

**Questions.** At most three of a region's ten nodes now send clients away, and a failover keeps more connections. With pools of up to 1,000 for each node, does 100,000/s last beyond the sixth minute, and does a cut at 60,000/s end?
The build is 86ef11f6, on machines of the same sizes.

**100,000 a second lasted for one step of 50 s, and then collapsed.** The steps followed each other, and the ledger passed its check after them. No step met the p99 of 200 ms.

| Offered | From second | Achieved | Median, ms | p99, ms | CPU, µs | Idle cores at the median | Servers that lost over 1.2 cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 0 | all | 131 | 347 | 1,320 | 1.2 | 6 to 8 |
| 70,000 | 57 | all | 139 | 429 | 1,100 | 1.1 | 2 to 5 |
| 85,000 | about 115 | all | 156 | 1,985 | 960 | 0.9 | 4 to 6 |
| 100,000 | about 170 | all | 154 | 1,182 | 850 | 1.0 | 3 to 4 |
| 100,000 | about 230 | 83,900 | 1,954 | 25,657 | 1,150 | 0.5 | 2 to 5 |
| 100,000 | about 295 | 74,000 | 5,358 | 37,749 | 1,300 | 0.5 | 5 to 7 |
| 60,000 | about 360 | all | 134 | 330 | 1,100 | 1.2 | 9 to 10 |

When it fell behind, the median store wrote 8.8 MB a second where it had written 4.5, and a merge ran for 31% of the time where it had for 6%. Logins then began to wait. So we suspect that merges started it, and that new connections kept it going.
The cluster was normal again as soon as the rate fell. We took no profile.

**The cut at 60,000/s was worse than the fourth cluster's.** Every range had a leaseholder after 3.9 s. But the nodes' counters show only 44,000 to 59,000 commits a second afterwards, and 35,000 at 43 s after the return, with half a core idle at the median.
We gave the machines back too early by mistake, so **that run has no verdict and its answers are unchecked.** Larger pools, less shedding and busier hosts all differ from the fourth cluster, and we cannot say which mattered.

**What stands in the way.** The tunnel and the kernel take over a quarter of each machine, and the hosts half of a tenth of them. What is left carries 100,000 a second with nothing to spare, so any upkeep or loss tips it over.
An overload does not hold the peak, because late answers still bring new connections. A transfer would have to cost about 550 µs here, where it costs 850.

## The sixth cluster

**Questions.** Does sending clients away gain anything, when it is turned on and off in turns on the same machines? Where do the survivors of a cut spend their CPU, and why does their backlog stay?
The build is 0.1.0, on machines of the same sizes.

**Sending clients away does no harm, and may gain.** Six steps of 25 s ran at 70,000 transfers a second, with `balance_load` on and off in turns. All were achieved, and the ledger passed its check.

| `balance_load` | p99 of each step, ms | Median, ms |
| --- | --- | --- |
| on | 215, 328, 325 | 116, 127, 117 |
| off | 430, 463, 236 | 123, 121, 116 |

**The long waits come from the merchant's shard, and need no loss.** The next run was at 60,000 a second. It collapsed a minute before we cut us-east off, and its longest transfer waited 59 s. No transfer failed, and the check passed.

| The merchant's leaseholder | Its prepares a second | Idle cores | Stolen cores | Its queues, ms | Its clients sent away | Refusals a second, on all nodes |
| --- | --- | --- | --- | --- | --- | --- |
| At first | 9,800 | 1.0 | 0.1 | 3 | none | none, once the pools were warm |
| From a merge on, for a minute | 5,000 to 13,000 | 0.3 | 0.4 to 1.1 | 11 to 49 | none | rising to 69,000 |
| Its successor, after the cut | 7,000 to 18,000 | 0.5 | 0.3 | 10 to 50 | half | 32,000 to 65,000 |
| In the next run, at 80,000 a second | not sampled | 0.7 | 0.6 | 9 | all | about 500 |

A merchant's transfer that is refused has waited 0.3 to 0.7 s for a credit, and it comes back at once. So a backlog of those took every connection of the pools: 2,650 of a gateway's 2,800 were active, and most of their time
went in waits for admission. All other transfers then waited for a connection. The other survivors had about one idle core each, and the cluster committed 62,000 a second, which is hardly more than it was offered.
The merchant's transfers had the longest waits in the third cluster's cut too.

That node had kept its clients for two reasons. Two of its neighbours were sick and a third had sent clients away, so fewer than two thirds took any. And its successor's wait for a core was short, since only one shard queued.
**An overloaded node now sends clients away if it is the busiest,** half of its region takes clients, and they have a fifth to spare.

**The shard itself has no single cost to cut.** At 80,000 a second the leaseholder's shards took 1.09 cores. We estimate 0.6 of that for the merchant's, or 75 µs for each of its transfers. No function had over a seventh of the shards' time.
We had guessed at a cost that grows with the square of the backlog. `BenchmarkMerchant` grows only from 0.41 to 0.63 cores as outcomes come 30 times later, and a profile of a saturated merchant on one machine was as flat.
So one account's limit on these machines is near 8,000 transfers a second, which the benchmark reaches at 80,000. It has little left for working off a backlog from about 60,000 on.

## The seventh cluster

**Questions.** Now that an overloaded node sends its clients away, does 100,000 a second last? If not, does a lower rate hold for 15 minutes, with a server that loses half of its CPU, and which rate comes through a cut?
The build is 71bf4678, on machines of the same sizes.

These machines were slower than the sixth cluster's, and some had older processors. A transfer took 1,310 µs at 60,000 a second, where it had taken about 1,000 at 70,000. Their hosts took less: at most one server lost over 1.2 cores
during the rising steps. Every run below passed the ledger's check, and no transfer failed.

**They peak at about 85,000.** This time every server was full, and not only the merchant's.

| Offered | For, s | Achieved | Median, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 60,000 | 15 | all | 128 | 448 | 1,310 |
| 85,000 | 15 | all | 429 | 4,416 | 1,150 |
| 100,000 | 60 | 83,500 | 1,520 | 35,062 | 1,200 |
| 100,000 | 60 | 85,500 | 2,150 | 36,700 | 1,110 |
| **50,000** | **900** | all | 104 | **225** | 1,340 |

In the first of those overloads, commits fell from 94,000 to 67,000 a second within a minute. The merchant's leaseholder had a profile as flat when it was saturated as before.

**50,000 a second lasted for 15 minutes,** with 45 million transfers. p99.9 was 589 ms, and the longest wait 2.6 s. 630 of the 900 seconds had a p99 of at most 200 ms, and 86 had one of over 300. The typical second did not slow
as the cluster aged: it had a p99 of 172 to 184 ms in 12 of the 15 minutes, the last among them.

**The new rule acted.** In the first minute the merchant's leaseholder became overloaded while its work waited only 2 ms for a core. It sent the rest of its clients away, and was well 15 s later. That is one case, with no run to compare it to.

**A server lost two of its four cores** for 90 s of that run, to two busy loops with real-time priority. It sent all of its clients away within 2.5 s, and took them back within 18 s of the end. p99 was 573 and 836 ms in the first two seconds.
It was under 500 from then on. We looked at the last 68 of those seconds one by one: most had 176 ms, and three had over 300, as one in ten did without that fault.

**Promise 3 held in a cut at 40,000, which is just under half of the peak, and not at 50,000.** Each cut lasted 39 s, and had the sweep. All three missed the verdict.

| Rate, and pools | Every range written, s | Longest wait, s | Waits over 2 s | Backlog gone, s | p99 afterwards, ms | p99 in the return, ms | Connections opened | Healthy after the return |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000, growing | 6.7 | 9.1 | 24,720 | 7.7 | 311 | 526 | 178,000 | within 45 s |
| 50,000, growing | 11.7 | 20.0 | 124,201 | 32.2 | 1,403 | 2,384 | 334,000 | not in 40 s |
| 50,000, fixed at 150 for each node and load machine | 7.2 | 14.4 | 81,403 | 15.4 | 1,206 | 1,122 | 124,000 | not in 70 s |

In both cuts with growing pools, the longest wait was the merchant's.

### Where the time goes

| | The limit | 100,000 offered, while it fell behind |
| --- | --- | --- |
| Commits a second | all | about 74,000 |
| Cores in the node's process | 0.2 | 2.1 |
| Cores in the tunnel and the rest of the kernel, by subtraction | | 1.1 |
| Cores taken by the host | 0 | 0.35 |
| Idle cores | | 0.45 |
| A gateway's slow statements waited for: admission; reads; prepares | | about 45%; 28%; 27% |

Those are typical servers, read from the samples of 20 s. In the profile of one, the clients' connections took 6.5 s of CPU in 8 s, and the shards 3.7.

**What stands in the way.** A transfer must cost half as much, and the profile is flat. The merchant's shard is the next limit, near 80,000. A loss needs over twice the cores of the steady load, because us-central takes all of us-east's clients.

## The eighth cluster

**Questions.** A witness in another region is now the default, unique keys are checked at once, and `balance_load` is off. Where does the time go with those defaults, which rate has a p99 of 200 ms,
and what is the first limit? Do the time servers answer every round? One machine cannot show the cost of packets among 50 nodes. The build is 8a55074f, on 50 servers of four cores and 20 load machines of six.

Four steps of 35 s followed each other on a young cluster, with TLS, 200 million accounts and growing pools. The ledger passed its check. The hosts were calm: the median server lost 0.1 to 0.2 cores.
In the last step the load machines ran out of file descriptors, so its waits are partly their own.

### Where the time goes

The limits are counted as [above](#where-the-time-goes). Cells with three figures have the median server, the 90th percentile and the worst.

| | The limit | 20,000 offered | 50,000 offered | 75,000 offered | 100,000 offered |
| --- | --- | --- | --- | --- | --- |
| Achieved | all | all | all | all | 83,100, falling from 91,000 to 67,000 |
| A typical transfer; the slowest 1%, ms | about 70; 153 | 123; 198 | 133; 221 | 148; 824 | 1,452; 22,807 |
| A local transfer from us-central, median, ms | 40 | 92 | 106 | 128 | 6,980 |
| A local transfer from eu-central; the slowest 1%, ms | 90 | 145; 224 | 154; 248 | 165; 413 | 1,473; 15,467 |
| A typical quiet read; the slowest 1%, ms | 30 | 42; 93 | 48; 123 | 53; 325 | 1,174; 20,840 |
| The nodes' CPU for a transfer and its read, µs | 105 | 2,300 | 1,270 | 1,010 | 1,130 |
| Cores computing or sending, in the node's process | | 0.91; 1.01; 1.24 | 1.25; 1.44; 1.71 | 1.46; 1.71; 2.02 | 1.89; 2.05; 2.07 |
| Cores sending, in the tunnel's process | | 0.54; 0.58; 0.68 | 0.57; 0.62; 0.67 | 0.59; 0.63; 0.67 | 0.60; 0.63; 0.65 |
| Cores in the rest of the kernel, by subtraction | | 0.45 | 0.59 | 0.63 | 0.59 |
| Cores taken by the host | 0 | 0.17; 0.85; 1.52 | 0.14; 0.65; 1.24 | 0.12; 0.44; 0.99 | 0.24; 0.37; 0.63 |
| Cores waiting for the disk | | 0.07 | 0.06 | 0.05 | 0.03 |
| Cores idle, at the median | | 1.67 | 1.30 | 1.04 | 0.61 |
| Packets that a server sends a second, at the median | | 8,675 | 11,937 | 13,918 | 17,380 |
| Of those, with transactions' messages | | 3,891 | 4,677 | 4,572 | 3,849 |
| Of those, on Control connections, which carry the witnesses' rounds | | 3,343; 4,842; 7,566 | 3,399; 4,812; 7,804 | 3,368; 4,318; 7,114 | 2,068; 3,014; 4,025 |
| What slow statements waited for: admission; reads; prepares; the clock | | 0%; 74%; 9%; 17% | 0%; 73%; 9%; 17% | 13%; 55%; 19%; 12% | 52%; 23%; 18%; 7% |

At 75,000 a second, the profiles of all 50 nodes together have 34% in the shards, 32% on the clients' connections, 11% in reading frames, 5.5% in merges and 4.6% in Go's scheduler.
System calls are 14%, and they are nearly all reads and writes of sockets.

**Why the last were last.** Up to 50,000 a second they were far: eu-central's local transfers take 55 ms more than their majority at the median, and 134 more at p99, with over a core idle. So they waited, for witnesses and beats.
At 75,000 one machine in us-central had half as much work again as its neighbours for the same clients, and 0.4 idle cores. Its region's p99 was 1,384 ms, where the others had 218 to 416.

**What to do, in order.**

1. A transfer waits for a far witness before it begins, and those rounds are two fifths of all packets between nodes, one message in each. Fewer and overlapped rounds save both time and CPU.
2. A node at 400 transfers a second already uses 0.9 cores, and each further transfer costs about 520 µs. So half of the CPU at 75,000 is a fixed cost of packets and wake-ups.
3. An overload does not hold the peak. Merges ran for 37% of the time in the last step, against 12% before, and the clients opened 7.8 million connections.

## The ninth cluster

**Questions.** Rounds with a far witness now share frames, merges get a share that rises smoothly, and admission throttles ranges and rows. How many packets and how much CPU does that save among 50 nodes, and does an overload now hold the peak?
The build is d6f5de4e, on machines of the same sizes, with the same steps.

Every step passed the ledger's check. These were other machines than the eighth cluster's. One server lost 1.9 cores throughout and was sick, and two more lost about one.

| | The limit | 20,000 offered | 50,000 offered | 75,000 offered | 100,000 offered |
| --- | --- | --- | --- | --- | --- |
| Achieved | all | all | all | all | 81,600, and 78,600 of 120,000 |
| A typical transfer; the slowest 1%, ms | about 70; 153 | 120; 171 | 133; 225 | 154; 766 | 1,741; 37,421 |
| A local transfer from eu-central; the slowest 1%, ms | 90 | 137; 164 | 146; 183 | 160; 239 | 935; 3,576 |
| The nodes' CPU for a transfer and its read, µs | 105 | 2,160 | 1,240 | 1,020 | 1,270 |
| Cores in the node's process | | 0.85; 1.00; 1.07 | 1.26; 1.45; 1.51 | 1.51; 1.76; 1.86 | 2.08; 2.15; 2.19 |
| Cores in the tunnel's process, at the median | | 0.47 | 0.53 | 0.54 | 0.60 |
| Cores in the rest of the kernel, by subtraction | | 0.39 | 0.50 | 0.56 | 0.51 |
| Cores taken by the host | 0 | 0.15; 0.44; 1.84 | 0.12; 0.43; 1.86 | 0.11; 0.48; 1.91 | 0.38; 0.46; 1.56 |
| Cores waiting for the disk; idle | | 0.08; 1.98 | 0.07; 1.41 | 0.05; 1.11 | 0.03; 0.38 |
| Packets that a server sends a second, at the median | | 6,470 | 9,712 | 11,635 | 18,665 |
| Of those, on Live; on Control | | 4,499; 576 | 5,279; 561 | 5,043; 531 | 3,094; 525 |

**Wrong guess: that a third fewer packets between nodes would free half a core.** They freed 0.3 at 20,000 a second, and 0.1 at 75,000. The tunnel takes half a core at 6,000 packets a second, and 0.6 at 18,000, so little of its cost is for each packet.
The gain is in the tail: eu-central's local p99 fell from 224 to 164 ms, since its nodes now keep to the nearest region's witness.

**Why the last were last: slower machines.** At 75,000 a second the same work took 1.2 cores on some servers and 1.8 on others, whose hosts also took more. The three regions without such a server had a local p99 of 239 to 320 ms, and the other two of 862 and 1,063.

**In the overload, the busy account was starved.** The merchant's transfers waited 19 s at the median, and the others 1.5 s. The clients again made a storm: they opened 6.5 million connections in 35 s, and ran up to 13 s late themselves.

## The tenth cluster

**Questions.** Whole transactions now have far attestations, and a range is no longer singled out when all nodes are short. Do the attestations shorten a local transfer on separate machines? Which p99 do 15 minutes at 75,000 a second have,
and how many additions does one account take? The build is 16282f6c, on machines of the same sizes.

**75,000 a second lasted for seven minutes, and then [collapsed](bugs/94960018/nb4-a-slow-machine-tips-fifty-over.md).** The steps followed each other, with a pause of up to 25 s for the last answers. The ledger passed its check of 67 million transfers.

| Offered | For, s | Achieved | Median, ms | p99, ms | A local transfer's median, ms | The merchant's, ms | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 20 | all | 107 | 168 | 102 | 104 | 2,150 |
| 50,000 | 25 | all | 120 | 197 | 117 | 120 | 1,240 |
| 75,000 | 300 | all | 137 | 317 | 134 | 138 | 980 |
| 75,000 | 300 | 71,800 | 174 | 56,295 | 168 | 352 | 1,130 |
| 75,000 | 300 | 60,900 | 2,159 | 129,106 | 1,446 | 37,618 | 1,440 |
| 90,000 | 30 | 83,100 | 328 | 25,231 | | | 1,080 |

**The attestations work here.** At 20,000 a second, the local medians of us-east, us-west and eu-central were 90, 89 and 115 ms, where the ninth cluster had 114, 125 and 137. The other two regions were as before.
A transfer has 3.6 records in place of 3.0, and its CPU did not rise.

**The merchant is still starved in a general overload,** so the mend after the ninth cluster did not work. In the eighth, before ranges were throttled, it waited 1.8 times as long as the others.

### Where the time goes

This is the first step at 75,000 a second, with the median server, the 90th percentile and the worst.

| | The limit | Measured |
| --- | --- | --- |
| A typical transfer; the slowest 1%, ms | about 70; 153 | 137; 317 |
| The nodes' CPU for a transfer and its read, µs | 105 | 980 |
| Cores in the node's process | | 1.44; 1.72; 1.79 |
| Cores in the tunnel's process | | 0.57; 0.59; 0.61 |
| Cores in the rest of the kernel, by subtraction | | 0.57 |
| Cores taken by the host | 0 | 0.09; 0.25; 1.18 |
| Cores waiting for the disk; idle, at the median | | 0.05; 1.24 |
| What slow statements waited for: admission; reads; prepares; the clock | | 1%; 68%; 15%; 16% |

**Why the last were last.** One server in us-east lost over a core to its host, and had 0.4 idle. The merchant's leaseholder had 0.7 to 1.0 idle cores, so it was not the limit.

**One account.** We then dropped the ledger, and ran `--fee` with two million accounts, in steps of 12 s. 10,000 additions a second to the fee account had a p99 of 190 ms, and 16,000 had 183.
We gave the machines back too early, during a step of 24,000, so **that run's answers were never checked,** and its figures are only a lead.
