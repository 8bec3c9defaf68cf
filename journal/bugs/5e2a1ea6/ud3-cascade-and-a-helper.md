# UD3. A cascade leaves index entries behind if the deleter owns a helper of the index's function

Status: fixed, by [entry records](../../entry-records.md). A cascade now calls no function of an index to delete a row. Found by [an independent test of the last fixes](test-of-the-last-fixes.md). It is what the fix of [UD1](ud1-cascade-leaves-entries.md) leaves,
and [the fix of OL12](ol12-delete-runs-an-indexs-code.md) brought it. Release 5e2a1ea6, 7500bf99 and PostgreSQL 15 pass.

**The promise.** An index agrees with its table, and a DELETE removes only the rows that match.

**To repeat it,** take UD1's steps, but let `admin` keep `norm`. Move its look-up into `public.helper(x)`, which `norm` calls by that full name, and give the helper to `app`.

All three of UD1's forms show, each in 2 of 2 runs: a false `23505`, a look-up and a DELETE that find a wrong row, or `42501`. They pass if `admin` keeps the helper.

**Cause** (read). `callAgain` in `sql/confine.go` runs the helper as its owner. It does not tell a routine that the function names with its schema from one that the deleter's search path has put in.

**Why the fix of OL12 stayed until then.** Without it, any role that may delete a parent can run its own code as the child's owner, who may be a superuser. This bug needs a function that is marked IMMUTABLE and depends on its role.
Left to try: spare a routine that the caller names with its schema.

**Test.** `TestACascadeRunsNoHelperOfAnIndex` failed before the fix.
