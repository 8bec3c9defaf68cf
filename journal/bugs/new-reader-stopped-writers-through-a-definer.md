# A role that may only read stopped a table's writers, through a definer's routine

Status: fixed.

**How it showed.** A role with only SELECT on the accounts called a `SECURITY DEFINER` function that adds them up, and saved
the sum in another table. Its second run kept all payments out, for as long as the role cared to make that run last.
It also could if such a routine had read one account, and the role then scanned the table itself.

**Cause.** A [batch job](../batch-jobs.md) put all its reads of a table down to the role that had read that first, which
inside such a routine is the owner.

**Fix.** Reads are summed for each role. An owner's reads lock a table only if the caller could lock it too, or if the whole
transaction is one call of that owner's routine. The lock is then taken inside the routine, after its arguments have been computed,
and the commit follows its return. So the owner's code alone decides how long the writers wait.

**Test.** The cases with a definer in `TestABatchJobFinishesBesidePayments`.

**A first fix that fell short.** It lent the owner's right to any run that had also written with that owner's rights. A role that
could call a scanning routine and a writing one then stopped the writers, and went on with `pg_sleep`.

**Its cost.** A role that may not lock the table gets `40001` for a job of several calls. It must put those into one routine.
