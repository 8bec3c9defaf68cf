# Backups, the archive and the change feed: suspicions that were ruled out

The runs by hand had real processes on one machine.

- **A backlog that is being sorted (K30) might be lost or doubled by a fault.** Four runs on three nodes each had a
  backlog of 110,000 messages of 3 KB, with a truncation, a rewrite and a new table in it. In three of them nodes were
  killed and paused while the feed and the archive caught up, the one that sorts too. Each feed matched the tables, and
  so did 16 restores, 14 of which were killed and run again. `TestABacklogTakesAFewPasses` in `server/backlog` has no faults.
- **A merged transaction may bring a row twice (K31).** It does, in order. Of 16,372 transactions from 24 clients on three
  rows, 1,320 had a row more than once. Every old image was the new image before it, and the copy ended equal.
- **The feed's transaction ids repeat every 73 minutes (K32).** They do: the protocol gives them 32 bits, and PostgreSQL's
  own come round too. What names a transaction is its commit LSN, which never repeats, and PostgreSQL's subscriber and
  Debezium resume by that. Ids from a counter would differ between slots, and between a transaction and its resending,
  so a consumer that dropped repeats by id would be worse off than now. Nothing was changed.
- **The wall clock in a segment's name might be forged.** A segment is refused unless its name agrees with its contents,
  which the key authenticates, and the segments around a moment are always read. So a rename does no more than a deletion.
  `TestASegmentIsNotBelievedUnderAnotherTime` in `server/backup`.
- **Schema changes, types, partitions and table groups.** A fuzzer ran fifteen seeds of 300 to 900 random transactions,
  with 35 kinds of schema change and 36 types. It compared the feed with the tables after each. At some 40 moments and
  backups it compared the dump of a restore, every table's own restore, and a dump that was loaded and dumped again. It
  found [one bug](../new-rewrite-misnames-rows.md). Dumps differed only in [the spelling of types](../new-descriptions-differ.md).
- **A PostgreSQL subscriber** followed swapped keys, a deferrable unique index, an identity by index, moves between
  partitions, a value of 40 MB and truncations in a group. Two cases go wrong, and do so with PostgreSQL 15 as the publisher too:
  a generated column in a primary key, which is not sent, and rows with no key that differ only as `1.0` and `1.00` do.
- **Damaged files.** In an encrypted place, 60 times a file was flipped, cut, emptied, deleted, swapped or overwritten. 37
  restores were exact and 23 failed, as `backup verify` had said of each.
- **Older places.** Encrypted archives and backups of a1363c0 and 858e19d went on after an upgrade, as did a slot. All 16
  restores, from before and after it, were exact.
- **Stored definitions after an upgrade.** Nearly all scripts of `sqltest` were stopped midway on a1363c0, 858e19d or
  6d63ac8e, and played on under this build: from the old folder, from the old backup, and from a dump of this build's. The
  folder and the backup agreed, and differed from a new cluster only by what the old build had got wrong. The dumps found
  [two](../new-dump-quotes-atomic-bodies.md) [bugs](../new-whole-row-in-written-view.md).
- **An upgrade under load.** Three nodes of each of those builds were killed amid payments, index builds and rewrites, and
  started as this build. No payment was lost. The slot had each once, and four moments from both sides were restored exactly.
- **An archive in S3,** with two archivers: `TestTwoArchiversShareAPlaceInS3` in `server/node`. The store is a fake.
- **Pruning during a restore** fails it before any table shows: `TestARestoreFailsIfItsFilesArePrunedMeanwhile`.
- **A read of the past after a dropped column** is refused: `TestThePastOfATableThatHasLostAColumnIsRefused`.
- **`key_retention`** comes with a backup, and a key's age starts again: see [T24](../t24-keys-expire-early.md).
- **Debezium** 2.7 was killed inside small and large transactions, and inside a table that was sent anew. It missed no row.
- **`regionfast demo`** ran for 15 s and passed its own check. `systemd-analyze verify` finds no fault in the two units.
- **A lost role or idempotency key after `recover`:** `TestALostRoleLeavesNothingToANewOne` and
  `TestTheKeyOfALostTransactionCanBeFreed` in `sql`.

Still not tried, for want of the means: Amazon's own S3, real power cuts, and running under systemd or Kubernetes.

A last reading of the backup, the archiver and the restore found [one bug](../new-backup-lacks-a-pending-index.md). It found none in a split or
a merge during a scan, in the repeated or late requests of a restore, in the key ring of a data folder, in the blocks of sequences, or in
the clock's cold start. Those were only read.
