# A whole transaction with a cursor or a COPY answered before its 57014

Status: fixed.

**How it showed.** `BEGIN; DECLARE k CURSOR FOR SELECT 1; FETCH k; UPDATE ...; COMMIT`, sent as one string, timed out in
its UPDATE. It gave three answers and then the error, which the guide says comes first. So did one with `COPY ... TO`.

**Cause.** Such a transaction cannot run again, so it did not count as whole, and the fix of P3 passed it by.

**Fix.** It still runs only once, but its answers are taken back for those errors. They stand if the session has a held
cursor, whose rows could not be fetched again.

**Test.** `TestATimeoutReplacesTheAnswersOfACursorOrACopy` and `TestATimeoutDoesNotTakeBackTheRowsOfAHeldCursor` in `sql`.

**Cost.** None.
