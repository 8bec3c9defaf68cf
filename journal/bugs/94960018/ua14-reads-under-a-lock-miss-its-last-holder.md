# UA14. Reads under a lock missed its last holder

Status: fixed. An independent test of a ledger team's work found it, on one node with no fault.

**How it showed.** A withdrawal wrote a row, waited at its account's lock for a deposit, summed the entries without that deposit, and rolled back with no error. An idempotency key alone counted as such a write.

**Cause.** `renewSnapshot` left the move to the commit once the transaction had written, or had moved 16 times. A row that had been read before the lock was also answered from the buffer, with no look at the lock at all.

**Fix.** [Every answer is checked](../../reads-under-a-lock.md).

**Cost.** A read that follows an earlier read and a lock takes one more trip, now also after a write.

**Test.** `TestEveryReadUnderALockSeesItsLastHolder` and `TestNoAnswerFromBeforeALockIsRepeatedUnderIt` in `server/node`. Both fail without the fix.
