# Two copies of an archive's place could leave a gap with no new backup

Status: fixed.

**How it showed.** Found by reading. A copy of a place has the same ID, so the archivers of both share one hold. If one
stalled until the changes that it needed were collected, it skipped to the hold without a word. No later moment could be
restored from its place until it was restarted, or somebody took a backup.

**Cause.** It assumed that whoever had moved the hold had written to the same place.

**Fix.** After a skip it checks, as it does at its start, that the segments lead on from the last backup. If not, it
says so and takes a backup. The time that was skipped can be restored only from the other copy.

**Test.** `TestAnArchiverTakesABackupIfItsHoldHasMovedOnWithoutIt` in `server/backup`.

**Cost.** None.
