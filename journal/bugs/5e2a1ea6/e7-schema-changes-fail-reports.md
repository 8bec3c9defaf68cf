# E7, F3, BL8. An index, a comment, a refresh or a large COPY failed open reports

Status: fixed. Independent tests of queries, of histories and of loads each found it.

**How it showed.** A read-only transaction got `40001` at its next read of the table, and so did `pg_dump`.

**Cause.** A range turns away every catalog from before its barrier. The transaction could not move to the new one, since it had used the old.

**Fix.** A transaction that only reads keeps its catalog, and passes the barrier (`sql/catalog/behind.go`). The barrier had also kept readers from keys that have been discarded,
which look empty. So replaced keys now have a reprieve, which ends a second before they go, and which the reader checks after it has read (`kv/retention/reprieve.go`).
Each node with an older transaction takes its hold before the discard, and not only after two minutes. Holds alone would not have been safe, as that of a paused node lapses.

**Same mistake.** `REINDEX`, `OWNER TO`, a new child table, `DROP INDEX` and `ADD COLUMN` are covered. DROP TABLE and a large TRUNCATE still fail reports, since they must make room. So does a change of row security.

**Test.** `TestAReportKeepsItsSnapshotThroughASchemaChange` in `sql` fails without the fix, and `TestAReportFailsOnceItsOldRowsAreDiscarded` without the check of the reprieve.

**Cost.** Replaced keys go one to three seconds later. If an older transaction is still open they stay until it has ended, so each refresh or large COPY meanwhile keeps a copy of its table.
A report on such keys makes one more trip each second.

**Not covered.** These give an error, and were read but not tried.
A read under `regionfast.as_of` or an imported snapshot uses the present catalog, and still gets `72000`. Old rows among those of a table's group have no reprieve.
