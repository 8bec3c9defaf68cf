# TZ2. An upgrade spares indexes whose routines now give other results

Status: open. Found by an independent test of the operator's tools. The fixes of [TL1](tl1-upgrade-leaves-an-index-wrong.md) and
[TM1](tm1-upgrade-misses-an-aggregate.md) miss it, and the fix of [SL13](sl13-populating-widens-a-record.md) added a form.

**The promise.** If a new build changes what an expression returns, the nodes [rebuild its indexes](../../../docs/operations.md#what-an-upgrade-rebuilds).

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

**Cause.** `isUnchangedSince` in `catalog/revisions.go` spares every index unless a regular expression finds a changed form in one routine's text.
A safer rule would spare a routine only if it has none of `EXCEPTION`, a test for NULL, `.*` and `populate_record`, and reads no view.
