# `pg_trigger_depth()` did not count a foreign key's action

Status: fixed.

**How it showed.** In a random comparison with PostgreSQL 15. A BEFORE DELETE trigger that skips or refuses a row at
depth 1 is a common way to allow only cascades. Here it skipped the cascade too, and left children without a parent.
A trigger `WHEN (pg_trigger_depth() = 0)` fired for the rows of a cascade.

**Cause.** In PostgreSQL a trigger runs the action, and so adds a level. Here none did.

**Fix.** An action adds a level while it runs. The AFTER triggers that it queues fire at their former depth, as in
PostgreSQL.

**Test.** `sqltest/testdata/trigger_depth_in_cascades.sql`.

**Cost.** None.
