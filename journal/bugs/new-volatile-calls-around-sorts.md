# Volatile calls ran too often or too seldom around sorts and look-ups

Status: fixed.

**How it showed.** `array_agg(DISTINCT f())` called `f` again for its sort key, and so came out in no order. A subquery
that pays for each row paid for only two under `ORDER BY id LIMIT 2`, and a set-returning function paid for all. A join
under a LIMIT computed rows ahead. Ninety statements that count their calls were compared with PostgreSQL.

**Cause.** The planner moved sorts and batched look-ups without regard to effects.

**Fix.** An aggregate sorts by the values of its arguments. No order is passed below a select list that has an effect, a
set-returning function with one runs after the sort, and rows with effects are not read ahead under a LIMIT.

**Test.** The end of `sqltest/testdata/effects_once.sql`.

**Cost.** Such a join under a LIMIT takes a trip for each row.
