# SL18. Three rare statements answer otherwise than PostgreSQL

Status: open. They were leads of the independent tests of queries and drivers, and were compared with PostgreSQL 15.

**A prepared statement reads an enum's label again.** It says `WHERE s = 'open'`, and that label is then renamed. PostgreSQL goes on meaning the old value. Here the statement fails with `22P02`,
or means another value if that has been given the old name. That is what PostgreSQL does too once it plans again: after an ANALYZE of the table, it gave our answer.
So no program can rely on the old value. No fix was tried. All sessions share a plan, which is made anew for each catalog, so each prepared statement would need a plan of its own, or a record of its labels.

**Two equal volatile calls are both made, though one is a sort key.** `SELECT nextval('s'), nextval('s') ORDER BY 1` gives two ids here. PostgreSQL gives one id twice, since above its sort it takes
any expression that is written like a sort key for that key. It gives two under `ORDER BY 1, 2`, under DISTINCT, or when it sorts by something else. Copying that would be a small change in `plainSelect`.
We did not make it, since a program that gets two ids or two UUIDs from 5e2a1ea6 would then get duplicates.

**A `RETURN QUERY` of a join adds no rows if it fails.** If the function catches the error, PostgreSQL keeps the rows that had come before it. Which those are depends on the join's order and method.
[Keeping ours was tried](../ruled-out/built-ins.md), and added rows that PostgreSQL does not. [KB60](kb60-small-differences.md) keeps them where every plan gives the same.

**Test.** The scripts `known/sl18_*.sql` in `sql/sqltest/testdata` are expected to fail.
