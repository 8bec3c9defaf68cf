# A trigger for `UPDATE OF` a generated column missed some of its changes

Status: fixed.

**How it showed.** In a comparison with PostgreSQL 15. A BEFORE UPDATE trigger changed a column from which another was generated.
A trigger for `UPDATE OF` the generated one did not fire, so an audit table missed the change.

**Cause.** A generated column counted as set only if the statement itself set one of its sources.

**Fix.** In a table with a BEFORE UPDATE trigger for each row, it always counts as set, as in PostgreSQL.

**Test.** `sqltest/testdata/update_of_a_generated_column.sql`.

**Cost.** None.
