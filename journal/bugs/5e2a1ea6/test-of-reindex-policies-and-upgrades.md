# A test of the fixes of REINDEX, policies and upgrades

It ran on real nodes at 6686b743. It found [TM1](tm1-upgrade-misses-an-aggregate.md), [TM2](tm2-read-committed-report-fails.md), [TM3](tm3-reindex-fails-a-load.md),
[TM4](tm4-kept-row-through-an-expression.md), [TM5](tm5-copy-beside-an-empty-partition.md) and [TM6](tm6-ordinary-roles-insert-on-a-new-node.md).

## What held

- **Faults.** Five regions had 20 kills, stops, pauses and cuts in 270 s, beside transfers, REINDEX, undone migrations and reports. The 2,214 stored transfers
  agreed with the clients' answers, the balances and the indexes. All 1,254 answers to reports were right, and no report got `40001`. No copy of an index stayed.
  No deleted member saw a row, in 189 tries.
- **KB46.** Of 55 statements and migrations in the middle of a REINDEX SCHEMA, all but two large loads ended as they do without it.
- **Z3.** The table opened at once after a ROLLBACK, and 2 s after a kill. The next migration's own checks saw the rows that came then.
- **KB27.** No sum was wrong when the snapshot moved in the middle of a scan, though 226 of 249 such statements got `40001`.
- **KB28.** Four forms of REVOKE each waited under 6 s behind three holders.
- **TJ2.** A queue and a numbering by `max(id) + 1` had no error from five regions.
- **TL1.** Folders, backups and archives of 5e2a1ea6, 85308f66 and a1363c0 opened, and so did encrypted ones of the first two.
- **TL2.** A view and a policy kept to their table when it swapped names with another while they were broken.
- **TK4, TK7 and TK8** held in 13 forms of a key, in a binary COPY out and in, and in a pipeline with a sleep.

TK3, TK9 and TK12 got little more than their first cases again. TK1 was not tried.

## Leads

- Under READ COMMITTED, a deleted member still saw its rows after `pg_export_snapshot()`, after `RESET transaction_isolation`, and after a change of
  `default_transaction_isolation` inside the transaction. PostgreSQL 15 showed none. Each was seen once.
- Under READ COMMITTED, a report on a table with a policy got `40001` after a new index on another table that it had read. It also did after any
  CREATE TABLE, if it had counted `pg_class`. Each was seen once, and 5e2a1ea6 answered. They may be more cases of TM2.
- `isUnchangedSince` looks at today's routines. One that is replaced after the upgrade may make nodes disagree on whether an index is stale. That was only read.
- No backup, feed or upgrade was tried in the middle of a REINDEX.
