# QA2. RELEASE fails after a timeout

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** A statement in a nested block was shown a newer row, and then timed out. The `RELEASE` or the next `SAVEPOINT` got `40001`, which the driver hid.

**Cause.** A statement that has been stopped cannot make the trip of a validation, which therefore fell to the next statement.

**Fix.** [Housekeeping](../../housekeeping-never-fails.md) leaves it to the next query or the COMMIT.

**Cost.** None is known.

**Test.** `TestHousekeepingNeverFailsAndTheCommitTellsOfARuinedTransaction` in `sql/session`.
