# IB4: OPEN gave the error of a row that was never fetched

**Who found it.** An independent test of cursors.

**How it showed.** A routine opened a cursor whose third row failed a cast, and meant to fetch only the first. OPEN raised `22P02`, which a handler around the FETCH could not catch.

**Cause.** A routine's cursor computes its rows when it is opened, and an error ended the OPEN.

**Fix.** The cursor keeps the error behind the rows that came before it, as a client's does. OPEN still gives a timeout, a conflict, and the error of a constant, which PostgreSQL's planner raises.
It also gives any error of a query whose functions have already written, since the call that failed may have left half of its writes. That last case differs from PostgreSQL.

**Cost.** None.

**Test.** `TestAnErrorOfARoutinesCursorWaitsForTheFetchOfItsRow`.
