# T13. EXECUTE was stale for a SELECT that is volatile or locks

Status: fixed.

**How it showed.** Under `max_staleness`, EXECUTE of a volatile SELECT gave an old row, and that of a `FOR UPDATE`
failed with `25006`.

**Cause.** The plan for EXECUTE's arguments ran first, and made the transaction stale.

**Fix.** Only the statement that is executed decides.

**Test.** `TestExecuteIsStaleOnlyIfItsStatementWouldBe` in `sql`.

**Cost.** None.
