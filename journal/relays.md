# Less work that grows with the square of the nodes

**Status:** in use since b33c0748. The code is `cluster/directory/relay.go` and `server/core/relays.go`.

**Problem, and how we knew.** At 85308f66, losing a region with 6,000 ranges cost 3 s of CPU on five nodes, and 33 s on 75.
Every batch of the directory went to every node. For each change of one peer, a node copied its table of all peers and
rebuilt the cluster, which was 47% of the CPU of a short run of 150 simulated nodes.

**The floor.** Every node must get every entry once. It need not get more than one message in 20 ms, and an entry need
cross between two regions only once.

## The directory

| Option | Verdict |
| --- | --- |
| Each publisher has its own relay in each region, which forwards at once | Saves the links between regions. But a node still gets a message from every publisher. Not built. |
| All publishers use a region's first healthy node, which sends bundles | Chosen. A node gets at most 50 bundles a second. The relay sends each to its whole region. |

These are from the simulator, with 75 nodes and 600 ranges in us-east, in the five seconds after that region is killed.
Each cell covers four seeds.

| | Messages of the directory | Bytes between regions | All nodes know all new leaseholders after |
| --- | --- | --- | --- |
| Direct | 6,660 to 6,664 | 3.5 MB | 1.60 to 1.65 s |
| Relays | 2,504 to 3,036 | 1.2 to 1.4 MB | 1.55 to 1.65 s |

We had expected a smaller share to cross between regions, and did not find out why it is a third. One suspect is the
copies for nodes that have lately asked for a batch.

Nothing depends on a relay, since gaps were already found by pings and filled by the publisher. Without more, a node
whose link to its relay is cut would wait two pings for every batch. So one that asks gets its own copies for 10 s.
If a relay dies with batches in hand, its region learns of those a second or two late.

An answer to a question used to walk all ranges. It now walks only the publisher's own entries after the gap.

## A change of one peer

Passive peers' changes now wait for the next tick, at most 25 ms. While 300 simulated nodes started, one of them made 619
views that the cluster was rebuilt for. It now makes at most 60 (`TestPassivePeersThatComeTogetherShareAView`).

## Bulletins

In use since 8818614a. The code is `cluster/liveness/bulletins.go`.

Pings were then most of it: 64,000 in the same five seconds. Each node with news pinged everybody for five rounds, and each
watcher of a dead node told everybody. [1,000 real nodes](full-size.md#the-second-cluster) each sent 500 to 2,400 such frames a
second, and never formed a cluster.

| Option | Verdict |
| --- | --- |
| Believe a relay that a node is live or dead | No pings between passive peers at all. But one broken link would kill a node for everybody. Not built. |
| Relays carry gossip and alarms, and each node still pings a suspect itself | Chosen, above 64 nodes. Below that, the pings cost little and are quicker. |

These are the messages that a node sends in a second, in `BenchmarkBusySeconds`. The simulator repeats them exactly.

| Nodes | While all commit, before | After | In the 10 s after a region's loss, before | After |
| --- | --- | --- | --- | --- |
| 150 | 104 | 78 | 342 | 93 |
| 600 | 284 | 165 | 589 | 119 |

The 165 was a slow round that came in one burst, which is now spread. Five other bounds were not measured apart:

- New connections are paced, at 120 a second after the first 150. A node that stays dead is pinged ever less often.
- A node checks an alarm about one peer at most once in a hurried round. Otherwise an overload feeds itself.
- A node offers its whole membership table to passive peers at about 100 kB a second.
- **Detours greet at most 250 passive peers a second** (d0ab5d68). We had overlooked those. In the collapse of 1,000 nodes each sent
  2,200 to 3,500 messages of that class a second. In a test, a node that misses 998 peers sent 5,000 greetings a second.
- A region of 80 nodes or more has several relays of the directory (3bbb3506).

## What is left

- A tick still walks all peers, and copies the view if any has changed. With the survey that follows, it is a third of an idle
  node's CPU among 1,000. A view that is changed in place would touch some sixty callers.
- Every pair of nodes still has a connection. Each of the five time servers answers 7,000 polls a second among 1,000 idle nodes.
- In a large cluster, a region's return [overloads the machines](full-size.md#the-fourth-cluster) more than its loss.
- Once 1,000 nodes begin to miss each other, [each sends 1,500 control frames a second](full-size.md#the-fifth-cluster). Pings, probes and
  greetings to passive peers need one budget between them.
