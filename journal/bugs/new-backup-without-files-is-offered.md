# A backup that had lost a file was offered, and built on

Status: fixed.

**How it showed.** Found by reading. After an interrupted deletion, `backup list` still offered the backup and its
moments, and `backup --incremental` went on reporting success on top of it. None of those could be restored.

**Cause.** Both read only the manifests.

**Fix.** They list each backup's folder too, and so does the choice of a backup for `--at`, for which an earlier one
then stands in. The archiver takes a full backup. Damage inside a file is still found only by `backup verify`.

**Test.** `TestABackupThatLacksAFileIsNotOfferedOrBuiltOn` in `server/backup`.
`TestAnIncrementalBackupReadsOnlyWhatChanged` used to delete the parent's files, and now cuts them short.

**Cost.** One listing for each backup of a chain.
