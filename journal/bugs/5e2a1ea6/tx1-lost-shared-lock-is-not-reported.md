# TX1. A sharer that writes nothing is not told that its locked row has changed

Status: fixed. An independent test of the core found it at 7500bf99. 5e2a1ea6 has it too. It is the rest of [TS4](ts4-lost-row-lock-is-not-reported.md).

The manual says that if a row's lock is lost and another transaction changes the row, the holder gets `40001` (D35).

1. Start three nodes, and give a table's lease a home at the third.
2. Through the first, A sends `BEGIN` and `SELECT owner FROM jobs WHERE id = 1 FOR SHARE`.
3. Kill the third node. Through the second, B updates that row and commits.
4. A's `COMMIT` succeeds.

`FOR KEY SHARE` and a DELETE do the same. Without the kill B waits, and so it does after a SIGTERM. The history is serializable, with A first.
But a client that keeps a row still while it does outside work is told that it succeeded. In 24 other forms, with an exclusive lock, a table's lock or a write, the holder got `40001` or kept its lock.

**Cause.** `Txn.confirmLocks` asked again only for entries with `LockedAt`, and passed over those that are `Shared`.

**A first fix** [asks for those too](ts4-lost-row-lock-is-not-reported.md#shared-locks). A second reader ran the steps above on it, and A still committed in 2 of 4 runs.
It never did in 6 runs with a second before its `COMMIT`. B is acknowledged before the leaseholder knows its outcome, and a share that does not wait is granted meanwhile, with the row as it was.

**Fix** (`outwaitLastChanges` in `kv/txn/confirm.go`). The commit asks once more, and waits for the changes that were ahead of its lock. The steps then passed in 8 of 8 runs.

**Tests.** `TestAHolderThatWritesNothingIsToldThatItsRowHasChanged` and `TestASharerIsToldOfAChangeThatHasOnlyJustCommitted` in `sim`. Both cases of the second fail with only the first fix.

**Cost.** The commit of a transaction that holds rows `FOR SHARE` and writes nothing takes two trips.

**Later.** [One rule](../../retained-locks.md) has replaced this fix and its tests: the commit asks whether the lock itself is still there.
