# K3, T6. Two sessions held one advisory lock

Status: fixed.

**How it showed.** A session held `pg_advisory_lock`. Its leaseholder died, or its own node paused for two seconds, and
another session got the lock. The first went on unaware, and its unlock said true.

**Cause.** The lock was only in a leaseholder's memory, and nothing checked a session's lock again.

**Fix.** A session's lock has a fencing token in a row (`sql/tokens.go`). Whoever gets the lock, for a session or a
transaction, replaces or deletes the token before its statement returns. The holder reads its tokens before each batch
and at its unlock, and locks them in each commit that writes. If one is gone, nothing commits and the connection ends
with `57P01`, as when PostgreSQL ends a session. A transaction's lock locks the token's row, so it cannot commit after a
session has taken that lock either. A lock that was dropped and that nobody has taken is still good.

**Test.** `TestASessionWhoseAdvisoryLockWasTakenIsEnded`, `TestNothingCommitsOnceItsSessionsAdvisoryLockWasTaken` and
`TestATransactionWhoseAdvisoryLockASessionTookCannotCommit` in `sql`.

**Cost.** `pg_advisory_lock` takes one more commit, and its unlock a trip and a commit. While a session holds such a
lock, each batch takes one more read, and each commit that writes one more trip. `pg_advisory_xact_lock` takes one more
trip, which is local if the transaction speculates. The tokens are a new kind of key, which older binaries ignore.
