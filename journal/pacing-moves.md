# Pacing moves for the whole cluster

**Status:** in use (`cluster/placement/pace.go`, `kv/replica/turns.go`). Not yet measured on separate machines.

**Problem, and how we knew.** On separate machines, growing from 25 nodes to 45 at 44% of the peak took the median wait to
17 s, and 75 to 100 did much the same. Flows paced the bytes, but small ranges have hardly any. Doubling five idle nodes with
20,000 tiny ranges moved 10,000 of them in 9 s, for 52 s of CPU: **5 ms for each move,** or nearly three transfers' worth. The
only bound was 256 moves at once on each node, so moves took whatever CPU there was. Every node also hears of every step of
every move through the directory, so a bound for each node lets that cost grow with the cluster.

There is a second cost. A lease that changes hands stops its range for about 200 ms, and a transfer touches six ranges. A
returning region got its 12,000 leases back at 500 a second from each node, which in a large cluster is all at once.

## Options

| Option | Trouble |
| --- | --- |
| Fewer moves at once on each node (not built) | The rate then depends on the round trips and on the number of nodes, and not on the room that there is. |
| Each node paces by its own queues (not built) | The node that starts a move pays only a ninth of its cost. |
| A coordinator that hands out turns (not built) | The cluster has no master, and this would need one. |
| **Every node works out one rate from gossip, and those with work share it** | Gossip is up to a second late, so all start slowly. |

While any node serves clients, the cluster moves at most 1% of its ranges a second (or 100, if that is more), and as many leases
again. Moves slow to an eighth of that when they add more than 4 ms to the busiest nodes' queues. Lease transfers do not, as they
mostly relieve the nodes that stood in for a lost region. A move that makes one replica counts for a fifth, so repairs go five
times as fast. With no clients there is no limit, and making 60,000 ranges is not slowed. A draining or sick node's leases are
exempt.

## Results

The target is a p99 of at most 250 ms at half the peak. `go test ./internal/sim -run TestOverloadResize -overload` doubles and
halves five nodes of one core, with 6,400 ranges. One seed each. Moves cost less there than they really do.

| | Doubled: time, p99 | Halved: time, p99 |
| --- | --- | --- |
| Not paced (`Pacer.Update` made to return no limit) | 5 s, 323 ms | 10 s, 435 ms |
| The first pacing (80b57c4) | 9 s, 279 ms | 21 s, 361 ms |
| **With the first two faults below mended** | 34 s, 172 ms | 35 s, 167 ms |

It was 156 ms before. The last row was run on a later tree, with small changes to admission control.

Real processes ran `bench stress resize --ranges 20000 --cores-per-region 0` on 32 cores whose load average, from other work, was
50 to 100. One run each, so these show little more than that nothing else breaks.

| | Rate | Doubled | Halved |
| --- | --- | --- | --- |
| Not paced, and before admission by credits | 1,200/s | 46 s, p99 1,382 ms | collapsed |
| Paced, and before admission by credits | 1,200/s | collapsed; p99 was 307 ms before any move | not reached |
| As now | 600/s | p99 229 ms, and no transfer failed; **not finished in 240 s** | not reached |

## On nodes with one core, p99 still misses

On a quiet machine, with one core for each node and half of it in use, p99 was 325 ms while doubling and 478 ms while halving
([the runs](results/2027-01-01-returns.md)). With cores to spare and half the pace it was 187 and 183 ms.

We first blamed the lease transfers. But the simulator, made to move the same share of busy ranges each second, stayed at 156 ms.
What it lacks is compactions. Snapshots force flushes, and a profile of an old node showed 22% of its CPU in the compactions behind
them. With one core, Go lets a compaction run for 10 ms at a time, and a commit meets that wait at every hop. The pace goes by each
node's mean wait, which stays low, so it does not slow down. A pace that also heeds bursts, or compactions that yield, were not built.

A change among the nodes also cost each old node over 2 s of CPU in passes over its 60,000 replicas, and p99 was about 600 ms for three
seconds. Since 6934ed1 leaders look at their placement in the background.

## What failed, and wrong guesses

- *A move was charged when it joined the line.* That was when the first of five new nodes answered, so it paid for one replica
  and made five. The cluster moved 350 ranges a second where 100 were meant. It is now charged when its turn comes.
- *A node that was being decommissioned gave all its leases to another region at once,* and each came back after its move. The
  first second of halving had a p99 of 499 ms. A lease now goes with its replica.
- *Queues that were there before the moves held the pace at its slowest.* Only what is added to them now counts, though a wait
  of over 8 ms always does. A machine as busy as the one above still gets the slowest pace: 400 s to double 20,000 ranges' nodes.

**Left open.** The return of 12,000 leases has been run only in the simulator, with 400.

## One bucket at a time

The code is `kv/replica/reshape/destinations.go` and `turns.go`.

**Problem, and how we knew.** At cb830dda, 100 real nodes on seven cores did not finish making 2,000 ranges in 125 s. A split gives each
half a random bucket, and moves had no pace without clients, so the parent's five nodes met every other node at once. An active peer costs 14
messages a second, and was kept until a checkpoint after the move. A node had 62 on average. Once the cores were full, support lapsed, moves
stalled, and no peer was ever released.

These are from the simulator, whose CPU is free, with the real distances between regions. Each is one run of
`go test ./internal/sim -run TestUpkeep -many-nodes 200 -ranges-per-node 5 -v`, while the ranges are made. All four release peers within a second.

| Buckets open at once | Time, s | Most active peers of a node | Mean, in the worst second | A node's messages in that second |
| --- | --- | --- | --- | --- |
| All | 4 | 199 | 13.7 | 600 |
| Two | 16 | 84 | 7.5 | 369 |
| One | 27 | 24 | 4.6 | 272 |
| **One, and up to three beside slow moves** (100 nodes, 300 ranges) | 18 | 29 | 6.7 | 308 |

**Wrong guess: that three buckets would mean 15 more peers.** With three, a node among 100 still had 89. A leader's part in a small range's move
ends after 0.7 s, when it hands the lease over, and the nodes remain peers for two seconds more. And each of a bucket's five nodes leads ranges, and so chooses
buckets of its own. So all five take the buckets in one order, and a second bucket opens only after a second, and only while the node has few peers.

Among 200 the five leaders still drifted apart, and a node had 44 peers. So a node that has many waits up to 2 s before its next bucket.
With "many" above 19, the most was 39, and 600 ranges took 41 s. Above 14, which we chose, it was 29, and they took 47 s.

**The price** is one to two seconds for each bucket that a node's ranges go to, which is three to seven minutes among 1,000 nodes. Where only one region grows or shrinks, a bucket brings one peer, and so five open at once.

**Repairs** stood in one line with all other moves, and a shard's 32 places could be full of moves to a node that took no rows. They now have a line and 32
places of their own, as have moves that lack no replica. A repair is not bounded by buckets, as a lost node's ranges must spread over its whole region.
A node counts as lost only once it has been given up. By mere silence, every move in a choking cluster would become a repair.

A range that needs a repair and also a move does both at once, and so still waits for its own destination.
