# O12. The archiver exited if its first backup failed

Status: fixed.

**How it showed.** A `DROP TABLE` during that backup, a second archiver on a new place, or the death of the node at
`--host` ended the process, and with it the copying.

**Cause.** Any error of the backup was fatal, and the backup used only one node.

**Fix.** The backup is taken again, through any node that answers, after a pause that doubles up to half an hour.
Archivers that start together share the files that name the place.

**Test.** `TestTheArchiverTakesItsFirstBackupAgain` in `server/node`.

**Cost.** None.
