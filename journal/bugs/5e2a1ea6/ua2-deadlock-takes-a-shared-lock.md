# UA2. A deadlock takes a shared lock away, and nobody is told

Status: partly fixed. An independent test of the late fixes of statements and locks found it, on one node with no fault. 5e2a1ea6 has it too.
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

**What is fixed.** Since the fix of TX2, a holder of `FOR KEY SHARE` whose key has changed gets an error. A lock that is lost while its row stays unchanged is still not reported.

**Options** (read, and none built).

- To let a sharer in the cycle veto the remedy would give `40P01`. But a probe does not say which lock is awaited, so a sharer of some other row would fail in a deadlock among additions, which PostgreSQL does not have.
- To check every shared lock at the commit needs a new answer from the leaseholder, and fails sharers after every failover.
- Failing only the sharer in the cycle is not enough, as `revokeSharers` takes the locks of all the row's sharers.

**Test.** `TestADeadlockTakesNoSharedLockAwayInSilence` in `server/node` is expected to fail.
