# C5. A TRUNCATE stopped a subscription if a partitioned table referred to its table

**Found by** an independent test of the connectors.

**How it showed.** Every try failed with `0A000`.

**Cause.** PostgreSQL names only published tables that have rows. The worker ignored foreign keys only if it had itself left a table out.

**Fix.** It always ignores them, as it does for rows.

**Test.** `TestATruncationChecksNoForeignKey`, which also has an unlogged table, and was seen to fail without the fix.

**Cost.** None.
