# UD1. A cascade leaves index entries behind if the deleter owns the index's function

Status: fixed. Found by an independent test of the last fixes. It is the rest of [UB1](ub1-old-entries-are-computed-as-the-owner.md) and [UB3](ub3-definer-leaves-entries.md),
and [the fix of OL12](ol12-delete-runs-an-indexs-code.md) brought it. Release 5e2a1ea6, 7500bf99 and PostgreSQL 15 pass.

**The promise.** An index agrees with its table, and a DELETE removes only the rows that match.

**To repeat it,** on one node, as `admin` unless it says otherwise.

1. Make `p (id)` with the rows 1 and 2, and `t (id, e)`, whose `id` references `p` with `ON DELETE CASCADE`. Let `app` write `p`.
2. Give `t` a unique index on `norm(e)`. That IMMUTABLE function looks its argument up in a table that has an alias for `'Bob'`, and whose row security hides all rows from `app`. Give the function to `app`.
3. Insert `(1, 'Bob')` into `t`. As `app`, delete row 1 of `p`. Insert that row again, and `(1, 'Cy')` into `t`.

An insert of `(2, 'Bob')` now gets `23505`. `WHERE norm(e) = norm('Bob')` finds `(1, 'Cy')`, **and a DELETE with that condition removes the row**.
It is the same if `t` has no foreign key, and a SECURITY DEFINER trigger of another child of `p` deletes from it, before that child's row goes.
If `app` may not read the aliases at all, its DELETE gets `42501`. Each form showed in 2 of 2 runs, and passes if `admin` keeps the function.

**Cause** (read). Inside a foreign key's action, `callAgain` in `sql/confine.go` computes the old entry as the function's owner, who has never written the table.
Nothing checks that the entry which is then deleted was there. `cascader` also stays set inside a definer's routine that the action fires.

**Test.** None yet, as it was found last.

**Fix.** The routine that a definition names is never confined, nor is anything that it calls if the deleter could have written it anyway. The table's owner has chosen to trust that role.

**Test.** The end of `TestADefinerRemovesTheIndexEntriesThatItHasMade`, which was seen to fail without the fix.

**Cost.** If another role's index function calls a routine of the deleter's, a cascade runs that as its owner. By reading, an entry is left behind if its result then differs.
That is the very call by which a deleter could take the child owner's rights, in [OL12](ol12-delete-runs-an-indexs-code.md).
