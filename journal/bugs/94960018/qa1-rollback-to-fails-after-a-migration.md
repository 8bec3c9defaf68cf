# QA1. ROLLBACK TO fails after a migration

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** A migration changed a table that the transaction had used. A nested block caught `40001`, its `ROLLBACK TO` got `40001` too, and COMMIT answered
`ROLLBACK` with no error.

**Cause.** The catalog was confirmed after every step. `ROLLBACK TO` could also fail in the check of advisory locks, in writing the idempotency key again, and in
reopening sequences.

**Fix.** [Housekeeping](../../housekeeping-never-fails.md) is not confirmed. An error inside `ROLLBACK TO` is kept for the COMMIT.

**Cost.** None is known.

**Test.** `TestHousekeepingNeverFailsAndTheCommitTellsOfARuinedTransaction` in `sql/session`.
