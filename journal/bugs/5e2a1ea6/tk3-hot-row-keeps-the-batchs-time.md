# TK3. On a hot row, the transactions of a pipeline share one `now()`

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. 5e2a1ea6 has it too, and
[the fix of J2](j2-a-batch-was-one-moment.md) misses it.

**Promise.** Each transaction of a group has its own `now()`, which is its start, as in PostgreSQL.

**How it shows.** Six clients keep calling a function that locks and updates one account, and captures a hold if `expires > now()`.
Another sends two transaction blocks before one Sync. The first sleeps for 3 s, and the second calls the function for a hold that lasts 1 s.
That is captured, in 6 tries of 6. Five such calls in one pipeline all return the same `now()`. With `group_commit = off` both are right.

**Cause.** It was read in the code. `runOneShot` ships a contended statement before any of its steps has run. So `beginTransactionTime`
has not read the clock when `Session.pack` takes `StatementTime`.

**Fix.** A transaction takes its time before it is decided where it runs.

**Test.** `TestAShippedTransactionOfAPipelineHasItsOwnTime` fails without the fix.

**Cost.** None. The clock is still read once.
