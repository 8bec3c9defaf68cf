# TP4. A writer's own LOCK TABLE lets another locker fail it

Status: fixed. An independent test of the fixes of locks, sequences and queries found it. 5e2a1ea6 has it too.

**Promise.** `LOCK TABLE` waits for the writers under way, as in PostgreSQL.

**Steps.** A updates a row. B asks for the table in SHARE ROW EXCLUSIVE mode, and waits. A asks for the same. B gets the lock, and A gets `40001` at its commit.
Both commit in PostgreSQL. Nor does a locker wait for a writer whose `LOCK TABLE ... NOWAIT` has failed inside a savepoint.

**Cause** (read). `lockTables` forgets the transaction's uses of the table before it has the lock, and never restores them.

**Fix.** The uses stay. In the deadlock that follows, B gives back what its statement has locked, waits for the users with nothing in hand, and starts again.
Two writers that both lock their table now get a `40P01`, as in PostgreSQL, and not a `40001`.

**Cost.** A waits for about a second. Writers that had queued behind B can get in meanwhile, and A then waits for them too, as it would have without B.
B keeps a lock on the table from an earlier statement, so then the deadlock stands even if the modes would suit each other in PostgreSQL.

**Test.** `TestAWriterLocksItsTableAheadOfALockerThatWaitsForIt`, `TestALockerWaitsForAWriterWhoseOwnLockTableHasFailed` and `TestRealDeadlocksThroughLockTableAreFound` in `server/node`.
