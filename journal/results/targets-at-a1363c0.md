# Each target, at a1363c0 or earlier

Each row names its commit. All ran on shared virtual machines (AMD EPYC). Where there are several runs, a cell has the
worst. Runs during which the host took a quarter or more of the CPU are left out, but for one row. They are on the pages
that each section names, and most missed their targets.

## Transfers

The standard workload, with 60,000 ranges. The network alone gives a p99 of 153 ms. Separate machines have four cores,
of which network tunnels use about one. Results: [separate machines](2027-01-01-machines.md),
[one machine](2027-01-01-cost.md), and [the first version](first-version.md).

| | Target | Measured | eb4638d | Commit, runs | |
| --- | --- | --- | --- | --- | --- |
| 75 machines, 40 million accounts: transfers/s held for 60 s | 50,000 | 50,000 | 30,000 | 87274a2, 1 | five minutes not run |
| p99 in that run, ms | 200 | 170 | 178 | 87274a2, 1 | met |
| Packets between nodes for a transfer, in that run | 18 | 11.5 | about 35 | 87274a2, 1 | counted without the clients' |
| 25 machines: peak, transfers/s | | 23,400 | 13,500 | f558196, 1 | |
| 25 machines: a local transfer's median over the trip to a majority, ms | 10 | 13 | 20 | f558196, 1 | **missed** |
| One machine of 32 cores: peak over eb4638d's | 1.6 | 1.52 | 1 | 6e4b3de, 1 | **missed** |
| The same, over PostgreSQL's with early release | 4 | 3.1 | 2.0 | 6e4b3de, 1 | **missed** |
| The same: CPU for a transfer and its read, ms | 1.29 | 1.47 | 2.15 | 6e4b3de, 1 | **missed** |
| `--fee`: transfers/s held for 60 s | 15,000 | 15,000 | 8,000 | 6e4b3de, 1 | met |
| No splits and no homes: share of the peak that is held | 70% | 70% | | 6e4b3de, 1 | met |

On the one machine, 13,800/s was held in one step of 60 s, and 13,100/s was not held in a later one. The eb4638d of the
separate machines ran on other machines of the same kind. **Not run:** an hour at 70% of the peak, 1,000 nodes, the peak
with data beyond memory, and faults on the 75 machines.

## Losing a region

The losses were at 70% of the peak, by a kill or a silent cut. No transfer failed in any of these runs.
"Normal" is no backlog, and a p99 of at most 300 ms from then on.
Results: [one machine](2027-01-01-losses.md),
[separate machines](2027-01-01-machines.md), and [returns](2027-01-01-returns.md).

| | Target | Measured | Commit, runs | |
| --- | --- | --- | --- | --- |
| One machine, four cores a region, us-east lost: longest wait, s | 10 | 5.1 | f558196, 10 | met |
| The same: runs that were normal in time | 10 | 10 | f558196, 10 | met |
| Each other region, and the merchant's leaseholder: longest wait, s | 10 | 5.4 | f558196, 5 | met |
| 25 machines, us-east lost: longest wait, s | 10 | 6.8 | 87274a2, 5 | met |
| The same: runs that were normal in time | 5 | 1 | 87274a2, 5 | **missed** |
| Three times the peak offered: share of the peak that is answered | 90% | 114% | f558196, 1 | met |
| A second region killed while one catches up: every range written, s | 10 | 8.1 | e43f4e4, 4 | met, with two cores a region |
| The same, cut off | 10 | never | e43f4e4, 2 | **missed,** on a starved machine |
| Nodes doubled or halved: p99, ms | 250 | 478 | see results | **missed** |
| 25 nodes on 16 cores: every range has a leaseholder, s | 2 | 2.9 | 5a12765, 2 | **missed** |

At eb4638d the loss of us-east collapsed 25 machines at 59% of their peak, with waits of 75 s.

## Ledgers that read their balances

Five nodes on 32 cores, with PostgreSQL 15 over the same links. [Results](2027-01-01-ledgers.md).

| | Target | Regionfast | PostgreSQL | Commit, runs | |
| --- | --- | --- | --- | --- | --- |
| pgledger, separate accounts: the slowest region's median, ms | 110 | 100 | 160 | 03945b0, 3 | met; 106 to 111 at bab695d, on a busy host |
| pgledger, one account at 1,000/s: p99, ms | 400 | 365 | holds 15/s | bab695d, 3 | met |
| `--function --uniform` at 5,000/s: p99, ms | 200 | 202 | 204 | bab695d, 1 | **missed** on 22 cores; 175 at 64337c8, on 32 |
| `--function` at 1,000/s: p99, ms | 450 | 329 | holds 150/s | bab695d, 1 | met |
| `--function` at 1,500/s: p99, ms | 1,000 | 336 | holds 150/s | bab695d, 1 | met |
| us-east lost under that, at 1,000/s: longest wait, s | 10 | 5.6 | not run | bab695d, 3 | met |
| The same: p99 afterwards, ms | 600 | 436 | not run | bab695d, 3 | met |
| `--one-by-one --for-update --no-homes --uniform` at 5,000/s: p99, ms | 2,000 | 481 | 10,617 | bab695d, 1 | met |
| One node, one row, UPDATE then SELECT: share of PostgreSQL's rate | 50% | 75% | 100% | 03945b0, 3 | met; none fail |
| The same, SELECT then UPDATE | 50% | 56% | 100% | 03945b0, 3 | met; 0.1% fail |
| Twenty clients lock two of four rows, us-west lost: longest wait, s | 10 | 8.4 | 59.6 | bab695d, 3 | met |
| The same, with each region killed or cut | 10 | 9.9 | not run | cb3ea10, 10 | met, with no room |
