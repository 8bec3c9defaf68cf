# SL18. Three rare statements answer otherwise than PostgreSQL

Status: one is fixed. In the other two PostgreSQL itself gives our answer under another plan, so they are differences, and
[the manual](../../../docs/differences.md#where-we-differ) lists them. All three were leads of the independent tests of queries and drivers.

## Two equal volatile calls were both made, though one is a sort key

`SELECT nextval('s'), nextval('s') ORDER BY 1` gave two ids. PostgreSQL gives one id twice, since above its sort it takes any expression
that is written like a sort key for that key. It gives two under `ORDER BY 1, 2`, under DISTINCT, or when it sorts by something else.

This does not depend on PostgreSQL's plan, since no index can give the order of a volatile key. So we now do the same, in `reuseVolatileKeys` in `sql/plan`.
The first attempt still gave two ids: the session turns each literal into a parameter of its own, and `nextval($1)` is not `nextval($2)`.
Such a statement is now planned as it was written. A program that got two ids from such a statement now gets one twice, as it would from PostgreSQL.

**Test.** `volatile_sort_keys.sql` in `sql/sqltest/testdata` fails without the fix.

## A prepared statement reads an enum's label again

```sql
CREATE TYPE state AS ENUM ('open', 'shut');
CREATE TABLE t (i int, s state);
INSERT INTO t VALUES (1, 'open'), (2, 'shut');
PREPARE q AS SELECT i FROM t WHERE s = 'open';
ALTER TYPE state RENAME VALUE 'open' TO 'live';
ALTER TYPE state RENAME VALUE 'shut' TO 'open';
EXECUTE q;  -- PostgreSQL 15.18 gives 1, and we give 2
ANALYZE t;
EXECUTE q;  -- both give 2
```

PostgreSQL keeps the old value only for as long as it keeps the statement's analysis. An ANALYZE of the table ends that, and autovacuum may run one at any
moment, also between the rename and the first EXECUTE. So both answers are PostgreSQL's for this script, and no program can rely on the first.
We give the one that PostgreSQL ends with. To copy the other, each prepared statement would need a plan of its own, where all sessions now share one.

## A `RETURN QUERY` of a join adds no rows if it fails

```sql
CREATE TABLE t (i int PRIMARY KEY);
INSERT INTO t VALUES (3), (1), (2);
CREATE FUNCTION partial() RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT 6 / (3 - i) FROM t a JOIN t b USING (i);
EXCEPTION WHEN division_by_zero THEN
  RETURN NEXT -1;
END $$;
SELECT array_agg(r) FROM partial() r;  -- PostgreSQL 15.18 gives {-1}, as we do
SET enable_hashjoin = off;
DISCARD PLANS;
SELECT array_agg(r) FROM partial() r;  -- PostgreSQL gives {3,6,-1}
```

PostgreSQL keeps the rows that its plan had come to before the error. With the same rows in the same table, one plan keeps two and another keeps none.
The query has no ORDER BY, so an order in which the failing row comes first is always a valid one, and our answer is the answer of that order.
[Keeping the rows of our own plan was tried](../ruled-out/built-ins.md), and added rows that PostgreSQL does not. [KB60](kb60-small-differences.md) keeps them where every plan gives the same.
