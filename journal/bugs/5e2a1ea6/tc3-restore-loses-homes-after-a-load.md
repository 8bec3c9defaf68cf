# TC3. A restore to a moment after a large COPY loses the table's splits and homes

Status: fixed. Found by an independent test of the operator's tools.

**How it shows.** A load keeps its table's splits and homes, and `restore --at` promises those of the backup before the moment.

1. On a node with `--region us-east --memory 384MiB`, make `t (id int PRIMARY KEY, v text)`. Call `regionfast.split_at('t', 1000)`
   and `regionfast.set_home('t', 1000, 2000, 'us-east')`.
2. Start `regionfast archive`, and wait for its backup.
3. COPY 130,000 rows of 1,000 bytes into `t`, and note `pg_current_wal_lsn()`.
4. Restore that LSN into a new node of the same region.

In `regionfast.ranges` the source still has the split and the home. The restored table has neither, and the command does not say so.
That happened in three runs of three. With 30 rows, or with 70,000, which fit in one commit, it kept both.

**Cause (read).** A manifest has splits and homes as raw keys. A load gives its table new keys, and copies the placement in
the cluster only. `restoration.splits` in `server/backup/restore.go` drops the old splits as garbage, and `place` sets the homes on
keys that no table has. Any other load that moves a table should do the same.

**Meanwhile.** Take a backup after such a load, or call `split_at` and `set_home` again after the restore.

**Test.** `TestARestoreToAMomentAfterALoadKeepsTheHomes` in `server/node` fails without the fix.

**Fix.** A restore compares the backup's catalog with that of its moment, and moves the splits and homes of each table that
has been loaded in between.
