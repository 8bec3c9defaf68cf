# Incremental backups and the archive brought notifications into a restored cluster

Status: fixed.

**How it showed.** An incremental backup had the rows of `NOTIFY`, which a full one leaves out. Their deadlines are in a
new cluster's future, so its listeners would read them at every poll.

**Cause.** Only the full read stopped at the transient keys.

**Fix.** An incremental backup leaves them out too. A restore does not write those that the archive, or an older backup,
has.

**Test.** `TestNotificationsAreInNoBackup` in `server/node`.

**Cost.** None.
