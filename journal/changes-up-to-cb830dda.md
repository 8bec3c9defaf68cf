# The changelog of the builds up to cb830dda

This is the changelog as it stood before the first numbered release. [The manual](../docs/older-builds.md) has the upgrade steps that still hold.

## cb830dda

### Upgrading from 5e2a1ea6

- **`LOCK TABLE` with no mode now keeps readers out, as in PostgreSQL.** Add `IN SHARE MODE` if it must not. It also waits for open transactions, so set `lock_timeout` if some may be idle.
- **New readers of a materialized view now wait for `REFRESH ... CONCURRENTLY`.** If they must not, create a second view, and then swap the two names in one transaction.
  A report that begins during the refresh gets `40001` from the view if its earlier reads have changed, so retry it.
- A call of a routine that got by without EXECUTE now fails with `42501`. Grant it to the table's owner for a foreign key's action,
  to the aggregate's owner for an aggregate's function, and otherwise to the writer.
- The node protocol is 24, so stop all nodes before you start the new build.
- A node now keeps a small list of its peers outside its data folder, under `/var/tmp` or in `REGIONFAST_PEERS_DIR`. Install the new
  [systemd unit](../docs/deploy/regionfast.service), as the old one's `/var/tmp` does not outlive a stop.
- The disk format is 15 from the first start, and backups have format 10. **Older builds refuse both,** so take a backup first.
- The nodes [rebuild](../docs/upgrading.md#what-an-upgrade-rebuilds) an index whose routines have `alias.*` or `EXECUTE`, read a view, may catch an error of a float or of `RETURN QUERY`,
  may test or populate records of several widths, or take an interval with a unit.
- **A transaction now asks two other machines for the time.** In a region with fewer than three machines that is a trip across the WAN,
  even for a local or a stale read. Add machines, or start the nodes with `--clocks-never-stop` if none can ever be paused or migrated.
  See [the guarantees](../docs/guarantees.md#a-machine-that-stops-with-its-clock). The metric `regionfast_clock_restarts_total` is gone.
- **An idempotency key that is set alone now needs `BEGIN` and `COMMIT`.** Without them, a transaction that sets a key and uses no table
  fails with `25P01`. The Go, Python and Java examples made a refusal final in that way, so a program that was copied from them
  needs the same change. Setting a transaction's own key again after a write now fails with `25001`, also for a statement's second row.
  If a trigger or a value sets it for each row of one payment, set it once before the statement instead.
- Let each feed's consumer get past any large load or rewrite before you stop the nodes. Such a transaction's changes now have other LSNs.
- If every statement has failed with `55006` since `recover`, start the surviving nodes with this release. Run `recover` once more if their logs ask for it, and then drop the subscription.
- Restart the archiver with the new build too. The old one cannot talk to the new nodes, and does not exit.
- A transaction that asks for READ COMMITTED can get `40001` from a query, if a row that a policy has looked up has changed. Retry it, or ask for REPEATABLE READ.

### Data that a bug of 5e2a1ea6 may have left wrong

- A materialized view that was created, or refreshed with `CONCURRENTLY`, beside writers may lack their rows until its next refresh.
- If you ever started the first node from a copy of its folder from before the cluster grew, with none of the others in `--join`,
  the cluster may have lost what was committed after that copy. Compare it with a backup from before that start.
- An UPDATE or a DELETE chose wrong rows if a LIKE pattern, or a later column in a comparison of rows, was a subquery over a WITH query
  that read thousands of rows. Search your statements for that form, and compare their tables with a backup.
- After ALTER TABLE, a prepared statement with a parameter of that table's row type stored wrong values, and so did a routine with
  a `%ROWTYPE` variable that made the change itself. `SELECT count(t::text) FROM t` fails if a value cannot be read, and an UPDATE that
  overwrites the column mends it. A value that can be read may be another column's, so check the rows that such code wrote.
- A program that was copied from the Python example may have committed a debit with no credit. Compare each account's balance with
  the sum of its entries. Then put `BEGIN` and `COMMIT` inside its pipeline, as the example now does.
- A key that a driver in autocommit mode sent by itself is in `regionfast.idempotency_keys` with no payment. Join that table to your
  payments to find such keys. A payment that one key made twice shows as two with one id.
- **If you ran `REASSIGN OWNED` "to keep a role as it was", as the notes of 5e2a1ea6 first advised, undo it.** The role's views and
  SECURITY DEFINER routines have run with their new owner's rights since. If that is a superuser, their users may have read or
  changed rows past row security. Restore your backup from before that upgrade into a spare node, and copy the owners from there, for each
  database. Here the role is `shop`. Then refresh its materialized views, which may hold such rows.
  ```sh
  pg_dump --schema-only "$SPARE" | grep '^ALTER .* OWNER TO shop;$' | psql --single-transaction "$LIVE"
  ```
  With no such backup, this lists the objects that lend a superuser's rights. Give back those that were the role's, and its tables, with
  `ALTER ... OWNER TO`. Do not reassign all that the superuser owns.
  ```sql
  SELECT c.oid::regclass::text FROM pg_class c JOIN pg_roles r ON r.oid = relowner
  WHERE relkind IN ('v', 'm') AND rolsuper AND c.oid >= 16384
  UNION ALL
  SELECT p.oid::regprocedure::text FROM pg_proc p JOIN pg_roles r ON r.oid = proowner WHERE prosecdef AND rolsuper;
  ```
- If your migration tool has been getting `42501` after `SET ROLE`, [the steps from 85308f66](#upgrading-from-85308f66) now have its grants.
- **Tables that a subscription has filled** may differ from their source if that has failed over or been put back, if you have skipped a large transaction, if a key's column is narrower here,
  if a root's replica identity is not its partitions', if a row filter has let in a row with a large value, or if the source is PostgreSQL 18.
  [Compare both sides](../docs/migrating.md#4-compare-both-sides), and copy the tables that differ again.
- **After a move by the old guide,** unlogged tables and materialized views are empty, which that comparison shows too. A sequence may be too low if the source lists it in
  `SELECT schemaname, sequencename FROM pg_sequences WHERE last_value IS NULL`.
- **A copy that follows the change feed** may be wrong if its encoding is not UTF-8, if a large COPY has shared its transaction with other changes of its table, or if a table was rewritten
  under a publication without deletions. So it may if a primary key was updated under a publication of only some operations, or if a transaction wrote a table and then
  renamed it or changed its columns. Start such a consumer again from a new snapshot.
- A serial column with no unique index may have an id twice, if its sequence was set or restarted beside writers.
  `SELECT id FROM t GROUP BY id HAVING count(*) > 1` finds those. Have a poller that relied on its writers' lock read its table once more from the start.
- **An index whose function relies on a setting,** such as `TimeZone` or `search_path`, may miss rows or have let duplicates in. That is so if
  the nodes built it: at the upgrade to 5e2a1ea6, after a restore or `recover`, or when its builder died. In each database, this
  prints a statement for every index that calls a routine. Run those in a session with your application's settings. One fails if
  there are duplicates, and names them.
  ```sql
  SELECT DISTINCT format('REINDEX INDEX %s', indexrelid::regclass) FROM pg_index JOIN pg_depend ON objid = indexrelid
  WHERE refclassid = 'pg_proc'::regclass;
  ```
  Such a CHECK may have been left `NOT VALID`. Run what this prints, but for those that you meant to be so.
  ```sql
  SELECT format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint
  WHERE contype = 'c' AND conrelid <> 0 AND NOT convalidated;
  ```
- **A generated column whose type you had widened** lost its older values when 5e2a1ea6 first opened the folder or the backup. They were
  computed again, so a fee of 3.00 may now be 2.75. This build keeps them. Restore a backup from before that upgrade into a spare node, and
  compare the columns that this lists. To write the old values back, first run `ALTER COLUMN ... DROP EXPRESSION`.
  ```sql
  SELECT attrelid::regclass, attname FROM pg_attribute WHERE attgenerated = 's';
  ```
- If `psql -U admin -c 'SHOW client_encoding' | cat` does not say UTF8 for a database, run each `restore --table` into it again.
- **A large `INSERT ... SELECT`** left rows behind, even if it failed, when `place_with` named its table meanwhile. `SELECT * FROM regionfast.table_groups`
  lists the tables in groups. One behind EXECUTE may have overwritten a row that its arguments had inserted. Compare such a table with the statement's source,
  mend its rows, and then run `REINDEX TABLE`.
- **After a large COPY that was rolled back,** a table or an index that was made in the next five minutes may have shown its rows for a while. Check what was copied from it then.
  Later objects are safe.
- **A deferred trigger may have run too early** in a transaction with a large COPY, REINDEX, DISCARD TEMP, `place_with` or a change of a publication. Run its check over your rows again.
- A column whose default reads the idempotency key is empty in the rows of a COPY of over 1 MiB. A file is there twice if its importer's node was paused under an advisory lock, and another took over.
- Dropped tables may still take space, in which case a full backup counts far more rows than your tables and indexes have. A restore into a new cluster leaves those out.

### Fixed in the cluster

- A node whose links stopped for part of each second, and lost nothing, kept its leases and slowed everyone. It now gives them up.
- One or two machines may stop with their clocks for any time. That no longer gives a stale read, a wrong order of commits or ids,
  a revoked right that still works, or an error for a commit that took effect.
- A founder's old copy that had served by itself made the other nodes lose commits. It now exits when it meets them.
- Such a copy no longer serves by itself on the founder's own machine. It waits for the nodes that had joined.
- A lone founder that was resumed from a snapshot after the cluster had grown rejoined it with rows of its own. So could a missing node after `recover`. Both now exit.
- A folder from before the cluster grew could bring rows into it that only that folder had. The node now moves such data into `outgrown-NUMBER`, and catches up.
- If such a folder was put back while the new nodes still caught up, it silently dropped later commits, and some ranges stayed stuck. They now wait for `recover`, which keeps the folder's rows. A range that has split since the copy [can still lose some commits of the copy's last moments](bugs/5e2a1ea6/ub7-recover-drops-a-copys-last-commits.md).
- Where a survivor had missed a split, `recover` kept only the rows that it had applied. It now adds the commits whose outcomes are in its log.
- After `recover`, a range whose splits were lost could be out of reach, and could later take back the keys of sound halves, whose commits were then lost.
- A founder's folder that was copied just after other nodes had joined could leave replicas that differed. Ranges that those nodes show to be old now wait for `recover`.
- A node that joined just after `recover` could leave some keys unavailable until the command was repeated.
- After `recover`, a range that only one old copy had could stay unavailable.
- After `recover`, an open transaction or a node that had missed the news could read an index that lacked rows.
- An index that the nodes rebuild keeps the default time zone of the role that wrote its rows.
- An emptied founder with no `--join` founded a second cluster after a reboot, if its peers were down. It now exits, and names its list of peers.
- A cluster that had just grown could be left with no leaders by the loss of two nodes and a restart of the rest.
- `node decommission`, `region remove` and `status` counted a long-dead node as a copy. If you removed a node beside a dead one, see whether `status` now says that safety is reduced.
- A drain or a decommission gave `40003` or `57P03` to transactions on hot rows, even to those of other nodes' clients.
- A machine that was put back to a snapshot with its memory voted at once, which could lose commits. It now starts again as after a reboot.
- In a cluster of six regions, a node that had lost its disk could not join again.
- A node whose disk was nearly full could fill the rest, with a copy of its log or with deletions, and stop for good. Start such a node
  with this release, and drop a table. A `DELETE` that would take the room which a `DROP` needs now fails with `53100`.
- A node panicked if its disk filled during a merge or the collection of deleted rows, or if its Raft log was damaged. It now waits for room,
  and exits with the name of a damaged file. That includes a MANIFEST, and a file that cannot be read or written.
- With the audit log on, a nearly full disk refused `DROP`. Any idle transaction kept a dropped table's space.
- Transfers with `bigserial` keys no longer collapse when they start cold, or when a region is lost or comes back.
- A busy range's lease no longer follows a short burst from one region.
- One role's flood no longer gets other roles' transactions refused with `53000` for want of credits, if few of those wait.
- In a storm of TLS logins, an overloaded node accepts connections only as fast as it can log them in.
- TLS logins get less of the CPU while many transactions wait for admission, which shortens the backlog after a region's loss.
- A large commit on a slow link no longer gives others `40003`, and is not sent again and again. A read whose rows need over 10 s on such a link no longer gets `57P03`.
- The tables of an undone migration open at once, however long the next schema change lasts. A lone REINDEX holds up no other change.
- With `single_writer`, two commands at once no longer replace each other's backups or keys.
- A REFRESH fails no backup. A restore to a moment after a large COPY keeps that table's splits and homes.
- A migration of over 32,768 objects could split the catalog's range, which `recover` needs whole.
- A read could very rarely miss the newest rows of a range that had just split.

### Fixed in SQL

- Sorts, groupings and joins spill when memory is short, and no longer fail with `53200` beside other reports. A GROUP BY of plain columns and a join on a hot key spill too.
- A row that breaks a NOT VALID foreign key can change its primary key. A float may be written in hexadecimal. A plain `RETURN QUERY` keeps its rows if its error is caught.
- A subquery in a LIKE pattern, or in a comparison of rows, could miss rows, hang, or end the node's process.
- A parameter, a variable or a held cursor's value of a table's row type kept the old columns after ALTER TABLE.
- `alias.*` of a function that returns a scalar was a row.
- A record that shared a column with a wider one failed `IS NOT NULL`.
- INTERSECT and EXCEPT of no columns made a row out of none.
- A join with two long lists panicked in a worker.
- A correlated subquery failed on rows that its first condition ruled out.
- A new function that dropped or commented on itself got a false `40001`.
- A view that no longer works does not fail the renames of other objects, nor `restore --table`.
- A query finds all rows of a table whose partition key calls `exp`, `ln` or their kin, on any machine. An upgrade checks domains too.
- A parameter that was too long for the domain to which it was cast was cut. It now fails with `22001`, also in a `ROW`.
  One that a domain rounds is now rounded for all of its uses. A bare number for a domain over `interval minute` or the like now has that unit, and was taken for seconds.
- A listener got `?` for a character that its `client_encoding` lacks. Its connection now ends with `22P05`, as in PostgreSQL.
- A transaction that has exported its snapshot can add an index or a constraint, if nobody writes that table meanwhile.
- A literal date or time in a prepared statement or a cursor followed a later `TimeZone` or `DateStyle`.
- A BEFORE UPDATE trigger saw what an earlier one had put in a generated column.
- `json_populate_record` widened a record that shared a column with a wider one.

### Fixed in rights and the audit log

- Under READ COMMITTED, a removed member still passed a policy that read a partitioned table, or whose view or routine had been replaced.
- The functions that create, advance and drop slots are now audited. So are their failures and those of `set_home` and of splits, and the restore of a cluster.
- A login that asks for a role of which it is no member is now refused.
- `has_column_privilege` and its kin answered for other databases.
- With `check_function_bodies` off, a RETURN or BEGIN ATOMIC could reach a schema without USAGE. Search stored routines for the names of closed schemas.
- A node that was told to stop dropped the audit entries and counts that it had yet to write.
- A role could read another database's definitions by their OIDs, stop all schema changes with nested types, pass the catalog's limit with
  online changes, and place a table that it no longer owned. A composite type may have 16,384 fields, with those inside it.
- A cascade could run the deleter's own functions as the child table's owner, when it computed a row's old index entries.
- A subscription stops when its owner loses the rights to its tables. `REASSIGN OWNED` moves subscriptions, and only to a superuser.
- The log of slow statements had passwords that routines set. Change any that your old logs have.
- The audit log missed writes to a partition that its owner had detached, a schema change's failure after a takeover, and commands at a
  node that was still starting. A role with no privileges could fill it.
- A superuser's REVOKE goes first among schema changes, and waits at most 6 s for a role that owns nothing. A session that holds up a REVOKE from its own role is ended after half a second.

### Fixed in loads

- The rows of a load that failed or was rolled back could show in a later table or index, or stay in their own table.
- A transaction whose node was paused for minutes could find its own loaded table empty, and commit. It now gets `40001`.
- Deferred triggers and checks ran early at a large COPY, REINDEX, DISCARD TEMP, `place_with` and changes of other objects.
- A schema change undid an earlier SET of its pipeline, and a large INSERT overlooked what the arguments of its EXECUTE had written.
- A COPY could commit after its session had lost its advisory lock.
- A large COPY or rewrite read an empty idempotency key, and a large load failed for old rows that no longer met a CHECK.
- A load now obeys `lock_timeout`, and does not wait for good for an idle role. Nor does a schema change wait so for an idle TRUNCATE.
- A large `INSERT ... SELECT` holds up other schema changes only from its end.
- The rows of a dropped table stayed for good if its node was restarted at once, or if one transaction had loaded it twice.
- A COPY into a published table no longer conflicts with its own transaction, and CREATE INDEX outlasts a rewrite of its table.
- Several large COPYs at once, a `CREATE TABLE AS` of wide rows, and a migration of a published table no longer fail for their size.
- A COPY has one entry in the audit log.
- An ordinary role's INSERT into a table that its transaction has created or truncated may have any size.

### Fixed in locks and sequences

- A transaction that writes nothing gets `40001` at `COMMIT` if it has lost a row's lock, and another has changed the row.
  `FOR SHARE NOWAIT` and `SKIP LOCKED` no longer return a row that an addition is about to change, and take one more trip.
  `FOR UPDATE NOWAIT` no longer waits for seconds on a row that others keep adding to.
- A deadlock through a session's advisory lock and a table that a migration has closed is found.
- `FOR KEY SHARE` and `LOCK TABLE` keep out readers, writers and schema changes as they do in PostgreSQL, and `LOCK TABLE` waits for the transactions under way.
- `FOR KEY SHARE` returns the row as it is once it has the lock. A writer that locks its table goes ahead of a `LOCK TABLE` that waits for it.
- An UPDATE or a DELETE by key does not wait for a locked row that fails a condition such as `lower(name) = 'x'`, or that is large and fails a comparison.
- An interactive `TRUNCATE` commits on a busy table. So does a DELETE by `LIKE '%x'` on an indexed column.
- A serial is above those that other sessions have been given, even if they have not committed.
- Old idempotency keys can be deleted in batches beside payments, and `LOCK TABLE` on them keeps payments out.
- A role can no longer prolong the lock of a `SECURITY DEFINER` job by calling that in an argument of EXECUTE.
- A new materialized view has every commit that came before it. A stale read is never older than a schema change.
- A transaction that only reads outlasts an index, a constraint, a comment, a refresh and a large COPY.
- A report under an advisory lock no longer gets `40001` after a schema change that has changed nothing.
- `FOR SHARE` makes every UPDATE of the row wait, as in PostgreSQL.
- More batch jobs finish on a busy table, fewer lock the table that they read, and payments on a hot row wait for them where they failed.
- A `SKIP LOCKED` claim locks only as many rows as its LIMIT or its driver asks for. Far workers get jobs under `clock_timestamp()`, and after a write.
- `REFRESH MATERIALIZED VIEW CONCURRENTLY` is strictly serializable.
- A session keeps its advisory lock when another node fails, and is ended without delay if it does lose it. A transaction's lock lasts until its commit, also after `pg_export_snapshot`.
- An id is no longer handed out twice after a `setval` beside whole transactions, or after a RESTART in a migration. As in PostgreSQL,
  `nextval` waits for a transaction that has restarted the sequence or narrowed its limits.
- A poller that takes its writers' lock no longer skips rows if it has read something first, or takes `last_value` or the clock as its mark.
  Nor does one that draws its mark from a busy sequence, and then rolls back or returns to a savepoint.
  Nor does one that gives the lock up with `ROLLBACK TO`, an `EXCEPTION` block or a procedure's `ROLLBACK`.
  A transaction that reads, locks and reads again gets `40001` if its first reads have changed, even if it writes nothing.
- A job that reads only the newest rows of a busy table commits.
- `txid_current()` is above every number that has been answered, also of transactions that write nothing.

### Fixed for clients

- libpq reported that a cancel request over TLS had failed, although the statement was cancelled.
- The Python example committed half a transfer if it was interrupted. The examples gave an id in capitals two keys.
- One idempotency key could pay twice: in a batch with a payment and its repeat, or through a procedure's ROLLBACK under its caller's key.
- Drivers are told to prepare a statement again after a migration, JDBC can call a routine with outputs, and `pg_type` names each type's functions.
- In a pipeline, each transaction has its own `now()`, each message renews the idle timeout, and `SET client_encoding` holds for
  the next statement. A FATAL error no longer hides the answers of an earlier commit.
- An addition whose `RETURNING` cannot be given in the client's encoding is rolled back. It used to commit, and say `40003`.
- An outage could count towards `key_retention`, so that a retry after it paid again.
- The Go example read `010` as 8 and `1,000` as 1. A program that was copied from it needs the same fix.
- asyncpg can read a composite value that has a domain for a field.
- A CALL that fails sends the notices of the transactions that it has committed.

### Fixed in the connectors

- For a week after a cold start, a subscriber that was behind and changed its publications was refused with `22023`.
- The feed of a subscribed table has every change, and has updates as updates. If a consumer followed such a table through a publication without deletions or truncations, start it again from a new snapshot.
- A subscription's transaction that exceeds one commit may outlast `change_retention`, and may shift the values of a deferrable unique key. A feed sends its TRUNCATE as one.
- The feed now sends a statement's rows of one kind in the order of their writing, and not by key.
- A subscription's undone transaction left a restarted sequence lower, and reached a feed if its table was unpublished or dropped meanwhile.
- A large rewrite truncated the consumer of a publication without deletions, which so lost the deleted rows that it had kept.
- A subscription stops if its source has lost commits that it has copied or applied, if a change lacks values that it needs, or if PostgreSQL 18 skips a publication.
- It finds rows by their partitions' keys and by rounded keys, and copies PostgreSQL 18's generated columns.
- It follows a table with no columns, and copies a `bytea` of over 32 MiB.
- `SKIP` leaves out a TRUNCATE too, and no foreign key stops one.
- The first copy no longer deadlocks with a TRUNCATE at the source, and never goes on after `DISABLE`.
- The guide to migrating moves unlogged tables, all sequences and materialized views, and compares every table.
- The feed uses its consumer's encoding, and sends a load's rows whatever their transaction goes on to do.
- A rewrite no longer doubles a subscriber's rows, or stops it over a partitioned or unpublished table.
- The feed sends a transaction's statements in their order, and a truncation's `RESTART IDENTITY`. `DROP DATABASE` drops that database's slots.
- After all folders have been put back, a second reader of a slot almost never hides that from its consumer.
- A consumer that names no position now gets `55000` if folders were put back to before a transaction that it has confirmed.
- After a restart, a subscriber whose last transactions had changed nothing could get `22023` for good.
- Notifications of commits that share a timestamp come in the order of those.
- Queries no longer wait for a subscription's very large transaction. If it is interrupted, its tables open at once, and the feed has none of it.
- `recover` works while a subscription is applying a large transaction.
- The feed sends a change under the names, columns and labels of its own moment, and never half of an update of a key.
- A subscription checks deferrable keys at the commit, and keeps the order among tables that a routine in a definition reads.
- A rewrite that changed the text of a key emptied the subscriber of a publication without insertions.

### Fixed in the operator's tools

- A REINDEX failed a running backup.
- What `pg_dump` wrote of a `bytea` of over 32 MiB could not be loaded again.
- The archiver exited if the address of a removed node had come to have another cluster.
- `archive --stop` reported success at another cluster's node. If you may have done that, look in `regionfast.history_holds`.
- A new folder for backups or data was not synced into its parents, so a loss of power could have taken it.
- The nodes rebuild or finish an index or a CHECK [under its maker's settings](../docs/upgrading.md#what-an-upgrade-rebuilds), which it now
  stores. A rebuild no longer fails because the owner lacks EXECUTE on an ordinary routine.
- An upgrade overwrites a generated value only where a release has changed its function's results.
- The archiver could stop in silence when its node died, or was cut off at its start. It now also exits if the nodes have another protocol.
- `restore --table` garbled text if the database or `admin` had a default `client_encoding`.
- No alert fired for a slot or an archive that had lapsed. Load `docs/deploy/alerts.yml` again for `RegionfastHistoryLost`.
- One old segment in cold storage failed `restore --at` for every time.
- A read or a dump of the past had today's sequences. One that has been restarted since is now refused with `72000`.
- `pg_dump` of a restored cluster did not load if the backup had a subscription.

### Fixed in rights

- A routine in SQL obeys row security in the transaction that has made it.
- A foreign key's action, a value that a trigger sets, a DELETE and an aggregate no longer let a role past a revoked EXECUTE.
- A large `REFRESH`, `CREATE TABLE AS` or index build no longer runs an owner's code as the caller. A rewrite makes only the checks
  whose columns it changes.
- A transaction that has made a temporary table loses its rights at a REVOKE, also after a failover.

## 5e2a1ea6

### Upgrading from 85308f66

- The node protocol is 23, so stop all nodes before you start the new build.
- The disk format is 14 from the first start, and backups have format 9. **Older builds refuse both,** so take a backup first.
- **A `bigserial` that is busy on several nodes now skips tens of thousands of values a second,** and makes no trip. A value may
  now be below that of another session's open transaction, unless they share a lock: see [what a sequence promises](../docs/sequences.md#what-a-sequence-promises).
  If a program keeps such ids in 32 bits, first give the sequence `MAXVALUE 2147483647`.
- **Readers of a materialized view now wait for its `REFRESH`,** as in PostgreSQL, which makes it serializable. To keep nobody
  waiting, give the view a unique index and add `CONCURRENTLY`.
- TRUNCATE of a small table now finishes beside steady writers. The table then loses its splits and homes, as a large one does.
- **The nodes rebuild indexes on expressions once,** also after a restore of an older backup, and compute generated columns
  again. Writes that need such a unique index wait for it. Common forms such as `lower(email)` are spared. Read
  [what is rebuilt](../docs/upgrading.md#what-an-upgrade-rebuilds), and then the log. That replaces the advice below to `REINDEX` for
  changed results. Tables and routines that still ignored collations now heed them.
- Places of backups and their chains carry on, with no gap in the archive. The first incremental backup compares every
  row with its parent, so it reads as much as a full one, and the archiver takes that backup when it starts. Older builds
  cannot read the new segments (format 3). If you have ever put the cluster's folders back to earlier copies, begin a new
  place, since the old one may mix two histories.
- `restore` needs `--at latest` or `--backup N` if the archive goes further than the last backup.
- `backup` and `archive` of a cluster that is encrypted at rest need `--unencrypted` to go on with a plain place.
  An encrypted node counts, up or down, once it has run this release.
- An S3 store that ignores `If-None-Match` needs `&single_writer=true` in its URL. Writers need the right to overwrite
  `keys/*`, `changes/id` and `changes/cluster`.
- Let Debezium finish any transaction of over 1,000 changes before you stop the nodes. The changes of those get other LSNs,
  so it would resume at the wrong one.
- **A script that runs `regionfast init` before most of the `--join` nodes are started must add `--alone`,** or start them
  first. Without that, `init` fails after ten seconds.
- **A new schema needs `GRANT USAGE`** before other roles can use it, as in PostgreSQL. That goes for one that is loaded
  from an older `pg_dump` too. Schemas in older folders and backups stay open to all.
- **Owners may now alter, drop and grant what they own,** the TRIGGER and REFERENCES privileges take effect, and every
  role may make temporary tables. An owner cannot be kept from that first right. **Do not run `REASSIGN OWNED` for it:** the role
  would lose its tables, and its views and routines would get their new owner's rights. These statements take the other rights from
  a role `shop`, in one database and schema. `GRANT ALL` has always included TRIGGER and REFERENCES.
  ```sql
  REVOKE TRIGGER, REFERENCES ON ALL TABLES IN SCHEMA public FROM shop;
  REVOKE TEMPORARY ON DATABASE regionfast FROM PUBLIC;
  ```
- **A migration tool that logs in as a superuser and runs `SET ROLE` now has only that role's rights.** So `GRANT CREATE` to the role, on
  each schema that it uses, and on the database if it makes schemas. Leave it TRIGGER, REFERENCES and TEMPORARY.
  ```sql
  GRANT CREATE ON SCHEMA public TO migrator;
  GRANT CREATE, TEMPORARY ON DATABASE regionfast TO migrator;
  ```
- `REFRESH` fails with `42501` if the view's function makes a temporary table, as in PostgreSQL. Have it use a WITH query.
- Restart the archiver with the new build too, or the archive gets a gap.

### New

- [A role that is no superuser](../docs/clients.md#logging-in) can own databases, schemas and their objects, and run its own
  migrations. New are CREATEDB, privileges on databases and schemas, and `DROP OWNED`.
- `CREATE SUBSCRIPTION` copies a live PostgreSQL and then follows it. [A guide](../docs/migrating.md) goes to the cut-over.
- COPY into an empty table, ADD PRIMARY KEY and other rewrites [take any size](../docs/loading.md) in bounded memory, so
  `pg_restore` does too. `pg_stat_progress_copy` and `pg_stat_progress_create_index` show how far they are.
- INSERT ... SELECT, CREATE TABLE AS and REFRESH load their rows as COPY does. The jobs of `pg_restore -j` run side by side, and
  schema changes in a row take about half the time. All nodes share the index builds of large tables.
- A subscription's first copy is shared by all nodes, and goes on after a failure. Neither readers nor feeds see a part of a source's transaction.
- COPY and `client_encoding` take single-byte encodings, such as WIN1252 and LATIN1. COPY skips a CSV file's byte order
  mark, and its errors name the line and the column.
- Large sorts, joins and groupings [spill to encrypted files](../docs/limits.md#spilling-to-the-disk) in the node's folder, where they failed with `53200`.
- A BEFORE row trigger may write its own table.
- `EXPLAIN ANALYZE` shows each operator's time and rows.
- [To find trouble](../docs/diagnosis.md) there are `log_min_duration_statement`, and metrics for sessions, errors, statements' times,
  the lag of slots and archives, and the last backup. `pg_total_relation_size` and its relatives give estimates, and
  `regionfast.ranges` has a new last column, `requests_per_second`.

### Batch jobs and queues

- [Batch jobs](../docs/queries.md#batch-jobs) on a busy table now finish. A lone `INSERT ... SELECT` stops none of that table's writers, but
  **readers of its target wait**. A large UPDATE or DELETE holds up **the writers of all the rows that it scans**. For other jobs,
  such as `CREATE TABLE AS`, **all the busy table's writers wait**.
- A transaction keeps its snapshot for up to `regionfast.snapshot_retention`, which is six hours.
- `FOR UPDATE SKIP LOCKED` gives jobs to the workers of every region, mostly in one trip. Far workers also get jobs with
  a join, with `FOR SHARE`, and after writing other tables.

### Statements that ORMs write

- A join uses indexes through a view, or a subquery in FROM, that only picks rows and columns of one table.
- A query whose index names much of a table reads the table instead. **Without ORDER BY, its rows may then come in another order.**
- Transactions that add to one row, lock another and then call `nextval` no longer get `40P01` if all keep one order.
- Indexes serve `a = x OR b = x`, `LIKE 'prefix%'`, and keyset paging on several columns.
- Long lists of ORs, and long lists on several columns of one key, are no longer refused.
- There are `uuidv7`, `uuidv4`, `uuid_extract_timestamp` and `uuid_extract_version`.
- A cancel request works through a load balancer, whichever node it reaches.
- Debezium 3.3 works, as there are now `xid8` and `pg_current_xact_id()`. Your own of those names still come first.
- `bench ledger` has `--cost`, which reports a transfer's CPU by stage, and the schemas `serial`, `mixed` and `orm`. Each
  step ends in a `RESULT` line for programs. `bench queue` works a `SKIP LOCKED` queue.

### Faster

- Reading the latest rows of a very busy account no longer overloads its leaseholder.
- A cluster of more than 64 nodes sends far fewer pings, and a region's return costs it far less. Rebuilding a node from large ranges takes half the CPU, and writes each row once.
- A transaction that is sent one statement at a time [makes fewer trips](../docs/fast-transactions.md#transactions-that-are-sent-one-statement-at-a-time).
  Tables that are seldom written are read in the client's own region. **A write to such a table may wait for a second.**
- [A transfer takes less CPU](results/2027-01-09-targets.md#the-cost-of-a-transfer). A busy node of a cluster that spans regions
  [replicates in batches](../docs/architecture/replication.md#the-beat), which adds a few milliseconds to a commit.
- A commit from a distant region to a busy range, as in a table with no homes or on a fee account, is about 20 ms quicker.
- Leaseholders keep busy rows, and filters for new keys, in a thirty-second of `--memory`, up to 512 MiB.
- Storing rows takes under a third of the CPU, and that hardly grows as a cluster ages. Compactions write less than half as
  much, and drop old versions as they go. Existing files are read as they are.
  `regionfast_store_memtable_bytes` now counts the [arenas](../docs/architecture/storage.md#from-a-batch-to-a-file), which may be larger.
- Flushes and compactions run on threads of low priority, and nodes no longer checkpoint in step. A busy cluster used to
  slow down and lose leases as its stores grew.
- **Long statements give way to short transactions,** so reports no longer stop payments. On a busy cluster they take longer,
  and may need a higher `statement_timeout`. See [overload](../docs/operations.md#a-node-is-overloaded).
- A long statement reads its own region's replicas after one trip, and scans, joins and groups a large table on many cores.
- Moving window frames, IN over several columns, long NOT IN lists, joins on ranges, correlated subqueries and loops of
  `array_append` no longer take quadratic time.
- Smaller COPYs and index builds are up to twice as fast.
- A failover takes less CPU, and holds a bounded number of elections at once, first where requests wait. With hundreds of
  thousands of ranges on a node, they used to time out for ever. Checkpoints wait for up to 25 s meanwhile, so a node that
  is killed just then has more of its log to apply.

### Fixed in SQL

- In `WHERE kind = 'number' AND value::int > 5`, a row whose `kind` is NULL no longer reaches the cast, as in PostgreSQL.
- A row's lock, or an addition to it, now orders `clock_timestamp()`, `timeofday()` and `statement_timestamp()` as it does a serial.
  So an UPDATE ceases to commute if its transaction then calls one, even in a WHERE or a default. On one hot row such transactions
  make about 6 commits a second in place of 70 if they are interactive, and half as many as before if they are sent whole.
  Unless you need that order, use `now()`, or read the clock before the UPDATE.
- `ON CONFLICT DO UPDATE` locks its row even if its WHERE fails.
- No read is stale once `regionfast.as_of` or `regionfast.max_staleness` has ended. If the transaction's snapshot is
  already old, the statement fails with `25001`. `RESET ALL` in a routine takes effect at once.
- A lone `SET LOCAL regionfast.idempotency_key`, with no transaction around it, fails with `25P01` and uses no key. So does a routine's `COMMIT` of a lone key.
- An UPDATE by key, or an upsert, no longer skips a CHECK that reads the time or a setting. As in PostgreSQL, an UPDATE tries a
  domain's constraints only on the columns that it assigns.
- Thousands of additions to one row in a transaction, as by a trigger that keeps a total, no longer fail with `54000`.
- A sequence's `last_value` never falls, and under `CACHE 1` every later value is above it, through any node.
- A view, a policy, a default, a constraint or an index keeps the function that its statement chose, and a later overload
  is no longer refused. A table's expressions no longer find a function or a type that is not on the search path.
  An older definition keeps the meaning that it had: if it calls a name that several schemas have, or a function of
  yours shares a built-in one's name, read it with `\d+` and make it again if it is wrong.
- `pg_dump` writes views over like-named tables and over the rows of joins so that they load and hide what they hid.
- Extensions are recorded, dumped and can be dropped, and creating one twice fails with `42710`. If only quoted function
  bodies or your queries use an extension, run `CREATE EXTENSION IF NOT EXISTS` once more, with the `SCHEMA` that they expect it in, so that dumps have it.
- Time zones are the binary's own (tzdata 2025c), whatever the machine has. A node refuses to write an index on `exp`, `sin` or
  their kin if its C library gives other digits than that of the node which built the index.
- Dates that differ under some DateStyle, and values that differ in their row type or domain, are no longer taken for one
  expression. `ON CONFLICT ... WHERE` heeds the instants in an index's condition.
- As in PostgreSQL, `HEADER MATCH` refuses an empty file, an upsert fails on reaching a deferrable arbiter, and
  `FOR UPDATE` skips rows that its own statement has written. Records that a recursive query nests are printed rightly.
- `DROP DATABASE` fails with `55006` while a session of any node uses the database. `WITH (FORCE)` ends those sessions.
- `statement_timeout` covers a pipelined Bind and its Execute together, as in PostgreSQL.
- `pg_restore --clean` works on partitioned tables.

### Fixed in the change feed and backups

- The feed has the changes that their own transaction, or a later one of the same group, has overwritten. It used to lose
  them, and so an outbox's rows. A transaction may now have several changes of one row, as in PostgreSQL.
- No change shares its LSN with another, or with a commit, which could make Debezium skip most of a large transaction.
- After folders are put back, a consumer with a position of the lost history gets `22023`. It used to skip commits.
  After a restart of the whole cluster, [a position that a slot never sent](../docs/change-feed.md#slots) may need
  `pg_replication_slot_advance`.
- A PostgreSQL subscriber gets past a transaction that takes it over a minute, and a step of the wall clock ends no stream.
- A slot's `restart_lsn` lags its `confirmed_flush_lsn`, so that Debezium does not take it for lost. An alert on a slot's
  lag should use the latter.
- After a cluster's folders are put back to earlier copies, `backup` and `archive` refuse a place that has later commits.
  They used to mix both histories, and the result verified. A restore refuses segments that contradict each other.
  Of two clones that race for a place, one fails. Places have a new folder for that, `turns/`; prune it with `changes/`.
- A folder that cannot be read no longer looks empty, and a place or any part of it may be a symbolic link.
- Expiry by age no longer takes the key ring of newer backups. An archiver whose backup has gone takes another.
- A backup survives a lost reply from S3, older backups in cold storage, and another that begins at the same moment.
  It fails if its files are deleted meanwhile.
- An archiver that is restarted at once no longer warns of a gap.
- The recipe in [docs/recovery.md](../docs/recovery.md) that repairs balances gave wrong ones if `entries` has a column `id`.
  If you have used it on such a table, check those balances.

### Fixed in running a cluster

- An emptied node founds no second cluster. `init` needs an answer from most of `--join`, and a node with no `--join`
  exits if it can tell that a member of a larger cluster was in its place. `status` warns of a member without `--join`.
- An overload feeds itself less. A node sends no faster than its commits end, refuses a retry before it runs any SQL, and
  answers `53300` when too many connections are logging in, where it used to close them.
- Reads stay fresh when a machine stands still with its clock for up to 300 ms, as in a live migration. A node that notices
  such a stop logs an error and raises `regionfast_clock_pauses_total`, for which `alerts.yml` has an alert.
  [The guarantees](../docs/guarantees.md#a-machine-that-stops-with-its-clock) have the limits. `regionfast.max_staleness` must be
  300 ms larger than before for a read to use a nearby replica.
- A node keeps a part of its open files from sessions, so 20,000 of those need a limit of 28,100. It keeps below `MemoryHigh=`,
  measures a virtiofs disk rightly, and starts where folders have no fsync.
  It does not use a default witness folder that another user could write.
- The first node of a region that returns after `dead_node_delay` is no longer given every range of the region.
- A node that keeps losing its leases, as with flapping links, gets them back more slowly each time: after 5 s of
  steadiness, then 10 s, and from then on 20 s.

## 85308f66

This build has node protocol 22, disk format 13 and backup format 8.

### Fixed since a1363c0

[The journal](bugs/README.md) has each bug, with what its fix cost. [The README](../docs/known-issues.md) has those
that are still open.

- **Lost commits.** An old folder on its former machine, or a copy from before the cluster grew, no longer votes or
  answers before it has caught up. No admission, drain or removal costs a range its majority, and `status` counts only
  replicas that can vote. A damaged store is refused, and nothing in it is deleted. A snapshot never leaves half of a
  split range on one disk, and a node is removed only once a majority without it has every commit.
- **Double payments.** An idempotency key is kept for its retention in real time. An advisory lock has one holder.
- **Transactions.** A cursor's rows are validated. A discarded run leaves no notification or setting behind. No
  constraint becomes valid over rows that break it. Sequences rise across all nodes, and an account's entries
  commit in the order of their ids. A `setval` is made once. No serial commits behind a `LOCK TABLE` that has seen a higher one,
  or behind a higher one that was drawn under `FOR SHARE` of the row that it has locked.
- **Wrong answers in SQL,** about eighty. Among them: a LIMIT above another, `UPDATE ... WHERE ... IN (SELECT ...)`,
  CREATE TABLE AS with its source's name, an INSERT beside a cascade, large nested values in COPY, `to_number`,
  `txid_current`, the groups of regular expressions, and defaults in dumps.
- **Waits.** A lost node holds up schema changes, `setval` and commits across many ranges for under 10 s. Rebooted
  nodes, replaced disks, large values, full disks and new addresses no longer stop ranges for good. Deadlocks through
  advisory locks are found, and scans obey `lock_timeout`. A flood on hot rows is refused, and no longer hangs.
- **Crashes.** No panic in an index build ends a node. Transactions, locks, sessions and notifications are bounded by the
  memory that the node has.
- **Security.** No role can switch off triggers, change another's password, see rows that a policy or a view hides, use
  rights that were revoked, or hold up its own REVOKE. Bad certificates and empty passwords do not log in. The audit log
  keeps no password, and cannot be evaded by a comment.
- **Backups, the archive and the change feed** are exact, or fail: after a full disk, a step of the clock, a missing
  publication, a rewrite, two restores at once, or `regionfast recover`. After that command, constraints and sequences
  are checked against the rows that are left.

### Fixed since 6d63ac8e

- **Lost rows.** A function's inserts are no longer lost when a STABLE function beside it reads over 32 MB. An old disk
  beside two hidden stand-ins loses no commit. Of two processes on copies of one folder, one exits. Half a snapshot
  brings no rows back, and takes no room after a crash. The change feed sends all that follows the publishing of a table.
- **Transactions.** No statement commits after a function or a WITH query in it has failed halfway. `FOR UPDATE` waits
  for `FOR SHARE`. Ids that are drawn under a row's lock commit in order, and `clock_timestamp()` rises with a running
  balance. Transfers that keep their rows in one order, and then draw an id, seldom deadlock.
- **Wrong answers in SQL.** Views, indexes, `CHECK`s, defaults and bodies with BEGIN ATOMIC keep their meaning through
  renames, new columns and changes of type. Also: whole rows in a view that is written, a row that a WITH query has just
  written, overloads in aggregates and indexes, defaults of domains, generated columns, `SET CONSTRAINTS`, `USING`, `IN`
  lists, ties in windows, `to_char` and `to_date`. Under `COLLATE "C"` and `LC_CTYPE 'C'`, only ASCII has cases.
  Otherwise `[[:print:]]`, `[[:punct:]]`, `\s` and `[\W]` know the characters beyond it.
- **`regionfast recover`** keeps the rows of a survivor that missed a split or a merge, even if it had begun to catch up
  or was restarted. It no longer leaves ranges unavailable after a merge or a snapshot that was under way.
- **Waits.** Replicas catch up after a snapshot, and on full or slow disks. Idle ranges finish their moves. Gateways go
  round more kinds of broken link. Queues on hot rows refuse fewer transactions, and count outages against their time. A
  decommission no longer hands most of the cluster's time to one node, nor leaves the removed node's rows locked.
  No large commit waits for minutes on an idle node, and no lease goes to and fro while its home is down.
  A transaction's 20 s in the queues for hot rows no longer begin again when their executor stops.
- **Crashes.** A node's limits on memory hold all at once, and for thousands of sessions. It finds its systemd unit's
  limit. Its cache of regular expressions is bounded in bytes.
- **Security.** A read of the past needs the rights of that time too. Each role has a share of the audit log,
  and none can fill a node's memory by changing the catalog. A renewed key keeps its owner, mode and link.
- **Backups and dumps.** `--at latest` does not pass over a damaged backup, and a store that never answers is an error.
  `txid_current()` goes on rising after a restore. A dump keeps bodies with BEGIN ATOMIC, and the position of a serial
  that became an identity. It loads with `AT TIME ZONE` in a default, and with a table of no columns.

### Fixed since 415a7ea9

- **Lost and returning rows.** A committed addition to a row is no longer lost if another transaction locks that row at a
  leaseholder that is cut off. A snapshot that arrives just as its range splits off cannot cost that replica its rows. A
  deleted row does not come back on a follower that applies old entries during a snapshot, or while it collects old versions.
- **Transactions.** An UPDATE that changes nothing is serializable even if it tests a column that was added with a default.
  So is the error of an addition under several CHECKs, or one that is not valid, if the transaction goes on. In the extended
  protocol, `COPY FROM STDIN` commits at the Sync after its data, and no longer at the one before. A cancellation or timeout
  that comes just after the commit of an `UPDATE ... RETURNING` no longer gives `40003`.
- **Locks.** `LOCK TABLE`, from SHARE mode up, keeps out all of the table's writers, and not only those that draw a serial.
  A lock that was lost does not come back, by a failed lease transfer or by a late copy of its request, so `LOCK TABLE` and
  `FOR SHARE` notice the loss.
- **Indexes and constraints.** A `TRUNCATE` during `CREATE INDEX` leaves no entries for rows that are gone. Rows that others
  write while a migration adds an index or a CHECK now heed the collation "C", the labels, types and schemas that it has
  renamed, and the row types, views and functions that it has changed. `ADD UNIQUE ... DEFERRABLE` no longer misses duplicates
  that reach an empty table while it runs. `CREATE INDEX` no longer takes an unfinished index for its own if that has another
  `INCLUDE` list or belongs to a constraint.
- **Backups, dumps and slots.** A moment is no longer restored with an empty index, if that was built and dropped during a
  backup that stalled. A dump keeps views with `ROW(t.*)` or `schema.table.column` after their table has changed, and those
  with a table and a WITH query of one name. A node that stalls while it creates a slot no longer moves it on under a
  consumer at another node.
- **Routines and triggers.** A volatile function sees its statement's writes also if a STABLE one calls it. An `EXCEPTION`
  block catches a duplicate key also if a trigger or a function of the statement reads the table, and no longer catches the
  error of converting what its `RETURN` gives. A parameter no longer hides a table of its name. A trigger for `UPDATE OF` a
  generated column fires when a BEFORE trigger may have changed it. `pg_trigger_depth()` counts a foreign key's action.
- **Other answers in SQL.** In a regular expression, `\m` no longer matches at the end of a word, nor `\M` at its start.
  [Rare forms](bugs/new-rare-forms-differ.md) give PostgreSQL's results: a volatile offset of a window frame, stray
  parts of pictures, the collation of a part of a `ROW`, an `ARRAY` or the catalog, and letters with odd cases. `ANALYZE`
  refuses a column that does not exist.
- **Security.** A write that names `tableoid` needs SELECT, and an UPDATE needs EXECUTE on the functions that a generated
  column, an index or a domain applies to what it assigns. A foreign key's action needs the privileges of the owner of the
  table that it changes, and a lock through a view those of the view's owner.
- **Crashes.** No role can kill a node with a deep expression in `pg_get_expr`. An UPDATE that sets dozens of nested parts of
  one `jsonb` or array no longer plans for ever. No list of stars, rows or subscripts fills a node's memory, nor does
  `json_to_record` or `normalize`. A long search with a regular expression is counted against it.
- **Waits.** A starved node no longer aborts its own large commit again and again. A read or a lock of very many keys goes on
  at once after a page of it has waited for over 4 s. A transaction that has queued at its gateway no longer gets up to 20 s
  more at the executor of hot rows.
- **Operations.** `regionfast init` founds no second cluster in a folder that was emptied since the last reboot, while the
  other nodes are down. `regionfast recover` leaves no range unavailable on old news of a lease. `regionfast node drain` can
  be repeated after it has failed. A flood of requests for `/metrics` no longer makes other scrapes fail. An idle range's
  lease that has come back to a busy node can move again after a minute.

### Upgrading from a1363c0, 858e19d, 6d63ac8e or 415a7ea9

From 415a7ea9, only the first item and the last list apply.

- The node protocol is 22, and the builds refuse each other. Stop all nodes, and then start the new build. Their
  folders, backups and archives are read as they are. New segments of the archive have format 2, which a1363c0 refuses.
  The disk format is 13. The first start marks a folder so, and **the first three of those builds then refuse it.** Take a
  backup with the old build first.
- **Sequences are slower.** `CACHE 1`, the default for `serial` and identity columns, now costs two trips in each
  statement that draws a value, for existing sequences too. Fifty clients made 166 inserts a second, against 588 with
  `ALTER SEQUENCE ... CACHE 100`, which gives the old speed and the old lack of order.
- A cluster of one or two nodes does not start while an address in its `--join` is silent.
- A user's certificate that names no use must be issued again.
- A node with less than about 11 GiB takes fewer sessions, and smaller transactions, than it used to try.
- A session's advisory lock takes a commit to get and one to release.
- **Retry `53000`.** A transaction that would wait over 20 s in a moving queue for a row now gets it, also with no fault.
- Bulk loads through several nodes at once, and scans on a node that has no memory left, can get `53200`.
- After `regionfast recover`, slots are lost, and backups and the archive need a new place. That happens once more at
  this upgrade if the cluster has ever been recovered.
- `init` fails while most of the machines in `--join` are switched off or cut off, or do not accept its node's certificate.
- Make again, with `CREATE OR REPLACE`, the routines with BEGIN ATOMIC or RETURN that a1363c0 made. It stored them as
  quoted ones, which do not follow their tables through a rename.

These are new since 6d63ac8e too:

- **A draw after a change or a lock is slower on hot rows.** An interactive transaction that adds to a row, and then
  draws under `CACHE 1`, now locks that row: ten clients on one row made 3 commits a second, against 28. It can get
  `40001` in a failover, and `53000` in a crowd. Insert first, or use `CACHE 100`.
- **`FOR SHARE` takes a lock,** as in PostgreSQL. A whole transaction that takes one, draws, and updates a hot row no
  longer commits in a group: 4 a second, against 154. `FOR KEY SHARE` or `CACHE 100` gives the old speed.
- **`LOCK TABLE`,** from SHARE mode up, makes a transaction take more than one trip. It can stop a hot account for about
  4 s, and fail the table's writers under way with `40001`.
- Taking text from a `json` string with `\u0000` or half of a surrogate pair fails, as in PostgreSQL. It gave U+FFFD.
  If an index or a generated column holds such text, drop that, mend the row, and make it again.
- In a picture of `to_timestamp`, `SSSS` takes four digits if another number follows at once, as in PostgreSQL, and `J`
  is then refused. Write `SSSSS`, or a separator.
- `REINDEX` an index on a power of `numeric` values, if one of them can be infinite or NaN.
- `REINDEX` an index that casts an enum to text, if you have renamed one of its labels. That renaming is now refused.
- `REINDEX` an index that applies `initcap`, or a regular expression with a class such as `\s`, `\w` or `[[:print:]]`, to
  text beyond ASCII. Some of those results were wrong, and have changed.
- Older builds did not record a column's `COLLATE "C"`, or a database's `LC_CTYPE 'C'`, so all letters still have cases
  there. Say it again with `ALTER COLUMN ... TYPE`, or make the domain or the database again. An older table whose
  indexes, `CHECK`s or other expressions write `COLLATE`, or that has any expression and a column of type `name`, goes on
  ignoring collations in all of its expressions, though its new partitions heed them. Drop those, and then make them
  again. The same goes for the body of an older IMMUTABLE function. `REINDEX` an index whose function calls one that is
  not IMMUTABLE and writes `COLLATE "C"`.
- Also refused with `0A000`, where the answer used to be wrong: a change that would give a name in a view or in a body
  with BEGIN ATOMIC another meaning, and a few rare forms in
  [the list of differences](../docs/differences.md#not-supported). `ALTER SEQUENCE` fails if its new limits leave out the sequence's value.
- A role gets `42501` for a read of the past through a right that it lacked then, or through a policy or a view that
  asks for the time or the catalog.
- A node whose `--memory` is most of its machine gives statements less: 2.9 GiB with 24 of 32, where they had 12. Under
  a control group's limit, the default and the limits are smaller. A node that is out of memory may end waiting
  sessions, and does so sooner under `ulimit`. Of `ulimit -v` it reckons with 1.2 GiB less.
- Over about 30 logins a second of one role to one node are, in the end, counted in the audit log and not listed. A role
  that changes its own password in a loop gets `53000`.
- If stand-ins are hidden under remounted disks while a third machine reboots, their ranges wait for those folders.
- A decommission from a small cluster may take 30 s longer while other nodes are down.
- A second cluster that was founded by mistake stops when the first is back.
- An empty `--at`, `--table`, `--encryption-key` or place is refused, and so is an empty variable for one of those flags.
  Remove a line such as `REGIONFAST_ENCRYPTION_KEY=` from a node's settings, or it will not start.
- A link to S3 must carry 140 KB a second for each worker.

These are new since 415a7ea9 too. The upgrade does not mend what the old bugs have stored.

- **`REINDEX`** an index whose table was truncated while it was being built. Do the same for one with an expression or a WHERE
  that was built while others wrote, if it depends on the collation "C", or if its transaction had first changed a type, a
  schema, or a table, view or function that it uses. If in doubt, `REINDEX` every index that was added to a table in use.
- **Drop and add again** a CHECK that was added in that way, and a `UNIQUE ... DEFERRABLE` that was added just as an empty
  table got its first rows. That fails if rows have slipped past it.
- `REINDEX` an index, or make a generated column again, if it ignores case in a regular expression on text with letters such as
  `ς`, `µ` or `ſ`, or uses another of the [rare forms](bugs/new-rare-forms-differ.md) whose results have changed. So
  too if it calls a function that has an `EXCEPTION` block around a `RETURN` whose value may not fit.
- A regular expression in which `\m` or `\M` need not touch a word, such as `[a-z]*\M`, fails with `0A000`. If a `CHECK` or an
  index has one, so do writes to its table. Write `\y` there before you upgrade, which gives the same results as before.
- In a function in SQL, a bare name that both a parameter and a table of the query have now means the table's row, as in
  PostgreSQL. Write `$1` before you upgrade, if you meant the parameter.
- A view, a CHECK or a policy may have about 750 operators inside each other. Rewrite a deeper one before you upgrade, or it
  may not be dumped correctly.
- **`LOCK TABLE`** now makes all of the table's writers wait, and those under way get `40001`. So does a locker that has lost
  its lock, at its commit.
- A volatile function that a STABLE one calls, while that is reading a table which their statement has written, fails with
  `0A000`. Declare a function STABLE if it only reads.
- A role that relied on one of the missing checks of privileges gets `42501`, until it or the owner is granted the privilege.
- Some malformed dates and times that PostgreSQL refuses, such as `Fri 2020-01-03` or `2020-01-03T`, are now refused.
- A backup fails if an index that was being built at its start is given up before its end.
- `/metrics` is always in Prometheus's text format.

### Added before that, for operators

- [A change feed](../docs/change-feed.md), as PostgreSQL's logical replication.
- [Point-in-time recovery](../docs/recovery.md): an archive, `restore --at`, one table at a time, and reads of the past.
  Incremental backups read only what has changed.
- [Encryption at rest](../docs/encryption.md), for data folders, backups and the archive.
- [An audit log](../docs/audit-log.md).
- [Defaults and limits for roles](../docs/diagnosis.md), `pg_locks`, `pg_blocking_pids` and `pg_stat_statements`.
- Backups have format 8, which older builds refuse. Those of formats 6 and 7 can still be restored.
- A node with `--certs` that serves other machines waits for `regionfast init`, even without `--join`.
- `status`, the console and error `57P03` name the regions and tables that an outage is about.
