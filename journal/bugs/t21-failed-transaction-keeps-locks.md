# T21. A failed transaction kept its locks if it had ever had a savepoint

Status: fixed.

**How it showed.** After `SAVEPOINT`, `RELEASE` and an error, others waited for the transaction's rows until its client
rolled back.

**Cause.** RELEASE left an empty list of savepoints, where only a nil one counted as none.

**Fix.** Releasing the last savepoint leaves nil. An error inside a savepoint also releases the advisory locks that were
taken since, as in PostgreSQL.

**Test.** `TestAFailedTransactionWhoseSavepointsAreReleasedHoldsNoLock` and
`TestAnErrorReleasesTheAdvisoryLocksOfItsSavepoint` in `sql`.

**Cost.** None.
