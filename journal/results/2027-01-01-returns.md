# Runs of 1 January 2027: returns, second losses, resizing, slow nodes and pauses

Every run that was made is here, and each was made once. The machine had 32 virtual CPUs, and its host had other tenants.
A run had either 16 CPUs to itself, or it shared 16 with other work ("shared"). **So most runs are smaller than the
targets ask,** and each says how. "Stolen" is how many seconds all 32 CPUs waited for the host during the run.
Every run that finished passed the check of the ledger.

| Target | Result |
| --- | --- |
| A second region is lost: every range takes a write in 10 s | Met in six losses of six on a quiet host, in 4.9 to 8.1 s. **Missed in three of three** while the host took a third of the CPUs |
| A region returns over capped links | Met in one run, with 0.3 GB in each region and not 5 |
| Catching up finishes | Met: 12 s on 25 machines. But p99 rises by 38 to 61% while a return is that short |
| Nodes doubled or halved: p99 at most 250 ms | **Missed** on nodes of one core at half their peak (325 and 478 ms). Met at a light load |
| One node loses 70% of its CPU: p99 back in 15 s | Met in one run, with 10 nodes and not 15 |
| Every range has a leaseholder on 25 nodes: median 2 s, worst 3 s | **The median is missed:** 2.7 and 2.9 s, with 25 nodes on 16 CPUs |
| Pauses of 400 ms move no lease | Met at a light load for ranges with a home. Placement moved 23 or 24 others in half an hour |

## A second region is lost while us-east catches up

Five nodes with **two cores each,** where the target has four; 60,000 ranges and 2,000 transfers a second. Each link is capped
at about 2 MB/s. At the second loss us-east lacked 67 to 78 MB, in 49,000 to 59,000 ranges.

```
regionfast bench return --cores-per-region 2 --memory 3GiB --ballast-gb 0 --outage 24s --calm 5s --trace \
    --second-loss us-central,us-west,eu-west,eu-central --second-loss-how cut    # or kill; a dash: not in that run
```

Seconds until every range had taken a write. [The journal](../second-loss.md) says what changed after the first row.

| Build | How | us-central | us-west | eu-west | eu-central | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| 94e71bf | cut | 8.1 | 9.7 | **20.2** | 9.0 | 162 |
| 28ac854 | cut | - | 6.3 | 5.9 | - | 20 |
| e43f4e4 | kill | 4.9 | 7.4 | 6.3 | 8.1 | 7 |
| e43f4e4 | cut | **14.8** | - | - | **never** | 2,856 |
| 0938632 | cut | **never** | - | - | not reached | 3,646 |

In the fourth row the host took nine of the 32 CPUs on average. During the second of its losses a node got about one of its two
cores, p99 was 500 to 700 ms before the loss, and the three survivors committed about 1,500 transfers a second of the 2,000. So the
backlog grew until the region returned. The longest wait was 153 s, and 8 transfers were unfinished at the end. No transfer
failed in any run. In the fifth row the host took twelve CPUs. Nodes queued for 10 to 15 ms with all regions up, even the first loss
took 40 s to get over, and the run was given up with 115,393 transfers unfinished.

**With two cores in each region, this target holds only while the nodes get those cores.** The cuts of us-central and eu-central have
not been seen to meet it since the changes, and no run had four cores. This is the whole target, for 32 cores:

```
regionfast bench return --cores-per-region 4 --ballast-gb 0 --outage 24s --calm 5s \
    --second-loss us-central,us-west,eu-west,eu-central --second-loss-how kill,cut
```

## A region returns

| Build | Run | Healthy after | p99 before and during, ms | Spare bandwidth used | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 28ac854 | Capped links, 2 cores for each region | 41 s, 1.3 s after the last byte | 232, 256 | 71% | 301 |
| e43f4e4 | Open links, shared, and eu-west loses half of its CPU | 14 s, 7.1 s after the last byte | 205, **302** | | 0 |
| 866c1e5 | 25 machines at 14,500/s, after a kill (`bench ledger --await-loss us-east`) | 12 s | 226, **364** | | |

```
regionfast bench return --cores-per-region 2 --memory 3GiB --ballast-gb 0.1 --outage 36s --calm 5s --patience 70s --trace
regionfast bench return --cores-per-region 0 --memory 1GiB --ballast-gb 0 --ranges 12000 --accounts 200000 --outage 27s \
    --calm 5s --rate 800 --headroom 0 --slow eu-west --slow-share 0.5 --patience 60s --trace
```

In the first run, single seconds had a p99 of 250 to 470 ms for the 12 s in which the leases went home, and about 175 ms afterwards.
So the target for p99 is met only when catching up takes much longer than that. [The journal](../catching-up.md) has the cause.
In the second run the slow region finished within a second of the others.

The simulator's `TestOverloadReturn` (`-overload`, d69cce5, one core for each node, 60% of the peak) was healthy after 8 s, and
**missed** its p99 with 629 ms against 197.

## Doubling and halving

`regionfast bench stress resize --accounts 200000 --trace`, from five nodes to ten and back. No transfer failed.

| Build | Further flags | Doubled: time, p99 | Halved: time, p99 | p99 before | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 5a12765 | `--peak 2400 --cores-per-region 1 --ranges 6000 --memory 2GiB --calm 8s --hold 3s --patience 90s` | 38 s, **325 ms** | 38 s, **478 ms** | 220 ms | 2 |
| 5a12765, shared | `--peak 800 --cores-per-region 0 --ranges 6000 --memory 1GiB --calm 10s --hold 3s --patience 90s` | 83 s, 187 ms | 87 s, 183 ms | 157 ms | |
| d69cce5, simulator | `go test ./internal/sim -run TestOverloadResize -overload` | 38 s, 158 ms | 35 s, 159 ms | | |

The peak of 2,400 is an estimate: the nodes used half of their CPU at half of it. The shared run was far below half of its peak.
Three more runs did not finish. One was stopped during its doubling, after a profile, with `GOMAXPROCS=1` on shared CPUs; its seconds
had a p99 of 160 to 700 ms. The others ran out of machine time as they began. [The journal](../pacing-moves.md) says why one core misses.

## A slow node

```
regionfast bench stress slow-node --peak 4000 --nodes-per-region 2 --cores-per-region 2 --ranges 24000 --accounts 400000 \
    --memory 2GiB --calm 8s --hold 25s --trace
```

At 5a12765, with **ten nodes of one core** and an estimated peak, p99 was back after 5 s, and no transfer failed; 182 s were stolen.
The verdict was lenient, as one bad second had put the p99 before at 335 ms. Most seconds before had 164 to 172 ms. During the fault,
20 seconds of 25 were within 20% of that, and the others had 221 to 516 ms. The node was not found sick: it still did all its work.

## Elections on 25 nodes

```
regionfast bench failover --nodes-per-region 5 --cores-per-region 0 --memory 1GiB --region us-east,eu-west --how cut --calm 3s --hold 1s
```

At 5a12765, every range had a leaseholder after 2.7 and 2.9 s, and had taken a write after 7.1 and 5.6 s; 1 s was stolen. The 20
survivors and the load shared 16 CPUs, and the nodes alone kept 11 busy. A kill was not run, nor were separate machines.

## Pauses

`regionfast bench stress pauses --peak 200 --ranges 600 --accounts 20000 --cores-per-region 0 --memory 1GiB`, on shared CPUs.
That is **100 transfers a second and 600 ranges.** No transfer failed.

| Build | Pauses | Leases moved | Longest wait |
| --- | --- | --- | --- |
| 5a12765 | 600 in 30 minutes, of up to 448 ms | **24** | 0.7 s |
| e43f4e4, `--hold 5m` | 100, of up to 421 ms | **5** | 0.6 s |
| 7af1df1 | 599 in 30 minutes, of up to 478 ms | 0, and 23 without a home that fit nodes handed over | 1.2 s |

A lapse of support would have moved 120 leases at once. In the second run we watched every range for 200 s. The leases that moved were
of ranges with the cluster's own data, which have no home: four had just been split off, and went to their traffic. So 7af1df1 counts
such handovers apart. The verdict no longer sees a pause that makes a fit node hand over a range without a home.
We did not find out what all 23 were, but a later pair of runs [shows that pauses are not the cause](../bugs/ruled-out/outside-check.md).

In the simulator, with 1% of all messages lost as well, no lease moved in half an hour under four seeds (d69cce5;
`-run ShortPauses -elections.pauses 1300 -elections.ranges 5 -elections.rate 5`). **Lost packets on separate machines were not run.**

## An overloaded node says so

Five nodes on shared CPUs were flooded far beyond what they could do (5a12765; `bench stress flood --peak 1200 --cores-per-region 1
--ranges 200 --accounts 20000 --memory 1GiB --calm 2s --hold 20s --patience 30s`). Their logs, `status` and `/health/ready` said `overloaded`,
and named the CPU or the links. The console shows the same report, but was not looked at. That run missed its own verdict, with 3% of a
peak that those CPUs never had.
