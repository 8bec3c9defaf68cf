# TS4. A holder that writes nothing is not told that its locked row has changed

Status: fixed. An independent test of the core found it at fc9ab64e. 5e2a1ea6 has it too.

The manual says that if a row's lock is lost and another transaction changes the row, the holder gets `40001`.

1. Start three nodes, and give a table's lease a home at the third.
2. Through the first, A sends `BEGIN` and `SELECT owner FROM jobs WHERE id = 1 FOR UPDATE`.
3. Kill the third node. Through the second, B updates that row and commits.
4. A repeats its `SELECT ... FOR UPDATE`, and gets the old row. Its `COMMIT` succeeds.

Without the kill, B waits. The history is still serializable, with A first. But a client that guards outside work with a row's lock
is told that it held the lock throughout. The holder of a transaction's advisory lock does get `40001`, even if it writes nothing.

The cause is that `Txn.commitWithoutWrites` only checks that all answers held at one timestamp, which may be that of the lock's grant.

## The fix

Such a commit now asks for its exclusive locks again (`Txn.confirmLocks`), and gets `40001` if another transaction has one, or has changed its row.
That costs one trip, only in a transaction that is sent in pieces, locks rows and writes nothing. The repeated `SELECT` still gives the old row.
Rows that are held `FOR SHARE` are not checked. The test is `TestAHolderThatWritesNothingIsToldThatItsRowHasChanged`.

It runs in the simulator, below SQL. A first test stopped a whole node gracefully, but locks survive a lease transfer, so B's update went on waiting.
