# TK8. In a pipeline, a session's advisory lock does not order `statement_timestamp()`

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. 5e2a1ea6 has it too.

**Promise.** An advisory lock orders the `statement_timestamp()` of a statement that is a message of its own.

**How it shows.** A pipeline waits in `pg_advisory_lock`, and then inserts an entry. That is dated before the entry of the holder for which it waited, in 2 runs of 2.
So an account's latest entry has the wrong balance. It is right with `pg_advisory_xact_lock`, and in PostgreSQL 15. The time also stands still through `pg_sleep`.

**Cause.** It was read in the code. `beginStatementTime` in `sql/clock.go` gives a later message its own time only once `txn.kv` has begun, and neither call begins that.

**Fix.** Every statement that is a message of its own, and follows another of its transaction, gets its own time.

**Test.** `TestAStatementOfAPipelineIsDatedAfterAWaitThatUsedNoTable` fails without the fix.
