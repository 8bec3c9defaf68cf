# SL16. Schema changes got `40001` after `pg_export_snapshot`

Status: partly fixed. It was a lead of an independent test of loads. It loses nothing, and gives no wrong answer.

**How it showed.** A transaction exported its snapshot, with no other session. CREATE INDEX, a new CHECK or key, a rewrite, TRUNCATE of an empty table and
`ALTER SEQUENCE ... RESTART` then failed, and no retry helped. PostgreSQL 15 runs them. Of 71 statements, eight had worked on 5e2a1ea6 and now failed. All eight close a sequence,
since [the fix of PG6](pg6-draws-under-an-open-alter.md).

**Cause.** Each of them moved its snapshot to the present (`catchUp` in `sql/migration.go`), mostly after it had announced itself in a commit of its own. An exported snapshot must stay.

**A failed attempt.** Leaving that move out for a sequence was not enough. The announced catalog raised the snapshot too, and so did the commit's lock on the catalog's version.

**Fix.** A sequence is closed as before, but the snapshot stays, since no position is read at it. It may move again at the commit, when the client has read all that it will.
An exporter announces nothing for a table. It reads the rows itself, as any migration does whose table was empty, and commits only if nobody has written them.

**Test.** `TestASequenceChangesUnderAnExportedSnapshot`, `TestAnExporterKeepsItsSnapshotThroughASequencesChange` and `TestATableChangesUnderAnExportedSnapshotUnlessItIsWritten` in `sql` fail without the fix.
On a real node, none of the 71 statements now fails that worked on 5e2a1ea6. Eighteen schedules ran on tables of 0 to 30,000 rows, with a rival's write before the change and after it. No change committed over a row that broke it.

**Cost.** None without an export. An exporter that undoes a sequence's change with `ROLLBACK TO` still commits as a writer, so it gets `40001` if what it has read has changed.

**What is left.** The rewrite of a large table, and TRUNCATE of an empty one, still get `40001`, as on 5e2a1ea6. The rewrite reads the rows in other transactions, at the present.
We tried the plain path for that TRUNCATE. It then wrote nothing and committed at its snapshot, so a row that another had inserted since the export stayed. That is serializable, but PostgreSQL removes the row, and we kept the error.
`TestAnEmptyTableIsTruncatedUnderAnExportedSnapshot` is expected to fail.
