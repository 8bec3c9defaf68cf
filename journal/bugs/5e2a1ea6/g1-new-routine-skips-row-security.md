# G1. A routine in SQL skipped row security in the transaction that made it

Status: fixed. Found by an independent test of the access rules.

**How it showed.** A role made a temporary function or procedure in SQL, and called it before the commit. It read, changed and
deleted rows that a policy hid, and inserted rows that a policy forbade.

**Cause.** CREATE FUNCTION checks a body by planning it for no role, so with no policy. The routine kept those plans, and
`Plan.Suits` took "for no role" to mean "for any role".

**Fix.** The planner marks every plan that it makes for no role, whatever its tables. Such a plan suits nobody, so no cache hands it
out. `permitPlan`, which every statement of a client or a routine passes, refuses it too. Emptying the routine's cache after the check
would have mended only this one path.

**Test.** The end of `sqltest/testdata/revoked_routines.sql`, which has PostgreSQL's answers, and `TestAPlanForNoRoleIsRefused`.
Both failed without the fix.

**Cost.** A call in the routine's own transaction plans its body once more.

**The same mistake elsewhere.** The other plans for no role are those of schema changes and of foreign keys, which must see all rows.
They hold no query of a user's, and their calls of routines are now [checked one by one](g2-calls-without-execute.md).
