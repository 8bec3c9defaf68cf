# A backup that stalled could lack a new index, and a later moment was restored from it

Status: fixed.

**How it showed.** By reading, and then on one node, with the backup's hold released by hand to stand for its lapse. A backup began while
`CREATE INDEX` had yet to commit. The index was committed and dropped before the backup read it. In a cluster that was restored to a
moment in between, a count through that index gave 0 of 3,000 rows.

**Cause.** A dropped index's entries are discarded with all their versions, once no hold keeps them. A backup's hold lapses if its command
stalls for five minutes. So a backup checks at its end that nothing has been dropped, but it left out the indexes that were pending at its
start. The backup alone does not need those. The archive does, as their entries are older than the backup and so are not replayed.

**Fix.** The check covers pending indexes (`Dropped` in `sql/catalog/backup.go`). The moment is restored from the backup before.

**Test.** `TestNoMomentIsRestoredFromABackupThatMayLackANewIndex` in `server/node`. It checks the refusal, and lets no hold lapse.

**Cost.** A backup also fails, and must be taken again, if an index that was being built at its start is rolled back before its end.
The two catalogs cannot tell that from a commit and a drop.
