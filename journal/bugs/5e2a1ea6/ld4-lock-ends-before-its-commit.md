# LD4. An advisory lock ended just before its transaction committed

Status: fixed. An independent test of earlier testers' leads found it.

**How it showed.** A transaction exported its snapshot, took `pg_advisory_xact_lock` and inserted rows. The next holder committed a higher id first, so a poller missed them all.

**Cause.** A lock would move a snapshot that must stay, so a second transaction holds it. That one was committed first, to check that it still had the lock.

**Fix.** If the client's transaction has anything to commit, the holder's commit leaves a token in the lock's place. Others [give way to that](kb20-two-holders-of-a-lock.md),
and the client's commit checks it. To commit the holder last would have kept the order too, but nothing would then have noticed a lock that was lost.

**Same mistake.** `LOCK TABLE` after an export, a write before `SET TRANSACTION READ ONLY`, one after a read-only savepoint, and a NOTIFY in a read-only transaction. All take the same path.

**Test.** `TestALockLastsUntilItsTransactionHasCommitted` and `TestATransactionWhoseLockIsTakenAsItCommitsFails` in `sql`. Both fail without the fix.

**Cost.** Such a commit takes one more trip, and so does `LOCK TABLE` for each table.
