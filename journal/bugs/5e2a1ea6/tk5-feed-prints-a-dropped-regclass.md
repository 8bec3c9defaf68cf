# TK5. The feed sends a bare OID for a `regclass` whose object is then dropped

Status: open. Found by an independent test of clients, SQL and loads, on one node and with no fault. It is the part of
[TF2](tf2-feed-prints-a-later-regclass.md) that its fix misses, and 5e2a1ea6 does not have it.

**Promise.** A PostgreSQL subscriber gets each change as it was made.

**How it shows.** A transaction inserts `'old'` into a published `regclass` column, and drops that table. Another does so for a view, which it
makes again. PostgreSQL 15's subscriber stores our OIDs, of which one named an unrelated index there. It stores the names if
PostgreSQL or 5e2a1ea6 publishes. That repeated in three runs. In one run each, a dropped `regtype` did the same, and `ALTER INDEX ... RENAME` stopped the subscriber.

**Cause.** It was read in the code. `renamedBy` in `sql/catalog/edits.go` looks only at the names of changed objects. It misses dropped ones, and a table's indexes.
