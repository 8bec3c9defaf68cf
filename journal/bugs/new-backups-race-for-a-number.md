# Of two backups that began together, one failed at its very end

Status: fixed.

**How it showed.** An operator's backup began just as the archiver took its first one. It copied everything, and then failed with
"file already exists".

**Cause.** A backup took the number after the highest in the place, and nothing showed that until its first file of rows. So both had one
number, and only one could write the manifest.

**Fix.** A backup first creates the file `begun` in its folder, which only one can do. The other begins again, with a new timestamp.
Claiming the number before the timestamp would be simpler, but then the last backup of a place might not be its newest.

**Test.** `TestBackupsThatRaceBothFinishAndAreNumberedInOrderOfTime` in `server/backup`.

**Cost.** One small file for each backup, which a restore does not need.
