# TK9. A FATAL error answers a statement that a procedure has committed

Status: fixed. Found by an independent test of clients, SQL and loads, on one node. 5e2a1ea6 has it too, and
[the fix of J9](j2-a-batch-was-one-moment.md) misses it.

**Promise.** Once a procedure has committed, the answers so far come before any error.

**How it shows.** A pipeline has an INSERT, and a CALL that commits and then sleeps. After `pg_terminate_backend`, the committed INSERT is answered with `57P01`,
in 2 runs of 2. The procedure's notices are dropped too. PostgreSQL 15 sends both before the error.

**Cause.** It was read in the code. Only `runBatch` calls `onTransactionEnd`, and `host.EndTransaction` does not.

**Fix.** A procedure's COMMIT makes the answers so far final, as any other does.

**Test.** `TestAFatalErrorComesAfterTheAnswersThatAProcedureHasCommitted` fails without the fix.
