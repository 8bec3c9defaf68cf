# TZ3. An upgrade spares an index that reaches a changed form through EXECUTE

Status: fixed. Found by an independent test of the operator's tools, at 6d3f9844. [The fix of TZ2](tz2-upgrade-spares-changed-forms.md) missed it.

**The promise.** If a new build changes what an expression returns, the nodes [rebuild its indexes](../../../docs/upgrading.md#what-an-upgrade-rebuilds).

**To repeat it.**

1. Under 5e2a1ea6, make an IMMUTABLE function `g(t text)` with the body `SELECT jsonb_agg(c.*)::text FROM unnest(ARRAY[t]) c`.
2. Make an IMMUTABLE function `f(t text)` that runs `EXECUTE 'SELECT g($1)' INTO r USING t`, and returns `r`.
3. Give a table a unique index on `f(t)`, and one row. Start the new build on that folder, or restore its backup.

A look-up by `f(t)` misses the row, and its duplicate commits. It showed after an upgrade and after a restore. It passes if `f` calls `g` directly.

**Cause.** `calledIn` did not look into strings, so `g` was never reached. `isUnchangedSince` counted `EXECUTE` against a routine only beside a handler or a test for NULL.

**Fix.** An index that reaches a routine with the word `EXECUTE` is never spared, since the text that it runs may be computed.

**Test.** One case of `TestAnUpgradeLeavesPlainFormsAlone` in `sql` fails without the fix.

**Cost.** An upgrade from 5e2a1ea6 rebuilds every such index, most of them needlessly.
