# TL1. After the upgrade from 5e2a1ea6, an index misses rows and takes duplicates

Status: fixed. Found by an independent test of upgrades and the operator's tools. It came with [the fix of PG1](pg1-star-of-a-scalar.md).

**The promise.** If a new build changes what an expression returns, the nodes [rebuild its indexes](../../../docs/upgrading.md#what-an-upgrade-rebuilds).

**To repeat it.**

1. Under 5e2a1ea6, make an IMMUTABLE function `tagkey(a text[])` with the body `SELECT jsonb_agg(t.* ORDER BY t)::text FROM unnest(a) t`.
2. Give a table a unique index on `tagkey(tags)`, and some rows.
3. Start the new build on that folder, or restore its backup or archive.
4. `WHERE tagkey(tags) = tagkey('{a,b7}')` finds no row, and a duplicate of that row commits. The index is valid, and no error is logged.

It showed in four runs of four. The index is right with `t` in place of `t.*`, and after an upgrade from 85308f66 or a1363c0.

**Cause.** `t.*` was a row and is now a scalar, but `exprversion.Revision` is still 1. The fix of PG4 changes a result too, which was not tried.
The changelog's REINDEX would mend this, but is advised only for functions that rely on a setting.

**Fix.** The revision is 2, and with it the disk format 15 and the backup format 10. To rebuild every index on a routine
would hold up writes, and could [make a right index wrong](n11-rebuild-lacks-a-writers-zone.md). So only those are marked
whose text, or that of a routine which they seem to reach, has one of the two forms (`catalog/revisions.go`).

**Test.** `TestAnUpgradeLeavesPlainFormsAlone` fails without the fix.

**Cost.** 5e2a1ea6 cannot open a folder or a backup of this build.
