# TX1. A sharer that writes nothing is not told that its locked row has changed

Status: open. An independent test of the core found it at 7500bf99. 5e2a1ea6 has it too. It is the rest of [TS4](ts4-lost-row-lock-is-not-reported.md).

The manual says that if a row's lock is lost and another transaction changes the row, the holder gets `40001` (D35).

1. Start three nodes, and give a table's lease a home at the third.
2. Through the first, A sends `BEGIN` and `SELECT owner FROM jobs WHERE id = 1 FOR SHARE`.
3. Kill the third node. Through the second, B updates that row and commits.
4. A's `COMMIT` succeeds.

`FOR KEY SHARE` and a DELETE do the same. Without the kill B waits, and so it does after a SIGTERM. The history is serializable, with A first.
But a client that keeps a row still while it does outside work is told that it succeeded. In 24 other forms, with an exclusive lock, a table's lock or a write, the holder got `40001` or kept its lock.

The cause is that `Txn.confirmLocks` asks again only for entries with `LockedAt`, and passes over those that are `Shared`.
