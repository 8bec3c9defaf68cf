# UB5. An upgrade spares three more forms whose results have changed

Status: fixed. Found by an independent test of the late fixes. It is what is left of TZ2, and [the fix of UB4](ub4-needless-rebuild-breaks-an-index.md) did not bring it.

**The promise.** An upgrade rebuilds an index whose expression has other results.

**To repeat it.** On 5e2a1ea6, make a unique index on an IMMUTABLE function of a text `t`, insert `'0x1F'`, and upgrade. The function has one of these:

- `SELECT pi() AS f INTO r; r.f := t;` for a record `r`, under a handler for all errors;
- `(CASE WHEN t <> '' THEN a ELSE b END) IS NOT NULL`, with `FROM (SELECT 1) a, (SELECT * FROM json_each_text('{"a":1}')) b`;
- the same test, where `a` and `b` are calls of `json_each_text`, and `b` has `WITH ORDINALITY`.

A look-up then misses the row, and its duplicate commits. That was so in 3 of 3 runs. Each passes if the body also has a cast to `float8`, or a list in parentheses.

**Cause** (read). `isUnchangedSince` in `sql/catalog/revisions.go` saw no float that came from a built-in function. It counted rows in FROM only if a routine also named a table.

**Fix.** A variable of the type `record` counts beside a handler. `json_each`, `json_to_record`, their kin and `WITH ORDINALITY` count beside a test for NULL,
if there are two of them, or one and a subquery in FROM. It is still a search of text, and no proof: by reading, an `unnest` of several arrays would be missed.

**Test.** Three cases of `TestAnUpgradeLeavesPlainFormsAlone` in `sql` fail without the fix. The three forms pass on a real node.
