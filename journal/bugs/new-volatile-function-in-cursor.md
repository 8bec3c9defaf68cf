# A volatile function in a cursor ran when the cursor was declared

Status: fixed.

**How it showed.** `DECLARE k CURSOR FOR SELECT entries()`, an INSERT, and `FETCH k` gave the count from before the
INSERT, where `entries` is VOLATILE. PostgreSQL calls it at the fetch, and it sees the new row. The same went for a call
in WHERE, a cursor WITH HOLD, and a routine's cursor or loop.

**Cause.** A cursor that called a routine was run to its end at once.

**Fix.** Opening reads the tables, and each fetch computes the volatile conditions and the select list of its rows. Any
other call, as in ORDER BY, is one that PostgreSQL makes for all rows at the first fetch. Here it is made at the
opening, and the first fetch fails with `0A000` if a table that it read has been written since.

**Test.** `volatile_function_in_cursor.sql` and `volatile_calls_at_the_fetch.sql` in `sqltest/testdata`.

**Cost.** That rare `0A000`.
