# Moving ranges off busy nodes

Status: [removed](#removed). b1de0f8d still has the code.

**Problem, and how we knew.** [Consistent hashing](placement.md) gives each node the same number of ranges, and knows
nothing of their work. On 99 machines the merchant's leaseholders took three times the median's prepares, and refused
transfers while the median machine had a core idle. A machine that is slower than the rest has the same trouble.

**The choice** (`cluster/placement/balance.go`). Each node gossips the share that it used of the CPU that it could have
had. One that is clearly above its region gives some ranges new placement keys, and so moves them to quieter nodes.
Nobody coordinates this. A node sheds only what it has above the mean, and fills no other beyond halfway to itself.

## The rivals

The model in `balance_test.go` has Zipf load on 10 to 150 nodes, which hear of each other a round late and with noise.
At 2145011, which has the rivals: `go test ./internal/cluster/placement -run Uneven -v -rival NAME`. Each cell has the
busiest node's utilization after 16 minutes, where the mean is about 0.57; the moves in the first six minutes; and the
moves after that.

| Policy | Busy accounts | A merchant | A slow machine | One of two is slow |
| --- | --- | --- | --- | --- |
| None | 0.90 | 0.95 | 0.86 | 0.81 |
| **Most relief for the least copying first** ("room not shared") | 0.68; 939; 21 | 0.70; 436; 0 | 0.64; 43; 0 | 0.68; 38; 0 |
| The same, dividing a quiet node's room among all that may shed | 0.68; 1,089; 1 | 0.70; 540; 21 | 0.64; 47; 0 | 0.68; 38; 0 |
| "any ranges", as a lower weight for the bucket would | 0.68; 1,354; 65 | 0.71; 615; 0 | 0.61; 124; 0 | 0.68; 56; 0 |
| "hottest range", to the quietest node | 0.90; 143; 229 | 0.84; 69; 124 | 0.67; 16; 1 | 0.72; 17; 0 |
| "requests, not CPU" | 0.68; 1,089; 1 | 0.70; 540; 21 | 0.84; 1; 0 | 0.81; 0; 0 |

- **Moving the hottest range is the obvious policy, and never settles.** The range makes its new node the busiest, which
  passes it on: 332 of 372 moves were of ranges that had moved before. The hot range must stay, and the rest must leave.
- Counting requests cannot see a slow machine.
- **Wrong guess: that many nodes would overfill the same quiet one.** Dividing its room was no steadier, and was removed
  with the rivals in d9e0239.

## What the model missed: moves cost

On twenty real nodes of one core at 5,500 transfers/s, ten nodes each began to move about a hundred ranges at once, and
the median wait rose to 2 s. So the setting was turned off (4e6f8ed) while three causes were mended.

1. **Every move flushed the store** (7f023fd). A snapshot and a removed replica each need a flush. Under load a flush
   spans all keys, and every eighth rewrites a level. A dozen moves a second made fifteen nodes write 90 MB/s in place of
   6, and pacing the moves made each one dearer. Such flushes now wait up to four seconds for each other.
2. **Moves made their own reason** (12ccbd5). They raised the CPU of the nodes that they touched, which then shed as well.
   A node now sheds nothing while it or an active peer is moving ranges, nor in the round after.
3. **It started far too early** (3afa2f9), at 30% of the CPU and a fifth above the others. Such a node gains nothing.
   It now starts at 65% and a quarter above the others, for two rounds of 10 s, and stops at 55% or a tenth above.

With those thresholds the model ends at 0.69, 0.72, 0.63 and 0.72, after 755, 373, 63 and 15 moves.

## On real nodes

Ten nodes of one core each at 3,000 transfers/s, where another program took a third of one node's core. Nothing moved in
two minutes, presumably because that node stayed under a threshold on average. Yet the p99 of its steps was 163 to
1,518 ms, at a median of 76, and its region's waits were the longest. So a mean over 10 s does not see a node that is
short of CPU only in bursts.

**So the setting stays off.** Since the three mends, no run on real nodes has had moves under load, and nothing shows
that they are harmless. The simulator covers their safety, through faults too (`sim/balance_test.go`), but not what they
cost the store. To settle it, run 25 machines near their peak with one slowed by a third, and compare the p99 before,
during and after the moves. Until then, placement sees load only in splitting ranges and in moving leases between
regions.

## By requests alone

On 50 machines at 40,000 transfers a second, the merchant's leaseholder took 6,265 prepares a second against its neighbours' 2,200, and used 1.6 cores against 1.3. At 100,000 offered it took 10,500,
and its queues were its region's longest. Its share of the CPU that it could get was only about a fifth above theirs, so the rule above would not have begun. Meanwhile hosts took half of the CPU of one machine in ten,
for 10 to 20 s at a time. The rule would have moved data off those, and [sick nodes](sick-nodes.md) already give up their leases, which copies nothing.

So `balance_load = auto` takes each node's load to be its region's mean, scaled by the requests at its leases (`Cluster.ByRequests`). The rest of the policy is the same.

| The model, with ten nodes a region and such hosts, for ten minutes | By CPU | By requests |
| --- | --- | --- |
| Even traffic: ranges moved | 2,199 | 0 |
| A merchant of 1,500 requests a second: ranges moved | not run | 122 |
| Requests left at its node, of 2,500 | not run | 1,508 |

**One run on 50 machines gave no ground for making it the default.** At 65,000 transfers a second, p99 was 976 and 759 ms before it was set, and 526 ms in the next step. It then rose to 4,948 and 5,767 ms,
when the merchant's node had inherited 2,700 leases from sick nodes. It shed 435 ranges, which did not save it. So the setting stays off.

## Removed

It had to become the default or go. We made no new run of it, and went by those above: on real nodes it was once harmful, once did nothing, and once showed no gain.
None showed that its moves are harmless. It also needs 20 s to begin and more to finish, while hosts take a machine's CPU for about a minute.

[Sending clients away](shedding-clients.md) now does its job. On 50 machines a node's clients and its ordinary leases each took 0.5 to 0.6 of a core, so the relief is about the same.
It comes in a second and a half, and copies nothing. `balance_load` is now the switch for that.

What is lost: a node whose leases alone are too much for it has no relief, and nor has one in a region of three replicas, where a lease could move without copying.
