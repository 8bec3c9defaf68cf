# A failover with more ranges than the survivors can take at once

**Problem, and how we knew.** Five idle nodes on four cores lost a region, at 85308f66. With 60,000 ranges the elections
took 2.5 s of CPU, and a second wave took 4.4 to 5.9 s: from 8 to 16 s after the loss, every other range told every node
that a follower was down. With 600,000 ranges the cluster had not recovered after four minutes. It went on electing
3,000 leaders a second.

**The floor.** A lost lease costs 18 messages and about 245 µs over all survivors. So 120,000 take 29 s of CPU, which is
7 s on four cores. Only taking over by node would lower that. The aim here is to pay it once.

## No second wave

| Option | Verdict |
| --- | --- |
| Never publish a dead follower | Wrong. When the node returns, the directory has all its replicas as current. `status` would call them healthy, and a drain would count them as votes. |
| Publish when the node returns | The same wave, at the moment that it catches up, and health is false until the wave is through. |
| The leaders' node names it in its pings, until each range has caught up or published | Chosen. |

Readers count a named node as behind in all of that publisher's ranges. So they are right from the first ping after the
death, where they used to wait 8 to 16 s. A range whose replica is still behind 2 s after the return publishes that, at
2,000 a second for a node if the cluster has clients. Until the last has, ranges that have caught up still show as
degraded. That errs on the safe side, but with 12,000 leases on a node it may last 8 s.

In the simulator 41 ranges now publish nothing in the 22 s after a follower's death (`TestNoRangeReportsADeadFollower`).
`noteWaits` walks the replicas only if more nodes are down than some range can spare, or a replica is in doubt.

## Bounded elections

The simulator stands in for size with shards that are slower, and a bound of 8 in place of 512. Each row is one seed.

| Ranges; shards slower by | Bound | First lease | All leased | Elections |
| --- | --- | --- | --- | --- |
| 1,501; 100 | none | 6 s | 8 s | 1,501 |
| | 8 | 3 s | 13 s | 1,782 |
| 801; 400 | none | 18 s | not in 60 s; all were lost again by 33 s | |
| | 8 | 6 s | 32 s | 877 |

So the bound has a price where the cluster would just have coped. Part of that is the scaling: a bound of 8 shrinks to 1,
and a real one to 32. The further elections are leases that a later successor took, and then passed on.

- **512 for a shard** is about one round for 60,000 ranges on five nodes. Smaller clusters never queue.
- **The bound adapts,** since any fixed one is too large for some machine. An election of over a second lowers it by
  one, and a quicker one raises it. One that is not over in 4 s stops counting, or replicas that are cut off from a live
  leader would hold every place.
- **Later successors are not held back** while the first has a queue. They cannot tell it from one that is stuck. They
  take their lines from the far end, so that two seldom stand for one range.
- **Where requests wait.** Gateways send nothing to a range without a leaseholder, so replicas could not know. A gateway
  now tells them, at most every 400 ms for a range. With one election at a time and 1,200 ranges, ten wanted ones have
  leases within 1.5 s. A wrong guess: the wait for admission was taken for the only one. Later calls wait in `dispatch`.

## Nobody steps down for being slow

A new leader counts as supported only once its first entry is acknowledged, and that waits behind all other appends. So
it had 1.5 s, and not the 4.5 s of a slow quorum. With 1.1 s added to each append, 21 ranges took 42 elections in 7 s
and none had a lease. They now take 21, and all have one.

A leader is excused while its shard's elections keep giving leases, or while a failover is under way. One that nobody has
acknowledged gets only 4.5 s from the latter, since pings may pass where appends do not. That is the cost: such a
leader's range now waits 3 s longer in a failover.

## The directory, off the link's reader

Five real nodes had 570,000 ranges and half a core each, on an overloaded machine. They judged each other's links broken
and let their leases lapse, with no node lost. In a profile of 8 s, the directory took 1.19 s of the readers' 1.30 s,
and 0.71 s of that went to answering questions. Its messages now wait in an inbox, for a goroutine of their own.

## 600,000 ranges on real nodes

Five nodes with `--memory 2800MiB` shared six cores with other work, on a machine with a load average of 150. us-east
was killed with 120,000 leases. These are single runs, and the times say little.

| Design | Every range had a leader | Elections | CPU of the survivors |
| --- | --- | --- | --- |
| As above | after 24 s, and then all was quiet | 160,000 | 103 s |
| The same again | after 18 to 20 s | 157,000 | 93 s |
| Later successors held back while the first ones advance, and no transfers meanwhile | not in 30 s; 29,000 had none | 125,000 | 130 s |

The first run's further 40,000 elections were, by the counts of leases, those that the nearest region took and passed
on. The second design was to spare them, and is the commit "lease: hold later successors back while the first ones
advance". It was ahead until 12 s. Then one node lost 22,000 leases, and few elections ended although the cores were
full. No node was sick, and no link broken. **The cause is not known, and the first design may share it.** The nodes
were near their limit of memory, so Go's collector is one suspect. Another is transfers, which still time out in 1.5 s.

## What to do next

- Repeat those runs on a quiet machine, with more memory and a profile.
- In the profile of 570,000 ranges `takeNews` took 29% and `sendUpdates` 21%.
  They walk all replicas or all leaders whenever a node's fitness or support changes.
- A node whose links are judged broken still lets its leases lapse during a failover.
- The directory's `answer` still walks every range for each question.
