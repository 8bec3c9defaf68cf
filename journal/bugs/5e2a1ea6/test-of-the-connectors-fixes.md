# A test of the fixes of subscriptions, the feed and backups

An independent test ran 6cf3f7e3 with PostgreSQL 15, on three cores. It found [TO1](to1-copy-replaces-a-row-during-undoing.md),
[TO2](to2-report-fails-during-undoing.md) and [TO3](to3-feed-resends-given-up-parts.md).

## What held

- **The undoing, on one node.** Of 25 scripts that were compared with PostgreSQL, five showed TO1 or TO2, and a new foreign key got `55006`. The others agreed.
  Twenty-four clients on a hot row, with foreign keys and routines that lead to the withheld table, saw no part and lost nothing, across a kill during the undoing.
  PostgreSQL subscribers from before and from during the undoing ended equal.
- **The release, on five regions with no fault.** None of 7,807 reads was stale or partial. Fourteen transactions that spanned it were consistent, or got `40001`.
- **The order of statements.** Of 35 kinds of transaction, each sent in three ways, 32 gave PostgreSQL's feed. The rest were one statement each.
- **REINDEX and REFRESH, on three nodes with kills.** Two runs with 14,038 payments lost none, and the subscriber was equal and got them in order.
  Two backups beside refreshes and four moments of the archive restored rightly. Three of those were inside a REINDEX, whose copy then went away.
- A dropped database's slots go, also with FORCE beside a stream. A restore after a load keeps splits and homes. The earlier scripts of TK5, TK11, F4 and LD10 pass.

KB26 was not run, and the script of KB14 was stopped for lack of time.

## Leads

- A REINDEX fails a running backup, as on 5e2a1ea6. It is the rest of KB63. While they follow each other, a new archive gets no first backup.
- The statements of a routine that `CREATE TABLE AS` calls still reach the feed by key, so a child can come before its parent.
- After a load, an index and a rewrite, the source seemed to have lost a split and a home that its restore had. That was seen once.
- A slot's snapshot from during the undoing cannot read the table (`40001`, then `72000`). PostgreSQL tries again, and Debezium was not tried.
- The undoing was not tried on several nodes, nor beside a second subscription to the same table.
