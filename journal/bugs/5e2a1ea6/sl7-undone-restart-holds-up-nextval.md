# SL7. A restart that an EXCEPTION block had undone held up `nextval`

Status: fixed. [An independent test of locks, sequences and queries](test-of-locks-sequences-and-queries.md) saw it once. It came with [the fix of PG6](pg6-draws-under-an-open-alter.md).

**How it showed.** A block restarted a sequence, raised an error and caught it. Others' `nextval` waited until the transaction ended. It does not in PostgreSQL or in 5e2a1ea6.

**Cause.** Only `ROLLBACK TO` opened a sequence again.

**Fix.** A handler opens the sequences that were open when its block began. One that was closed by then stays so, since an outer block may return to the change that closed it.

**Test.** `TestOthersDrawAgainOnceAnExceptionHasUndoneARestart` in `sql` fails without the fix.

**Cost.** Such a handler makes one more change of the catalog.

**What is left.** After an error under a savepoint, the sequence opens at the client's `ROLLBACK TO`. PostgreSQL opens it at the error.
