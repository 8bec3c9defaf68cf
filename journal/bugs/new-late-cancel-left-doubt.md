# A cancellation just after a commit made its outcome unknown

Status: fixed.

**How it showed.** In [random schedules](ruled-out/queues.md), with no fault, two whole transactions that were cancelled got `40003`.
Both had committed, and both had an `UPDATE ... RETURNING` that commutes. PostgreSQL would have reported success.

**Cause.** Such a transaction reads its results in a trip after its commit, and a cancellation ended that trip at once.

**Fix.** The trip goes on for a second, as a cancelled commit does. Only after that does the client get `40003`.

**Test.** `TestATimeoutAfterTheCommitLeavesNoDoubt` in `sim`.

**Cost.** Such a statement can end up to a second after its timeout.
