# UA3. An interactive job that reads a table and then truncates it never commits beside inserts

Status: fixed. An independent test of the late fixes of statements and locks found it, on one node with no fault.
It came with [the fix of the interactive TRUNCATE](interactive-truncate-never-commits.md).

**Promise.** TRUNCATE finishes beside steady writers.

**Steps.** One client inserts a row into `inbox` every 40 ms. Another sends `BEGIN`, `INSERT INTO archive SELECT id FROM inbox`, `TRUNCATE inbox` and `COMMIT`, each by itself.
All of 30 tries get `40001`. On 5e2a1ea6, 29 commit, and as many do here with `DELETE` in place of TRUNCATE. A job that begins with `LOCK TABLE` commits. No row is lost.
A client whose own trips take longer than the gap between inserts loses on 5e2a1ea6 too.

**Cause.** `WouldLoseScanOf` in `sql/lastrun.go` sleeps for 50 ms to see whether the table is written again. The transaction has read that table already, so the very write that it waits for fails its commit. New keys do not help it.

**Fix.** A transaction that has used any table does not pause. It takes the table for busy if that has been written since its first snapshot, and in the last second.
The steps now commit 29 times in 30. That was too wide, and [UA5](ua5-truncate-after-another-table.md) narrowed it to one that has scanned a busy table.

**Cost.** One write in that time now moves a small table to new keys, where it took two.

**Test.** `TestATruncateDoesNotPauseAfterItsTransactionHasRead` in `sql` fails without the fix.
