# QA7. FETCH LAST swallows an error

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** A move from the end of a cursor took the row before an error for the last. If a function had raised the error, its debit was committed without its
credit.

**Cause.** The move dropped the error of reading to the end, and counted on meeting it again. But an error of a row is hidden from a move to an earlier row.

**Fix.** The move returns it. As in PostgreSQL, a cursor whose fetch has failed gives `55000` from then on. That also keeps a cursor `WITH HOLD` from skipping rows that
a conflict has withheld.

**Cost.** None is known.

**Test.** `TestAMoveFromTheEndMeetsTheErrorsOnTheWay` and `TestAHeldCursorSkipsNoRowThatAConflictHasWithheld` in `sql/session`.
