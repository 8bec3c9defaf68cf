# TM4. A `%ROWTYPE` variable loses a replaced column in COALESCE or CASE

Status: open. An independent test of the fixes of REINDEX, policies and upgrades found it. [The fix of TK2](tk2-kept-row-still-loses-a-field.md) misses it.

**Promise.** A statement gives PostgreSQL's answer, or is refused.

**Steps.** In a DO block, read a row with an `amount` of 20 into `r`. Drop and add `amount`, run `q := coalesce(r, q)`, and store `q.amount`.
It commits NULL, and so does a copy by CASE. PostgreSQL and 5e2a1ea6 commit 20, as this build does after `q := r`.

**Cause.** It was read in `sql/routine/kept.go`. `copyGiven` keeps the old columns only if the expression is a bare variable.
