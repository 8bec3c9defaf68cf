# QA5. A failed cursor fails every later write

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** After a FETCH had timed out under a savepoint, every write got that `57014`. An EXCEPTION block took the error of a row that nobody had fetched for
that of its own INSERT.

**Cause.** A write first runs the open cursors to their ends, and returned whatever error they had kept, unless it was of class 22.

**Fix.** Each error goes to one statement, by the rules at the top of `portals_cursor.go`. A failed cursor `WITH HOLD` is dropped at COMMIT. A timeout while DECLARE
reads the first row is no longer moved to the first FETCH.

**Cost.** A write that times out while it drains a cursor ends that cursor early, and a fetch beyond its rows gets `40001`. PostgreSQL would go on. The query cannot be
resumed, and a second run would see the writes since.

**Test.** `TestAnErrorOfACursorsRowWaitsForTheFetchOfThatRow` and `TestATimeoutInACursorsQueryFailsOneStatement` in `sql/session`.
