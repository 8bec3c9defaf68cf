# E2. INTERSECT and EXCEPT of no columns made a row out of none

Status: fixed. Found by an independent test of queries.

**How it showed.** `SELECT FROM t WHERE false INTERSECT SELECT` gave a row if the table was swept.

**Cause.** A DISTINCT of no keys became an aggregate of no groups, which gives one row for an empty input.

**Fix.** Only one that has keys becomes an aggregate.

**Test.** `set_operations_of_no_columns.sql`, which fails without the fix.

**Cost.** None.
