# LC1. A whole transaction waits twice its `lock_timeout` behind `LOCK TABLE`

**Status:** open. 94960018 has it too.

**Who found it.** An independent test of the fixes for hot rows.

**How it shows.** With a `lock_timeout` of 2 s, a lone UPDATE of a locked table gets `55P03` after 4 s. Behind a row's lock, or in an interactive transaction, it takes 2 s.

**Cause,** which was only read. The first run is provisional, so its timeout is not taken for genuine. The second run then has a fresh one. [One deadline for all of a transaction's waits](../../busy-accounts.md) would end that.

**Test.** `TestAWholeTransactionWaitsForATablesLockOnlyOnce` is expected to fail.
