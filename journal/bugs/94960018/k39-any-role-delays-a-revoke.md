# K39: any role could delay a REVOKE by six seconds

**Who found it.** An independent test of the limits that the manual admitted. [An earlier page](../5e2a1ea6/kb28-any-role-delays-a-revoke.md) has the first two parts of the fix.

**How it showed.** A role left a transaction with a new temporary table open. A superuser's REVOKE from another role waited 5.6 s for it.

**Cause.** Temporary tables are in the one catalog, which has one lock.

**Fix.** A holder that owns nothing now gives way after half a second, as the role that is to lose its rights does. A commit is still spared.

**Cost.** An innocent transaction with a new temporary table loses its connection if a REVOKE waits half a second for it.

**Tests.** `TestARoleThatOwnsNothingDelaysARevokeByUnderASecond`.

**What is open.** The half second remains, and so do 15 s behind another role's migration. To end those, temporary tables would have to leave the catalog, and a migration would have to carry its changes over to a newer one. `TestAnotherRolesTemporaryTableHoldsUpNoRevoke` is still expected to fail.
