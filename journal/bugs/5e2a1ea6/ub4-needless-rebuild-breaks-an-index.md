# UB4. An upgrade rebuilds a sound index for a mere word, and can break it

Status: open. Found by an independent test of the late fixes. It came with the fixes of TZ2 and [TZ3](tz3-changed-form-behind-execute.md), and 7500bf99 passes.

**The promise.** An upgrade keeps a unique index working, and right.

**To repeat it.** On 5e2a1ea6, make a table of the role `own` with a unique index on an IMMUTABLE PL/pgSQL function. Insert a row as `app`, and upgrade.

| The function | After the upgrade |
| --- | --- |
| It has `IF email IS NULL`, some table is called `email`, and it calls a helper on `app`'s default search path. | Every insert gets `55000`. |
| It has "execute" in a comment, and calls that helper. | The same. |
| It has `IS NULL`, and reads a table that only `app` may read. | The same. |
| It has `IS NULL`, and reads a table whose policy shows rows only to `app`. | A look-up misses the row, and its duplicate commits. |

All four pass without the test for NULL, or the comment.

**Cause** (read). `isUnchangedSince` in `sql/catalog/revisions.go` now takes those words for a changed form. The rebuild runs as the owner,
without the writer's [search path](n11-rebuild-lacks-a-writers-zone.md), privileges or policies.

**Test.** None yet.
