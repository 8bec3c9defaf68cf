# Runs of the first version, up to eb4638d

What was measured, and on what. [benchmarking.md](../../docs/benchmarking.md) says how to run the benchmarks and how to read them.

This page is of eb4638d and earlier. [The runs since](2027-01-01.md) cover credits, table groups, and the loss of
a region with each region on cores of its own, which the losses below did not have.

## The targets, met and missed

From the next three sections, which give the machines, the commands and every run. **The peak depends on the machine.** On one with AMD processors and a busy host it is 11,000 transfers/s, held for
60 s in three runs of three, and the rows below are from there unless they say otherwise. One with Intel processors and a quiet host held 15,000/s in two runs of three. The rows for half of peak were taken at 7,000/s.

| | Required | Measured | |
| --- | --- | --- | --- |
| Transfer inside one region, median, at half of peak | majority + 10 ms | + 5.9 to 7.8 ms (6 s) | met |
| p99 of all transfers, at half of peak | 175 ms | 158 to 159 ms (6 s) | met |
| Peak, standard workload | 15,000/s | 11,000/s, or 12,000 on a quiet host. Intel: 15,000/s with p99 181, 180 and 294 ms | **missed;** on Intel met in two runs of three |
| Against PostgreSQL with early release | 1.5 times | over 1.8 times: its best run held 4,500/s and collapsed at 6,000 | met with this generator; see below |
| CPU for a transfer and its read, at peak | 1.5 ms | 1.76 to 1.84 ms. Intel: 1.41 to 1.44. Over half an hour it is more: see below | **missed;** met on Intel |
| Peak with `--fee` | 5,000/s | 8,000/s held, and no more offered (one run) | met |
| `--near-zero` at 4,000/s | p99 1 s, no growing backlog | 382 ms; a backlog of 323, and 444 at the end (one run of 15 s) | met |
| Strong reads, at half of peak | quiet median 3 ms, p99 of all 300 ms | 1.0 to 1.4 ms, 156 to 158 ms (6 s) | met |
| Data five times `--memory` | 50% of the peak | Intel, 22 cores, `--memory 1GiB`: 6,000/s, where 10,500 is held in memory and 12,500 is not (one run) | about half; and slow at first |
| Peak with the standard skew | 80% of `--uniform` | 88% of the 12,500/s that it held (one run; 14,000/s failed a short step) | met |
| Peak with `--flash` | 80% of `--uniform` | 84%: 10,500/s held, and no more offered (one run) | met |
| `--one-by-one` at 5,000/s | p99 600 ms | 465 ms (one run of 12 s) | met |
| `--one-by-one --for-update --no-homes --uniform` at 1,000/s | p99 2 s | 777 ms (one run of 12 s) | met |
| us-east lost, on 15 nodes at 70% of their peak | longest wait 10 s, backlog gone 10 s later, then p99 300 ms | killed: 3.5 s, 4 s, 175 ms; cut off: 5.0 s, 6 s, 179 ms (one run each) | met |
| The merchant's leaseholder or a keeper lost, likewise | the same | 2.9 s, 3 s, 166 ms; 3.7 s, 4 s, 164 ms (one run each) | met |
| Twice the peak for 60 s | 80% commits, no lease lost, memory within bounds | 30,000/s offered: 13,737/s answered, no election, 1.8 GiB in a node (one run) | met |
| 30 minutes at 70% of peak | no creep | Intel, 22 cores, 8,500/s: p99 160 to 168 ms; the largest node from 1.5 to 2.0 GiB (one run) | p99 met; **memory still rose** |
| Loading 40 million accounts | 10 minutes | Intel, 22 cores: 67 s (one run) | met |

![p99 against load, for 5d49e5c, the baseline and PostgreSQL](wait-against-load.svg)

## Ledgers that read their balances

Five nodes on 32 cores, with PostgreSQL 15 over the same links. A range is over three runs.
[The results](2027-01-01-ledgers.md) have every run, with its command and commit.

| | Required; goal | Regionfast | PostgreSQL | |
| --- | --- | --- | --- | --- |
| pgledger, separate accounts: the median by region | 110 ms; 65 to 95 | 70, 73, 73, 100, 100 ms | 75, 44, 85, 140, 160 ms | met; 5 ms from the goal |
| pgledger, one account in every transfer | 1,000/s at p99 400 ms; 3,000/s | 1,000/s at 241 to 248 ms | 21/s at most | met |
| `--function --uniform` at 5,000/s | p99 200 ms | 175 ms ([one earlier run](2027-01-01.md)) | | met |
| `--function` | 1,000/s at p99 450 ms, 1,500/s under 1 s; 10,000/s at 300 ms | 330 to 332 ms, 337 to 340 ms | holds 150/s, and not 300 | met; **goal missed** |
| us-east lost under that, at 1,000/s | no failure, no wait over 10 s, then p99 600 ms | none, 2.5 to 3.1 s, 434 to 437 ms | | met |
| `--one-by-one --for-update --no-homes --uniform` at 5,000/s | p99 2 s, no `40P01`; 600 ms | 482 ms, none (one run) | | met, with the goal |
| One node, eight clients: UPDATE, SELECT; SELECT, UPDATE | under 1% fail, at half of PostgreSQL's rate; its rate | none fail at 75 to 82%; 0.1% fail at 56 to 59% | 1,533 to 1,758/s; 1,891 to 2,085/s | met; **goal missed** |
| Twenty clients lock two of four rows, and a region is lost | no wait over 10 s; 3 s | 6.6 to 8.7 s. Sent as one batch: 1.6 to 1.9 s | 48 to 60 s | met; **goal missed** unless sent as one batch |

The last row is met with little room. In the simulator [1 seed in 40](../lock-queues.md) has a wait over 10 s, and
most seeds do if the clients also idle with their locks.

## Transfers, against the baseline

The **baseline is bb67292**, the first version that worked from end to end. It already had whole transactions and add locks, so this
compares tuning, not those ideas. The candidate is 5d49e5c, or 6c0fac4, a few commits earlier, in batch A. Each of the batches A, B and C had a fresh virtual machine that ran
nothing else, on which the systems took turns: 32 virtual CPUs ("AMD EPYC" is all that it says of them) and 125 GiB, shared by the five nodes, the relay and the generator.
1 million accounts, fsync on. **The host had other tenants.** "Stolen" is how long the virtual CPUs waited for it in all, during a whole run; the worst figures go with the most of it.
Every run of Regionfast passed the check.

```
go build -o bin/regionfast ./cmd/regionfast
B="bin/regionfast bench ledger --ranges 60000 --memory 4GiB --drain 3s"
$B --warm-up 2s --duration 6s --rate 1000,3000,7000,10000,12000
$B --warm-up 2s --duration 6s --rate 1000,3000,5000,6500 --bin baseline/regionfast
```

**Steps of 6 s do not establish a peak.** Each cell has a figure for each run; waits are in ms.

| | Offered/s | p50 | p99 | CPU a transfer, ms |
| --- | --- | --- | --- | --- |
| Baseline in A, B, C (stolen: 4, 54, 118 s) | 1,000 | 73, 74, 76 | 157, 158, 160 | 8.23, 9.37, 10.45 |
| | 3,000 | 75, 76, 78 | 159, 163, 180 | 4.89, 5.50, 5.80 |
| | 5,000 | 76, 88, 100 | 200, 209, 300 | 3.98, 4.23, 4.41 |
| | 6,500 | 96, 168, 171 | 220, 482, 796 | 3.48, 3.52, 3.70 |
| Candidate in B, C (4, 2 s) | 1,000 | 72, 72 | 157, 157 | 5.79, 5.42 |
| | 3,000 | 73, 73 | 157, 157 | 2.90, 3.05 |
| | 7,000 | 74, 74 | 158, 158 | 2.14, 2.09 |
| | 10,000 | 76, 76 | 159, 159 | 1.86, 1.89 |
| | 12,000 | 79, 79 | 161, 161 | 1.74, 1.72 |
| Candidate in A (136 s), in this order | 8,000 | 106 | **309** | 2.26 |
| | 6,154 | 77 | 160 | 2.59 |
| | 7,017 | 76 | 159 | 2.34 |
| | 7,492 | 76 | 159 | 2.26 |

The last was `--find-peak --rate 8000 --growth 1.3`. Its first step failed, with 11% of the relay's writes late, so it searched downwards and **reported a peak of 7,492/s.**
The baseline always ran early in its batch, when the host was busiest in B and C, so its first run is the fair one. It is not offered more than 8,000/s, from which it does not recover.

| At 7,000/s, in A, B, C | ms |
| --- | --- |
| A transfer inside one region: its median over the trip to a majority, from the best region to the worst | 7.6 to 7.8, 6.0 to 6.2, 5.9 to 6.0 |
| A strong read of a quiet local row, median | 1.4, 1.0, 1.0 |
| All reads, p99 | 158, 156, 156 |

## Longer runs, variants and PostgreSQL

**Steps of 60 s** (`$B --duration 60s --rate ...`). Steps of the same numbered run followed each other on one cluster. None had an election.

| Offered/s | Run | Stolen, s | p50, ms | p99 | p99.9 | CPU a transfer, ms | Relay's writes late | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7,492 | A1 | 136 | 75 | 158 | 162 | 2.12 | 1% | held |
| 11,000 | C1 | 33 | 80 | 183 | 322 | 1.84 | 3% | held |
| | C2 | 3 | 77 | 159 | 168 | 1.83 | 1% | held |
| | C3 | 4 | 77 | 159 | 164 | 1.76 | 1% | held |
| 12,000 | B2 | 72 | 88 | **218** | 325 | 1.76 | 5% | |
| | C2 | 3 | 83 | 177 | 305 | 1.81 | 3% | held |
| 12,500 | C1 | 33 | 91 | **248** | 457 | 1.78 | 5% | |
| 13,500 | B1 | 221 | 103 | **373** | 614 | 1.60 | 6% | all answered |
| | B2 | 72 | 100 | **391** | 826 | 1.69 | 6% | all answered |
| 15,000 | B1 | 221 | 3,588 | **14,041** | 23,069 | 1.70 | 11% | 13,501/s answered; the backlog grew |
| 30,000 | B1 | 221 | 22,774 | 39,649 | 43,975 | 1.76 | 11% | 13,737/s answered; 953,213 given up |
| 12,500, `--uniform` | C | 1 | 80 | 166 | 220 | 1.71 | 2% | held |
| 10,500, `--flash` | C | 1 | 76 | 159 | 163 | 1.84 | 1% | held |
| 8,000, `--fee` | C | 1 | 100 | 158 | 162 | 2.24 | 1% | held |

From 12,000/s up the nodes take 21 to 24 cores, the generator about 2 and the relay 1 to 1.5, and the relay runs late, which inflates the waits. Nothing above 12,000/s of the standard workload was
tried on a quiet host. Overload does not lower the rate of commits, but clients that keep retrying wait tens of seconds. No node ever had more than 1,833 MiB.
These runs all end before the collection of old versions starts, five minutes in.

| Short steps, batch A, one run each (stolen: 1 to 6 s) | Offered/s | p50, ms | p99, ms | CPU a transfer, ms |
| --- | --- | --- | --- | --- |
| `--uniform`, 6 s | 8,000; 12,000; 14,000; 16,000; 18,000 | 74; 76; 80; 109; 109 | 158; 159; 234; 544; 540 | 2.04; 1.67; 1.53; 1.49; 1.31 |
| `--nodes-per-region 3`, 6 s | 6,000; 8,000; 10,000; 12,000; 14,000 | 97; 87; 92; 111; 177 | 186; 163; 173; 259; 12,698 | 3.38; 2.51; 2.03; 1.80; 1.98 |
| `--near-zero`, 15 s | 4,000 | 76 | 382 | 2.56 |
| `--one-by-one`, 12 s | 5,000 | 80 | 465 | 3.21 |
| `--one-by-one --for-update --no-homes --uniform`, 12 s | 1,000 | 276 | 777 | 7.46 |

**Losses,** one run each: `$B --nodes-per-region 3 --warm-up 5s --rate 7000 --duration 22s --lose-at 4s --lose ...` (20 s for a single node). On this machine 15 nodes have a lower peak than five,
about 10,000/s by the short steps above, so 70% is 7,000/s. No transfer failed or was left unanswered. Only one loss meets the aim of 3 s.

| Lost | Stolen, s | Longest wait, s | Waited over 2 s | Backlog gone after, s | p99 before, ms | From 10 s after the loss |
| --- | --- | --- | --- | --- | --- | --- |
| `us-east` | 63 | 3.45 | 1,633 | 4 | 163 | 175 |
| `us-east --lose-how cut` | 26 | 4.98 | 6,331 | 6 | 163 | 179 |
| `merchant`, its leaseholder | 3 | 2.85 | 846 | 3 | 178 | 166 |
| `us-east-1`, for a keeper of time | 12 | 3.70 | 2,268 | 4 | 168 | 164 |
| `us-east`, of five nodes at 10,000/s, 91% of their peak | 14 | 5.92 | 11,043 | 7 | 209 | 176 |

us-east-1 founded the cluster, and by the rules of `internal/cluster/clock` keeps one of its slots; the run did not look to see that it had.

**PostgreSQL 15** had its primary in us-central and a standby in each other region, behind a separate relay with the same round trips, and waited for
any two standbys. To repeat this, set one up as [benchmarking.md](../../docs/benchmarking.md#postgresql) says and describe it in `cluster.json`. It does not recover from overload, so each rate is a run with its own check:

```
P="bin/regionfast bench ledger --cluster cluster.json --seed 7 --warm-up 2s --duration 6s --drain 3s"
$P --rate 100,200
$P --early-release --rate 3000 --drop
$P --early-release --rate 4500 --run 1     # and so on, until one fails
```

| PostgreSQL (stolen in A, B, C: 1, 10, 78 s) | Offered/s | Batch | Answered/s | p50, ms | p99, ms | CPU a transfer, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Ordinary | 100 | A, B, C | 93, 103, 94 | 83, 83, 84 | 193, 186, 201 | 2.21, 3.46, 4.65 |
| | 200 | A, B, C | 204, 214, 198 | 82, 83, 85 | 228, 319, 905 | 2.10, 3.03, 4.29 |
| Early release | 3,000 | A, C | 2,982, **978** | 84, 6,455 | 162, 10,846 | 1.80, 12.2 |
| | 4,500 | A, B | 4,533, **339** | 86, 8,274 | 164, 11,354 | 1.55, 16.3 |
| | 6,000 | A | **509** | 7,938 | 11,141 | 12.8 |

The collapses in A and B were ended before their check, and those in B and C came in the first step after loading. **Do not take these for PostgreSQL's best.** The generator's 2,500 connections
and its retries after 1 s may feed the collapse, and an earlier trial with another generator and no reads reached 2,767, 7,624 and 8,438/s; 11,000/s is only 1.3 times the last.
Where it holds, PostgreSQL uses about 60% of the CPU that Regionfast does at the same rate.

## On another machine: the peak, half an hour, and more data than memory

A virtual machine with 32 CPUs ("Intel Xeon"), whose host took next to nothing. Where it says 22 cores, other work had the rest. Every run passed the check.

| `$B --rate 15000 --duration 60s`, at 1e8f4c0, on 32 cores | p50, ms | p99, ms | CPU a transfer, ms | Relay's writes late |
| --- | --- | --- | --- | --- |
| Three runs, in a row | 80, 79, 87 | 181, 180, **294** | 1.44, 1.41, 1.43 | 2.5, 2.2, 3.3% |

The baseline and PostgreSQL were not run beside these. [The journal](../speed.md#what-is-left) has the profile.

**Half an hour:** `$B --rate 8500 --duration 30m` at 2d46fb6, on 22 cores; 15.3 million transfers, none retried, no election, and the longest wait 394 ms.

| Minutes | 0 to 5 | to 10 | to 15 | to 20 | to 25 | to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 160 | 164 | 164 | 168 | 164 | 164 |

| At minute | 3 | 9 | 15 | 21 | 27 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| The largest node, MiB | 1,548 | 1,727 | 1,803 | 1,915 | 1,985 | 2,018 |

The rows grew to 3.5 GB a node meanwhile, and their cache, which may take 1.5 GiB, is the likely cause of the rise; we did not run until it stopped. A transfer took 1.91 ms of CPU over the whole, against
about 1.6 in a short run, as compactions and the collection of old versions come in.

**More data than memory:** `--memory 1GiB --accounts 40000000 --ballast-gb 4.5 --rate 4000,6000,8000 --duration 40s` at f63cb36, on 22 cores. Each node had about 6 GB, and a control group held it to
1.25 GiB, page cache included. The accounts took 67 s to load, and the ballast 119. Three quarters of those bytes are in wide rows, which is kinder than as many bytes of narrow ones.

| Offered/s, in this order | p50, ms | p99, ms | CPU a transfer, ms | Most memory in a node, MiB |
| --- | --- | --- | --- | --- |
| 4,000, straight after the load | 2,560 | **21,398** | 3.96 | 912 |
| 6,000 | 81 | 183 | 2.51 | 1,040 |
| 8,000 | 89 | 224 | 2.15 | 1,106 |

The first step began with cold caches, and its clients timed out and connected again until it had caught up. The last two are over `--memory` by 2 and 8%.

## SQL beside the transfers

Five nodes, their relay and the load on one machine of **8 cores**, of which they keep about four busy before any statement runs. The targets are for 32 cores. Only the sum has been run on
about that many, or at more than 300 transfers a second. Each row is three rounds on one cluster, and each round is compared with a step of 10 or 12 s just before it (155 to 160 ms).

```
regionfast bench ledger --accounts 10000000 --ranges 2000 --memory 4GiB --rate 300,300,300,300,300,300 --duration 12s \
    --sql 'SELECT sum(balance) FROM accounts'          # or: CREATE INDEX ON accounts ((id % 1000003))
```

| 10 million accounts | Commit | It took, s | p99 of transfers, ms | Target: 5 s, and +20% |
| --- | --- | --- | --- | --- |
| `sum(balance)`, again and again | 29864df | 2.7 to 3.3 | 161, 160, 171 (+3, +2, +7%) | met |
| The same with `--ranges 60000` | 29864df | 1.9 to 2.4 | 164, 168, 167 (+4, +8, +6%) | met |
| The same on 30 cores, at 5,000 transfers/s | 1e8f4c0 | 1.9 | 158, 158, 157 (under +1%) | met |
| The first, when a scan took twice as much of a shard | 3d1158d | 1.6 to 2.1 | 171, 193, 244 (+7, +22, +57%) | missed, so that was halved |
| CREATE INDEX, from start to end | 3d1158d | 79, 104, 114 | 167, 174, 174 (+7, +11, +11%) | met |

An earlier build of that index, with half the least rate, took 484 s (+5%), including a restart at 300 s when its client gave up. On 2 million accounts, one run each at e412300:

| | It took, s | p99, ms | Longest wait, ms |
| --- | --- | --- | --- |
| CREATE INDEX whose keys are scattered, `(id * 7919 % 1000003)` | 45 | 161 (+3%) | |
| ADD COLUMN, in a step of 12 s | 0.57 | 241 | 555; it was 869 and 912 |
| One transaction: ADD COLUMN, an index on it, and a CHECK | 26 | 210 (+31%), from its one commit | 555 |

An index on `balance` itself is another matter: it makes additions lock, so a busy account can no longer keep up.

**Other forms of a transfer.** pgbench in us-west sends 200 a second for 10 s, each as one query string, and every one touches the same row in us-east. One round is about 70 ms, and a row that was locked could take 10 to 25 a second. The same machine, one run each.

| All kept up | p50, ms | p99 |
| --- | --- | --- |
| Numeric balances and uuid keys; text keys | 73; 75 | 88; 87 |
| With an insert that has a serial, a unique and a secondary index, and a foreign key to the hot account | 73 | 85 |
| That insert with `ON CONFLICT DO NOTHING` | 71 | 76 |
| As one statement with CTEs | 71 | 75 |
| `ON CONFLICT DO UPDATE SET n = t.n + excluded.n` | 72 | 82 |
| `RETURNING balance` on both legs, which reads after the commit | 140 | 158 |

| Against PostgreSQL 15 | |
| --- | --- |
| Generated statements, on one real node with its tables split at random (`oracle -seed 93000 -n 102000 compare`, at commit 73ab2ab) | 100,935 the same, none different, 1,065 that PostgreSQL refused |

A transfer in the SQL layer alone (`go test -bench Transfer ./internal/sql`) took 10.0 µs and 25 allocations before filters moved to the ranges and columns could be pinned, and 9.4 µs and 25 after.

## Failover and rest at 60,000 ranges

25 node processes, their relay and the load on one virtual machine of 32 cores. The load alone keeps 18 to 25 of them busy. The runs at 67734a0 were on the AMD machine, whose host took cores away, and
the later ones on the Intel machine. `bench failover --calm 3s --hold 0s`: 2,000 transfers/s, `--uniform --one-by-one`, and every setting at its default. Every run that went to its end passed the check of its answers.

| | Target | Measured |
| --- | --- | --- |
| A region killed, until every range has taken a write | median 4 s, never over 10 | 2.44 s, and 3.58 at worst. Before the last change to admission, on the other machine: 4.22 and 5.56 |
| A region cut off | the same | 4.58 and 4.60 s in two runs, and 5.63 at worst: **missed** |
| 60,000 ranges against 600 | at most 1.5 s slower | 0.31 s, when killed. A cut was not run at 600 |
| `split_at` until settled | 5 minutes | 31 to 37 s, and 56 s without homes |
| A killed node, until it is ready | 10 s | 0.9 to 1.5 s; 2.7 to 3.9 s when a whole region starts under load |
| Rolling SIGTERM: other nodes' clients | no error, 1 s | no error; the longest of 141,550 waits was 0.91 s (dbdc7fa; eu-central's five nodes, one run). Before drains were paced, 1.11 to 1.31 s |
| Idle CPU, all nodes | 2 cores | 1.63, and 1.40 with 3 ranges (6d1b5e7) |
| Idle network, each node | flat in ranges | 12.6 kB/s and 179 packets/s; with 3 ranges, which leave most nodes without a partner, 7.7 and 143 |
| Memory for an idle replica | 10 KB | 7.4 kB resident |
| `--no-homes --uniform`, median | within 20% | 103 ms, against 101 with homes. From the start, in steps of 20 s: 283, 122, 104, 103 ms (b126276, `bench ledger --one-by-one --rate 2000`) |

Seconds until every range had taken a write, and in brackets until a node far away saw every lease elsewhere:

| Ranges | Loss | Commit | Cores taken | us-east | us-central | us-west | eu-west | eu-central | Median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600 | kill | 67734a0 | 5.6 | 2.17 (2.00) | 2.52 (2.20) | 2.12 (1.93) | 2.20 (1.96) | 2.37 (2.09) | 2.20 |
| 6,000 | kill | 67734a0 | 3.6 | 2.38 (2.18) | 2.27 (1.92) | | | 2.23 (1.99) | 2.27 |
| 60,000 | kill | 67734a0 | 4.0 | 4.62 (4.33) | 5.56 (3.09) | 3.64 (2.60) | 3.96 (2.51) | 4.22 (2.79) | 4.22 |
| 60,000 | cut | 67734a0 | 2.2 | 5.25 (2.83) | 6.08 (5.22) | 6.27 (5.76) | 4.43 (2.78) | 4.87 (4.03) | 5.25 |
| 600 | kill | 6d1b5e7 | | 2.13 (1.96) | 2.13 (1.87) | 2.09 (1.85) | 2.11 (2.07) | 2.23 (2.07) | 2.13 |
| 60,000 | kill | c7f7bf5 | 0 | 3.58 (3.05) | 2.30 (2.13) | 2.44 (2.24) | 2.43 (2.16) | 2.45 (2.36) | 2.44 |
| 60,000 | cut | 6d1b5e7 | | 3.03 (2.49) | 4.65 (4.58) | 5.53 (5.38) | 3.47 (2.39) | 4.58 (4.40) | 4.58 |
| 60,000 | cut, with profiles | 1e8f4c0 | | 3.01 (2.49) | 4.80 (4.46) | 5.63 (5.42) | 3.39 (2.32) | 4.60 (4.39) | 4.60 |

The first figure is mostly the measurement's own work: it adds 15,000 transfers in two seconds, statement by statement, which is nearly five times the load. [The journal](../failover.md) has
the elections by themselves, and the single runs along the way, the worst of which took 13.7 s. After a cut, 98% of the leases move as quickly as after a kill, and [a few hundred
do not](../failover.md#a-cut-has-a-tail).

**With too little CPU,** us-east killed, one run each, stopped before the check:

| Nodes | Cores | Commit | Median transfer before the loss | Every lease elsewhere | Every range had taken a write |
| --- | --- | --- | --- | --- | --- |
| 5, each with all 60,000 ranges | 12 | 21099ce | 94 ms | about 3.3 s | 4.5 s |
| 5 | 8 | 67734a0 | 116 ms | 4.9 s | 9.5 s |
| 25 | 12 | d570971 | 618 ms | about 3 s | **13.3 s** |
| 25 | 12 | 67734a0 | 523 ms | 3.4 s | **35.3 s** |

25 nodes on 12 cores are overloaded before anything is lost. The ranges have leaseholders in time, but the measurement's transfers then compete with a load that already takes all there is, and most attempts get 53000. 25 nodes on 8 cores were not run.

![Each region is killed in turn](failover.svg)

**Memory.** At first, after the splits, a node with 12,098 replicas had 61 MB live, its directory of all 60,000 ranges included, in 226 MB of heap pages. An idle node returns whole pages to
the system, but Go does not move objects, and the survivors were born scattered over a heap five times their size. Now a node that is making replicas in bulk, and
is not busy, collects more often. Replicas that are made under load are not packed in that way, and we have not measured a cluster that has gone idle after a load.

**150 processes** (`bench idle --nodes-per-region 30 --ranges 6000 --memory 256MiB`). An idle node pings its partners, two neighbours and 20 strangers a second, whatever the size of the cluster: see [the journal](../passive-peers.md).

| Each node | 25 nodes, 3 ranges | 150, 3 ranges | 25, 60,000 ranges | 150, 6,000 ranges |
| --- | --- | --- | --- | --- |
| Packets a second, when all pinged all (21099ce) | 164 | 620 | 197 | 732 |
| Packets a second (25 nodes: 6d1b5e7; 150: d570971) | 143 | 133 | 179 | 232 |
| kB/s | 7.7 | 6.2 | 12.6 | 14.1 |
| CPU, % of a core | 5.6 | 5.4 | 6.5 | 7.9 |

A node that keeps publishing changes to the directory pings faster, at most 250 times a second.

## A region returns

`regionfast bench return`: five nodes, 60,000 ranges, all written to during the outage, and `--memory 4GiB`. The machines had **eight** virtual CPUs (AMD EPYC) and 24 GB of free disk for
nodes, relay and load together. **So no run is of the full size, 5 GB and 2,000 transfers/s at once:** at that rate the machine has no CPU to spare, and five hour-long logs
would be 55 GB. Links are capped in proportion to the live traffic, so a lower rate is no easier on them. Each column is one run, and passed the check of its answers.
The journal has [the alternatives](../catching-up.md).

| | Target | 5 GB, pictured | The hour | Empty disks | 2,000/s |
| --- | --- | --- | --- | --- | --- |
| Commit | | 1e8f307 | 12976a7 | 6c0fac4 | 6c0fac4 |
| `--rate`, `--ballast-gb`, `--outage`, `--headroom` | | 1000, 5, 3m, 2 | 500, 0.1, 1h, 5 | 1000, 0.1, 60s, 2 | 2000, 2.5, 3m, 2 |
| Until every range was healthy | | 117 s | 476 s | 593 s | 168 s |
| p99 of transfers, before and during, ms | +20% | 171, 175 | 168, 167 | 171, 178 | 301, 302 |
| p99 of reads | +20% | 182, 190 | 165, 171 | 186, 172 | 276, 271 |
| Failed transfers; other regions' leases lost | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Sent to catch up, over the log that was missed, MB | 1.5 | 275 / 286 = 0.96 | 2,067 / 2,445 = 0.85 | 1,855 sent | 591 / 578 = 1.02 |
| The same as the relay estimates it | 1.5 | 0.80 | 0.63 | | 1.66: **missed** |
| Spare bandwidth used on the fullest link | 60% | 87% | 94% | 88% | 57%: **missed** |
| The four others' live heaps through the outage, MiB | flat | 750 to 774 | 760 at 15 minutes, 779 at 60 | 745 to 792 | 1,042 to 1,089 |
| ... and their resident memory | | 3,945 to 4,775 | 5,553 at 15 minutes, 5,939 at 60 | 4,635 to 4,384 | 4,724 to 6,000 |
| Most memory of one node while catching up, MiB | 4,096 | 3,293 | 1,625 | 1,731 | 1,623 |

![us-east is lost, and catches up](return.svg)

- **5 GB** fitted only with eu-central's folder in memory, and us-east's on a second disk.
- **The hour** left 11 GB of log on the others' disks. Resident memory rises for a while, outside the heap, where the cache of rows is; the log takes none.
- **Empty disks** adds `--wipe --large-ranges 3`. The largest range had 511.8 MiB, and those three were most of the bytes and the time.
- **At 2,000/s** the machine was overloaded before the return: the loss of us-east made transfers wait up to 87 s. That also spoils the relay's estimate, which rests on the traffic before the loss.

"Sent" includes what a range writes while it waits for its turn, and a log is smaller on the wire than on disk. The other three links finish early, as us-central has taken over us-east's leases
and sends for two; all four together used 44 to 69% of their spare bandwidth.

The other runs since the lanes were mended, the worse ones among them. All passed the check.

| | p99 of transfers, ms | Spare used | |
| --- | --- | --- | --- |
| The hour, at 7cf4a06 | 189, 279: **missed** | 83% | All in its first 70 s, when the host took back up to 31% of the CPU and 16% was spent waiting for the disk. Resident memory rose from 4,500 to 7,500 MiB and then stayed |
| Empty disks, at 7cf4a06 | 176, 410: **missed** | 52% | The host took back up to 28% |
| 1,000/s, 2 minutes away | 170, 174 | 88% | |
| 1,000/s, 60 s away | 186, 285: **missed** | 61% | The host took back about 10%, and the benchmark's own questions a fifth of us-central's CPU |
| 600/s, 3 minutes away, `--headroom 5` | 169, 219: **missed** | 81% | Over in 41 s, so the busy first seconds and 12,000 handovers were over 1% of transfers |
| `--cap-early`, 30,000 ranges, 1,000/s | 187, 180 | 84% | The cap was 0.85 MB/s, against 1.5 |
| Empty disks, tiny ranges only, 200/s, `--headroom 20` | 172, 428: **missed** | | 83 s, bound by CPU, beside another benchmark |

### A second region is lost: missed

`--outage 45s --ballast-gb 0.1 --rate 1000 --ranges 30000 --second-loss REGION`, 5 s into catching up. The target is 10 s until every range has taken a write.

| Lost | At b244d65 | Earlier builds, oldest first | Other sizes |
| --- | --- | --- | --- |
| us-west | 7.4 s | 6.4, 5.1 and 9.2 s | 10.5 s at half; **not within 64 s** at twice, which the machine cannot carry |
| eu-west | 8.3 s | **not within 64 s**, twice | |
| us-central | **25.0 s** | **21.6 s**; **not within 64 s** with `--headroom 4` | 11.5 to 21.6 s in seven trials at half; not within 75 s in one beside another benchmark |

Every run that got through passed the check, so no acknowledged commit was lost; the others ended before it. In those the CPU was full: elections, the test's 7,500
transfers in 2 s and clients' retries start a collapse that admission did not end. With us-central lost the links are the limit too, as us-west must carry three regions' writes; [the journal](../full-links.md)
has what was tried. No fix was aimed at the collapse between the runs of eu-west, so do not count on its 8.3 s. One run had CPU to spare: on 32 cores at 6d1b5e7, with 60,000 ranges, 2,000/s and 1 GB, losing us-west took **11.2 s**, and nothing collapsed.

### A calculation, not a measurement: 30 TB and 50,000 transfers/s

The hour missed 2,445 MB of log for 1.8 million transfers, or 1.4 KB each, and its busiest link carried 0.84 KB for each. Scaled up, that link carries 42 MB/s, and an hour's
absence is 245 GB of log, 8 GB on each of a region's 30 nodes. Two fifths of whatever is sent cross that link. If catching up takes 80% of what is spare:

| Each link | Catching up gets | An hour's log (98 GB on that link) | All 30 TB (12 TB) |
| --- | --- | --- | --- |
| Twice the live traffic, 84 MB/s | 34 MB/s | 49 minutes | 4.1 days |
| Five times, 210 MB/s | 134 MB/s | 12 minutes | 25 hours |
| 10 Gbit/s | 970 MB/s | 1.7 minutes | 3.4 hours |

It assumes that the disks keep up. Reading a log back is one random read for each record, on the shard that serves the range; in the hour's runs the page cache had room for most of it.

## Separate machines

Five virtual machines of 4 cores and 16 GiB, one in each region, with the round trips added by the network, and a load machine in each region ([how](../../docs/benchmarking.md#from-several-machines)). 8 million accounts in 12,000 ranges, `--memory 10GiB`, about 1 GB on each disk.
**Their traffic passes through tunnels that use the machines' own cores,** about 0.7 of them, and their hosts took away from 0 to 2.2 more, changing by the minute. A node got about 2.3 cores at most. Four of the load machines had one core.
**Nothing has run on 25 or 150 machines:** we could not get them. [The journal](../separate-machines.md) has what these runs found. All here passed the check, except that the two losses at faedcf4 were in a run that was stopped before it.

| | Commit | Measured |
| --- | --- | --- |
| Splitting, until settled; loading | fe7fe50, 75795fc | 10 s; 17 and 14 s |
| Peak, with BBR | fe7fe50 | 3,204/s: p99 164 ms, 1.92 ms of CPU each |
| | 75795fc | 3,310/s: p99 194 ms, 1.85 ms. That is 165/s for each core of the machines, and 540 for each that the nodes used |
| Peak, with CUBIC | 75795fc | 4,700/s held for 15 s; for 60 s, 4,491 and 4,197/s gave p99 234 and 203 ms. Then collecting old versions began, and the search ended at **2,991/s** |
| Six minutes at 2,991/s | 3dbe6a4 | p99 159 to 170 ms in each minute; 1.93 to 2.68 ms of CPU |
| `--fee`, steps of 15 s | 3dbe6a4 | 4,000/s held, the highest offered: p99 178 ms |
| The check | | 1.2 million transfers in 10 s, among 8 million accounts and 4 million entries |

us-east was lost at 70% of the peak. Its one node is also the merchant's leaseholder. A killed node came back as after a reboot. No transfer failed.

| Commit, rate | Loss | Every range written, s | Longest wait then, s | Backlog gone, s | p99 after takeover, ms | p99 catching up, ms | Away, and then until settled, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fe7fe50, 2,200/s | kill | **22.8** | **28.5** | **not in 27** | **14,877** | 981 | 27, 11 |
| | cut | 2.8 | 3.2 | 3.2 | 267 | **417** | 20, 10 |
| | kill; its links capped at 24 Mbit/s, about twice the busiest's traffic | 2.5 | 2.5 | 2.8 | 209 | 250 (+20%) | 30, 51 |
| faedcf4, 2,300/s | kill | 5.8 | 5.7 | 6.3 | 178 | **587** | 20, 13 |
| | cut | 2.3 | 3.2 | 2.4 | 174 | **260** | 19, 10 |

In the first, us-central had lost half of its cores to the host just before, and could not carry two regions. Over links that were not capped, the return was quick and cost more than the 20% allowed.

## TLS, backups and the console

**TLS,** between nodes and for clients, at 5d49e5c on the [machine of 32 virtual CPUs](#transfers-against-the-baseline), with a quiet host: 7,000 transfers/s without and with `--secure`, in turn. Two pairs, in steps of 6 and 8 s.

| | p50, ms | p99, ms | Nodes' CPU for a transfer, ms | Between regions, MB/s |
| --- | --- | --- | --- | --- |
| Plain | 74, 74 | 158, 158 | 2.14, 2.09 | 51.9, 52.0 |
| TLS | 75, 75 | 158, 158 | 2.24, 2.26 | 51.9, 51.9 |

TLS adds 5 to 8% to the CPU, about 0.6 ms to a local transfer's median, and nothing to p99. On a nearly full machine of 8 cores, at 21099ce, one run of three with TLS collapsed at 2,000/s, and none without.
We did not find out why; clients that time out connect again, which costs more with TLS.

**Backups** should raise p99 by at most 20%. On the same 32 virtual CPUs and commit they did not raise it by 1%, in the three pairs of steps of one run:
`regionfast bench ledger --secure --backup --rate 5000,5000,5000,5000,5000,5000 --warm-up 2s --duration 10s --drain 3s --accounts 2000000 --ballast-gb 1 --ranges 400 --memory 4GiB`.

| | p99 without and with, ms | CPU a transfer, ms | The full backup |
| --- | --- | --- | --- |
| Steps 1 and 2 | 158, 158 | 2.28, 2.86 | 970 MiB in 10.8 s |
| 3 and 4 | 158, 158 | 2.56, 2.99 | 981 MiB in 11.0 s |
| 5 and 6 | 157, 158 | 2.50, 2.56 | 992 MiB in 11.1 s |

An incremental backup then took 9 s, and restoring into ten nodes 14 s. The restored ledger passed the check.

**On a machine of 8 cores** with a busy host, backups of 1.9 GiB (5.6 to 6.4 million rows) were taken by `--direct`, one after another through steps 2 and 4, at about 05d69d8:
`regionfast bench ledger --secure --backup --rate 1000,1000,1000,1000 --duration 30s --accounts 5000000 --ballast-gb 2 --ranges 400 --memory 2GiB`.
Step 1 may still be compacting what was loaded.

| Run | p99 in steps 1 and 2, ms | Backup | In steps 3 and 4 | Backup | Waiting for the host | Restored into ten nodes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 177, 171 (-3%) | 53 s | 157, 160 (+1%) | 18 and 19 s | 5 to 43%, then mostly under 3% | 70 s |
| 2 | 159, 184 (+16%) | 152 s | 206, 285 (**+38%**) | 173 s | 4 to 16% in step 1, then 32 to 52% | 66 s |
| 3 | 371, 170 | 39 s | 219, 206 (-6%) | 40 s | 4 to 46% | 58 s |

**Five of the six pairs are within the goal, but only one was taken on a quiet host,** and those that begin above 160 ms flatter it. All restored ledgers passed the whole check, against every answer that the first cluster had given. An incremental backup took 14 to 18 s. The second run's host left
the machine half of its cores; the backup was near its slowest pace, and p99 was rising without it too, so the miss cannot be pinned on either. [The journal](../backups.md) has
earlier designs, one of which doubled p99. Nothing larger than this has been tried, nor a real S3.

**The console** at 60,014 ranges (`regionfast demo --ranges 60000 --accounts 1000000 --rate 500`), through the loss and return of a region: a report was 8 to 12 kB and took
0.33 to 0.78 s, of which 0.3 s is calling the farthest node. While leases move it now looks twice, and takes 0.9 to 1.1 s. Headless Chromium, fed those reports, spent 20 ms on each, with a heap of 2 MB.
