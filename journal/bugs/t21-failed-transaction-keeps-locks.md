# T21. A failed transaction kept its locks if it had ever had a savepoint

Status: fixed.

**How it showed.** After `SAVEPOINT`, `RELEASE` and an error, others waited for the transaction's rows until its client
rolled back.

**Cause.** RELEASE left an empty list of savepoints, where only a nil one counted as none.

**Fix.** Releasing the last savepoint leaves nil.

**Test.** `TestAFailedTransactionWhoseSavepointsAreReleasedHoldsNoLock` in `sql`.

**Cost.** None.
