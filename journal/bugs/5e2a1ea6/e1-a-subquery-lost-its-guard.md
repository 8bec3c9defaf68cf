# E1. A correlated subquery failed on rows that its first condition ruled out

Status: fixed. Found by an independent test of queries.

**How it showed.** `a.kind = r.kind AND a.val::int > 5` gave `22P02` for a row of another kind.

**Cause.** The conditions that do not read the outer row were moved below the hash table, and so ran first.

**Fix.** One that can fail stays above, if it comes after one that is there.

**Test.** `guards_in_hashed_subqueries.sql`, which fails without the fix.

**Cost.** Such a condition runs for each match, and not once for each row.
