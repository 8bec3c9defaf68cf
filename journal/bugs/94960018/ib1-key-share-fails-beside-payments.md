# IB1. `FOR KEY SHARE` failed because a payment had changed a balance

Status: fixed, but for a statement that uses the balance itself. An independent test of the fixes of locks found it, on one node with no fault. It came with the fix of [UA13](ua13-for-share-returns-an-old-row.md), and is in no release.

**How it showed.** A transaction took one account `FOR KEY SHARE`, a payment committed, and its next statement got `40001`, whether that took another account or read the first. PostgreSQL lets both pass.

**Cause.** The payment keeps the snapshot from moving. [The rule for reads under a lock](../../reads-under-a-lock.md) then refused any row with a newer version, although the payer had never held the lock.

**Fix** (`kv/txn/keyshare.go`). A row that is shared by its key, or looked up under a lock, is checked only in the columns that the statement uses and in indexed ones.
A row whose key lock is the only lock that the snapshot has not passed is not checked again at all, since the grant has shown it to be current.

**What is left.** A statement that uses the balance still gets `40001` if the snapshot cannot move, and the balance has changed before the transaction's latest lock, or the transaction has several.
So does a scan of a range under those locks. A payment's version cannot be told from one that a holder of `FOR UPDATE` has left, and to return the old balance after such a holder would be UA13 again.
These ways to tell them apart were weighed, and not built:

| Option | Why not yet |
| --- | --- |
| Count a change only if the sharer has waited | It misses a holder that committed just before the request. |
| The leaseholder remembers when each key lock was last held | It must survive transfers and failovers, and needs a version of the cluster. |
| A holder leaves a version of the key lock | It is exact, and the likeliest. It costs each remover a write, and needs a version of the cluster too. |

**Cost.** Up to two more trips, and a round of witnesses, for a statement that would otherwise have failed.

**Test.** `TestAKeySharerDoesNotFailForAPayment` in `server/node`. Its seven stories that must commit fail without the fix, and seven more demand `40001` after a real holder.
`TestAKeySharerMayReadABalanceThatAPaymentHasChanged` shows what is left, and is expected to fail.
