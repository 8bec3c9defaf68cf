# C8. The guide to migrating left data behind, and its comparison passed

**Found by** an independent test of the connectors.

**How it showed.** Unlogged tables stayed empty, and a sequence that was set but not yet called began again at 1.

**Cause.** No publication has unlogged tables, and the comparison went by the publication. `pg_sequences` shows no value for such a sequence.

**Fix.** The cut-over first waits for the last change, so that no `RESTART IDENTITY` comes later. It then copies the unlogged tables, reads each sequence itself, and refreshes
the materialized views. The comparison goes by the source's catalog, and also fails for large objects. It had two more faults: it compared only the column `r` of a table
that had one, and hashed text in each database's own encoding.

**Test.** `TestTheGuideToMigratingWorks` now has all three kinds, and was seen to fail with the old guide.

**Cost.** The writers also wait for the unlogged tables and the views.
