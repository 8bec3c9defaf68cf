# MN9. Any role's idle transaction kept a dropped table's space

Status: fixed. Found by an independent test of the manual.

**How it showed.** A role with no privileges had a transaction open for two minutes. Five minutes after a DROP, the node still had all 152 MiB of the table.

**Cause.** A dropped table was kept for every hold on history, also for that of a node's long transactions.

**Fix.** That hold no longer counts. It was of no use: a transaction from before a DROP, a TRUNCATE, a REINDEX or a rewrite gets `40001`
when it next reads the table. That was tried on a real node for nine such statements, with and without the hold.
Backups, archives and slots still keep a dropped table, and the manual now says so where it tells how to make room.

**Test.** `TestOnlyAHoldThatCanReadADroppedTableKeepsIt` in `kv/retention` fails without the fix.

**Cost.** None. A long transaction still keeps deleted rows, for up to `snapshot_retention`.
