# UB4. An upgrade rebuilds a sound index for a mere word, and can break it

Status: fixed. Found by an independent test of the late fixes. It came with the fixes of TZ2 and [TZ3](tz3-changed-form-behind-execute.md), and 7500bf99 passes.

**The promise.** An upgrade keeps a unique index working, and right.

**To repeat it.** On 5e2a1ea6, make a table of the role `own` with a unique index on an IMMUTABLE PL/pgSQL function. Insert a row as `app`, and upgrade.

| The function | After the upgrade |
| --- | --- |
| It has `IF email IS NULL`, some table is called `email`, and it calls a helper on `app`'s default search path. | Every insert gets `55000`. |
| It has "execute" in a comment, and calls that helper. | The same. |
| It has `IS NULL`, and reads a table that only `app` may read. | The same. |
| It has `IS NULL`, and reads a table whose policy shows rows only to `app`. | A look-up misses the row, and its duplicate commits. |

All four pass without the test for NULL, or the comment.

**Cause.** `isUnchangedSince` in `sql/catalog/revisions.go` took those words for a changed form. The rebuild runs as the owner,
without the writer's [search path](n11-rebuild-lacks-a-writers-zone.md), privileges or policies.

**Fix.** Comments and strings are not searched. A table's name counts beside a test for NULL only if the routines may also have a subquery in FROM or WITH,
or if the table has no columns. Beside a handler it counts only if a column may hold a float. A view's name counts only if the routines read any table.

To learn which rows had changed, we ran 11 tests for NULL of mixed rows on 5e2a1ea6 and on this build. The whole rows of two tables gave the same answers, and those of subqueries did not.
Nor did the results of two routines with different numbers of OUT parameters, which the search had missed. A routine that returns a record now counts.

**Test.** Five cases of `TestAnUpgradeLeavesPlainFormsAlone` in `sql` fail without the fix. The four forms above pass on a real node, and so do those of TZ2 and TZ3.

**What is left.** An index that may really have a changed form is still rebuilt as its owner, with the risks of N11. So is one whose routine runs `EXECUTE`.
