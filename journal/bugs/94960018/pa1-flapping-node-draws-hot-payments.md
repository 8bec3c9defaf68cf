# PA1: a flapping node drew all payments on hot rows

**Who found it.** An independent test of losses at the system's limits.

**How it showed.** A node with no clients was cut off for 1.5 s of every 2 s. Payments between other regions got `40003`, and some waited over 30 s.

**Cause.** A node measured its reach over live peers only, so one that had just been cut off claimed the shortest, and became the executor. The probation that keeps leases away did not apply to executors.

**Fix.** A silent peer counts at its last round trip. A node that keeps losing most of its peers publishes a reach that loses to every other. [The design](../../busy-accounts.md) has the reasons.

**Cost.** While a region is down, the executor is still chosen as if it were up, which may not be the quickest choice.

**Tests.** `TestAFlappingNodeDoesNotBecomeTheExecutor` and `TestAFlappingExecutorIsPassedOverUntilItIsSteady`.
