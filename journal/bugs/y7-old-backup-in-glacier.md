# Y7. One old backup in cold storage stopped all new ones

Status: fixed.

**How it showed.**
With the first of five backups in Glacier, `backup`, `archive` and `verify` of the newest failed.

**Cause.**
Every manifest is read to find the place's cluster, and any error of the store ended the command.

**Fix.**
That search passes over files in cold storage. A command that needs one says where it is, and never takes an older
backup instead.

**Test.** `TestABackupInColdStorageStopsOnlyThoseWhoNeedIt` in `server/backup`.

**Cost.**
A place whose files are all cold cannot tell whose it is.
