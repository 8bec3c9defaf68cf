# N9. `pg_dump` of a restored cluster did not load if the backup had a subscription

Status: fixed. Found by an independent test of the operator's tools.

**Cause.** A backup has only a subscription's name, and CREATE SUBSCRIPTION needs a publication.

**Fix.** `pg_subscription` shows `not_in_the_backup` for it. Leaving the row out would have hidden a subscription that must
be dropped.

**Test.** `TestASubscriptionStopsAtAConflictAndKeepsItsPassword`, which fails without the fix.

**Cost.** None.
