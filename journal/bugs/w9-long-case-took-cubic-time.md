# W9. An UPDATE with a CASE branch for each row took cubic time

Status: fixed.

**How it showed.** A bulk update of 2,000 balances, in the shape that ORMs write, did not end in 5 s.

**Cause.** The commuting form made a flat sum of the CASE. Each branch's term had the negations of all earlier conditions, and every term's
condition was evaluated for every row.

**Fix.** A CASE is one term with branches, which are tried in order (`exec.Branch`). That is one pass for each row, as in PostgreSQL.

**Test.** `TestAnUpdateThatCommutesTriesEachBranchOfACaseOnce` in `sql`. It counts 70 evaluations, where there were 2,085.

**Cost.** None.
