# G11. REASSIGN OWNED left subscriptions behind

Status: fixed. Found by an independent test of the access rules.

**How it showed.** DROP ROLE then failed with `2BP01`.

**Cause.** Subscriptions are listed in their database, where the statement did not look.

**Fix.** It moves those of all databases. As with OWNER TO, the user and the new owner must be superusers. A running worker goes
on with the new owner's rights.

**Test.** `TestReassignOwnedMovesASubscription` failed without the fix.

**Cost.** REASSIGN OWNED from a subscription's owner to an ordinary role fails with `42501`.

**The same mistake elsewhere.** DROP OWNED still leaves a subscription, which takes DROP SUBSCRIPTION.
