# A transaction that only commented on a table took its rows' locks away

Status: fixed.

**How it showed.** `BEGIN; COMMENT ON TABLE t ...; UPDATE t ...` took a row's lock from an idle transaction after 1.5 s,
and that one then got `40001`. In PostgreSQL the UPDATE waits.

**Cause.** [T10's fix](t10-schema-changes-wait-for-an-idle-transaction.md) lets a migration do so in the tables that it
has altered, and any change of a table's definition counted.

**Fix.** Comments do not count. A migration that really alters the table still takes the locks, as T10 requires.

**Test.** `TestATransactionThatOnlyCommentsOnATableWaitsForItsRows` in `server/node`.

**Cost.** Other schema changes wait for such a transaction while it waits, as they do for any that updates a table which
it has not altered.
