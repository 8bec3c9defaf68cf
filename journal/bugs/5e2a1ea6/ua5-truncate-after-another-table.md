# UA5. An interactive TRUNCATE of a busy table loses again after a statement on another table

Status: fixed. An independent test of the late fixes of statements and locks found it, on one node with no fault.
It came back with [the fix of UA3](ua3-archive-then-truncate-never-commits.md). 5e2a1ea6 has it too.

**Promise.** TRUNCATE finishes beside steady writers.

**Steps.** One client inserts a row into `inbox` every 40 ms. Another sends `BEGIN`, an INSERT into a log and `TRUNCATE inbox`, each by itself, and `COMMIT` 0.1 s later.
One of 60 tries committed, and the rest got `40001`. All commit at 7500bf99, or if the log is written after the TRUNCATE.

**Cause** (read). `WouldLoseScanOf` does not watch the table once the transaction has used any table. The time since its first snapshot is too short to show a write, so it deletes the rows in place.

**Fix.** The pause is left out only if the transaction has read more than rows by key in a table that was written in the last second, or in four tables or more.
The steps now commit 30 times in 30, and those of UA3 still 29 times. A job that has scanned another busy table can still lose, as on 5e2a1ea6.

**Cost.** One more trip for each table that it has scanned, if the truncated one has just been written.

**Test.** `TestATruncateStillWatchesItsTableAfterWorkOnAQuietOne` in `sql` fails without the fix.
