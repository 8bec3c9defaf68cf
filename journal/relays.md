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

## What is left

- **Pings are now most of it.** In the same five seconds there were 64,000 pings and pongs, with or without relays. Each
  publisher still pings everybody for five rounds, and each watcher of a dead node tells everybody. A node's rounds are
  capped at 250 pings a second, so this grows with the square of the nodes up to 150, and lasts longer beyond that. With
  1,000 nodes a round takes 4 s, so a lost batch may be missed for 8 s or more.
- A tick still walks all peers, and copies the view if any has changed. A view that is changed in place would touch
  some sixty callers.
- None of this has run on more than 25 real nodes, and all three loaded losses there with relays missed their verdict.
  [The generator was short of cores](loss-under-load.md), as it was in one of two runs without them.
