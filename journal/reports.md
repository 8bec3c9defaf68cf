# Reports: vouchers, and sweeps of the region's own replicas

**Status:** in use since a90185d1. [The chapter](../docs/architecture/reports.md) says how it works.

**Problem, and how we knew.** We moved an ordinary ledger over from PostgreSQL: 200,000 accounts, a million transfers, and 3 million
entries in 14 monthly partitions. The sum of the entries took 45 s from eu-central, against PostgreSQL's 0.1. Ranges aggregated only
straight over one table. Otherwise every row went to the gateway, 8,000 to a trip, from loops that read 1,500 rows a millisecond, or 160
beside payments. One core then did the rest.

**The floor** is one trip to the furthest leaseholder, up to 150 ms, since only it knows what has committed. In a table that is being
written, add the wait for the outcomes under way. Then about 115 ns a row for Pebble's iterator, over the node's cores. A profile of
the sum has 370 ns a row: 160 to fill pages, 130 to decode a numeric, and 60 to add it.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| Send parts of the plan to the leaseholders | It uses five regions' cores. But joins' tables and exported rows still cross the WAN, and plans would need a form on the wire. |
| Wait for the closed timestamp | 1.3 s for every report. |
| A voucher that carries the rows whose outcomes are not yet logged | It saves one round of replication in a busy table. Every reader would have to lay those rows over its own. |
| Hold a snapshot of the store for the whole scan | A slow client would pin files and arenas. Two looks at the replica for each page hold nothing. |
| **A voucher that names a log index, and workers on the gateway** | |

## Measurements

These are single runs in seconds, on a shared machine of 32 cores whose load average was 40 to 95. They show orders of magnitude, and
no more. PostgreSQL 15 is one server with no WAN, its default of two parallel workers, and `work_mem` at 64 MB. "Near" is us-central, and
"far" is eu-central. The leases were spread over four regions after the change, so one trip then took 120 ms from near and 150 from far,
and earlier 35 and 95. Vouchers and workers were not timed apart.

| 3 million entries | PostgreSQL | Before: near | far | After: near | far |
| --- | --- | --- | --- | --- | --- |
| Count and sum of all entries | 0.10 | 19 | 45 | 0.62 | 0.78 |
| A month's trial balance | 0.14 | 3.4 | 19 | 0.51 | 0.53 |
| Every balance against its entries | 1.3 | 27 | 51 | 1.8 | 2.0 |
| A join with 50,000 settlement lines | 0.29 | 0.93 | 9.2 | 1.5 | 1.3 |
| Top merchants of a quarter | 0.43 | 3.4 | 9.2 | 0.84 | 0.74 |
| Volume by day | 0.54 | 6.6 | 18 | 0.37 | 0.37 |
| A merchant's month, with a running sum | 0.04 | 0.25 | 0.85 | 0.37 | 0.27 |
| Export of a month | 0.19 | 1.9 | 4.0 | 0.55 | 0.57 |

A transfer's entries over 14 partitions, inside BEGIN and from far, take one trip: 154 ms, where 85308f66 took 1,690.

Beside 50 payments a second, and through the loss of a region, eight sums took 0.5 to 1.3 s and eight reconciliations 1.5 to 2.9 s, and
the ledger balanced each time. No payment failed, but their p99 was 540 ms. That run cannot tell the reports' share of it from the loss's
and the machine's.

**The aim is not shown to be met.** It is PostgreSQL's time plus 200 ms on 10 million entries, with payments' p99 at most 250 ms.
Of the reports above, only the volume by day is within it. A quiet machine, and that size, are yet to be tried.

## What failed, and wrong guesses

- The simulator found that the new half of a split took its parent's voucher, and applied its own log up to that index as if it were
  committed. The check of the range's id came after the commit was learned.
- We halved spans until Pebble's estimate of their size was small. But a large block of a sparse file counts for every span that it reaches
  over, so on some nodes a table was cut into single rows, and a report took over 8 s. The estimate for one key is now subtracted.
- We thought that the planner could choose between look-ups and a hash join. One plan serves all parameters, so `WHERE id < $1` looked
  up 3 million rows. A join now changes over midway.
- One merge of all a sort's runs ran out of memory for their buffers, once a test forced runs of two rows. They are now merged in tiers.
  A file's room is not used again, so that join of millions of rows then filled the test's 256 MiB instead.

## What was left

[A later entry](report-speed.md) takes most of these up.

- One core builds a join's table, at about 0.5 µs a row, and always from the right side. So a LEFT JOIN or a NOT EXISTS against all the
  entries took 3 to 4 s, against PostgreSQL's 0.6 to 2.4. Full joins, DISTINCT, sorts, windows, a join that has changed over, and the
  encoding of an export are on one core too.
- Workers are on the gateway only. With several nodes in a region, the others serve pages on their shards, at their old pace.
- Rows that are not yet flushed have no size, so a table that has just been written may be read on one core.
- A join in a statement that has effects does not spill.

## An attack

Someone who had not written it found no wrong answer.

- 115 statements were compared with PostgreSQL, on a table that is swept by 16 workers. They had the transaction's own writes,
  savepoints, large COPYs, a rewrite, TRUNCATE, cursors and a loop that are overtaken by writes, and row security that reads a
  setting. Only settings and functions that we refuse differed.
- Five regions summed 60,000 balances beside transfers, while nodes were killed, paused and cut off. In one of two runs the table
  was split into 16 ranges meanwhile. All 1,267 reports had every row, a sum of zero, and at least as many transfers as had been
  acknowledged before they began.
- No run forced a merge, or a snapshot in the middle of a sweep. Those were only read.

## Sorted and lateral subqueries

Only a subquery in an expression, with no ORDER BY, changed over from look-ups to reading its table once. Now a lateral one does too, and one that
would have sorted its rows anyway. These are seconds of the node's CPU for 30,000 outer rows and 90,000 inner ones, found by a secondary index.
Each is one run on a crowded machine, with one node.

| Subquery | Before | After | PostgreSQL, elapsed |
| --- | --- | --- | --- |
| `ARRAY(SELECT ... ORDER BY ...)` | 0.96 | 0.23 | 0.17 |
| `LATERAL (SELECT sum(...))` | 0.84 | 0.20 | 0.15 |
| `LATERAL (... ORDER BY ... LIMIT 2)`, which needs both changes | 0.98 | 0.33 | 0.20 |
| `ORDER BY ... LIMIT 1` in the order of the index | 0.77 | 0.78 | 0.15 |

The last keeps to look-ups, since it may want one row of an account that has millions. Rows that are found by their primary key took 0.1 to 0.3 s
both before and after. Subqueries under row security also keep to look-ups, and some over views with joins or groups still take over ten times PostgreSQL's time.
