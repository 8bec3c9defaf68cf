# An archive that had lost segments never became restorable again

Status: fixed.

**How it showed.** The archiver was restarted on a place whose latest segments were gone. It went on from its hold, and
no later moment could be restored until somebody took a backup.

**Cause.** It asked only whether the last backup was from after the archive began.

**Fix.** It also checks that the segments lead from that backup to its hold. If not, it says so and takes a backup. A
segment is also refused if the time in its name is not the one inside it.

**Test.** `TestTheArchiverTakesABackupIfSegmentsHaveBeenLost` in `server/node`, and
`TestASegmentIsNotBelievedUnderAnotherTime` in `server/backup`.

**Cost.** None.
