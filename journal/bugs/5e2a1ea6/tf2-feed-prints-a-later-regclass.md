# TF2. The feed prints a `regclass` by the names at the end of its transaction

Status: fixed. Found by an independent test of the connectors' fixes, on one node and with no fault.
It is a regression from the fix of [TB4](tb4-feed-prints-old-names.md).

**How it showed.** A transaction inserts `'live'` into a published `regclass` column, and then swaps the names of `live` and `spare`.
PostgreSQL 15's subscriber stores `spare`, in 2 runs of 2. After a plain rename it stops, since it has no such table, and after a DROP
it stores a bare OID. All three are right if 5e2a1ea6 or PostgreSQL publishes.

**Cause.** It was read in the code. A commit with no trails is decoded by the catalog that it leaves. `renamedBy` in
`sql/catalog/edits.go` asks for trails only if the renamed table itself was written, though a value in any table may name it.

**Test.** `TestTheFeedNamesATableAsOfTheStatement` in `server/node` fails without the fix.

**Fix.** A statement that renames any object counts as changing how each table with such a column is sent.

**Cost.** A transaction that writes such a table, and renames something, stores trails.
