# TJ2. A job that reads only the newest rows of a busy table never commits

Status: fixed. An independent test of the core found it. 5e2a1ea6 has it too.

**The promise.** A job that is sent whole finishes on a busy table. With no fault, `40001` means a conflict that a retry can win.

**Steps.**

1. Start five regions with the real round trips. Make `entries (id bigserial PRIMARY KEY, amount int)`, with 3,000 rows.
2. Have four clients of each node insert one row after another. That made 135 a second.
3. Through each node, send `INSERT INTO closes SELECT max(id) FROM entries`, and then `UPDATE mark SET last_id = (SELECT max(id) FROM entries) WHERE k = 1`.

All ten statements got `40001`, after about 4 s for an INSERT and 14 s for an UPDATE. With `max(id + 0)`, which scans the whole table, all ten committed, in 0.8 s on average.
At 25 inserts a second, a sum over `id > $1` and an UPDATE of the pending rows through an index each failed in one try of three.

**Cause.** `batchJob.suspects` leaves out a read of fewer than 1,000 rows unless it is of the whole table, however often the run has lost. A scan with a bound or a limit
is not whole, so the job gets neither a reservation nor the table's lock. Yet its span is open at the end at which every insert lands.

**Fix.** Any read that is not by keys counts after eight lost runs.

**Test.** `TestABatchJobFinishesBesidePayments` fails without the fix. Its case of a few rows demanded the `40001`, and now
demands the commit.

**Cost.** Such a job can now stop the table's writers for one run, if its role may lock the table.
