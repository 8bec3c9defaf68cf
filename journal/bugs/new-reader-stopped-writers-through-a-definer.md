# A role that may only read stopped a table's writers, through a definer's routine

Status: fixed.

**How it showed.** A role with only SELECT on the accounts called a `SECURITY DEFINER` function that adds them up, and saved
the sum in another table. Its second run kept all payments out, for as long as the role cared to make that run last.
It also could if such a routine had read one account, and the role then scanned the table itself.

**Cause.** A [batch job](../batch-jobs.md) put all its reads of a table down to the role that had read that first, which
inside such a routine is the owner.

**Fix.** Reads are summed for each role. An owner's reads lock a table only if the run has also written with that owner's
rights, or if the caller could lock the table too.

**Test.** The cases with a definer in `TestABatchJobFinishesBesidePayments`.

**What is left.** Whoever may call a definer's routine that scans a table, and one of that owner's that writes, can still stop the
table's writers until its transaction ends. To refuse that would fail a close that an operator runs through a procedure.
