# UB3. A SECURITY DEFINER routine leaves index entries behind if its caller owns the index's function

Status: fixed. Found by an independent test of the late fixes. It is the rest of [UB1](ub1-old-entries-are-computed-as-the-owner.md). Release 5e2a1ea6, 7500bf99 and PostgreSQL 15 pass.

**The promise.** An index agrees with its table.

**To repeat it,** on one node.

1. As `admin`, make `t (id, e)` with a unique index on `norm(e)`. That IMMUTABLE function looks its argument up in a table whose row security hides all rows from `app`. Give the function to `app`.
2. Make a SECURITY DEFINER procedure `put(id, e)` that upserts into `t`.
3. As `app`, call `put(2, 'Bob')`, `put(2, 'Cy')` and `put(3, 'Bob')`.

The third call gets `23505`, and a look-up of Bob finds `(2, 'Cy')`. If `app` may not read that table at all, the second call gets `42501`. Each passes if `admin` keeps the function.

**Cause** (read). `callAgain` in `sql/confine.go` confines the call whenever the client lacks the present role's rights. That holds in a definer's routine as well as in a cascade.
So the old entry is computed as `app`, and the new one as `admin`.

**Fix.** Only a foreign key's action is confined, and by the role that ran its statement, which may be a definer.

**Test.** `TestADefinerRemovesTheIndexEntriesThatItHasMade`, which was seen to fail without the fix.

That left the deleter's own cascade: [UD1](ud1-cascade-leaves-entries.md).
