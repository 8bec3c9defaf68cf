# The cluster at its real size

**Status:** a record of measurements on separate machines. What they led to is in [reads of a hot row](hot-reads.md),
[relays](relays.md#bulletins) and [rebuilding a node](rebuilding.md).

Servers have four virtual cores (AMD EPYC), `--memory 10GiB`, no TLS, and CUBIC. The round trips are the standard ones,
with 2 to 4 ms inside a region. **Traffic passes through tunnels on the machines' own cores.** Those take about 50 µs for
each packet, which is one core of the four. The hosts steal 0.1 to 1.0 more, and processors differ between machines. The
workload is the standard one, with 40 million accounts and 60,000 ranges. A loss is a kill of all of us-east, which later
starts again as after a reboot. Each figure is one run. Every run that ended passed the ledger's check.

```sh
regionfast bench ledger --cluster FILE --real-network --team ... --accounts 40000000 --ranges 60000 \
  --connections 40000 --rate 50000 --await-loss us-east
```

## The first cluster

**Question.** Do 25 machines of four cores hold 50,000 transfers/s for 15 minutes, and through the loss of us-east? If
not, what stops them? One machine of 32 cores cannot say, as it has a third of those cores. The cluster is those 25, and a
load machine of eight cores in each region. The build is 4d8c395d.

**No.** The ranges took 41 s to make, and the accounts 15 s to load.

| Offered | For | Achieved | CPU, µs | Median, ms | p99, ms | |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 15 s | all | 1,531 | 111 | 184 | held |
| 30,000 | 15 s | all | 1,003 | 105 | 192 | held |
| 40,000 | 15 s | all | 859 | 103 | 180 | held |
| 50,000 | 20 s | 48,088 | 931 | 138 | 5,243 | eu-west's load machine lost two cores to its host, and was later replaced |
| 65,000 | 20 s | 63,408 | 751 | 178 | 3,068 | one server was found sick |
| 80,000 | 20 s | 34,991 | 1,386 | 17,105 | 30,048 | |
| 50,000 | 75 s | 13,000 in the end | | | | collapsed with no fault; stopped, and not checked |
| 36,000 | 15 min | all | 1,050 | 104 | 195 | held |

After those 15 minutes us-east was lost. Every range had a leaseholder after 2.8 s, and commits were back at 35,000/s. Then
they fell to between 3,000 and 25,000/s for good, and the longest wait was 123 s. There were two causes.

- **The merchant's shard filled a core** with [reads that waited](hot-reads.md). Each collapse without a fault began there.
- **A refusal cost nearly as much as a commit's SQL.** At 85,000 refusals a second that was a third of all cores, by calculation.

## The second cluster

**Questions.** With the hot row mended, what stops 25 machines next? And what breaks first with 150 nodes, and with
1,000? Our own machine has the memory for neither. A thousand nodes need 50 machines of four cores, so the cluster is
those and the five load machines, for ten minutes. The build is the code of 7a43d0a7.

| Offered, on 25 machines | For | Achieved | CPU, µs | Median, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 50,000 | 25 s | all | 817 | 109 | 235 |
| 62,000 | 20 s | 61,625 | 673 | 110 | 353 |
| 75,000 | 15 s | all | 648 | 156 | 729 |

- **1,000 nodes did not form** in 150 s. With 20 on each machine, their pings and new connections filled every core.
- 150 nodes did not form either, but we had spoiled that test. It came right after the other, and one machine was still
  sending 34,000 packets a second. It may mean that a new cluster waits for ever while one of its machines drops packets.

## The third cluster

**Question.** With the hot row mended and refusals made cheap, do 25 machines come through a loss at 50,000/s? A young
cluster is enough to find the next bottleneck. The build is e28ae0cd.

**No, but they no longer collapse.** Commits stayed between 36,000 and 48,000/s, beside 25,000 to 61,000 refusals. So the
backlog grew, and the longest wait was 89 s. Two or three nodes had no idle core, while those of Europe had one each.

In the minute before the loss p99 was 1,260 ms. The load machines of eight cores lost up to four to their hosts, so later
runs have two of four cores in each region. And once, reads timed out for five seconds at the merchant's share of them,
until one record was recovered. We looked for a way to leave such a record, and [found one](bugs/new-abort-by-proxy.md).

## The fourth cluster

**Questions.** Do 150 nodes hold 50,000/s through a loss? With bulletins, do 1,000 form, commit and recover? Packets
alone would fill 50 machines, by calculation, so this one has 100. The build is the code of 7166f633.

**150 nodes,** two on each of 75 machines, formed in 13 s. A transfer took 11.6 frames and 1,830 µs.

| At 50,000/s | Median, ms | p99, ms | Longest, s |
| --- | --- | --- | --- |
| 35 s before the loss | 105 | 182 | 0.5 |
| The loss, and 10 s more | 172 | 7,070 | 12.0 |
| The next 20 s | 159 | 275 | 1.2 |
| 30 s after the return | 1,094 | 20,873 | 40.9 |

Every range had a leaseholder after 3.4 s, and had been written after 10.3. **The return was worse than the loss.** Frames
rose from 530,000 to 890,000 a second, on machines that had a third of their cores to spare.

**1,000 nodes,** ten on each machine, formed in about 80 s. An idle one used 0.07 cores, and each time server 0.4. The
cluster's own ranges kept splitting for their load, at least 370 in all, so the benchmark waited for them in vain. We then
made 60,000 ranges at once with `split_at`. Within 30 s every machine was full, and each node took some 900 others for
dead. It had not recovered after three minutes, because [all greeted all](relays.md#bulletins) by detours.

## The fifth cluster

**Questions.** The first cluster's again, on the day's last build. Beside it, on 100 more machines: do 150 nodes come
through a return? Do 1,000 now commit, and recover from a loss? And on five more: how fast is an
emptied node rebuilt, where no other programs take the cores?

It stood idle for six minutes, because we started it before we saw that our build had failed. "Main" below is 90349cb3. "Trial" is
11cf665e with four commits on admission and elections that had not landed. [The rebuild](rebuilding.md#on-separate-machines) ran on the trial.

**25 machines did not hold 50,000/s even without a fault.** On the trial, commits stayed near 45,000/s and refusals rose to 44,000. An
older build collapsed on the same machines after 35 s. One server was much slower than the rest, and five had under half an idle core.
We stopped both runs unchecked. The slowest server seems to set the rate. Nothing moves its leases away, as `balance_load` is off.

**They carried 30,000/s for 11 minutes, and then through a loss,** on main. We had no time left for 15 minutes, or for a higher rate.

| 25 machines at 30,000/s | Median, ms | p99, ms | Longest, s |
| --- | --- | --- | --- |
| The 11 minutes | 107 | 231 | 2.4 |
| The loss, and 10 s more | 164 | 2,617 | 4.7 |
| The next 25 s | 159 | 260 | 0.8 |
| 30 s after the return | 147 | 734 | 2.2 |

None of 22 million transfers failed, and every range had been written after 4.8 s. But p99 missed its 200 ms, and some ranges were
not yet healthy 30 s after the return. As 50,000/s did not hold, we tried nothing that builds on it.

| 150 nodes at 50,000/s | p99 before, ms | Every range written, s | Longest wait, s | Unfinished |
| --- | --- | --- | --- | --- |
| Main | 264 | 14.5 | 17.4 in the loss, and 37.3 after the return | 1.6% |
| Trial | 238 | 35.7 | 116, having collapsed before the return | 27% |

**1,000 nodes formed in 92 s, but carried no transfer.** While the benchmark made 3,000 ranges, control frames rose from 160,000 to
1.5 million a second. They stayed there for the minute until we stopped. The machine that we looked at had no idle core. The transport,
liveness and their like took three quarters of the nodes' CPU. Each source of such frames is now bounded, but their sum is too much for
ten nodes on a machine. We did not count them by source.

## The sixth cluster

**Questions.** Do the changes to admission in 3fff5997 to f389593a make 150 nodes collapse in a loss, as the trial did? And why does a
region's return overload 150 nodes, when it does not overload 25? One machine has neither the cores nor the memory for 150 nodes at
50,000/s. The cluster is the one that showed both: 75 machines with two nodes each, and ten load machines.

The build is 79899fda, with `--memory 5GiB`. The second run followed the first on the same data, and we took profiles in both returns.
The cluster stood idle for nine minutes between them.

| 150 nodes at 50,000/s | p99 before, ms | Every range written, s | Longest wait in the loss, s | After the return, s | Unfinished |
| --- | --- | --- | --- | --- | --- |
| First | 181 | 5.6 | 6.0 | 19.6 | none |
| Second | 226 | 8.4 | 14.4 | 40.1 | 0.2% |

**The changes to admission do not bring a collapse.** Both losses ended sooner than the fifth cluster's without them, so they stay.
We ran no build without them on these machines, and do not know why the trial collapsed.

**A return overloads the cluster in three steps.** Every node's metrics were kept, at intervals of two seconds.

1. Clients come back two seconds after their nodes start. Those nodes are then catching up at 150 MB/s in all, and taking 1,200
   leases a second. Their queues reach 20 to 120 ms, and thousands of requests a second time out and connect again.
2. Each range that is still behind after two seconds tells every node, and again once it has caught up. Applying the directory's
   news took 13% of the returned nodes' CPU. Five machines, which we take for those of the five relays, each sent about 10 to 17 MB/s more than the rest.
   The one that we profiled spent 42% of its CPU on compressing frames.
3. Slow commits make the merchant's reads wait, and its shard then fills a core. Each outcome searched all waiting reads for its
   prepare, which took up to 27% of that node's CPU. Scans that passed over newer pending entries took up to 16%. That node's queue
   reached 580 ms, and the cluster refused 100,000 attempts a second. This goes on after most replicas have caught up.

Two small changes followed. 2753b390 skips that search unless a prepare is parked. `BenchmarkHotRow` shows no gain from it, probably because it
wakes all reads after every outcome, where a shard does so once in a turn. 551a6c0e waits 200 ms longer to report for each peer beyond 25.

**A wrong guess.** We expected catching up to drown the tunnels in small turns, as 120 senders share a receiver's limit, and wrote a change
for larger ones. But its frames were 10 kB each, and only 2% of all frames. We never ran that change.

## The seventh cluster

**Questions.** On the build that the docs measure, what is the highest rate that 25 machines hold for 15 minutes and then through
the loss of us-east, and what stops them there? Each rate takes those 25 and ten load machines, and three rates run side by side.
Then 85 of the same machines show whether 150 nodes come through a return, with and without the two fixes.

The build is 4dcf1d8e, which lacks those fixes. In each run us-east stayed away for 35 s. No transfer failed or was left unfinished.
The first load machine of each run had eight cores.

**25 machines carried 50,000/s for 15 minutes and through the loss, but no rate met the verdict.** Each missed only its last part, that
p99 soon stays under 300 ms. At 35,000/s that took 30.8 s, and at the others it never happened. Each rate had its own machines.
We profiled every node for 10 s before the loss, and from 13 to 21 s after it. At the two higher rates p99 rose just then, so our
profiles may have caused some of that. But all three also had seconds above 300 ms later.

| 25 machines | 15 minutes: median; p99, ms | Longest, s | Loss: every range written, s | Longest wait, s | p99 from 10 to 35 s after it, ms | Return: longest wait, s | Healthy after, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 35,000/s | 93; 177 | 1.6 | 4.3 | 4.8 | 267 | 2.3 | 38 |
| 42,000/s | 95; 178 | 1.3 | 4.7 | 6.7 | 1,514 | 3.9 | 48 |
| 50,000/s | 102; 315 | 9.6 | 6.4 | 6.6 | 626 | 4.7 | over 60 |

**The bottleneck is now brief queues at single nodes.** At 50,000/s a node used 1.4 cores, or 700 µs for a transfer. Compaction was 3% of that,
where it had been 14%. After the loss a survivor used 1.5 to 1.9 cores, and each still had 0.7 or more idle on average. Reads of the store
rose from 5% to 13%. Yet every few seconds some node's queue neared 100 ms, and p99 rose with it. Without a fault, p99 was over a second
four times in the 15 minutes, for 35 s in all. In the three longer spells, the node that queued was losing 1.7 to 2.4 cores to its host.
One read waited 16.5 s. See [the bug's page](bugs/new-slow-tail-at-full-size.md).

**With the two fixes, a return no longer overloads 150 nodes.** The builds took turns on the same machines, each on new data, with 30 s
of load before the loss. 48b7b070 is 4dcf1d8e with both fixes. We had no time to measure what each gains by itself.

| 150 nodes at 50,000/s | p99 before, ms | Loss: every range written, s | Longest wait, s | Normal after, s | Return: p99, ms | Longest wait, s | Healthy after, s | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4dcf1d8e | 186 | 5.9 | 7.0 | 16.5 | 7,930 | 46.4 | over 45 | missed |
| 48b7b070 | 196 | 6.0 | 6.0 | 8.7 | 499 | 6.6 | over 45 | met |
| 4dcf1d8e | 180 | 6.4 | 8.9 | 7.7 | 10,912 | 37.7 | over 45 | missed |
| 48b7b070 | 196 | 7.6 | 8.7 | 26.6 | 280 | 3.1 | 40 | missed, as waits were normal too late |

Catching up also ran at 250 to 320 MB/s, where it had reached 160. The cost is that health is coarser for up to 30 s after a return:
while one of a leaseholder's replicas on a returned node is behind, all of them are shown so.

**We did not try 1,000 nodes again,** as nothing that [choked them](bugs/new-a-thousand-nodes-choke.md) has changed. Nor did we try
100,000/s on 50 machines, since 25 have yet to meet the verdict.
