# S22. EXPLAIN ANALYZE counted the hidden rows that match a condition

Status: fixed.

**How it showed.** A binary search on "Rows Sent By Scans" found any value of any hidden row.

**Cause.** The ranges apply a reader's comparisons, and the gateway the policy. The rows in between were counted.

**Fix.** Unless the user is a superuser, the counts of rows sent, trips, ranges and hot rows are left out if the
statement, or a routine that it calls, reads behind a barrier or as a definer. So are those of the operators behind a
barrier. The time is still shown; a client can measure that anyway.

**Test.** `TestExplainAnalyzeSaysNothingOfHiddenRows` in `sql/sqltest`.

**Cost.** None.
