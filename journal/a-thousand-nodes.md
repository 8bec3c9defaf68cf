# A thousand nodes, again

**Status:** a record of measurements, after the changes in [What still grows with the number of nodes](many-nodes.md).

## 200 nodes on one machine

b611df48 ran 200 nodes with TLS and delays between regions on 24 cores, of which the delays took five. They formed in 63 s, and choked while 4,000 ranges were made. Each node got
0.085 of a core. After two minutes one of them saw 37 others as live, though it had only four active peers. It sent 540 live messages a second, and a fifth of the nodes'
CPU went to the directory and to compressing its frames.

Reading the code showed why that does not end. When a relay of the directory is late, each node of its region questions every publisher, whose direct answer overtakes the relay's queue and so
shows a gap. Every publisher then sends each batch to every node for ten seconds. Questions and direct copies are now bounded, and a relay sends at most 1,000 messages a second.

## The first cluster

**Question.** A tenth of a core is too little to tell a choke from starvation. With ten nodes on each of 100 machines of four cores, do 1,000 nodes form, make 60,000 ranges, commit with a p99 of 250 ms,
and come through a region's loss and return? If not, what fills the machines?

**They joined within a minute, and never served.** A new cluster waited until all its ranges were healthy. The rows of the catalog's lease split into 300 ranges for their load, and those moved at one a second.
A cluster of over 50 nodes now serves once it could lose a region.

**Four machines then fell out for good.** Each had been slow for a while, as its host took two cores. Every link to it then sent a fresh SYN five times a second, and each of its bulletins had every node call it again.
One had 40,800 half-open connections, and had dialled 886,000 times in ten minutes. A link now repeats a SYN only for a new message, and the calls back off.

An idle machine used two of its four cores, of which its ten nodes had 0.7 and the tunnel 0.6. A node with a time server used 0.3 to 0.44, and sent 3,600 to 3,900 frames a second. A node took 300 to 520 MB.

## The second cluster

**Question.** The same, with those changes.
 Each machine has six cores, as the hosts take up to three.

**They served after a minute,** and no machine had over 14 half-open connections while the cluster was idle. One to five machines were out of reach at any time, each while its host took 2.7 to 3.8 cores, and they came back.
The benchmark waited for all ranges to be healthy, which never happened, so it now goes on without them among hundreds of nodes.

**They choked again, two minutes after 60,000 ranges had been split off.** No transfer was committed. These are from three machines in us-central.

| | Before the splits | 30 s after | 90 s after | Choked |
| --- | --- | --- | --- | --- |
| Control frames a second of a node that is no relay | 130 to 175 | 460 to 560 | 380 to 630 | 850 to 1,250 |
| Packets a second on the machine's interfaces | 17,000 to 23,000 | 42,000 to 49,000 | 47,000 to 57,000 | 85,000 to 110,000 |
| Idle cores | 1.2 to 3.6 | 1.6 to 2.3 | 1.8 to 1.9 | 0.7 to 1.1 |

A machine's tunnel is one thread, and was then 90 to 98% busy. So the limit was packets, and not the nodes' CPU. Active peers stayed between 4 and 19, so the first cause is gone.
The control frames were about 85 bytes each, which fits the greetings of detours: every node greeted each node that it missed five times a second, through a third. They are now spread over four seconds in such a cluster.
That is a guess from the code and the sizes, as no metric counts messages by their port. The rows of the catalog's leases no longer split either.

The two clusters cost 89 and 112 core-hours.

## The third cluster

**Question.** The same again, with fewer greetings. A throwaway counter logs each node's messages by port.

**1,000 nodes committed transfers for the first time, and then collapsed in a loss.** The build was 18550805 or a little later, with that counter. They served after a minute. Detours now took 3 to 60 of a node's messages a second, and liveness 150 to 600.
The tunnels were 43 to 75% busy while the ranges moved, and nothing choked. But one to five machines were out of reach at any time, and after eight minutes 16,500 of the 60,000 ranges were still not healthy.

| | Achieved | Median, ms | p99, ms | Longest, s |
| --- | --- | --- | --- | --- |
| 2,000/s for 30 s, while ranges moved | all | 129 | 473 | 7.3 |
| 5,000/s for 30 s | 4,316 | 178 | 44,302 | 49.8 |
| 2,000/s, before the loss | all | 129 | 410 | 1.1 |
| 2,000/s, with us-east cut off for 38 s and then back | 575 | 52,494 | 129,892 | 138 |

The ledger passed its check after the first two. At 5,000/s only us-central's clients were far behind, and we do not know whether their machine or its region was at fault.

In the loss, 78 of 4,500 probes of us-east's ranges were never answered, and 188,270 transfers were unfinished. We gave the cluster back before that run's check had ended, so **its answers are unchecked.**
For 20 s after the cut, the one node that we looked at sent no more than before, but its clients already timed out. They opened 4.2 million connections. From the return on, it sent 100 to 450 messages of the directory a second,
and 350 to 900 by detours, and its tunnel was 90% busy. That did not end in two minutes.

**What stands in the way.** With a region away, a range is lost to any two of its four other nodes, and several machines always were out of reach. That may explain the probes, and would not happen on hosts that give a machine its cores.
The collapse is ours. Traffic that takes a detour is sent twice, and has no bound. Every node reads every change of every lease. And a client that times out on one of 200 nodes needs a new connection to the next.
A node that cannot be reached also needs a budget for all that is sent to it.

This cluster cost 185 core-hours.

## The fourth cluster

**Question.** [The back-off](congestion.md) has run only in the simulator. Do real nodes that use it come through a region's loss and return? The smallest cluster that says much more than the 150 nodes which have
is one of 300, with ten on each of 30 machines. It has 18,000 ranges, so that each node has as many as in the clusters above.

**They came through, with little to spare.** The build was e239c5e6, with TLS and 5 million accounts, on machines of six cores. All 300 had joined when `init` returned. Making the ranges took 84 s. Every run passed the ledger's check, and no transfer failed.

| | Median, ms | p99, ms | Longest, s |
| --- | --- | --- | --- |
| 2,000/s for 25 s | 103 | 272 | 0.9 |
| 10,000/s for 25 s | 160 | 846 | 3.6 |
| 2,000/s: a cut of us-east, and 10 s more | 168 | 7,823 | 9.4 |
| The next 28 s of the cut | 145 | 246 | 0.7 |
| 91 s after the return | 112 | 473 | 4.1 |

Every range had been written after 9.8 s, so promise 3 held, in this one run. The verdict was missed, as waits were normal only after 31 s. About 1,100 ranges were degraded both before the cut and after the return.
When we looked, all ten nodes of one machine were sick for want of CPU, and had given up their leases.

We did not count whether any node backed off, and ran no build without the back-off. So this shows that it does no harm here, and not that it saves 1,000 nodes. We do not know why a cut at so low a rate takes twice as long as among 15 nodes.
