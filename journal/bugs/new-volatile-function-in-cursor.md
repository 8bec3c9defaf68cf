# A volatile function in a cursor runs when the cursor is declared

Status: open.

**How it showed.** `DECLARE k CURSOR FOR SELECT entries()`, an INSERT, and `FETCH k` give the count from before the
INSERT, where `entries` is VOLATILE. PostgreSQL calls it at the fetch, and it sees the new row.

**Cause.** A routine needs a running statement around it, which a fetch is not. So a cursor that calls one is run to its
end at once.

**Fix.** None yet. A cursor whose function writes is refused, so nothing is stored that PostgreSQL would not store. A
cure would let `openInStages` run each row's calls as a statement.

**Test.** `testdata/known/volatile_function_in_cursor.sql`.

**Cost.** None.

**Known issue.** A volatile function of yours in a cursor reads the tables as they were at DECLARE, not at FETCH.
