# T19. A transaction left the snapshot that it had exported

Status: fixed.

**How it showed.** After `pg_export_snapshot()` and somebody's unrelated `CREATE TABLE`, the exporter read newer rows
than the importers of its snapshot.

**Cause.** Nothing kept its catalog or its snapshot from moving up, as they do for a newer catalog or a locked row.

**Fix.** An export fixes both. What would have moved them fails with `40001`.

**Test.** `TestASnapshotThatIsSharedOrPastStaysWhereItIs` in `server/node`.

**Cost.** An exporter that writes gets `40001` if it locks a row that has changed since, or after any schema change.
