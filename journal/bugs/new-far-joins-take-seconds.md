# A node's first large join took seconds

Status: partly fixed. The answers are right.

**How it showed.** In two runs of `regionfast bench month-end --no-restore --skip copy,index`, `trial_balance`,
`settlement_join` and `top_merchants` took 2.8 to 5.6 s from eu-central, and 0.4 to 1.9 s from us-central. PostgreSQL takes
0.5 to 1.4 s from eu-central. [All the figures](../report-speed.md#the-result).

**Cause.** We first blamed trips, but at 1.2 million entries a log of slow calls showed one for each report. The plans differed.
`ANALYZE` informs only its own node, so the far one had no estimates yet. Without them a join has no hash join to change
over to, and only a join that had one could run on workers. So one core made all the look-ups.

**Fix.** Workers make them in either case (`Join.InBulk`). With `--entries 1200000` on a shared machine, one run before and one
after, the three took 0.57, 0.48 and 0.39 s longer from afar than from near, and now 0.13, 0.05 and 0.11. That is the trip.

**Test.** `TestWorkersLookRowsUpInATableThatHasNoEstimates` in `sql/sqltest`.

**Cost.** After 4,096 look-ups such a transaction relies on the whole table, as it already did where there were estimates.

**What is left.** The full size has not been timed since. A first join still cannot change over to hashing.
No test is expected to fail, as what is left is only time, which benchmarks judge.
