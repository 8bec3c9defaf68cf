# TC1. One old segment in cold storage stops a restore to any time

Status: fixed. Found by an independent test of the operator's tools.

**How it shows.** The manual lets files move to cold storage by their age, and says that this stops only the commands that
need them. Use a mock of S3 that can answer a GET with `403 InvalidObjectState`.

1. Run `regionfast archive`, and beside it take a backup that lasts some seconds, as with 8 MB and `--rate 1MiB`.
2. Take another full backup. Some seconds later, note `now()` and `pg_current_wal_lsn()`, and let the archive pass them.
3. Make every file cold that is more than a second older than the slow backup's manifest.
4. `restore --at` with the LSN works. With the time it fails, because a segment from before the last backup "is in cold storage".

That happened in two runs of two, and the time restored when nothing was cold. `backup list` also offers the slow backup and
the moments after it, although their files are cold. A rule that leaves small files such as manifests warm would make this last.

**Cause (read).** `startingPoints` in `server/backup/moment.go` begins with the oldest backup whose manifest it can read.
`roughTimeline` always reads the first segment after that, and passes over a missing or damaged one, but not a cold one.

**Fix.** It passes over a cold one too. A moment that needs that segment still fails. What `backup list` offers is unchanged.

**Test.** `TestAnOldSegmentInColdStorageStopsNoLaterTime` in `server/backup` fails without the fix.

**Cost.** None.
