# TP4. A writer's own LOCK TABLE lets another locker fail it

Status: open. An independent test of the fixes of locks, sequences and queries found it. 5e2a1ea6 has it too.

**Promise.** `LOCK TABLE` waits for the writers under way, as in PostgreSQL.

**Steps.** A updates a row. B asks for the table in SHARE ROW EXCLUSIVE mode, and waits. A asks for the same. B gets the lock, and A gets `40001` at its commit.
Both commit in PostgreSQL. Nor does a locker wait for a writer whose `LOCK TABLE ... NOWAIT` has failed inside a savepoint.

**Cause** (read). `lockTables` forgets the transaction's uses of the table before it has the lock, and never restores them.

**Test.** `TestAWriterLocksItsTableAheadOfALockerThatWaitsForIt` in `server/node` is expected to fail. It does not cover the failed `NOWAIT`.
