# TM1. An upgrade leaves an index wrong if it reaches a changed form through an aggregate

Status: fixed. An independent test of the fixes of REINDEX, policies and upgrades found it. [The fix of TL1](tl1-upgrade-leaves-an-index-wrong.md) misses it.

**Promise.** If a new build changes what an expression returns, the nodes [rebuild its indexes](../../../docs/upgrading.md#what-an-upgrade-rebuilds).

**Steps.**

1. Under 5e2a1ea6, make an aggregate whose step function has `jsonb_agg(t.*)` over `unnest(a) t`.
2. Give a table with rows a unique index on a function that calls the aggregate.
3. Start the new build on that folder, or restore its backup or archive.

The index is valid, but a look-up misses a stored row. In the upgraded folder, that row's duplicate commits. The same happens if a parameter's default
calls the step function. The index is right if the body calls it, and after an upgrade from 85308f66 or a1363c0.

**Cause.** `isUnchangedSince` in `catalog/revisions.go` follows only `Routine.Body`, and neither an aggregate's functions nor a parameter's default.

**Fix.** It uses the search for callees that indexes already had, which follows defaults. That search now follows an
aggregate's functions too, so an index's machine and settings do as well.

**Test.** `TestAnUpgradeLeavesPlainFormsAlone` fails without the fix.
