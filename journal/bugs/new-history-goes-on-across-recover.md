# Slots, archives and incremental backups went on across `recover`, as if nothing had been lost

Status: fixed.

**How it showed.** Found by reading. An incremental backup on top of one from before an unsafe recovery kept the rows
that the recovery had lost, so it restored a state that the database never had. So did the archive, and a slot's
consumer. A backup or a restore that was running reported success. The manual only advised starting again.

**Cause.** A lost commit leaves no change behind, and nothing asked whether there had been a recovery.

**Fix.** A slot records the number of the last recovery, and is lost once that rises. Backups and segments have the
number in their cluster's name, so the old place refuses new ones, the archiver exits with the reason, and a backup that
spans a recovery fails. So does a restore into a cluster that goes through one. To go on in the old place after a gap
would have mixed two histories there, and the old one is the best record of what was lost.

At first only a range without a majority counted. But a recovery can also let old disks vote again without the word of
a missing node, which had the only copy of a commit. A poll that does so now tells every survivor, and the catalog is
mended for that too. They keep the news in their logs, for a restart may come first.

**Test.** `TestARecoveryThatOnlyClearsDoubtIsCounted` in `sim`, with a planted bug.
`TestARecoveryThatOnlyWaivesAVoterIsMendedOnce`, `TestARecoveryThatLosesTheMendingOfAnotherIsNotTakenForIt` and
`TestASlotIsLostInAnUnsafeRecovery` in `sql`, and those of `server/backup/recovered_test.go`.

**Cost.** After a recovery, backups and the archive need a new place. That holds once more, and slots are lost, when a
cluster that was recovered under an older version is upgraded. So it is after a blackout from which one
region stays down, though usually nothing was lost. Protocol: the order has a flag, and the call is `backup.6`.
