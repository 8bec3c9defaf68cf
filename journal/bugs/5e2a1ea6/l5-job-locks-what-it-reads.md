# L5, F8. A lone INSERT ... SELECT locked the busy table that it read

Status: fixed. Independent tests of transactions and of histories found it.

**How it showed.** An open payment got `40001` from a job that wrote only a quiet table.

**Cause.** The job missed its reservation, and fell back on `LOCK TABLE`. A read lease of the quiet table refused it (L5). Under EXECUTE, the plan of the arguments was taken for the job's (F8).

**Fix.** A reservation waits for read leases, as a commit does. A lone statement's job begins anew after its arguments.

**Same mistake.** A session's advisory lock made the commit lock a token outside the reservation. It now reads the token at its snapshot, which is when it commits. That has no test.

**Test.** `TestAReservationOutwaitsAReadLease` in `sim`, and the prepared copy of `TestABatchJobStopsNoMoreThanItMust` in `sql`. Both fail without the fix.

**Cost.** Such a job may wait for a second before it begins.
