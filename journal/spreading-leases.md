# Where a lost region's leases go

Status: in use. The comparison under load is at the end.

**Problem, and how we knew.** At eb4638d the follower nearest to the old leader stood first in every election, so one
region inherited all of a lost region's leases. The lost region's clients move to that same region. With us-east lost at
about 60% of peak, us-central's prepares went from 25,000 to 69,000 a second on 75 machines, and the cluster collapsed
in five runs of five. In the simulator us-central ended with 41 of 41 leases
(`go test ./internal/sim -run LeasesSpread`).

## Which survivors are near enough

A prepare goes from the gateway to the leaseholder and on to the voters, and each voter acknowledges it straight to the
gateway. The table gives what the network then costs a client of the lost region, in milliseconds, including its trip to
the nearest region. It is computed from the benchmark's round trips, not measured. The nearest region is in bold.

| Lost \ new leaseholder | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| us-east | | **125** | 163 | 150 | 150 |
| us-central | **100** | | 163 | 125 | 125 |
| us-west | 138 | **135** | | 138 | 158 |
| eu-west | 148 | 148 | 183 | | **145** |
| eu-central | 128 | 128 | 163 | **125** | |

Every survivor leaves room under the target of 300 ms. No cell raises the worst case: those clients already pay the same
when the payee's home is in that region. Other maps differ, so the code does this sum with the round trips that nodes
measure (`placement.commitTime`). A region is near enough if it costs at most 100 ms more than the best one.

## The options

| Policy | Leases at the busiest survivor | Leases at the region with twice the clients |
| --- | --- | --- |
| Before: all to the nearest region | 2 times its own | 2 times |
| Evenly over all four survivors (not built) | 1.25 times | 1.25 times |
| **Evenly over the three that do not get the clients** | 1.33 times | 1 time |

The region that runs the lost region's SQL is the bottleneck under every policy, so we spare it. If fewer than two other
regions are near enough, it takes an equal share. The policy is the one function `preferenceFor` in
`cluster/placement/succession.go`. To get the old behaviour, make it return `spreadOver` for the gateway's region and `tooFar`
for the rest.

A range has one replica in each region, in the same bucket of each. So the leases of a region's nodes spread over the
survivors' nodes with no further rule.

A cut drops the entries that are on their way, and a survivor that lacks one often cannot win. So after a cut the
busiest ranges tend to go to the nearest region all the same. We have not measured their share of the load.

## A sick node's leases, and those of the region with the clients

On 25 machines a sick us-east node gave all its 2,400 leases to its nearest peer, in us-central. When us-east was then lost, that
peer had twice the leases and twice the clients, and transfers waited 21 s. Since a82217c a sick node's leases go to its successors,
as if it were lost. And while a range's home is down, a leaseholder in the region that has the home's clients hands the lease on.

## Keeping them there

A range with a home stays where it was elected until its home returns. We did not let it drift nearer: each move stops
the range for a few trips, to gain 3 to 63 ms.

A range with no home follows its traffic, and all of the lost region's traffic now comes from the nearest region. So
while a region is down, the region nearest to it draws a lease only if its node has used under 35% of its cores in each
of the last ten seconds (`server/core/room.go`). Leases arrive faster than their load shows, so the threshold leaves room for
all of them. The cost: on a busier node, ranges that its own clients have begun to use do not come to it either.

## Spreading against the nearest region, under load

8725e41 gives all the leases to the nearest region, with the same admission and elections as 147d0fe, which spreads them.
Each cell is the longest wait in one run after us-east was lost ([the commands](results/2027-01-01.md)).

| | Nearest region | Spread |
| --- | --- | --- |
| Simulator, killed at 70% of the peak | 10.7 s, and not normal in 25 s | 4.5 s |
| One machine, killed at 10,000/s | 9.2 s | 5.1 s |
| One machine with TLS, killed at 7,000/s | 9.4 s | 6.9 s |
| One machine with TLS, cut off at 7,000/s | 10.2 s | 11.1 s |
| The p99 of a quiet second afterwards, on one machine | about 176 ms | about 190 ms |

Spreading nearly halves the wait when CPU is what is short, and costs about 15 ms of p99 while the region is away. In the
fourth row new TLS connections were the limit under both policies.
