# Counting at the ranges, a millisecond at a time

**Problem.** `sum(balance)` sent every row to the gateway. On one local node a million rows took 0.74 s, and across regions they also crossed the WAN, a megabyte a range a trip. A page of
8,000 rows held its shard for all of that page, and 64 pages could arrive at once. The aim: 10 million accounts in 5 s, with the p99 of transfers no more than 20% up.

**What a range may know.** Not SQL. A `row.Sieve` is an AND of ORs of comparisons between a field and a value, and some tallies: count, sum, least, greatest. It is only a courtesy. A range passes on
any row that it cannot judge (a NaN), a transaction that has written in the span asks for no tallies, and SQL applies its whole filter again to every row that it gets. So there is one path to be right, and the
sieve can only shorten it.

**How long a request runs.** The first two were ruled out by arithmetic, and not built.

| Option | Why not, or what it gave |
| --- | --- |
| A short page for each request | 1,500 rows a trip: a range of a million rows takes 667 trips across the WAN. |
| Scan on another goroutine | The rows that storage lacks are in the lock table, which is the shard's alone; and the simulator could not replay it. |
| **The request stays at the range, and reads a slice in each millisecond** | One trip. Each slice goes through the lease, fence and split checks again, so no new state has to be kept right. |

The figures are in [docs/benchmarks.md](../docs/benchmarks.md): about 1 s, and a p99 that was 5%, 7% and 28% higher in three tries, on a machine with seven times more runnable threads than cores.

**The cost.** A shard reads at most 1.5 million rows a second for long scans, so a table in a single range is no faster for it: 600,000 rows took 0.56 s counted at the range, and 0.73 s at the gateway.

**Left out.** GROUP BY, conditions on the columns of the key, and sending only the columns that are needed.

**A wrong guess.** Transfers once waited 6 s while a column was renamed, and we looked for a lost message. That test renamed it eight times with no pause, half a second each. A transfer across regions that has
to be run again takes about as long, so it seems to have met a new definition each time. With 2 s between the renames none waited over 1.6 s. An earlier single RENAME that took 6.7 s has not come back, and is unexplained.
