# Attacks on the fixes of backups and the feed

Someone who had written none of the fixes ran these in scratch drivers, on real nodes, with PostgreSQL 15 and a mock of S3.

## V13: one history to a place

These found a fault:

- [A paused archiver followed a clone's backup, and an archive that 85308f66 had mixed was restored](../new-second-history-in-a-place.md).
- [A subscriber skipped commits after a folder was put back](../new-consumer-skips-after-folders-are-put-back.md).

These held:

- **An upgrade on a mixed place.** The archiver took a backup, and the latest moment was then exact.
- **Two clones start their archivers at once.** In one try, one was refused. The race is still there.
- **Copies from different moments.** Two of three nodes were copied before a backup, and one after it. The cluster had the
  backup's rows, and the next incremental backup was exact. No try made one range older than that of the receipts.
- **A proper command is refused.** In each of two runs, 320 archivers and backups were started on a folder and a bucket, eight at
  a time through three nodes, and killed after 15 ms to 4 s. Nodes were killed five times, under load. None was taken for
  another history, no overlap for a difference, and both places restored the live rows. Of two backups at once, one fails
  because its number is taken.
- **A region is lost.** An incremental backup finished.
- **`recover`.** The old place was refused, `--stop` worked, and both the old and a new place restored.
- **A restore into a cluster that already has backups and an archiver.** Its own place then restored the same rows. Its
  source's place was refused.

## V7: the archive is not left out

`--backup 0`, `--backup -1`, an empty `--at` and `--table` were all refused. `--backup 1` and `--at latest` gave the right rows.

## V12: no plain copy

One encrypted node joined three plain ones. Full, incremental and direct backups and a new archiver were refused at a plain node.
With that node down a plain backup was taken, and an archiver that was already running went on. That was left as it is: the
node that is asked then has the same rows in the clear.

## Y2 to Y7: the store

`changes/` was a link to nowhere, to itself and to another folder, and the newest backup was a link to nowhere. No restore took an
older state. With `keys/` deleted, `backup` and `verify` said that the ring was lost, and no plain backup was taken. Y5, Y6 and Y7
were only read, and their reproductions run again.

## The advice

The recipe of `docs/recovery.md` was run from the page, with an `id` and a `balance` in `entries`, and a transfer after the mistake.
The balances were right. The refusal of an old folder was only read.

## V1, V2: overwritten changes

Random transactions had savepoints, exception blocks, additions, upserts, MERGE, changed keys and unique values, cascades, triggers,
partitions, TRUNCATE and schema changes. They were sent whole, by statement and in pipelines, from one client or 18 on a hot row.
Each history was replayed on PostgreSQL in the feed's order, and each row's old and new images were compared with its `pgoutput`.
A real subscriber followed, and a restore of the archive was compared with the live rows. 14 runs had 49,000 commits. One had node
kills, and one had five regions with seven commits to a group. The consumer reconnected at random. These found a fault:

- [The rows that a TRUNCATE's triggers wrote](../v1-feed-drops-overwritten-changes.md) were missing or out of order.
- [Many additions to a wide row](../new-wide-additions-fill-the-feed.md) filled a node's memory.

These held:

- **A column that a transaction adds, writes and drops** is not sent unless that overwrites a row. PostgreSQL sends it. The guide
  allows such a transaction to be sent as one statement.
- **A trail is too large for a message.** 120 images of 1 MiB, and five of 30 MiB, went through three nodes. More gave `54000`, as
  for a table that is not published.
- **An overwritten image is seen.** 150 MB of them showed in no read of the past, forwards or backwards, nor after a crash. The
  backups and the archive of that time came to 108 KB.
- **The images are never collected.** With an archiver running, the node's data fell from 153 MB to 5 MB within six minutes.

## Y9: LSNs

Three clients committed up to 40,000 changes at a time, beside three with single rows: 3,217 transactions and 345,000 changes.
The LSNs rose within each, and no change had that of another commit. 25 streams that began at a commit, an end or a change each
sent the right transaction first, with the same LSNs.

## The tests that changed

- `falsegap_test.go` now fails where it expected a known bug, `list_test.go` renames ten times as many files, and `silent_test.go` only
  follows a moved field. Every `Server` in the package's tests lists no nodes, so none calls the made-up addresses of `memkv`.
- `TestADefinitionNeverComesToMeanSomethingElse` and `atomic_bodies_keep_meaning.sql` accept what PostgreSQL accepts, and now check
  that the old meaning holds. `views_after_changes.sql` checks only that the old function still takes its dependants with it.
- `row_of_a_join_made_again.sql` and `views_of_like_names.sql` have the cases of their scripts in `known/`, and more.
