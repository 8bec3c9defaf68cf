# KB41, L4, L6, L7. Some batch jobs on a busy table never committed

Status: fixed. KB41 was a known limit. An independent test of transactions found the others.

**How it showed.** Each of these got `40001` at every try, beside payments.

| The job | Cause | Fix |
| --- | --- | --- |
| One that is sent a statement at a time (KB41), or follows a procedure's COMMIT or a session's advisory lock (L6) | Help came only with a second run, and it has none. | Its statement starts again behind a fence (`sql/lastrun.go`). |
| A copy by a role that may only read one table and insert into the other (KB41) | It may stop nobody, and so got no reservation. | It gets one that ends when somebody waits. |
| A report under `pg_advisory_xact_lock` (L4) | The lock's key is written, so all its reads were checked. | If it writes nothing else, it counts as at its snapshot. |
| A report with a NOTIFY or an idempotency key (L4) | It did not count as a job, since no plan wrote. | It counts. A notification must be in order with the commits, so its reads are still checked. |
| A DELETE of old idempotency keys (L7) | A system table got no fence. | That one does, and a commit whose key is busy queues for it. |

**Test.** `TestABatchJobStopsNoMoreThanItMust`, `TestAReportUnderALockKeepsItsSnapshot` and `TestOldKeysAreDeletedBesidePayments` in `sql`, `TestAReservationThatYieldsHoldsUpNoReader` in `sim`, and
`TestAnIdleJobDoesNotKeepItsFence` in `server/node`. Each fails without its fix. The first used to demand `40001` for the role that may only insert.

**Cost.** Payments wait for such a job, where they used to make it fail. They wait for a second at most while its client is silent. All payments with keys wait for a DELETE of keys that scans.
With these fixes and those of reports and claims, `BenchmarkTransfer` has the same 17 allocations. Ten alternating runs on a crowded machine took 26 to 39 µs (median 36),
against 19 to 36 before (median 32). That is too noisy to show or rule out a cost.

**Not covered.** These still get `40001`. A job whose role may lock nothing, if it is not a plain statement by itself, or if its target is in use: it could win only by stopping others.
And one that cannot run again, if it reads before its first write, or scans only a part of a table, or its client is slow. The manual says to begin those with `LOCK TABLE`.
