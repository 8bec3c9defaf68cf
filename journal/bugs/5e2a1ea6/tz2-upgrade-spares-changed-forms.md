# TZ2. An upgrade spares indexes whose routines now give other results

Status: fixed. Found by an independent test of the operator's tools. The fixes of [TL1](tl1-upgrade-leaves-an-index-wrong.md) and
[TM1](tm1-upgrade-misses-an-aggregate.md) missed it, and the fix of [SL13](sl13-populating-widens-a-record.md) added a form.

**The promise.** If a new build changes what an expression returns, the nodes [rebuild its indexes](../../../docs/upgrading.md#what-an-upgrade-rebuilds).

**To repeat it.** Under 5e2a1ea6, make an IMMUTABLE function `f(t text)` with one of these bodies, a unique index on `f(t)`, and a row with `'0x1F'`.
Start the new build on that folder, or restore its backup.

| The body | Why the patterns miss it |
| --- | --- |
| `RETURN t::float8; EXCEPTION -- not a number`, and `WHEN others THEN RETURN -1` on the next line | A comment stands between the two words. One that catches `RETURN QUERY` is missed so too. |
| `r := t; EXCEPTION WHEN ...`, with `OUT r float8` | The type is only in the signature. |
| `RETURN inner(t); EXCEPTION WHEN ...`, where `inner` casts to `float8` | Each routine is matched by itself. |
| `RETURN t::rate; EXCEPTION WHEN ...`, with a domain over `float8` | The type has another name. So it has under `EXECUTE format(...)` with `pg_typeof`. |
| `SELECT (CASE WHEN t <> '' THEN (t, t) ELSE (t, t, t) END) IS NOT NULL` | A row needs no `ROW`. Records in an `ARRAY` or an `EXCEPT` are missed too. |
| `json_populate_record(r, '{}')` over `VALUES (ROW(t)), (ROW(t, t))` | No pattern has it. |

`WHERE f(t) = f('0x1F')` then finds no row, and the row's duplicate commits. The index is valid, and nothing is logged.
It showed in 2 of 2 upgrades, and in one restore. The first form passes without its comment, and the fifth with `ROW`.

**Cause.** `isUnchangedSince` in `catalog/revisions.go` spared every index unless a regular expression found a changed form in one routine's text.

**Fix.** All that an expression reaches is searched as one text, and comments may stand between words. What cannot be seen counts against it: `EXECUTE`, `%TYPE`, a polymorphic or a composite
parameter, and the name of any table, domain or composite type. A list in bare parentheses counts as a row. A routine that names a view is never spared.
[The fix of TV5](tv5-domain-still-cuts-a-parameter.md) had added one more form, a bare number for a parameter whose domain is an interval with a unit.

We did not mark every routine that has a handler or a test for NULL. Those are most routines, and a safe cast to a time is just what a rebuild [may get wrong](n11-rebuild-lacks-a-writers-zone.md).
So this is still a search of text, and no proof. A float that a handler's routine gets only as the result of a built-in function, and then assigns text to, would be missed.

[The fix of UB4](ub4-needless-rebuild-breaks-an-index.md) has narrowed the search again.

**Test.** Eight cases of `TestAnUpgradeLeavesPlainFormsAlone` in `sql` fail without the fix. The six forms above now pass on a real node, after an upgrade and after a restore.

**Cost.** An upgrade from 5e2a1ea6 rebuilds more indexes on routines, some of them needlessly.
