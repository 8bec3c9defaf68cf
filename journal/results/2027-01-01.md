# Runs of 1 January 2027: overload, losses and table groups

Every run has 60,000 ranges and the standard workload, unless it says otherwise. Each row is one run. The steps are
short, and only one cluster had run for five minutes, so **none of these is a peak** as
[benchmarking.md](../../docs/benchmarking.md) defines it. [The journal](../credits.md) says what was learned.

## One machine

Five nodes on 32 virtual CPUs (AMD EPYC), four for each region, with 1 million accounts. The host had other tenants.
"Stolen" is how many seconds the virtual CPUs waited for it during the whole run, all added up.

`regionfast bench ledger --ranges 60000 --memory 4GiB --cores-per-region 4`, with `--bin` for eb4638d.

### Steady load

Three alternating runs, in steps of 10 s. Stolen: 38, 31 and 1 s for eb4638d; 174, 39 and 2 s for d45b3cf.

| Build | Layout | Rate | p99, ms: run 1 | run 2 | run 3 | CPU a transfer, ms (median) |
| --- | --- | --- | --- | --- | --- | --- |
| eb4638d | apart | 8,000 | 267 | 303 | 180 | 1.70 |
| eb4638d | apart | 10,000 | 356 | 445 | 201 | 1.49 |
| d45b3cf | apart | 8,000 | 358 | 345 | 195 | 1.74 |
| d45b3cf | apart | 10,000 | 401 | 358 | 204 | 1.54 |
| d45b3cf | together | 10,000 | 374 | 214 | 173 | 1.28 |
| d45b3cf | together | 13,000 | 285 | 159 | 158 | 1.08 |
| d45b3cf | together | 16,000 | 736 | 415 | 457 | 1.03 |

So with its tables apart a transfer costs 2 to 5% more CPU than at eb4638d. With them together about 13,000/s is held,
where eb4638d holds 8,000 to 10,000.

### us-east lost

`--lose us-east --lose-how HOW`. "Normal" is no backlog and a p99 of at most 300 ms, from then until the end of the run.
Builds from 147d0fe on keep an account's tables together. A dash marks a run that was too short to tell.

| Build | Rate | How | Every range written, s | Longest wait, s | Normal after, s | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| eb4638d | 7,000 | kill | never | 29.9 | never | 3 |
| eb4638d | 7,000 | cut | 14.2 | 14.2 | 18 | 2 |
| eb4638d | 7,000 | kill, TLS | 10.2 | 9.7 | never | 2 |
| 3314070 | 7,000 | kill | 3.8 | 3.7 | 4 | 1 |
| 3314070 | 7,000 | cut | 4.1 | 3.7 | 4 | 1 |
| 3314070 | 7,000 | kill, TLS | 8.3 | 8.5 | never | 18 |
| 8725e41, leases to the nearest | 7,000 | kill, TLS | 10.0 | 9.4 | 10 | 68 |
| 8725e41 | 7,000 | cut, TLS | 10.3 | 10.2 | 11 | 5 |
| 8725e41 | 10,000 | kill | 9.4 | 9.2 | never | 6 |
| 147d0fe, leases spread | 7,000 | kill, TLS | 6.3 | 6.9 | 8 | 5 |
| 147d0fe | 7,000 | cut, TLS | 11.2 | 11.1 | 11 | 19 |
| 147d0fe | 10,000 | kill | 5.0 | 5.1 | never | 5 |
| just before 20e4a22 | 9,000 | cut, TLS | 11.9 | 12.8 | 13 | 24 |
| the same | 9,000 | cut, TLS | 9.2 | 9.1 | 10 | 4 |
| the same | 9,000 | cut, TLS | 10.3 | 10.8 | 12 | 35 |
| 20e4a22 | 9,000 | cut, TLS | over 16 | 19.3 | - | 57 |
| 20e4a22 | 9,000 | cut, TLS | 13.8 | 12.9 | - | 19 |
| 20e4a22 | 9,000 | cut, TLS | 13.4 | 13.9 | - | 46 |
| 20e4a22 with 81069d0 and 38d2a2b | 9,000 | cut, TLS | 10.2 | 10.7 | - | 2 |
| the same | 9,000 | cut, TLS | 11.1 | 11.1 | - | 3 |
| the same | 9,000 | cut, TLS | 14.3 | 13.8 | - | 30 |
| 38d2a2b, generator with 11 threads | 9,000 | cut, TLS | over 22 | 26.6 | never | 63 |
| 64337c8 | 9,000 | kill | 5.2 | 6.8 | 18 | 20 |
| 38d2a2b | 9,000 | cut | 16.4 | 16.7 | never | 321 |
| **67c923a** | 9,000 | kill | 7.2 | 7.4 | 18 | 43 |
| **67c923a** | 9,000 | kill | 8.5 | 8.7 | 17 | 41 |
| **bdb0612** | 9,000 | cut | 5.3 | 5.3 | never | 16 |

Three more runs with TLS, on a machine that was running other work at two to three times its cores, did not recover
before they were stopped. Nor did a fourth, at about its cores.

### Other runs

| Command | Build | Result | Stolen, s |
| --- | --- | --- | --- |
| `bench stress loss-at-peak --peak 13000` | 38d2a2b | every range led in 3.3 s; 105% of the peak commits; normal 1 s after the load falls | 144 |
| `bench stress flood --peak 13000 --hold 20s` | 64337c8 | 39% of the peak in the worst 5 s; regions' shares 95 to 106% | 1,339 |
| `bench stress flood --peak 13000 --hold 15s` | bdb0612 | 100% of the peak in the worst 5 s; regions' shares 94 to 105% | 297 |
| `bench stress restart --peak 13000` | 67c923a | first answer after 8 s; 124% of the peak in the worst 5 s; normal after 26 s | 17 |
| `bench ledger --function --rate 1000,1500`, not pinned | bdb0612 | p99 321 and 335 ms | 1 |
| `bench ledger --function --uniform --rate 5000`, not pinned | 64337c8 | p99 175 ms, at 2.45 ms of CPU | 316 |

## 25 machines

Five in each region, with four virtual cores each, and a load machine in each region; 8 million accounts. Traffic passes
through tunnels that use the machines' own cores. Some machines lost up to half of their CPU to their hosts at times, and
one was replaced for that.

| Build | Rate | p99, ms | CPU a transfer, ms | Frames a transfer |
| --- | --- | --- | --- | --- |
| just before 20e4a22 | 13,000 | 169 | 2.28 | 10.8 |
| the same | 16,000 | 165 | 1.96 | 9.3 |
| the same | 19,000 | 184 | 1.75 | 8.0 |
| the same | 22,000 | 213 | 1.61 | 6.8 |
| the same | 25,000 | 5,464 | 1.61 | 5.5 |
| 64337c8 | 19,000 | 181 | 1.78 | |

Those steps were 20 s long, and the last 10 s. On other machines of the same kind eb4638d held 13,500/s.

`--await-loss us-east`, away for 27 s. No transfer failed in any of these, and every ledger check passed.

| Build | Rate | How | Every range written, s | Longest wait, s | Normal after, s | p99 after takeover, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **64337c8** | 13,500 | kill | 4.8 | 4.9 | never | 276 |
| **64337c8** | 13,500 | cut | 5.2 | 5.4 | 13.9 | 267 |
| **64337c8** | 13,500 | kill | 9.6 | 8.6 | 9.6 | 240 |
| **64337c8** | 13,500 | cut | 8.0 | 7.0 | never | 411 |
| **64337c8** | 13,500 | kill | 10.5 | 10.2 | 21.7 | 354 |
| just before 20e4a22 | 13,500 | kill | 9.7 | 8.5 | 23.7 | 854 |
| the same | 13,500 | cut | 5.3 | 6.7 | never | 430 |
| the same | 13,500 | kill | 10.8 | 10.7 | never | 2,236 |
| the same | 13,500 | cut | 13.6 | 13.7 | 17.0 | 2,638 |
| the same | 13,500 | kill | 11.1 | 12.9 | 23.5 | 1,505 |

Earlier builds of that day were run at 9,100 to 9,500/s. In ten runs the longest wait was 4.0 to 8.8 s, and in one more,
in which a second machine fell sick, 14.2 s. The first two runs had a monitor that overloaded the nodes: 13.4 and 54 s.

**Catching up still has a tail.** In many of these runs some ranges were not yet healthy 35 s after the region's return,
and p99 during those seconds was 210 ms to 2 s.
