# TV3. A schema change that changes nothing fails a locked report

Status: fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
It came back with [the fix of TS1](ts1-locked-migration-forgets-its-reads.md). 5e2a1ea6 has it too.

**Promise.** A transaction that only reads keeps its snapshot.

**Steps.** A takes `pg_advisory_xact_lock(1)`, runs `CREATE TABLE IF NOT EXISTS` of a table that exists, and sums a table. B updates a row of that. A's COMMIT gets `40001`, every time.
`DROP TABLE IF EXISTS`, or a change that ROLLBACK TO has undone, does the same. A commits without the lock, in PostgreSQL, and at fc9ab64e.

**Cause** (read). `onlyReads` asks whether the catalog is locked, and not whether it has changed.

**Fix.** A transaction that has locked the catalog counts as a writer only if its catalog is not the committed one, or it has a load.

**Test.** `TestAReportUnderALockOutlastsASchemaChangeThatChangesNothing`.
