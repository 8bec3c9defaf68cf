# UA15. A cursor under a lock skipped events

Status: fixed. An independent test of a ledger team's work found it, on one node with no fault.

**How it showed.** A poller read its mark, took the writers' lock, and fetched through a cursor. It delivered none of three events, and moved its mark past them.

**Cause.** A lock moved the snapshot only once `Txn.Statement` had begun another statement, and a lazy cursor runs outside that.

**Fix.** A lock binds all that follows the end of its own statement, and [every answer is checked](../../reads-under-a-lock.md). Cursors needed no change.

**Cost.** Such a cursor takes the trip that a SELECT took.

**Test.** `TestEveryReadUnderALockSeesItsLastHolder` in `server/node`, which fails without the fix.
