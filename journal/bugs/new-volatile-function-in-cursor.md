# A volatile function in a cursor ran when the cursor was declared

Status: partly fixed.

**How it showed.** `DECLARE k CURSOR FOR SELECT entries()`, an INSERT, and `FETCH k` gave the count from before the
INSERT, where `entries` is VOLATILE. PostgreSQL calls it at the fetch, and it sees the new row.

**Cause.** A cursor that called a routine was run to its end at once.

**Fix.** DECLARE reads the tables, and each FETCH computes the select list of its rows. A call in WHERE would have to
interleave with the reading of tables, which a cursor must finish before the next write, so it is still made early.

**Test.** `sqltest/testdata/volatile_function_in_cursor.sql`; `known/volatile_condition_in_cursor.sql` shows what is
left.

**Cost.** A routine that fetches from such a cursor of its client's fails with `0A000`.

**Known issue.** A volatile function of yours in a cursor's WHERE, in a cursor WITH HOLD or FOR UPDATE, or in an Execute
with a limit, reads the tables as they were when the query began and not at the fetch.
