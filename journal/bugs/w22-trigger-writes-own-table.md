# W22. A BEFORE trigger could not write its own table

Status: fixed.

**How it showed.** A soft delete, and a trigger that keeps one default card, failed with `0A000`.

**Cause.** A statement works out index entries from the rows that it has read. If a trigger changed one of those
meanwhile, the entries would be wrong, so every such write was refused.

**Fix.** `exec/twice.go` has PostgreSQL's rule. A statement fails with `27000` if a trigger was the first to change its
row, and ON CONFLICT DO UPDATE with `21000` if it meets such a row. The transaction's undo log says what triggers have
written, so a write that an `EXCEPTION` block has rolled back does not count. Three cases needed more:

- The statement may give one row a key that a trigger has freed. It would then have skipped the row that had that key,
  as one that it had already changed. Such keys are now noted.
- An update by primary key reads each batch as it locks it, so a later batch would see the triggers' writes. Those rows
  are read again, with the writes hidden.
- ON CONFLICT trusted the statement's own list of writes, which a trigger may have outdated. It now asks the transaction
  about those that have been handed over.

**Still refused,** with `0A000`:

- a statement that writes the table twice, through WITH, since the other write may commute and so never read its row;
- a foreign key's action for several parents, which is one statement here and several in PostgreSQL;
- a subquery that reads the table after the trigger's write, and a scan after a write by a trigger for each statement;
- a function that is no trigger, as in `SET v = wipe(id)`.

**Test.** `sqltest/testdata/trigger_writes_own_table.sql`, also on a node. Its first recording differed, because
PostgreSQL comes last to a row that has been updated, and we go by key. That order decides who changes a row first. With
index scans in PostgreSQL, the answers are the same.

**Cost.** A few tests of a flag for each written row.
