# K4, T8. A deadlock through advisory locks was never found

Status: fixed.

**How it showed.** Two sessions, or two READ ONLY transactions, took two advisory locks in opposite orders and waited
for ever.

**Cause.** Each such lock is held by a transaction of its own, which waits for nothing. So the graph of waits had no
cycle.

**Fix.** A probe that reaches an idle transaction goes on through the transaction in which the same session waits. If
the idle one is the youngest of the cycle, it starts the probe, and its session's wait ends with `40P01`.

**Test.** `TestADeadlockThroughAnyKindOfAdvisoryLockIsFound` in `server/node`.

**Cost.** None.
