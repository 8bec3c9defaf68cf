# A condition that was NULL did not guard the next one

Status: fixed.

**How it showed.** Of 758 random joins over views, 12 failed with `22P02` where PostgreSQL and 85308f66 both answered. The view
kept the rows with `k > 0`, and the query cast a column that was a number only in those.

**Cause.** An AND went on after a NULL, as it must when its value is wanted. PostgreSQL stops there if the AND only selects rows.
85308f66 has the same fault, but the ranges mostly hid it, since they apply a simple comparison before the gateway sees the row.
With b0658c09 a join looks a view's rows up by key, and then the gateway applies every condition.

**Fix.** `Expr.Passes` stops at the first term that is not true. It serves WHERE, ON, the conditions of MERGE and
ON CONFLICT, a partial index's predicate and a trigger's WHEN. A policy's hidden rows were not exposed.

**Wrong guess.** We first looked for a join that put the conditions in another order. The plan had them in the right one.

**Test.** `guards_that_are_null.sql`.

**Cost.** None.
