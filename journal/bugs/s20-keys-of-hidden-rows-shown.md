# S20. `regionfast.ranges` and `pg_locks` showed the keys of hidden rows

Status: fixed.

**How it showed.** A role under a policy saw other tenants' keys as the bounds of ranges, and as `row_key`.

**Cause.** Both asked only for SELECT.

**Fix.** Both use `access.ReadsAll`, as the details of errors do.

**Test.** `TestTheBoundsOfRangesAreNotShownToARoleUnderPolicies` in `sql/sqltest`.

**Cost.** None.
