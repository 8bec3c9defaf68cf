# TB1. A publication of some operations gets half of an update of a primary key

Status: fixed. Found by an independent test of the connectors, on one node and with no fault.

**How it showed.** Both sides have `t (id int PRIMARY KEY, iban text)`, with the row `(1, 'x')`. PostgreSQL 15 subscribes to a
publication of it with the option `publish`. Then `UPDATE t SET id = 2 WHERE id = 1` runs here.

| `publish` | The subscriber has | If PostgreSQL publishes |
| --- | --- | --- |
| `update, delete` | no row | the row 2 |
| `insert` | the rows 1 and 2 | the row 1 |
| `insert, update` | the rows 1 and 2, or stops for good with `23505` if `iban` is UNIQUE | the row 2 |

Each came in 3 runs of 3. [The manual](../../../docs/change-feed.md) says that such an update is a deletion and an insertion,
but not that a feed may get only one of those.

**Cause.** It was read in the code. `decodeChange` in `sql/feed/decode.go` sees one key deleted and another inserted, and
`finish` filters each by the publication's operations. The commit does not say that they were one update.

**Same mistake.** Each of these was seen once.

- With all operations published, a column that only the subscriber has goes back to its default.
- A subscriber that has kept the old row stops when that key is inserted again.

**Fix.** If a table is in a publication with only some of inserts, updates and deletes, such an update first writes a note with the old key at the new one. The row replaces it
at once, so only the commit's trail has it (`catalog/moved.go`). A feed with only some operations then sends one update, or nothing (`feed/moved.go`). One with all three still
sends a deletion and an insertion, as the manual says, so a column that only its subscriber has still goes back to its default.

**Cost.** Those commits have trails. Any update of a key now reads its database's publications, and so conflicts with a change of those.

**Test.** `TestAnUpdateOfAKeyIsPublishedAsAnUpdate` in `server/node` was seen to fail without the fix.
