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
The test is `TestAHolderThatWritesNothingIsToldThatItsRowHasChanged`.

It runs in the simulator, below SQL. A first test stopped a whole node gracefully, but locks survive a lease transfer, so B's update went on waiting.

## Shared locks

That fix left out `FOR SHARE` and `FOR KEY SHARE`, as a later independent test of the core saw too (TX1). The same request now asks for those again too. A shared row must have no version since its grant.
Five of the test's eleven cases of sharing fail without that. It also tells a sharer whose lock was taken away to end a deadlock, which needs no fault. Such a transaction used to commit although its row had changed.

The commit of a transaction that only shares rows now takes one trip, or [two](tx1-lost-shared-lock-is-not-reported.md) under `FOR SHARE`. A shared key's row may change, so the first version could not tell an allowed UPDATE from one that changed a unique key while the lock was lost.
The leaseholder now says whether that lock has been kept, when it is asked whether the lock's key exists. If it has not, any change of the row counts.

On three nodes under load, the first version gave `40001` to 7 of some 3,500 sharers with `NOWAIT` or `SKIP LOCKED`, with no fault. Those are granted while an addition is committing, so their rows did change under the lock.
To hold the grant back until the row is quiet would starve them: `FOR UPDATE NOWAIT` [did that](new-nowait-waits-beside-adders.md), and waited for up to 5.7 s beside 30 adders. So they now ask a second time, and wait for the commits that were ahead of their lock.
`TestARowStaysAsASharerThatDoesNotWaitHasSeenIt` in `server/node` is for that.

## A needless error that the fixes brought

The new request met the barrier of any schema change of the table. So a holder that wrote nothing got `40001` after another's CREATE INDEX or ADD COLUMN, where 5e2a1ea6 commits.
It now accepts a change that leaves its tables' rows under their keys (`sql/catalog/keysofrows.go`). After a DROP or a move to new keys its locks say nothing, so it still fails.
`TestAHolderThatWritesNothingOutlastsAChangeThatLeavesItsRow` in `server/node` fails without that.
A small TRUNCATE deletes rows without the locks of their keys, so a row whose key is shared must still be there, even if that lock has been kept.
If the key is then inserted again, [its sharer commits](new-truncate-passes-a-shared-key.md), ordered before the TRUNCATE. To count a barrier as a lost lock did not help, since such a TRUNCATE sets none.

**Later.** [One rule](../../retained-locks.md) has replaced this fix and its tests: the commit asks whether the lock itself is still there.
