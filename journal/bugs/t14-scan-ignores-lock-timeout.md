# T14. A scan ignored lock_timeout

Status: fixed.

**How it showed.** Two open transactions had added to one row. One scanned the table under `lock_timeout`, and waited for
as long as the other stayed open.

**Cause.** The timeout wrapped only operations on keys. A scan and a commit take locks too.

**Fix.** Every wait for a lock asks the transaction's `kv.LockPolicy`, whichever operation it is in.

**Test.** `TestLockTimeoutEndsTheWaitOfAScan` in `server/node`.

**Cost.** None.
