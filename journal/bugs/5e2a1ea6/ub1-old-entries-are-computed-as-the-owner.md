# UB1. An UPDATE or a DELETE leaves index entries behind if the owner computes them differently

Status: fixed. Found by an independent test of the late fixes. [The fix of OL12](ol12-delete-runs-an-indexs-code.md) brought it. Release 5e2a1ea6, 7500bf99 and PostgreSQL 15 pass.

**The promise.** An index agrees with its table, and a DELETE removes only the rows that match.

**To repeat it,** on one node, all as `admin`, with the default search path.

1. Make a role `own` with a schema of that name. Make the IMMUTABLE PL/pgSQL functions `public.clean(x)`, which is `lower(x)`, `own.clean(x)`, which is `upper(x)`, and `norm(x)`, which is `clean(x)`.
2. Make `t (id, e)` with a unique index on `norm(e)`. Give `t` and `norm` to `own`.
3. Insert `(1, 'Ann')` and `(2, 'Bob')`. Delete the first, and set the second's `e` to `'Cy'`.

An insert of `'Ann'` now gets `23505`, and its look-up `XX001`. `WHERE norm(e) = norm('Bob')` finds `(2, 'Cy')`, **and a DELETE with that condition removes the row**.
It is the same if `norm` has no helper, and reads a table whose row security hides rows from `own`. Both showed in 3 of 3 runs, and both pass if `admin` keeps the table.

A writer that is an ordinary member of `own` meets both too. Its every UPDATE and DELETE also fails now, where its INSERT works:

- with `42501`, if it has EXECUTE on a helper, or USAGE on the helper's schema, and `own` has not;
- with `42883`, if the helper is in its own schema.

So does an UPDATE of another column in a table with a BEFORE trigger, if a domain's check reads a table that only the member may read.

**Cause** (read). `callAgain` in `sql/confine.go` computes a row's old entries as the owner, while its new ones are computed as the writer. That changes `$user`, privileges and policies.
Nothing checks that the entry which is then deleted was there.

**Fix.** That part of OL12's fix is undone, so old entries are computed as the writer again, except in a cascade.

**Test.** `TestAWriterRemovesTheIndexEntriesThatItHasMade`, which was seen to fail without the fix.
