# SL1. A deleted member still saw its rows after a change of the isolation level

Status: fixed. It was a lead of [an independent test of policies](test-of-reindex-policies-and-upgrades.md), and [the fix of KB27](kb27-deleted-member-still-reads.md) missed it.

**How it showed.** A transaction under READ COMMITTED ran `RESET transaction_isolation`, or changed `default_transaction_isolation`. Its policy then went on finding
a membership that had been deleted. PostgreSQL 15 shows no row. `RESET default_transaction_isolation` likewise lost a role's own default.

**Cause.** The level was worked out from the present default at each statement. And a RESET set the text that SHOW gives, which is always `serializable`.

**Fix.** The default of the transaction's start counts too. Once it has run a query under READ COMMITTED, it keeps that level. A RESET gives the level that PostgreSQL gives.

**Test.** Four cases of `TestADeletedMemberSeesNoMoreRows`, and `TestAResetGivesBackTheRolesIsolationLevel`, in `sql`. All fail without the fix.

**Cost.** None.
