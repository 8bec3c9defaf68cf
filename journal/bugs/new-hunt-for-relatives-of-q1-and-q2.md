# The generator of queries never met Q1 or Q2

Status: fixed.

**How it showed.** Both bugs are in everyday SQL, and had passed every comparison with PostgreSQL.

**Cause.** The generator made no LATERAL, no LIMIT within a LIMIT, no subquery that a unique index could serve in an
UPDATE, and no view, partition, routine, parameter or schema change.

**Fix.** `NewWideGenerator` makes all those, with upserts, MERGE and recursive queries. On a1363c0 it shows Q1, Q2 and
Q15 within 4,000 statements. After the fixes, 118,000 statements over memory and 19,700 on a real node all gave
PostgreSQL's answers (`oracle -seed S -n 30000 compare`).

**Test.** `sqltest/testdata/generated_wide.sql` keeps 300 of its statements.

**Cost.** None.
