# LC1. A whole transaction waits twice its `lock_timeout` behind `LOCK TABLE`

**Status:** fixed. 94960018 has it.

**Who found it.** An independent test of the fixes for hot rows.

**How it showed.** With a `lock_timeout` of 2 s, a lone UPDATE of a locked table got `55P03` after 4 s. Behind a row's lock, or in an interactive transaction, it took 2 s.

**Cause.** The first run is provisional, and may have come to the lock by a wrong guess. So its timeout is not taken for genuine, and the second run had a fresh one.

**Fix.** The session remembers the holder behind which a run has timed out. If the next run comes to the same holder, for whichever lock, it times out at once (`sql/session/runner_lock_timeout.go`).
To believe the first run would have given `55P03` to a transaction that never needs the lock. A shorter timeout for the whole second run could have failed the wrong statement.

**Cost.** The second run must hear who the holder is, which takes a trip and up to 0.4 s. A transaction with savepoints that times out at the executor of hot rows still waits again at its gateway.

**Test.** `TestAWholeTransactionWaitsForATablesLockOnlyOnce`.
