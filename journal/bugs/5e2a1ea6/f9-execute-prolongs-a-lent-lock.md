# F9. A role made a definer's lock last for as long as it liked

Status: fixed. An independent check of recorded histories found it.

**How it showed.** A role with no right on the accounts sent `EXECUTE slow(job())`. The routine locked that table with its owner's right, and payments waited while the prepared statement slept.

**Cause.** The plan of the arguments was one call and nothing else, and was taken for the whole statement.

**Fix.** Only a statement's own plan may lend that right.

**Same mistake.** A Bind after the call, or the check of a parameter's domain before it. The same condition covers those, with no test.

**Test.** A case of `TestABatchJobFinishesBesidePayments` in `sql`. It fails without the fix.

**Cost.** Such a job gets `40001` on a busy table.
