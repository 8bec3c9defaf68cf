# What still grows with the number of nodes

Status: in use. This follows [relays](relays.md), and [moving to one bucket at a time](pacing-moves.md#one-bucket-at-a-time), which ended the choke itself.

**Problem, and how we knew.** Counters in cb830dda, on 25 to 200 real nodes and 1,000 simulated ones, showed five more terms that grow with the nodes.
`TestUpkeepDoesNotGrowWithTheCluster` now counts what a node sends, other than its ranges' own messages, among 25 and 100 simulated nodes. `.ci/long` runs it with 200, which takes three minutes.

| Term | What we did | By itself |
| --- | --- | --- |
| Every node searched all time servers for witnesses once a second | A node with five neighbours or more searches those, unless a round is late. | By calculation, 1,000 of a time server's 4,000 questions a second among 1,000 nodes |
| Nearly every tick copied the table of peers, which was a ninth of the simulator's CPU among 200 | Views that show no change are up to 100 ms apart. | By calculation, a third of the copies |
| A moving range made 16 entries in the directory, six of them for learners that caught up one by one | Such news waits up to a second for the rest. | A new range sends each of 100 nodes 1,900 bytes in place of 2,850 |
| The catalog's leaseholder answers three reads a second for each node | Nothing. A longer period would eat into the lease's margin for a failover. | |
| Each survivor checks each dead node, and each returned node greets all | Nothing. No node may count as dead on another's word, and both are paced. | |

These are from one run of that test. Messages are a node's in a second.

| | Mean among 25 | Among 200 | In the worst second among 25 | Among 200 | At the busiest node among 25 | Among 200 |
| --- | --- | --- | --- | --- | --- | --- |
| While three ranges are made for each node | 260 | 204 | 320 | 257 | 1,353 | 10,312 |
| At rest | 134 | 182 | 140 | 184 | 222 | 960 |
| In the loss of a region | 145 | 185 | 179 | 332 | 301 | 2,103 |
| In its return | 170 | 261 | 254 | 643 | 477 | 3,470 |

So the mean is nearly flat, and the test bounds that, the active peers and the directory's bytes. The busiest node's share still grows with the nodes, and the test does not bound it.

## What failed, and wrong guesses

- **We blamed the delayed entries when moves then took 25 s in place of 17.** The cause was the halves of a range that had split during its move. They kept its learners while
  they waited for their own buckets, so the node had 29 active peers throughout, and paused before each bucket. They now drop those learners at once.
- **Publishing a moving range only once or twice** would hide its voters from the checks that come before a node is stopped, and keep its old replicas for longer. Not built.
- **A table of peers that is not copied** needs another type, in some 55 files. Not built.
- **200 real nodes on a machine with a load average of 160** got 0.03 cores each, and made no ranges in two minutes, though no sampled node had over 19 active peers. That run shows nothing.
  Two runs before it lost their founder to a false alarm about an old folder, which has been mended.

## What stands in the way

A relay of the directory sends every entry to its whole region, which is the busiest node's load while ranges are made. A time server answers two polls and a grant of the catalog each
second for each node. A thousand nodes have not been run again.
