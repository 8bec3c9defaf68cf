# Priorities inside a node

**Status:** in use since fce27c1b and 2681806d, but threads of low priority [have been given up](tail.md). The code is `base/priority`, and `server/node/background.go`.

**Problem, and how we knew.** Pings, commits, logins, reports and compactions shared Go's run queue, in which a busy goroutine
keeps its processor for 10 ms. At 85308f66, on five nodes of one core at a steady 2,000 transfers a second, p99 rose from 2.4 s
to 31 s in eight minutes, with 33,000 elections in the last two. Of 16 stalls, 15 began in a compaction. Sixteen heavy queries of one
role took payments' p99 to 12.7 s.

**The floor** is the p99 with no bulk work, about 160 ms, which is nearly all round trips.

## Compactions

| Option, in minutes 6 to 8 of that soak (single runs, a shared machine) | p99 |
| --- | --- |
| As it was | 31,500 ms |
| Sleep 1 ms after each 0.3 ms (minutes 8 to 10) | 210 ms, but a flush took 5 s on a full node |
| **Threads at nice 10, two spare processors, and [jitter](bugs/new-checkpoints-in-step.md)** | 160 ms |

The three were not measured apart. We repeated the soak with all of this entry on and off, one run each, on a shared machine
whose load average was 100 to 175. The relay and the load had one core, which held the rate to 1,200 a second.

```sh
regionfast bench ledger --cores-per-region 1 --ranges 12000 --memory 512MiB --rate 1200,1200,1200,1200 --duration 120s
```

| p99 in ms, in minutes | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 | CPU a transfer at first |
| --- | --- | --- | --- | --- | --- |
| Off | 2,277 | 120,455 | stopped | stopped | 2.60 ms |
| On | 161 | 160 | 160 | 176 | 2.69 ms |

Two earlier tries with the fix collapsed in their first two minutes (p99 27 s at 2,000 a second, and 64 s at 1,200), while other
programs had about half of the same cores. Priorities make no CPU. On a quiet machine of 32 cores, at 4,000 a second and 98% busy,
40 s gave a p99 of 311, 301 and 356 ms. With priorities off, none of three runs had a result when it was stopped after 72 s.

Since 8e8a270c the spare processors are there [only while bulk work runs](loss-under-load.md). The soak was not repeated.

Low priority has three traps.

- It cannot be undone without privileges, so a thread is never reused. Long statements therefore cannot use it.
- A thread that waits for a core keeps its processor. So a node runs one compaction at once for each two cores, and not always four.
- It may hold Pebble's mutex. At nice 10 it still gets a tenth of a busy core, which is why we did not take nice 19. The collection
  of old versions holds a lock that snapshots need, so it rests between batches at the usual priority instead.

A tenth of a core is less than compactions need at the peak. So above 32 sorted runs they are no longer demoted. That, and the
rests under a container's quota, have unit tests, but were not tried under load.

## Long statements

We considered these on paper, and built the last.

| Option | Why not |
| --- | --- |
| A few turns, each held for a slice | Every wait for a trip, a lock or the client would have to give the turn back. One that forgot would deadlock. |
| Yield after each slice | With spare processors there is nobody to yield to, and the kernel shares the core evenly. |
| Rest while Go's count of runnable goroutines is high | It counts spinning and demoted threads, and does not see a quota. |
| **Pay for each slice with a rest** | Nothing is held. But slices are timed by the clock, so a wait is charged as up to 1 ms. |

These are from a quiet machine of 32 cores, with three alternating runs of 30 s. Four benchmarks ran at once, each on its own cores.
"Off" is the same commit with no scheduler, no demotion, no jitter and no spare processors.

```sh
regionfast bench ledger --cores-per-region 1 --accounts 100000 --ranges 2000 --memory 1GiB --rate 1000 --heavy-queries 16
```

| Sixteen sessions repeat | p99 off, ms | p99 on, ms | Queries answered, off | On |
| --- | --- | --- | --- | --- |
| a sum over a million generated rows | 23,560; 17,957; 20,513 | 159; 159; 159 | 254; 289; 280 | 96; 96; 116 |
| `SELECT sum(balance) FROM accounts` | 602; 566; 594 | 176; 176; 172 | 650; 716; 728 | 172; 182; 184 |

So the reports pay with two thirds to three quarters of their speed. Some of that is headroom which might be won back.

The last change below came after those runs. With it, on the shared machine at 600 a second, the generated rows gave a p99 of 159 ms.
The sums gave 0.7, 6.8 and 2.5 s, while other programs had 23, 44 and 45% of the nodes' cores. The build of the table gave 34 s at 55%.
So those runs say nothing of that change, and the sums should be run again on a quiet machine.

**Wrong guesses,** each from single runs of 15 s at 600 a second on the shared machine.

- We first let bulk work keep whatever brought the node to half of its cores, so that another program's noise would not slow
  it. When another program did have half of the core, p99 was 1.6 and 2.1 s. Waits now always count.
- We thought that a statement's own CPU was enough to count. A sum over a table is done by the ranges, and p99 was 313 ms, against
  392 with no scheduler. A scan's reply now says how many rows it has examined, at a nominal 0.6 µs each.
- Charging all those rows to the gateway's share cut the sums from 372 to 24 and 43. They are now spread over five nodes.
- A scan of 400 ranges counted as traffic, and so gave way to itself: on an idle node, forty sums rested for 5 s of their 8. A scan
  that reaches an end of its range is no longer traffic, and they do not rest at all. A bulk load still is.

## Logins

A storm of logins was kept behind other work by a yield ([connection storms](connection-storms.md)), which spare processors
weaken. So while transactions wait for credits, logins are held to a share of the CPU, at a nominal cost each. The simulator runs the
same scheduler. These are the longest waits in seconds after a loss under TLS, for seeds 1 to 4 of
`TestOverloadRegionLossAsInTheBenchmark` with `-loss-slower 4`.

| Share | At 70% of the peak | At 85% |
| --- | --- | --- |
| No limit | 4.9; 5.3; 5.7; 5.3 | 7.7; 8.2; 7.4; 9.0 |
| 15% (2681806d) | 4.4; 4.8; 5.2; 4.8 | 7.1; 8.8; 7.1; 9.5 |
| No limit, at a later commit (seeds 1 to 3) | 5.2; 4.9; 5.0 | 7.9; 7.9; 7.7 |
| **A quarter,** at that commit | 5.1; 5.8; 5.0 | 8.1; 7.9; 8.6 |

**Real nodes did not confirm that gain.** On the quiet machine we cut us-east off under TLS at 4,000 a second, which is more than
four nodes of one core can do. With everything off they committed 3,308 and 3,700 a second. With everything on, and 15%, they committed
3,228 and 3,049. The third pair gave no result in time, and every run missed its verdict. Slowing a pool has made things worse before,
since it keeps asking. So the share is now a quarter, about what the turns gave on a full node. That gains nothing in the simulator,
which has no spare processors, and has not been run on real nodes. It stays only as a bound.

## What is left

- Measure logins by themselves on real nodes, at a rate that the survivors can carry. If the limit gains nothing, remove it.
- A transaction that arrives whole and may write waits for its gateway's credit before any SQL runs. But it can still be refused
  afterwards for a leaseholder's, because only running it finds its keys. A refusal could remember that node for the retry.
- A statement pays after a page of a scan. So sixteen that begin together make one burst, and a flood of statements of under 5 ms is
  not bulk work at all. Ranges do not know a request's class.
- A resting statement keeps its locks, and does not learn that a payment waits for one.
- Pings share Go's queue with replication and short transactions, and their connection with votes. The disk has no classes.
- Samples for statistics are small, and ask nobody. The simulator has no threads of low priority.
