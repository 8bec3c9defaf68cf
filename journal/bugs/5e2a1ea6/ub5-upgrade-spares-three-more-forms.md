# UB5. An upgrade spares three more forms whose results have changed

Status: open. Found by an independent test of the late fixes. It is what is left of TZ2, and [the fix of UB4](ub4-needless-rebuild-breaks-an-index.md) did not bring it.

**The promise.** An upgrade rebuilds an index whose expression has other results.

**To repeat it.** On 5e2a1ea6, make a unique index on an IMMUTABLE function of a text `t`, insert `'0x1F'`, and upgrade. The function has one of these:

- `SELECT pi() AS f INTO r; r.f := t;` for a record `r`, under a handler for all errors;
- `(CASE WHEN t <> '' THEN a ELSE b END) IS NOT NULL`, with `FROM (SELECT 1) a, (SELECT * FROM json_each_text('{"a":1}')) b`;
- the same test, where `a` and `b` are calls of `json_each_text`, and `b` has `WITH ORDINALITY`.

A look-up then misses the row, and its duplicate commits. That was so in 3 of 3 runs. Each passes if the body also has a cast to `float8`, or a list in parentheses.

**Cause** (read). `isUnchangedSince` in `sql/catalog/revisions.go` sees no float that comes from a built-in function. It counts rows in FROM only if a routine also names a table.

**Test.** None yet.
