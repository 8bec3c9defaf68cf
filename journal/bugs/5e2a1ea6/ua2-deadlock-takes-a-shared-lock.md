# UA2. A deadlock takes a shared lock away, and nobody is told

Status: fixed. An independent test of the late fixes of statements and locks found it, on one node with no fault. 5e2a1ea6 has it too.
It is a way to [TX2](tx2-lost-key-lock-is-not-reported.md) that needs no fault.

**Promise.** `FOR SHARE` keeps out those that lock the row, and `FOR KEY SHARE` keeps out a change of a unique key. The manual says only that a lock can be lost if its leaseholder fails.

**Steps.** A table has two rows and a unique column.

1. A takes row 1 `FOR KEY SHARE`, and B takes row 2 `FOR UPDATE`.
2. B changes the unique column of row 1, and waits.
3. A takes row 2 `FOR SHARE`, and waits.
4. B's UPDATE goes ahead, and B commits. A then gets row 2, and commits too.

Both also commit if A holds row 1 `FOR SHARE`, and B takes it `FOR UPDATE` and leaves it unchanged. A's lock stays lost, so a third transaction gets that row with NOWAIT.
PostgreSQL gives one of the two `40P01`. Without step 3, B waits. The history is serializable, with A first.

**Cause.** `rpc.OvertakeFirst` and `rpc.OvertakeSharers` end a deadlock by taking shared locks away, also those that a client has asked for. `Txn.confirmLocks` notices only a row that has changed under `FOR SHARE`, is gone, or is still locked.

**Fix.** A deadlock is no longer ended by taking a shared lock away, so one of the two gets `40P01`. Every other loss of such a lock fails its
holder's commit. [The journal](../../retained-locks.md) has the rule, and the options.

**Test.** `TestADeadlockTakesNoSharedLockAway` in `server/node`.
