# Three large joins take seconds from a far region

Status: open. The answers are right.

**How it showed.** In two runs of `regionfast bench month-end --no-restore --skip copy,index`, `trial_balance`,
`settlement_join` and `top_merchants` took 2.8 to 5.6 s from eu-central, and 0.4 to 1.9 s from us-central. PostgreSQL takes
0.5 to 1.4 s from eu-central. [All the figures](../report-speed.md#the-result).

**Cause.** Not known. All three can look their right rows up by key. `reconcile` hashes, and is hardly slower from afar.
So we suspect that look-ups go to the leaseholders, a trip for each batch. A worker leaves to its session both the first
batches and whatever its sweeper cannot answer (`worker.lookUp` in `sql/exec`), and the session serves one worker at a time.

**What to try first.** `EXPLAIN ANALYZE` from eu-central, while payments run, and a count of those batches.
