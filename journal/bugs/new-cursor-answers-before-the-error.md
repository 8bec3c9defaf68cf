# A whole transaction with a cursor or a COPY still answers before its 57014

Status: open.

**How it showed.** `BEGIN; DECLARE k CURSOR FOR SELECT 1; FETCH k; UPDATE ...; COMMIT`, sent as one string, timed out in
its UPDATE. It gave three answers and then the error, which the guide says comes first. So did one with `COPY ... TO`.

**Cause.** `survey` in `sql/oneshot.go` does not take such a transaction for whole, so the fix of P3 passes it by.

**Fix.** None tried. It would have to hold the answers back as for a whole transaction, and yet never run it again.

**Test.** `TestATimeoutReplacesTheAnswersOfACursorOrACopy` in `sql`, expected to fail.

**Cost.** None.

**Known issue.** A transaction that is sent whole and has a cursor's statement or a COPY in it gets the answers of its
earlier statements before an error such as `57014`, as in PostgreSQL, and not the error in their place.
