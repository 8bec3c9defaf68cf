# TM4. A `%ROWTYPE` variable loses a replaced column in COALESCE or CASE

Status: fixed. An independent test of the fixes of REINDEX, policies and upgrades found it. [The fix of TK2](tk2-kept-row-still-loses-a-field.md) misses it.

**Promise.** A statement gives PostgreSQL's answer, or is refused.

**Steps.** In a DO block, read a row with an `amount` of 20 into `r`. Drop and add `amount`, run `q := coalesce(r, q)`, and store `q.amount`.
It commits NULL, and so does a copy by CASE. PostgreSQL and 5e2a1ea6 commit 20, as this build does after `q := r`.

**Cause.** It was read in `sql/routine/kept.go`. `copyGiven` keeps the old columns only if the expression is a bare variable.

**Fix.** An assignment goes by the value, and not by the form: if it is the very row of some variable, the copy keeps that
row's columns. A row that is computed from one with a replaced column now fails with `0A000`, since its field would name
another column.

**Test.** `fields_of_replaced_columns.sql` fails without the fix.
