# Runs of 1 January 2027: ledgers that read their balances

Five nodes on one machine with 32 virtual CPUs (AMD EPYC) that ran nothing else, over the
[five regions' round trips](../../docs/benchmarking.md#the-five-regions). PostgreSQL 15 ran over the same links, with its primary
in us-central and a commit waiting for any two of four standbys: add `--postgres-bin /usr/lib/postgresql/15/bin` to the
command. Every run is listed, and every run passed its check of the answers unless its line says otherwise. Waits are in
milliseconds, and three numbers in a cell are three runs. `bench ledger` had `--seed 1`, `2` and `3`.

The steps last 5 to 40 s, so none of these rates is a peak as [benchmarking.md](../../docs/benchmarking.md) defines it.

## Light loads, at 03945b0

The first three sections ran at the same time, both systems together, on about 9 cores in all.

### pgledger

pgledger at c18c7d2, unchanged, with 20,000 accounts and no placement.

```
regionfast bench pgledger --source DIR --rate 100,1000 --hot 0,1 --duration 12s
regionfast bench pgledger --source DIR --rate 100,15,50 --hot 0,1,1 --duration 10s --warm-up 1s --postgres-bin ...
```

| Separate accounts, 100/s: the median from | us-east | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- | --- |
| Regionfast | 70, 70, 70 | 73, 72, 73 | 73, 72, 73 | 100, 100, 100 | 100, 100, 100 |
| PostgreSQL | 75, 75, 75 | 45, 44, 44 | 85, 85, 85 | 140, 140, 140 | 160, 160, 160 |
| The network alone, with leases in us-east | 65 | 68 | 68 | 95 | 95 |

| One account in every transfer | Offered/s | Committed/s | p50 | p99 |
| --- | --- | --- | --- | --- |
| Regionfast | 1,000 | 1,002, 1,005, 1,023 | 173, 173, 176 | 243, 241, 248 |
| PostgreSQL | 15 | 13, 15, 14 | 140, 141, 148 | 384, 417, 734 |
| PostgreSQL | 50 | 21.5, 21.5, 21.1 | 4,710, 4,751, 4,202 | 11,731, 11,715, 12,567 |

### The standard skew

`regionfast bench ledger --function --rate 1000,1500 --duration 12s`, and `--rate 150,300 --drain 3s` for PostgreSQL.

| | Offered/s | p50 | p99 |
| --- | --- | --- | --- |
| Regionfast | 1,000 | 218, 218, 217 | 330, 331, 332 |
| Regionfast | 1,500 | 225, 224, 228 | 338, 337, 340 |
| PostgreSQL | 150 | 84, 83, 83 | 192, 193, 245 |
| PostgreSQL, with a growing backlog | 300 | 138, 118, 138 | 8,667, 6,529, 11,403 |

At a rate that PostgreSQL can hold, its median is far lower than ours is at 1,000/s, where every transfer is shipped.

### Twenty clients lock two of four rows, and us-west is killed

`regionfast bench locks`. The last two rows had `--duration 20s --lose-at 8s`, and the one-shot runs were made on eight
cores beside the loss below. PostgreSQL loses only a standby, and takes its default second to find each deadlock.

| | Commits/s | p50 | The longest wait | `40P01` |
| --- | --- | --- | --- | --- |
| Regionfast, one statement at a time | 6.1, 6.1, 5.6 | 3,326, 3,052, 3,060 | 6,623, 6,678, 8,727 | 28, 31, 28 |
| Regionfast, `--one-shot` | 94, 92, 93 | 194, 194, 195 | 1,603, 1,894, 1,749 | 0, 0, 0 |
| PostgreSQL, one statement at a time | 0.7, 0.5, 0.8 | 28,738, 28,508, 20,251 | 59,569, 48,175, 48,316 | 176, 122, 106 |

### us-east, with the executor, is killed

`taskset -c 0-23 regionfast bench ledger --function --rate 1000 --duration 28s --lose us-east --cores-per-region 4`.
PostgreSQL cannot hold this rate with no loss, so it was not run.

| Run | Failed | Every range written, s | Longest wait, s | Waits over 2 s | Normal after, s | p99 after takeover | Retried after `40003` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0 | 1.9 | 2.5 | 186 | 1 | 434 | 1,950 |
| 2 | 0 | 1.8 | 3.0 | 245 | 1 | 437 | 1,490 |
| 3 | 0 | 2.3 | 3.1 | 299 | 1 | 435 | 1,589 |

### One node, eight clients on one row

Each system was one server with its default settings, on the eight cores that the loss left free. The command is
`pgbench -n -c 8 -T 6 -f FILE`, where the file has `BEGIN`, the two statements and `COMMIT`:

```sql
UPDATE acct SET balance = balance + 1 WHERE id = 1;
SELECT balance FROM acct WHERE id = 1;
```

| Commits/s | Regionfast | Its failures | PostgreSQL | Ratio |
| --- | --- | --- | --- | --- |
| UPDATE, then SELECT | 1,231, 1,315, 1,290 | none | 1,533, 1,758, 1,575 | 0.80, 0.75, 0.82 |
| SELECT, then UPDATE | 1,062, 1,222, 1,128 | 7 in each, or 0.1% | 1,891, 2,085, 2,000 | 0.56, 0.59, 0.56 |

PostgreSQL ran at READ COMMITTED, where its SELECT waits for nobody and may be out of date by the UPDATE.

## Later runs, on 16 cores of a busy machine

The other 16 cores ran builds and tests, and the machine's host took CPU time away from it. Where a line has several
steps, they ran one after another on one cluster. The share of the relay's writes that were late shows how far to trust a
run: over about 1%, the waits are inflated.

### Overload of the executor

| Command | Code | Answered/s | Relay late |
| --- | --- | --- | --- |
| `ledger --function --rate 3000,5000,8000 --duration 6s` | 8afafcf | 2,979 (p99 358 ms), 4,282, 1,054 | 1%, 2%, 11% |
| `ledger --function --rate 8000,2000 --duration 8s` | lanes that halve, about c7d3cb2 | 4,506, then 1,993 (p99 346 ms) | 12%, 6% |
| `ledger --function --rate 5000,8000 --duration 6s`, profiled | lanes that halve, after 4f757ab | 1,440, 1,800 | 16%, 16% |
| `pgledger --hot 1 --rate 2000,3000`, profiled | 8afafcf | 1,996 (p99 254 ms), 1,198 | |
| `pgledger --hot 1 --rate 4000` | lanes that halve, about c7d3cb2 | 2,041 | |
| `pgledger --hot 1 --rate 2500,3000,4500`, profiled | lanes that halve, after 4f757ab | 2,758, 2,836 (p99 1.4 s), 1,770 | |

### PostgreSQL, in the rows that lacked it

Three steps of 6 s at 5,000/s, with at most 2,500 connections.

| | Answered/s | p50 | p99 |
| --- | --- | --- | --- |
| `--function --uniform` | 5,046, 4,969, 5,025 | 1,163, 104, 101 | 6,070, 204, 200 |
| `--one-by-one --for-update --no-homes --uniform` | 3,167, 3,093, 3,125 | 2,572, 2,413, 2,495 | 10,027, 10,109, 10,617 |

### The table again, while the host took 8 to 13 of the 32 cores

These runs were meant to confirm the figures at the top of this page on the final code. **They do not, as most of them
miss.** From 10 to 43% of the relay's writes were late, and PostgreSQL's rate on one row fell to a seventh. No run that
reached its check found a wrong answer. The first run at 8,000/s and pgledger's at 2,000/s were stopped before theirs.

| | Code | Result |
| --- | --- | --- |
| pgledger, separate accounts: the median from eu-central | f4b6c03 | 127, 124, 127 |
| pgledger, one account, 1,000/s | f4b6c03 | 924, 849, 902 a second; p99 2,318, 2,425, 2,699 |
| The same at 2,000/s | f4b6c03 | 912 a second |
| `--function --uniform`, 5,000/s | f4b6c03 | p99 585, 334, 338 |
| `--function`, 1,000/s | f4b6c03 | p99 456, 631, 513 |
| `--function`, 1,500/s | f4b6c03 | p99 482, 549, 499 |
| `--function`, 8,000/s | f4b6c03 | 386 a second |
| `--function`, 3,000/s and 5,000/s | f558196 | 638 and 1,516 a second |
| us-east killed at 1,000/s, two cores a region, three clusters | f558196 | longest wait 4.3, 41.2, 41.8 s; p99 afterwards 1.8, 29, 32 s; none failed, but the third left 680 unfinished |
| `--one-by-one --for-update --no-homes --uniform`, 5,000/s | f4b6c03 | p99 34,144, 1,296, 913; no `40P01` |
| UPDATE, then SELECT: Regionfast; PostgreSQL | f558196 | 188, 194, 205 a second; 217, 200, 236. None failed |
| SELECT, then UPDATE: Regionfast; PostgreSQL | f558196 | 207, 200, 204 a second; 287, 320, 316. At most 0.8% failed |
| `bench locks`, us-west killed, six clusters at once with the next row | f558196 | longest wait 8.9, 9.9, 10.4 s |
| `bench locks --lose us-east` | f558196 | longest wait 9.4, 10.1, 12.4 s |

To tell the code from the machine, 8afafcf and f558196 then ran pgledger side by side, on cores that were crowded too.
The median from eu-central was 151 and 146 ms. On one account they committed 75 and 101 a second, and 170 and 185.

## Earlier runs, made to find the limits

| Command | Commit | Result |
| --- | --- | --- |
| `--one-by-one --for-update --no-homes --uniform --rate 2000,5000 --duration 10s` | 0c0788c | p99 470 and 482 ms, and no retry of any kind |
| `--function --rate 1500,3000,5000,8000 --duration 6s` | 0c0788c | 7,426 answers of `53000` at 3,000/s. Above that, half a million of them, and about 1,800 transfers a second |
| `--function --rate 3000,5000 --duration 8s`, with counters added | 03945b0 | p99 356 ms at 3,000/s. At 5,000/s it answered 3,935/s, with a p99 of 6.1 s |

## At bab695d

On a machine of 32 CPUs that ran nothing else. Every run that ended passed its check. Seeds were 11, 12 and 13.

| `--function --rate 1000 --duration 24s --lose us-east --cores-per-region 4` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Failed | 0 | 0 | 0 |
| Longest wait, s | 4.0 | 5.6 | 3.9 |
| p99 after takeover, ms | 435 | 433 | 436 |
| Beside it, on eight CPUs, `bench locks --duration 32s`: longest wait, s | 6.7 | 8.4 | 7.5 |

The waits across the loss are longer than the 2.5 to 3.1 s of 03945b0. We suspect the credits for shipments, and have
not tested that. Two of the three runs of the next table were stopped by a time limit of 72 s before they had printed
anything. The third took 71.7 s.

| Command | CPUs | p99, ms |
| --- | --- | --- |
| `--function --rate 1000,1500 --duration 12s` | 10 | 329 and 336 |
| `--function --uniform --rate 5000 --duration 8s` | the other 22, at the same time | **202** |
| `--one-by-one --for-update --no-homes --uniform --rate 5000 --duration 8s` | 22 | 481, with no `40P01` |

`bench pgledger --rate 100,1000 --hot 0,1 --duration 12s` ran on 16 CPUs of another machine, beside tests on the other 16.
A run has 1,550 CPU-seconds in all, and "stolen" is how many of those its host took.

| Stolen, s | Separate accounts: the slowest region's median, ms | One account at 1,000/s: p99, ms | Given up |
| --- | --- | --- | --- |
| 448 | **121** | **1,083** | 0 |
| 412 | **119** | **1,022** | 0 |
| 525 | **118** | **4,014** | 180 |
| 214 | 108 | 339 | 0 |
| 170 | 106 | 359 | 0 |
| 293 | **111** | 365 | 0 |
