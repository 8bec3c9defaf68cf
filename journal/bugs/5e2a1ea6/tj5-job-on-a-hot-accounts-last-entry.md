# TJ5. A job that reads a hot account's last entry never commits

Status: fixed by 5ca5d77f. An independent test of the core found it. 5e2a1ea6 has it too.

**The promise.** A job that is sent whole finishes on a busy table.

**Steps.** Start five regions. Have 20 clients add to one account, and insert an entry for it, with an index on `(account, id)`.
Send `INSERT INTO closes SELECT id FROM entries WHERE account = 1 ORDER BY id DESC LIMIT 1` through each node.
All five got `40001`. With `account + 0` and `id + 0`, which scan the table, all five committed. So they do after the fix, in 2.8 s on average.

**Cause.** The fix of [TJ2](tj2-job-on-the-newest-rows-never-commits.md) still left a short read out of `batchJob.suspects` if it went by an index's first columns.

**Fix.** A statement that has read any span takes a reservation after eight lost runs, if its targets are quiet. It still
locks no table for a few rows by key, since payments to a hot account lose as often, and would stop all others.

**Test.** `TestAJobOnTheNewestRowOfABusyAccountStopsNoPayment` fails without the fix.
