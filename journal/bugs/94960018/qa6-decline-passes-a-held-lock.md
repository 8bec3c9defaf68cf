# QA6. A decline passed a held lock

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** A deposit held an account's lock. A payment's function asked for that lock, found the old balance, and declined at once. PostgreSQL waits and pays, or gives `55P03` under NOWAIT.

**Cause.** A speculative run takes no locks. Its prepares name the exclusive ones that it has skipped, but the validation of its error checked only the rows' values.
While mending that we found that `FOR SHARE` and `FOR KEY SHARE` were not named even by a prepare, and that a duplicate passed a transaction which was deleting it.

**Fix.** Rechecks and prepares mark all those rows, and the leaseholder refuses them if a transaction outside the groups has the lock. The run is then shipped, or repeated with real locks.
The new flag has no payload, and earlier releases pass over it, so it needs no new version of the cluster.

A first try marked a shared lock by the mode Delta. The wire drops an item's digest in that mode, so the row's value would have gone unchecked.

**Cost.** A decline still takes one trip if nobody has the lock. A row that a whole transaction shares is now checked by its leaseholder, and no longer under a read lease.
A table whose only `FOR KEY SHARE` is in whole transactions now has its removers take their second lock too.

**Test.** `TestAPaymentThatIsSentWholeWaitsForTheLockBeforeItDeclines` in `server/node`. Ten of its eleven forms fail without the fix.
