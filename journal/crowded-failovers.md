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

## Quicker elections with 600,000 ranges

Five idle nodes had two cores and `--memory 6GiB` each, on a shared machine. A script killed us-east, and read the
survivors' counts of leaders about every 0.6 s. The times are when 99% had one, between two readings. A lease serves a
round trip later. Each figure is one run.

| Design | Leaders after | CPU of the survivors, once all had one |
| --- | --- | --- |
| 512 elections a shard | 6.6 s; 7.2 s* | 38 s; 39 s* |
| **The bound grows to 4,096 while elections take under 750 ms** (046ede6d) | 5.4 s; 6.8 s* | 31 s; 36 s* |
| And `FastCampaigns` (2ae7b8dd), which is off | 5.3 s; 5.2 s* | 27 s; 25 s* |

The readings are coarse: in the last row over 90% had a leader at 4.7 s, against 84% and 66% in the row before.

- **The bound was the first limit.** A node won 4,096 elections in each 0.55 s, and a third of the cores were idle.
- **`FastCampaigns`** lets a candidate count its own votes. Building etcd's node and stepping it took a sixth of the profile.
  It passes the comparison with the library on 20,000 seeds, which catches four planted bugs in it, and half of the
  simulator's seeds turn it on. It was off at first, and [is now the rule](#fast-campaigns-attacked).
- **A wrong guess** (\*, 7aedbc49, undone in 47177fa5). The first leader comes only after 1.9 s, and we blamed the ticks of
  120,000 leaders that had lost a follower. The runs with a star spread those over 6 s. The first leader came no sooner.
  The walks of `takeNews` over all replicas are the next suspect.

**Why taking over by node was not built.** Votes already travel in one frame for each turn of a shard, and share a sync.
In the profile the links and the coding of messages took under a tenth. The rest is work for each range, which lists
would not remove: the library 16%, ticks 15%, announcements 9%, the directory 8%, and `takeNews` 6%. Lists would save the
pre-votes, about a tenth, and one round trip. The large gain in that design is from setting a leader up at its first
request, and from a directory that names successors. Both can be had without a new way of voting.

**1.5 s with 60,000 ranges is not a matter of CPU.** Support lapses 1.0 to 1.2 s after a death. Three round trips to the
second nearest survivor follow, and the simulator, with free CPU, needs 1.55 to 1.65 s until all nodes know. Real
nodes had 99% of their leaders after 1.6 and 2.0 s, and the last after 2.1 and 2.3 s. That figure needs a shorter support period, and so pings that never wait.

## Cheaper walks

`takeNews` and `recheckLeases` now walk the shard's hash table with the replicas fetched ahead, and sort nothing (10574a51). Beyond 128 in a
shard, leaders that have only lost a follower are ticked from a second later. With those and fast campaigns, five idle nodes of two cores
with 240,000 ranges served every lease after 3.1 s, in one run on a shared machine. That took about 190 µs for each lost lease, against 210
to 225 with fast campaigns alone. `takeNews` was under 1% of it. 600,000 ranges were not run.

The cores were 40% idle, so we tried a first bound of 512 for each core. That made queues of 40 ms and took 3.5 s, in one run, and was undone.
The first lease served after 1.5 to 1.7 s, so 1.5 s for all is out of reach while a lease outlasts a stop of 800 ms.

## Fast campaigns, attacked

The comparison with the library has a disk that syncs at once, and takes one message at a time. A second reader looked for
what that leaves out, and found no fault. The switch is gone.

- [A model](models/README.md) tries every order of three voters in two terms, with crashes. No term is won twice in its 80,663
  states. One is, as soon as any of five rules is left out.
- `TestElectionsWithSlowDisksAndCrashes` runs the real code with late syncs, lost writes and skipped terms.
- The members could change under an open ballot only by `ForceCommit` or by a snapshot, and both close it. Any other
  commit needs a leader of the ballot's term, or of a later one, and then nothing is counted.

## What to do next

- Repeat those runs on a quiet machine, with more memory and a profile.
- A node whose links are judged broken still lets its leases lapse during a failover.
