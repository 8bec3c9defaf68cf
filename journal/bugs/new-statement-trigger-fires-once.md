# A statement trigger came due too late in a statement with WITH

Status: fixed.

**How it showed.** If a statement and the cascade from one of its WITH queries wrote the same table, its AFTER STATEMENT
trigger fired once, and twice in PostgreSQL. A comparison of random statements over foreign keys and triggers found it.

**Cause.** All triggers for each statement were queued at the end of the plan, after the row triggers and cascades of
every write in it.

**Fix.** Each write's are queued when that write ends.

**Test.** `sqltest/testdata/statement_trigger_and_cascade.sql`.

**Cost.** None.
