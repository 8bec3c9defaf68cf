# A volatile function in a cursor ran when the cursor was declared

Status: fixed.

**How it showed.** `DECLARE k CURSOR FOR SELECT entries()`, an INSERT, and `FETCH k` gave the count from before the
INSERT, where `entries` is VOLATILE. PostgreSQL calls it at the fetch, and it sees the new row. The same went for a call
in WHERE, a cursor WITH HOLD, and a routine's cursor or loop.

**Cause.** A cursor that called a routine was run to its end at once.

**Fix.** Opening reads the tables, and each fetch computes the volatile conditions and the select list of its rows. Any
other call, as in ORDER BY or under a UNION, is made at the opening. A fetch fails with `0A000` if a table that it read
has been written before PostgreSQL would have made it. A FOR loop has no such check, since PostgreSQL reads ahead there
too.

**Test.** `volatile_function_in_cursor.sql`, `volatile_calls_at_the_fetch.sql` and `calls_after_the_first_fetch.sql` in
`sqltest/testdata`.

**Cost.** That rare `0A000`.
