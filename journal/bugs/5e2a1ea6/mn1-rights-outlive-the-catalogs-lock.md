# MN1. A transaction that had changed the schema kept its rights after a REVOKE

Status: fixed. Found by an independent test of the manual's claims.

**How it showed.** A role made a temporary table in an open transaction. The node with the catalog's lease was killed. After a REVOKE,
and after DROP ROLE, the transaction still read a table that it had not touched before.

**Cause.** `confirmRights` did not look at the present catalog if the transaction had locked it, since nobody else could then change it.
But that lock is lost with its leaseholder.

**Fix.** Such a transaction confirms its rights as any other does. If the catalog has changed under it, the statement fails with
`40001`, as its commit would have. That covers the checks for a superuser too, such as that of dropping a slot.

**Test.** `TestRightsEndForATransactionThatHasLostTheCatalogsLock`, which failed without the fix.

**Cost.** Each check asks the node's lease on the catalog, which makes no trip.

**The same mistake elsewhere.** The other callers of `Pin.Locked` were read. None of them decides about a right.
