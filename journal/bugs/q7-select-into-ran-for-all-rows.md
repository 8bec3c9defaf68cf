# Q7. SELECT INTO and one-value SQL functions ran their query for every row

Status: fixed.

**How it showed.** `SELECT pay(id) INTO first FROM due` paid all the rows, and a query without end never returned.

**Cause.** The routine stopped keeping rows, but let the query go on.

**Fix.** Such a SELECT is planned with a limit: one row, or two for STRICT. So it also locks only
those. EXECUTE, PERFORM and whatever writes run to their ends, as in PostgreSQL.

**Test.** `sqltest/testdata/enough_rows.sql`.

**Cost.** None.
