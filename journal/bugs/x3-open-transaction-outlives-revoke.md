# X3. An open transaction began to read a table after the REVOKE had committed

Status: fixed.

**How it showed.** For most of a second on other nodes; without end through a view whose owner had lost the privilege,
and on a node that was cut off.

**Cause.** Roles were compared with the node's cached catalog, which may lag, and the owners of views were left out.

**Fix.** After each check of privileges `confirmRights` has the lease vouch for the present, and compares the session's
roles, the owners of the plan's views, and the owners and row security of its tables. For an ordinary role it also
compares definer routines, policies' routines, and views that the transaction has not used yet. If they differ, the
transaction moves to the present catalog or fails with `40001`.

**Test.** `TestAnOpenTransactionDoesNotBeginToReadAfterARevocation` in `sql/sqltest`.

**Cost.** One more local call of the lease for each statement of a role other than `admin`, and no trip. On a node that
is cut off, such a role's open transactions fail with `57P03` once the lease has run out, as its new ones already did.
