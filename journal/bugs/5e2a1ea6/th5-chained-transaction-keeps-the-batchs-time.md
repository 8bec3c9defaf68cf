# TH5. In a pipeline, `COMMIT AND CHAIN` keeps the last transaction's `now()`

Status: fixed. Found by an independent test of the fixes of forks, keys and rows. [The fix of J2](j2-a-batch-was-one-moment.md) misses it.

**How it shows.** A pipeline stores `now()`, sleeps for a second, sends `COMMIT AND CHAIN`, and stores `now()` again. The two are equal, in
3 runs of 3. They are a second apart in PostgreSQL 15, and here with COMMIT and BEGIN. 5e2a1ea6 has the bug too.

**Cause.** It was read in the code. `beginTransactionTime` in `sql/clock.go` reads the clock only for a message that finds no transaction open.

**Test.** `TestAChainedTransactionOfAPipelineHasItsOwnTime` in `sql/pgwire` fails without the fix.

**Fix.** AND CHAIN reads the wall clock for its message.

**Cost.** None.
