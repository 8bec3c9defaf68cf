# Runs of 1 January 2027 on separate machines

Each server has four virtual cores (AMD EPYC), `--memory 10GiB --insecure`, and CUBIC. The regions have
[the usual round trips](../../docs/benchmarking.md#the-five-regions), and 1 to 3 ms inside. **Traffic passes through tunnels that
use about one core of each server,** and the hosts have other tenants. Each group of runs had new machines. Every run
has 60,000 ranges and the standard workload, and passed its check of the ledger.
[Earlier runs of that day](2027-01-01.md#25-machines) are on their own page.

```
B="regionfast bench ledger --cluster cluster.json --real-network --team ... --part N --seed 7 --ranges 60000
   --accounts 8000000 --connections 40000 --drain 10s"
$B --rate RATES --duration 14s
$B --run N --rate RATE --await-loss us-east --await-for 45s --settle-for 35s    # away for 27 s
```

## 25 machines, short steps

These clusters were under five minutes old, so no rate here is a peak. At 75a0d3d three machines lost 1.3 to 2 cores to
their hosts, and at 866c1e5 one lost 1 to 1.8.

| Commit | Rate | p99, ms | CPU a transfer, ms | Frames a transfer | Packets between nodes |
| --- | --- | --- | --- | --- | --- |
| 75a0d3d | 19,000 | 216 | 1.70 | 5.0 | |
| 75a0d3d | 26,000 | 292 | 1.40 | 3.7 | |
| 75a0d3d | 32,000 | 1,862 | 1.18 | 3.2 | |
| 866c1e5 | 14,000 | 160 | 2.27 | 7.6 | 9.0 |
| 866c1e5 | 18,000 | 160 | 1.81 | 6.3 | 7.5 |
| 866c1e5 | 22,000 | 223 | 1.55 | 5.4 | 6.4 |

| Commit | Rate | us-east is | Every range written, s | Longest wait, s | Normal after, s | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 75a0d3d | 15,000 | killed | 20.8 | 20.9 | | missed |
| 75a0d3d | 15,000 | cut off | 7.7 | 7.4 | 21.7 | missed |
| 866c1e5 | 14,500 | killed | 5.1 | 4.8 | 21.9 | missed |
| 866c1e5 | 14,500 | cut off | 4.4 | 3.9 | 3.6 | met |

No transfer failed. In the first run a sick node had given all its leases to one peer in us-central, which a82217c
mended. In the third, one gateway stalled for about 200 ms, 21 s after the loss.

## 25 machines, at f558196: the peak

One cluster, with the steps in this order. The last two ran when it was over five minutes old, so **the peak is 23,400/s.**
At 10,000/s a transfer inside one region took 11 to 13 ms more than the trip to a majority, at the median.

| Rate | Seconds | p50, ms | p99, ms | CPU a transfer, ms | Packets between nodes |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 38 | 80 | 159 | 2.76 | 11.7 |
| 16,000 | 38 | 82 | 159 | 1.94 | 8.3 |
| 19,000 | 38 | 87 | 161 | 1.79 | 7.2 |
| 22,000 | 38 | 88 | 163 | 1.61 | 6.3 |
| 25,000 | 38 | 96 | 171 | 1.50 | 5.5 |
| 28,000 | 38 | 102 | **225** | 1.45 | 4.9 |
| 25,000 | 60 | 100 | **209** | 1.58 | 5.4 |
| 23,400 | 60 | 96 | 169 | 1.64 | 5.8 |

## The same machines: us-east lost at 16,400/s, 70% of that peak

Between the third and the fourth run, every node was restarted with [two locks taken off the links'
readers](../lock-convoys.md). That build had the non-test code of 87274a2, but for a few SQL error codes. The
peak was not measured again. No transfer failed in any run.

| Build | How | Every range written, s | Longest wait, s | Normal after, s | p99 after takeover, ms | p99 catching up, ms |
| --- | --- | --- | --- | --- | --- | --- |
| f558196 | kill | **12.3** | **16.0** | 17.6 | 3,928 | 1,839 |
| f558196 | cut | **16.1** | **16.8** | 19.8 | 4,858 | 715 |
| f558196, while us-central was traced; away for 14 s | kill | **23.0** | **46.9** | **never** | | |
| 87274a2 | kill | 4.4 | 5.3 | **23.5** | 256 | 284 |
| 87274a2 | cut | 4.0 | 4.1 | 3.9 | 213 | 312 |
| 87274a2 | kill | 7.0 | 5.8 | **never** | 490 | 277 |
| 87274a2 | cut | 6.1 | 6.8 | **never** | 334 | 264 |
| 87274a2 | kill | 4.5 | 4.7 | **16.4** | 430 | 321 |

The traced run ended with 56,016 transfers unfinished. In the last five, every range was written and every transfer was
answered within 10 s. **But only one of the five was normal in time.** We looked into the first and the third. One machine
of us-central was half as slow again as its neighbours, and in the third another lost 1.3 cores to its host. Clients
choose a node at random, so each got a full share of the doubled load. The slow one then queued for 65 ms now and then.
In the three runs where we read it, every range had a leaseholder after 2.5 to 2.7 s.

## 75 machines, at 87274a2

Fifteen in each region, ten load machines, and 40 million accounts. This is **one step of 60 s, on a cluster that was
two minutes old,** so it is not a peak. No other rate was offered, and no fault was made.

| | |
| --- | --- |
| Offered and achieved | 50,000 and 50,022 transfers/s, with as many reads |
| Wait: p50, p99, p99.9, longest | 91, 170, 240 and 550 ms |
| The merchant's transfers: p99 | 203 ms |
| Failed, or retried | none of 3,001,347 |
| CPU for a transfer and its read | 1.96 ms |
| The mean and the busiest node | 1.31 and 1.62 cores |
| Packets between nodes, for a transfer and its read | 11.5 |

The packets are the nodes' own count. It leaves out those to and from clients, which the 35 to 42 of eb4638d included.
