# KB28. Any role delays schema changes and REVOKEs

Status: partly fixed. The manual conceded it, and an independent test reproduced it.

**How it shows.** A role left a transaction with a new temporary table open on each of three nodes. A superuser's REVOKE waited
for 17 s.

**Cause.** Temporary objects are in the one catalog, which has one lock. Its holder is ended only after 15 s, so that a commit can
outlast a failover.

**Fix, in part.** A superuser's statement that may take rights away goes first in the queue, so it waits for one holder
however many nodes there are. A holder that owns nothing is ended for it after 5.6 s, unless it is committing. An owner's
migration keeps its 15 s. To wait for nobody, temporary objects would have to leave the shared catalog, or a holder would
have to carry its changes over to a catalog that has changed. It takes no notes of what it reads there, so it could not tell
whether the REVOKE was meant for it.

**A second part.** The statement now names the roles that are to lose rights. A holder that is one of them, or a member of one, is ended after half a second whatever it owns,
unless it is committing (`sql/revokewait.go`). So no role keeps its own rights that way, but another role can still keep them for it. We did not end every holder at once, since each
`REVOKE` would then cut off other roles' migrations, which commit today and in PostgreSQL.

**Cost.** Such holders lose their connections sooner. `REVOKE ... FROM PUBLIC` counts for every ordinary role.

**Test.** `TestARevokeGoesFirstInTheQueueForTheCatalog`, `TestOnlyARevokeEndsATemporaryTablesTurnEarly` and `TestARoleCannotHoldUpTheLossOfItsOwnRights` fail without the fixes.
`TestAnotherRolesTemporaryTableHoldsUpNoRevoke` is expected to fail. It does not cover what [an owner can
do](../../../SECURITY.md#what-is-not) besides.
