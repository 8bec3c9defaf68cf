# IB5. `FOR SHARE` in a whole transaction passed an open debit

Status: fixed. An independent test of the fixes of locks found it, on one node with no fault.

**How it showed.** One transaction had taken 100 from a balance, and was still open. Another, sent whole, read the row `FOR SHARE`, saw the old balance at once, and committed an approval. PostgreSQL waits.

**Cause.** The fix of [QA6](qa6-decline-passes-a-held-lock.md) had the leaseholder look only for an exclusive lock. An addition holds a lock that commutes, for which a real shared lock does wait.

**Fix.** `hasPassedLock` also refuses a shared row that another transaction holds for a change. The run is then repeated with real locks.
A transfer's additions, its declines and the checks of its foreign keys are other kinds of item, and still pass an open addition.

**Cost.** The leaseholder looks through the holders of a row that a whole transaction shares. A whole insert of a duplicate waits for an open addition to that row too.

**Test.** `TestASharerThatIsSentWholeWaitsForAnOpenAddition` in `server/node`. Both its forms fail without the fix.
