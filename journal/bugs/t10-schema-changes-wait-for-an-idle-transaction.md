# T10. TRUNCATE and CREATE UNIQUE INDEX waited for an idle transaction

Status: fixed.

**How it showed.** Beside one idle transaction with a locked row, TRUNCATE waited for as long as that lasted, with all
other schema changes behind it. So did a migration that updates its table. A unique index failed after a minute.

**Cause.** They queued for row locks like any other writer.

**Fix.** After 1.5 s a schema change takes such locks away: in the tables that it has altered or truncated, and in the
index that it builds. No answer rests on a lock, so the holder gets `40001` at its commit if the row has been written.

**Test.** `TestASchemaChangeTakesRowLocksFromAnIdleTransaction` and `TestAUniqueIndexIsBuiltPastAnIdleWriter` in
`server/node`.

**Cost.** The holder fails, where PostgreSQL would have the schema change wait. Protocol: an urgent `Overtake`.
