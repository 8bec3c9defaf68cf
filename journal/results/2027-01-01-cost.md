# Runs of 1 January 2027: the cost of a transfer, placement and large stores

Every run here ended with the ledger's check, and passed it. [The journal](../cost-of-a-transfer.md) says
what was learned. `B` stands for `regionfast bench ledger`.

## Against the targets

| | Required | Measured | |
| --- | --- | --- | --- |
| Peak on 32 cores, against eb4638d | 1.6 times | 13,800/s against 9,100: 1.52 times | **missed** |
| The same, against PostgreSQL with early release | 4 times | against 4,500/s: 3.1 times | **missed** |
| CPU for a transfer and its read, at each build's peak | 60% of eb4638d's | 1.47 ms against 2.15: 68% | **missed** |
| `--fee` | 15,000/s | held for 60 s with a p99 of 166 ms | met in one run, on a young cluster |
| No splits and no homes | 70% of the peak within two minutes, and a median within 20% | held from the second step of 12 s on; 75 ms against 77 to 80 | met in one run |
| Narrow rows at 4 and 12 times `--memory` | half of the peak; no p99 over 2 s; memory within `--memory` | only 1,000/s was offered; 334 ms at most; twice the 128 MiB | peak not measured; **memory missed** |

## On a quiet machine

A virtual machine of 32 CPUs (AMD EPYC) that ran nothing else. Nodes, relay and generator shared it, and nothing was
pinned. 1 million accounts. The new build is 6e4b3de. The CPUs waited 50 s in all for their host, in 18 minutes.

### The peak, alternating with eb4638d

```
END=660 tools/compare-peaks eb4638d/regionfast 10000 bin/regionfast 16000 reports --ranges 60000 --memory 4GiB
```

**These are three alternating steps on one cluster of each build, and not three separate runs.** Both clusters ran all
the time, and one was idle while the other was measured. So each had load for only half of its age, and could finish its
compactions between its steps. Only one long step of the new build was held, and it then failed at a lower rate.

| Steps of 60 s, ending at age | Build | Offered/s | p50, ms | p99, ms | CPU a transfer, ms | Nodes' cores | Relay's writes late | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 378 s | eb4638d | 9,100 | 77 | 160 | 2.15 | 19.6 | 1.5% | held |
| 443 s | new | 13,800 | 80 | 171 | 1.47 | 20.3 | 3.1% | held |
| 509 s | eb4638d | 9,400 | 90 | **1,542** | 2.18 | 20.6 | 4.4% | |
| 575 s | new | 14,300 | 84 | **413** | 1.42 | 20.3 | 4.3% | |
| 640 s | eb4638d | 8,600 | 81 | 175 | 2.20 | 18.9 | 3.0% | held |
| 706 s | new | 13,100 | 83 | **294** | 1.47 | 19.3 | 4.4% | |

The steps of 12 s before those, in their order:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| eb4638d: offered/s | 10,000 | 8,400 | 9,000 | 9,700 | 9,300 | 8,900 | 8,500 | 8,800 |
| p50, ms | 80 | 81 | 77 | 80 | 79 | 82 | 79 | 77 |
| p99, ms | **231** | 166 | 169 | **265** | **223** | **248** | 187 | 160 |
| CPU a transfer, ms | 1.85 | 2.26 | 2.07 | 2.07 | 2.03 | 2.04 | 2.23 | 2.12 |
| New: offered/s | 16,000 | 13,400 | 11,200 | 12,000 | 12,900 | 13,900 | 15,000 | 14,400 |
| p50, ms | 104 | 90 | 77 | 78 | 78 | 78 | 82 | 88 |
| p99, ms | **1,677** | **283** | 161 | 186 | 161 | 161 | **245** | **523** |
| CPU a transfer, ms | 1.24 | 1.43 | 1.52 | 1.56 | 1.36 | 1.35 | 1.33 | 1.41 |

Every step answered at the rate that it was offered. The largest node had 1.6 to 1.9 GiB in both builds.

### One run each

`B --memory 4GiB --warm-up 2s --drain 4s --steps FILE`, with the flags below and a line in the file for each row. Each
run had a new cluster, and the machine to itself.

| Flags | Offered/s | Seconds | Answered/s | p50, ms | p99, ms | CPU a transfer, ms | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--fee --ranges 60000` | 15,000 | 60 | 14,986 | 104 | 166 | 1.35 | held |
| | 18,000 | 12 | 17,418 | 129 | **567** | 1.26 | the backlog grew |
| `--ranges 0 --no-homes` | 9,660 | 12 | 9,610 | 76 | **221** | 1.25 | |
| | 9,660 | 12 | 9,628 | 75 | 159 | 1.16 | held |
| | 9,660 | 60 | 9,659 | 75 | 159 | 1.32 | held |
| `--postgres-bin /usr/lib/postgresql/15/bin --early-release` | 3,000 | 6 | 3,001 | 85 | 162 | | held |
| | 4,500 | 20 | 4,506 | 86 | 166 | | held |
| | 5,500 | 12 | **493** | 11,125 | **17,662** | | collapsed |

PostgreSQL's step was of 20 s and not 60. In its collapse it ran out of connections, which the generator's retries may
have fed, so a better client might get more from it.

## Runs on a busy machine

The rest of this page is from a virtual machine of 32 CPUs (AMD EPYC), on which other work had a load average of 60 to
140. Some runs had 16 of the CPUs to themselves, and even there up to 12% of the relay's writes were late. **So these
runs establish no peak,** and their p99s are inflated.

### Profiles

| Command, on 16 CPUs | Build | Offered/s | Answered/s | p50, ms | p99, ms | CPU a transfer, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `B --ranges 60000 --memory 4GiB --duration 25s` | e787965 | 7,000 | 7,031 | 89 | 172 | 1.24 |
| The same, with `--cores-per-region 2` | e787965 | 8,000 | 7,757 | 1,749 | 4,211 | 0.92 |
| | | 12,000 | 9,672 | 5,571 | 12,943 | 0.89 |
| `B --fee --ranges 6000 --memory 4GiB --duration 10s --cores-per-region 2` | e787965 | 6,000 | 5,969 | 113 | 253 | 1.13 |
| | | 9,000 | 8,473 | 339 | 2,294 | 0.88 |

### Less garbage, and a profile-guided build

`B --ranges 20000 --accounts 400000 --rate 2200 --duration 20s --memory 2GiB --cores-per-region 1`. The two builds of a
row ran at the same time, on eight CPUs each.

| Build | p99, ms | CPU a transfer, ms | Beside it | p99, ms | CPU a transfer, ms |
| --- | --- | --- | --- | --- | --- |
| e787965 | 350 | 1.30 | d5ca7ca with `-pgo` | 309 | 1.21 |
| d5ca7ca | 404 | 1.23 | d5ca7ca with `-pgo` | 388 | 1.25 |

Two more such runs compared 7b97dd8 with fa52f42, at 2,500/s with `--memory 4GiB` and no CPUs of their own. Both
starved, answered 883 and 1,467 a second, and show nothing.

### No splits and no homes

`B --accounts 400000 --rate 2200,2200,2200,2200 --duration 15s --warm-up 1s --memory 2GiB --cores-per-region 1` at
d5ca7ca. Both ran at the same time. Each cell has the four steps.

| | p50, ms | p99, ms | CPU a transfer, ms |
| --- | --- | --- | --- |
| `--ranges 20000` | 113, 100, 103, 86 | 448, 282, 1,206, 240 | 1.16, 1.14, 1.17, 1.31 |
| `--ranges 0 --no-homes` | 96, 92, 103, 90 | 319, 187, 1,464, 173 | 1.03, 1.08, 1.17, 1.11 |

### Balancing load

`B --nodes-per-region 2 --cores-per-region 2 --ranges 6000 --memory 2GiB --duration 18s`, seven steps of 3,000/s, at
2c362ba. Another program took about a third of one node's core. `balance_load` was turned on in the second step.
No range moved. The median was 76 to 77 ms, and the p99 was 271, 713, 504, 163, 904, 1,518 and 1,088 ms.

### Narrow rows

`B --ranges 1000 --memory 128MiB --narrow-ballast --ballast-gb N --rate 1000,1000,1000 --duration 20s --warm-up 0s` at
7b97dd8, one after another, on the CPUs that the other work used too. Once the ballast was loaded, a script dropped the
stores' files from the page cache every second, with `posix_fadvise`. The host may still have cached them.

| N | Each store | Times `--memory` | p99 of each step, ms | CPU a transfer, ms | Largest node, MiB resident |
| --- | --- | --- | --- | --- | --- |
| 0 | | | 373, 206, 210 | 2.27, 2.10, 2.19 | 498, 173, 180 |
| 0.54 | 480 MiB | 3.8 | 189, 334, 218 | 2.57, 2.45, 2.96 | 266, 267, 263 |
| 1.75 | 1,490 MiB | 11.7 | 178, 171, 303 | 2.93, 3.12, 2.27 | 289, 285, 279 |

- No step's p99 was near 2 s, the first included. A transfer took about a quarter more CPU than in memory. Reads rose
  from 8% of the CPU to 12 and 16%.
- **The peak was not measured.** Loading the 58 million rows took 16 minutes.
- **Memory was not within `--memory`.** It hardly grows from 4 to 12 times, but at this size the fixed costs are as large
  as the allowance. The program's own pages are 53 MiB, and the buffers that a bulk load leaves are about 30 MiB, which the
  collector's headroom multiplies. The 498 MiB came just after the accounts were loaded, in copies of 100,000 rows.
  Earlier runs with 1 GiB and wide rows were over by 2 and 8%.

[What grows with a node's data](../growing-data.md) has one store of up to 8 GB.
