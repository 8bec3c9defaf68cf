# S11, K20. Any role could hold the catalog's lock, and so block its own REVOKE

Status: fixed.

**How it showed.** By sending thousands of Describe messages after changing its password, or by calling a SECURITY
DEFINER function that truncates and leaving the transaction open.

**Cause.** The rule of one statement counted only executed statements, and was applied to the definer's role and not the
caller's.

**Fix.** The rule is for the caller, and refuses a Parse, Bind or Describe after the statement. One statement can still
sleep, or wait for another session of its role. So it is cancelled 15 s after it took the lock or left the definer
routine, and inside that routine it waits at most 15 s for a row. Such a role does not queue for the lock but asks until
it is free, so a superuser waits for one of its sessions at most. See `sql/turn.go`.

**Test.** `TestOnlyASuperuserHoldsTheCatalogsLockBeyondAStatement` in `sql/sqltest`, and
`TestARoleThatSleepsOrWaitsWithTheCatalogsLockLosesIt` in `sql`.

**Cost.** An ordinary role's call of a definer routine that changes the schema, even by a temporary table, fails with
`25001` unless it is a transaction by itself. Its wait for the lock ends with `55P03` after a minute.
