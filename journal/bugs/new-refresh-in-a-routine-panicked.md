# A routine that filled a large materialized view panicked

Status: fixed.

**How it showed.** `DO $$BEGIN REFRESH MATERIALIZED VIEW m; END$$` ended its connection with an internal error if the
view had more than 256 rows. It was found by reading the code for Q3.

**Cause.** Each batch of rows was written in the Context that was still running the view's query, and cleared its slots.

**Fix.** A plan that a schema change runs in the middle of another gets a Context of its own.

**Test.** `sqltest/testdata/refresh_in_routine.sql`.

**Cost.** None.
