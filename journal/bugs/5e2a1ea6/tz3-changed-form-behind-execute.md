# TZ3. An upgrade spares an index that reaches a changed form through EXECUTE

Status: open. Found by an independent test of the operator's tools, at 6d3f9844. [The fix of TZ2](tz2-upgrade-spares-changed-forms.md) misses it.

**The promise.** If a new build changes what an expression returns, the nodes [rebuild its indexes](../../../docs/operations.md#what-an-upgrade-rebuilds).

**To repeat it.**

1. Under 5e2a1ea6, make an IMMUTABLE function `g(t text)` with the body `SELECT jsonb_agg(c.*)::text FROM unnest(ARRAY[t]) c`.
2. Make an IMMUTABLE function `f(t text)` that runs `EXECUTE 'SELECT g($1)' INTO r USING t`, and returns `r`.
3. Give a table a unique index on `f(t)`, and one row. Start the new build on that folder, or restore its backup.

A look-up by `f(t)` misses the row, and its duplicate commits. It showed after an upgrade and after a restore. It passes if `f` calls `g` directly.

**Cause** (read). `calledIn` does not look into strings, so `g` is never reached. `isUnchangedSince` counts `EXECUTE` against a routine only beside a handler or a test for NULL.
