# `restore --at latest` gave an older state than the last backup

Status: fixed.

**How it showed.** Found by reading. If the archiver had stopped and the backups had gone on, `latest` restored the end
of the archive, which could be weeks old, and reported success.

**Cause.** `latest` looked only at the segments.

**Fix.** It takes the last backup if that is later.

**Test.** `TestLatestIsABackupIfThatIsLaterThanTheArchive` in `server/backup`.

**Cost.** None.
