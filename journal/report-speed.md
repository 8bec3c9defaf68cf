# Reports: the cost of a row, and the steps that ran on one core

**Status:** in use. It follows [the entry on vouchers and sweeps](reports.md). [The chapter](../docs/architecture/reports.md) says how it works.

**Problem, and how we knew.** In `regionfast bench month-end --entries 1000000`, on a shared machine, six of the thirteen reports took 0.4 to 2.7 s
where PostgreSQL took 0.07 to 0.55. Payments beside reports had once had a p99 of 540 ms.

**The floor.** A sum of the entries cost 650 to 720 ns of CPU a row on that machine. Pebble's iterator is about 115 of those, and to find a field
and add it should be about 40. So the floor is some 150 ns, or 60 ms for ten million rows on 24 cores. To that comes one trip of up to 150 ms, and
in a table that is being written the wait for the commits under way. A row now costs 330 to 400 ns, of which nearly half is the store's.

## The result

`regionfast bench month-end --seed 7 --warm-up 3s --no-restore --skip copy,index`, at its full size of ten million entries, on a quiet machine of 32 cores.
Each system had one run, with all the cores to share among its five servers. In a third run each of our regions was pinned to six. PostgreSQL is 15, with
four standbys. Each pair is in seconds: from the region of its primary, and from Europe.

| Report | PostgreSQL | Regionfast | On six cores a region | Payments' p99 in ms, in the same order |
| --- | --- | --- | --- | --- |
| `sum_entries` | 0.69, 0.69 | 0.72, **0.91** | 1.26, 1.55 | 162, **265**, 286 |
| `sum_partition` | 0.06, 0.17 | 0.06, 0.13 | 0.10, 0.20 | 165, **358**, 277 |
| `trial_balance` | 0.39, 0.53 | 0.42, **5.06** | 0.56, 3.78 | 160, 160, 125 |
| `reconcile` | 3.40, 3.74 | 1.34, 1.51 | 2.46, 3.03 | 168, 136, 112 |
| `settlement_join` | 0.96, 1.02 | 0.99, **5.64** | 1.28, 4.03 | 160, 124, 108 |
| `top_merchants` | 1.38, 1.35 | 0.74, **2.75** | 1.91, 2.87 | 159, 111, 107 |
| `daily_volume` | 2.01, 2.04 | 0.61, 0.61 | 0.78, 0.89 | 159, 111, 106 |
| `wallet_year` | 0.01, 0.13 | 0.06, 0.14 | 0.06, 0.15 | 161, 160, 117 |
| `merchant_month` | 0.11, 0.21 | 0.21, 0.27 | 0.21, 0.28 | 161, 105, 108 |
| `last_20_merchant` | 0.01, 0.12 | 0.06, 0.14 | 0.06, 0.15 | 161, 104, 125 |
| `last_20_fees` | 0.01, 0.12 | 0.04, 0.13 | 0.04, 0.13 | 191, 105, 107 |
| `one_transfer` | 0.01, 0.12 | 0.04, 0.13 | 0.04, 0.12 | 161, 105, 110 |
| `export_month` | 0.70, 1.10 | 0.71, 0.62 | 0.60, 0.64 | 162, 105, 124 |

The targets were PostgreSQL's time plus 200 ms, and a p99 of 250 ms. The misses of the unpinned run are in bold. From near, all thirteen reports meet
the first, and from Europe nine. Three joins took seconds there, for [a cause that was mended after these runs](bugs/new-far-joins-take-seconds.md).
Payments miss the second beside the two reports that
come right after the load. Those have only 399 and 86 payments, and we do not know the cause.

## Each step by itself

One node on eight cores of a shared machine, 3 million entries, no payments and no WAN. Each cell has three runs in seconds, and then the
mean CPU of one. Each row adds to the one above it. Differences of a fifth are noise here.

| Step | Sum of the entries | Trial balance | Join of 83,000 with a million | Sort of a million |
| --- | --- | --- | --- | --- |
| Before (118ae990) | 0.34 0.29 0.32; 2.17 | 0.25 0.20 0.29; 0.77 | 1.43 1.29 1.79; 3.82 | 3.18 3.15 3.24; 4.34 |
| A numeric of 18 digits is in the value itself (b83625b7) | 0.32 0.26 0.28; 1.89 | 0.17 0.17 0.16; 0.67 | 1.84 1.56 1.32; 2.86 | 1.68 1.81 1.76; 2.54 |
| A decoder for each scan, and cheaper comparisons and ticks (d9238558) | 0.19 0.19 0.19; 1.30 | 0.16 0.17 0.18; 0.63 | 1.36 1.65 1.22; 3.14 | 1.85 1.70 1.74; 4.25 |
| Hashed keys in flat memory (570c205f) | 0.19 0.18 0.16; 1.21 | 0.33 0.24 0.43; 0.84 | 0.55 0.51 0.48; 1.12 | 1.60 1.72 1.80; 2.37 |
| Processors at once, and pages straight from the files (4c7cb30e) | 0.17 0.18 0.18; 1.15 | 0.15 0.14 0.14; 0.51 | 0.69 0.68 0.77; 1.43 | 2.24 2.14 2.48; 2.99 |
| Sorts, hash tables and look-ups on many cores (9357f823) | 0.19 0.20 0.19; 1.23 | 0.12 0.11 0.09; 0.55 | 0.31 0.68 0.49; 2.49 | 0.47 0.44 0.53; 1.41 |

The fifth row shows no gain beyond the noise. Its first half is for a large machine. An idle node keeps four processors, and took 300 ms to reach
sixteen. Sixteen workers then shared four with the payments, and the wait for a core cut the share of bulk work to a tenth. We take that for the
cause of the 540 ms, but did not time it apart.

## Reports that the benchmark lacks

We tried some twenty more, on five regions of the same machine, while its load average was 25 to 150. The worst were plans, and not rows.
These are one or two runs each, in seconds, and have a trip of 0.12 s in them.

| | PostgreSQL | Before | After | What changed |
| --- | --- | --- | --- | --- |
| The sum of an account with a million entries | 0.15 | 10 | 0.6 | The sweep reads the table in place of the index. |
| A range of an index, with a quarter of the rows | 0.06 | 1.5 | 0.3 | The same. |
| A correlated sum for each account | 8 | over 40 | 2.2 | It becomes one grouping. |
| One row, joined with a view of the entries | 0.01 | 0.9 | 0.12 | The join sees through the view. |
| NOT EXISTS over such a view | 0.2 | over 20 | 2.1 to 2.9 | The same. It changes over on one core. |
| Each merchant's last transfer, by LATERAL | 0.05 | 2.4 | 0.5 to 0.8 | Long spans are no longer read whole for one row. |

## Several nodes in a region

| Option | Verdict |
| --- | --- |
| Send parts of the plan to the other nodes | Not built. Plans have no form on the wire, and a join's table would have to go to each node. It is the only way to use all their cores for all of a report. |
| Pages from their shards, as before | A shard that serves payments reads 160 rows a millisecond. |
| **Tasks on those nodes read, filter and count, and the gateway does the rest** | Chosen. |

With two nodes in each region and 2 million entries, a sum still took 1.3 to 1.7 s. Asking the other node where to cut its range made no
difference that one run could show. A profile then had 40% of that node's CPU in the link's one writer, which compressed the pages. Without
that, three sums of 1.5 million rows went from 1.41, 1.36 and 2.04 s to 0.84, 0.86 and 0.82. The workers were then seen to wait behind one large
piece, most likely of rows that had not been flushed, and so had no size. Such rows are now cut too, which has not been timed. **This case is still
several times slower than one node a region.**

## What failed, and wrong guesses

- We expected to need vectors of columns. Allocations, a look for a cancellation at every step, and Go's maps were most of the cost, and a row at a
  time is within about twice the store's own.
- The first tasks [lost the groups](bugs/new-task-lost-groups.md) that they met first. The generated reports were too small to reach a task.
- Seeing through a view at first let a join's cast meet rows that the view leaves out.
- A subquery changed over after so many runs, but its first run was of the account with a million entries. It now counts rows too, and is interrupted.
- A window over a million rows got no quicker on many cores. On a node of 2 GiB its sort spills, and the merge is on one core.

## Checks

Generated statements gave PostgreSQL's answers: 8,100 reports and 29,500 others in one process, most of them cut into pieces or spilled. One more
report differed only in the order of tied rows. On five regions, while other nodes were killed every 16 s, so did 300 generated reports, and 101 random
ones over the 3 million entries.

## What is next

- Time the far joins again at full size.
- Parts of plans on the other nodes of a region.
- Spilled sorts and joins, full joins, UNION ALL under an aggregate, and the text of an export are on one core.
- A sweep waits for all its vouchers before it reads a row. It could begin with the ranges that have answered.
