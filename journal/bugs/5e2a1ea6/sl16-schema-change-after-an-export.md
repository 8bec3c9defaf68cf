# SL16. Many schema changes get `40001` after `pg_export_snapshot`

Status: open. It was a lead of an independent test of loads. It loses nothing, and gives no wrong answer.

**How it shows.** A transaction exports its snapshot, with no other session. CREATE INDEX, a new CHECK or primary key, a large rewrite, TRUNCATE of an empty table and
`ALTER SEQUENCE ... RESTART` then fail, and no retry helps. PostgreSQL 15 runs them. 5e2a1ea6 fails all but the last, which came with [the fix of PG6](pg6-draws-under-an-open-alter.md).

**Cause.** Each of them moves its snapshot to the present (`catchUp` in `sql/migration.go`), mostly after it has announced itself in a commit of its own. An exported snapshot must stay.

**An attempt.** Leaving the move out for a sequence was not enough, and the statement still got `40001`. Probably the announced catalog raises the snapshot too, which was not traced.

**Test.** `TestASchemaChangeWorksUnderAnExportedSnapshot` in `sql` is expected to fail.
