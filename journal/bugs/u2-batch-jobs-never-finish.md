# U2. A statement that read a busy table and also wrote never finished

Status: fixed for a transaction that is sent whole, by a role that may lock the table.

**How it showed.** Beside payments, `INSERT ... SELECT` and `CREATE TABLE AS` from the accounts gave `40001`, or ran until
they were cancelled.

**Cause.** The commit checks the whole scan, and each of up to 16 runs was as likely to lose as the first.

**Fix.** The next run keeps the table's writers out. [The design](../batch-jobs.md) says for how long, and describes the rival.

**Test.** `TestABatchJobFinishesBesidePayments`.
