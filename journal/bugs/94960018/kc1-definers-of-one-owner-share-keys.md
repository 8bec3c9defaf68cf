# KC1: the definer routines of one owner shared their keys

**Who found it.** An independent test of the fix of [SA4](sa4-role-uses-up-anothers-key.md).

**How it showed.** One role owned `pay` and `send_mail`, two `SECURITY DEFINER` routines that set keys. A mailer called `send_mail('order-1')`. The ledger's first `pay('order-1')` then got `23505`, and was never made.

**Cause.** A key's row named the role whose rights applied, which was the owner of both routines.

**Fix.** The row names the client's role, that role's groups that have the grant, and the outermost definer routine. It does not name the owner. [The decision](../../whose-key-it-is.md) has the options.

**Cost.** A key that a definer sets has one more ID in its row. No trip is added. A repeat gets `42501` if both its login and its routine are new, unless the two logins have the grant through one group.

[A later fix](kc6-callers-of-one-definer-share-keys.md) pairs the routine with the caller's groups.

**Test.** `TestDefinersOfOneOwnerDoNotShareTheirKeys`.
