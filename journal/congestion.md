# Backing off when the network is full

**Status:** in use in clusters of more than 64 nodes. The code is `cluster/liveness/congestion.go`. It has been tried only in the simulator.

**Problem, and how we knew.** [A thousand nodes](a-thousand-nodes.md#the-third-cluster) did not recover from a region's return. Their tunnels stayed 90% busy, with pings, detours and the directory's messages.

`TestUpkeepDoesNotGrowWithTheCluster` does not show that. Among 200 nodes a node sends 25 messages of the directory a second in a return, and one by a detour. Its network has no limit, so no node misses a peer that is alive.
We therefore gave the simulated machines one, in [a throwaway test](results/congestion.patch). It has 100 nodes, five on a machine, and 300 ranges. A machine passes 400 control messages a second for each of its nodes, which is
under three times what they need at rest. us-east is cut off for ten seconds. Eight seconds after its return, the limit falls to 120 for six seconds.

0.1.0 collapses within two seconds of the return, before the limit falls, and stays so. These are the terms, in messages a second for a node.

| Term | At rest | In the collapse | Why it feeds itself |
| --- | --- | --- | --- |
| Pings and their answers | 60 to 120 | 220 to 330 | An answer that takes over 1.3 s does not count, and a peer that is not live is called back for each of its pings. |
| Greetings of detours, with their second hops | 0 | up to 80 | Each node greets every peer that it misses and another reaches. |
| The directory's questions and their answers | 0 | up to 65 | A late relay shows a gap for every publisher. |
| Its batches and bundles | 0 | up to 60 | Leases change hands, and publishers disagree on which relay is healthy. |
| Probes of links, of 1.5 kB each | 20 | up to 60 | Each question had its publisher's link probed for six seconds. |

**Wrong guess: that these had no bound.** Most have one, of 25 to 250 a second, and together the bounds are more than such a machine passes. Lower bounds would break what they allow for. When two pairs of regions
reach each other only through the fifth, a node rightly greets 40% of its peers. What tells an overload from a cut is that the answers which do come are late.

## Options

A node is *congested* while at least half of the live peers that it watches answer over 200 ms late, for two seconds after that, and while none of them is live. Dead peers do not count as late, so a region's loss does not cause it.

Each row is one run of the same seed. The runs are chaotic, so only the large differences mean anything.

| What a congested node holds back | Ranges not healthy, of 302, 24 s after the limit is back |
| --- | --- |
| Nothing (0.1.0) | all |
| Nothing, but all nodes call back ever less often | all |
| Greetings, questions, batches and bundles | all: pings take the room |
| Pings, with fewer calls back and no probes for the directory | all: greetings take the room |
| Both kinds, with fewer calls back | 114 |
| ... and no probes, while it is congested | 274 |
| ... or no probes for the directory at any time | 18 |
| ... and no alarms either | none |
| **Both kinds and probes, and no probe for a first question at any time** | none |
| ... with fewer calls back | 26 |
| ... and without the two seconds | 89 |

So no part is enough by itself. Fewer calls back gained nothing that we could see, and were left out. So was holding back alarms, since they are how passive peers learn of a death.
The rows with a probe for no first question had that for every size of cluster, and asked no questions at all while congested. The code in use asks one a second, and pings its passive peers in turns.

| Three seeds each | Messages a second, 40 s after the limit is back | All ranges healthy after |
| --- | --- | --- |
| 0.1.0 | 421, 435, 433 | not within 40 s, when none was |
| The code in use | 110, 127, 119 | 18, 32 and 16 s |

CI has `TestAFullNetworkIsNotFilledFurther`, which only delays the messages of 70 nodes. Pings fall from 307 to 151 a second there, and detours from 50 to 8.

With a network that has room, 100 nodes made their ranges in 21, 25 and 20 s, against 24, 22 and 21 s without the back-off. One run of 200 nodes took 55 s against 38, and we did not repeat it.
Random seeds have too few nodes to back off, so we ran 300 of them with the limit of 64 taken out. They passed.

## The price, and what stands in the way

- A congested node learns of a new leaseholder up to half a second later, and so do those for which it publishes or relays. It loses its detours to passive peers, and checks 40 of them a second.
- The return itself still overloads the model: at its worst, 235 to 302 ranges were not healthy. The first machines to fill are those with the relays, since both kinds of relay are a region's first nodes.
- The model has no clients, no Raft traffic in its queues, and no connections. In the real collapse, clients opened 4.2 million.
