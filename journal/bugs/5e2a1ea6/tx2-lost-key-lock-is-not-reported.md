# TX2. A holder of FOR KEY SHARE is not told that its row's key has changed

Status: fixed. An independent test of the core found it at 4dd745a3. 5e2a1ea6 has it too. It is the rest of [TX1](tx1-lost-shared-lock-is-not-reported.md).

The manual says that `FOR KEY SHARE` keeps out a DELETE and a change of a unique key, and that the holder of a lost lock gets `40001` if another transaction changes the row (D35, D126).

1. Start three nodes. Make `jobs (id int PRIMARY KEY, owner text UNIQUE)` with one row, and give its lease a home at the third.
2. Through the first, A sends `BEGIN` and `SELECT owner FROM jobs WHERE id = 1 FOR KEY SHARE`.
3. Kill the third node. Through the second, B changes that row's `owner`. Or it deletes the row, and inserts another with the same id.
4. A's `COMMIT` succeeds.

Without the kill B waits. A holder that also writes gets `40001`. The history is serializable, with A first.

**Cause.** `Txn.confirmLocks` asked of such a row only whether it exists. A lock that was lost, taken by another and released leaves no trace.

**Fix.** The leaseholder says whether the key's lock has been kept. If it has not, the commit takes the row `FOR SHARE`, and any change of it counts, as in TX1. The steps above passed in 4 of 4 runs.

**Tests.** The cases of keys in the two tests of TX1.

**Cost.** After such a loss the commit takes two more trips, and also gets `40001` for a change that the lock would have allowed, even one that has yet to commit.

**Later.** [One rule](../../retained-locks.md) has replaced this fix and its tests: the commit asks whether the lock itself is still there.
