# L2. A poller that had waited for the writers' lock skipped their rows

Status: fixed. An independent test of transactions found it.

**How it showed.** Writers took a row `FOR SHARE` and inserted. A poller took it `FOR UPDATE`, as the manual advises, and then saw
id 2 without id 1. It had read something first, if only the index that led to the row.

**Cause.** A lock moved the snapshot only if its row had a newer version, and sharers leave none. Nor do writers that only lock the row.
An advisory lock that another transaction holds for the client, as for a READ ONLY one or for the session, never moved it.

**Fix.** Every lock is noted (`kv/txn/afterlock.go`). When a later statement reads, a snapshot from before the lock first moves to the
present. That does not depend on whether the lock was waited for, since the writer may end between the snapshot and the lock.
A transaction that has written needs no move, as its commit checks its reads. After 16 moves, or if its writes are undone, its commit
makes the check instead.

**Test.** `TestALockShowsWhatItsEarlierHoldersHaveCommitted` in `server/node`. All six forms fail without the fix.

**Cost.** A transaction that reads, locks and reads again before its first write makes one more trip, to check the earlier reads.
If one of those no longer holds it gets `40001`, even if it would never have written. That was already so for `LOCK TABLE`.
After `FOR SHARE` alone it keeps its snapshot instead, since additions pass a sharer. The first version failed it too, which
`TestForShareKeepsItsSnapshotIfItCannotMoveUp` caught.
