# QA9. A Bind's error ends the whole block

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** In a whole transaction, the error of a Bind came as the answer to BEGIN, and the savepoints were gone. A fallback that was already in the pipeline was
committed without the debit.

**Cause.** Only the error of an Execute had the answers before it validated. After any other they were taken back.

**Fix.** The loop that runs a whole transaction validates them after any error. A new comparison with PostgreSQL then found the same loss after a `lock_timeout` in a
shipped transaction. One that has a savepoint is now sent back, and waits at its gateway.

**Cost.** The error can take one trip more. Such a shipped transaction waits for its `lock_timeout` twice.

**Test.** `TestSessionsAreToldWhatPostgreSQLTellsThem` in `server/node`.
