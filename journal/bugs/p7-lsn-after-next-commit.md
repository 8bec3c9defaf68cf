# P7. After a short loss of the network, an LSN named a moment after the session's next commit

Status: fixed.

**How it showed.** A read as of `pg_current_wal_lsn()` showed a change that the same session had made 0.2 s later.

**Cause.** The function returned the clock's upper bound, which can be over a second ahead, and did not wait until that
was past.

**Fix.** It waits, as a commit does. So does `SET regionfast.as_of`, whose moment could take in a later commit.
The other readers of the present either read at that timestamp, which keeps later
writes above it, or need only an upper bound.

**Test.** `TestAnLSNIsBeforeTheSessionsNextCommit` in `sql`.

**Cost.** Each call of `pg_current_wal_lsn()` takes as long as the clock is uncertain: about a round trip to a majority
of regions.
