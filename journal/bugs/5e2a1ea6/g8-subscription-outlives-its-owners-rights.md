# G8. A subscription went on writing after its owner had lost all rights

Status: fixed. Found by an independent test of the access rules.

**How it showed.** After `NOSUPERUSER`, the source still changed admin's table.

**Cause.** The owner's rights counted only when the worker started.

**Fix.** Each of a worker's statements checks that the subscription's present owner has the rights of the table's owner.

**Test.** `TestASubscriptionStopsWhenItsOwnerLosesItsRights` failed without the fix.

**Cost.** Two look-ups in the cached catalog for each step of a worker; not measured.

**The same mistake elsewhere.** The first copy runs through the same function.
