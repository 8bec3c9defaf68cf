# KB28. Any role delays schema changes and REVOKEs

Status: open. The manual conceded it, and an independent test reproduced it.

**How it shows.** A role left a transaction with a new temporary table open on each of three nodes. A superuser's REVOKE waited
for 17 s.

**Cause.** Temporary objects are in the one catalog, which has one lock. Its holder is ended only after 15 s, so that a commit can
outlast a failover.

**Fix.** None has been tried. A shorter time would end honest sessions, so temporary objects would have to leave the shared
catalog.

**Test.** `TestATemporaryTableHoldsUpNoRevoke` is expected to fail. It does not cover what [an owner can
do](../../../SECURITY.md#what-is-not) besides.
