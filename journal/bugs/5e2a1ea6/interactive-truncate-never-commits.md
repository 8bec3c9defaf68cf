# An interactive TRUNCATE never committed on a busy table

Status: fixed. It was a lead of an independent test.

**How it showed.** Beside steady inserts, `BEGIN`, then `TRUNCATE`, then `COMMIT` got `40001`.

**Cause.** TRUNCATE scans a small table and deletes its rows. It moved to new keys only after two lost runs, and an interactive transaction has only one.

**Fix.** A TRUNCATE that cannot run again moves to new keys if the table has been written in the last second, and is again within 50 ms.
A rarer write between the TRUNCATE and its commit still gives `40001`, and a retry can succeed.

**Cost.** An interactive TRUNCATE makes one more trip for each table, and for one that has just been written another, after 50 ms. On a busy table it fails the reports that read it, as a large one does.

**Test.** `TestATruncateFinishesBesideSteadyInserts` in `sql`.

**A failed attempt.** An interactive `DELETE ... WHERE key LIKE '%x'` loses too, in 15 tries of 15, since its scan does not count as `Whole` in `exec/reads.go`.
It still did not once ranges that `isWhole` were counted, so that change was left out. It was [fixed later](tv8-delete-by-pattern-never-commits.md).
