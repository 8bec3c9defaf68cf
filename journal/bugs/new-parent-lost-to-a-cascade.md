# A new row was deleted, and not refused, when a cascade removed its parent

Status: fixed.

**How it showed.** `oracle -histories -seed 710369 compare`. One statement deleted from `a` in a WITH query, which cascaded to
`b`, and inserted a row of `c` that referred to that row of `b`. PostgreSQL fails with `23503`. We answered `INSERT 0 1`, and a
second cascade then deleted the new row. No key was left broken.

**Cause.** A row's parent is looked for at once, unless the statement may remove it. The plan listed only the tables that the
statement itself deletes from, and not those that its cascades do. In PostgreSQL those run before the check.

**Fix.** The list has the children's tables too (`noteCascades` in `sql/plan/trigger.go`). Deeper cascades come after the check in
both systems.

**Test.** `parent_lost_to_a_cascade.sql` in `sqltest/testdata`. Of 1,200 fresh histories, one other differed (710290): a statement
with two faults reported the other one.

**Cost.** None for a statement without cascades.
