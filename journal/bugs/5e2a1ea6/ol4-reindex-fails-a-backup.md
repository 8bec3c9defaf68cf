# OL4. A REINDEX failed a running backup

Status: fixed. An independent test of the connectors' fixes saw it. It is the rest of [KB63](kb63-refresh-failed-a-backup.md).

**How it showed.** While one REINDEX followed another, a new archive got no first backup.

**Cause.** The loss of any index's keys failed a backup, though the backup's hold keeps them.

**Fix.** If the hold has lasted, a table that keeps the keys of its rows is excused once one of its indexes has been rebuilt.
Our first rule excused a dropped index too. Two older tests demand that this fails the backup, so we narrowed it.

**Test.** `TestABackupOutlastsAReindex`.
