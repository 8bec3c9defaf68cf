# Two commands at once could leave backups that no key opens

Status: fixed.

**How it showed.** Found by reading. A `backup rotate` that stalled while another ran then replaced the other's ring by
one without its data key, so whatever had been written in between could never be read. And a backup without a key
reported success in an empty place that another command had encrypted meanwhile.

**Cause.** A rotation listed the rings anew, but went on from the one that it had unlocked. A plain backup looked for a
ring only when it began.

**Fix.** A rotation replaces only the rings that it has unlocked, and fails if there is a later one. A plain backup
looks again before it writes its manifest, and so does an archiver when it starts.

**Test.** `TestARotationThatHasStalledLosesNoKeyOfAnother` and `TestAPlainBackupFailsIfItsPlaceHasBeenEncryptedMeanwhile`
in `server/backup`.

**Cost.** Two more listings for a plain backup.
