# M6. A FOR loop ran its query to the end before its first lap

Status: fixed.

**How it showed.** `FOR r IN SELECT claim(n) FROM ... LOOP EXIT; END LOOP` claimed all 200 jobs. A routine's cursor did
the same.

**Cause.** The loop collected all the rows first.

**Fix.** The tables are still read at once, so that the loop's own writes stay out of sight. What has an effect in the
select list is computed in PostgreSQL's batches: 1 row in a procedure, and 10 and then 50 in a function. Where a
function writes elsewhere in the query, or in a routine's cursor, leaving rows unread fails with `0A000`. An error in a
late row waits until the loop comes to it. A query that reads no table runs as a coroutine, and so need have no end; one
that does read a table, and has no end, still fails with `53200`.

**Test.** `sqltest/testdata/enough_rows.sql`.

**Cost.** None.
