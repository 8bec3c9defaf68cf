# Two columns of a subquery are two keys of grouping sets, although they show one value.
CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, '4'), (2, '*'), (3, '1')
	CREATE TABLE
	INSERT 0 3
SELECT x, y FROM (SELECT id AS x, id AS y FROM t) s GROUP BY GROUPING SETS (x, y)
	x:int4 | y:int4
	1 | NULL
	2 | NULL
	3 | NULL
	NULL | 1
	NULL | 2
	NULL | 3
	SELECT 6

# An aggregate's argument is computed once for each row, however many sets that row is in.
CREATE SEQUENCE q
	CREATE SEQUENCE
SELECT s, sum(nextval('q')), count(nextval('q')) FILTER (WHERE id > 5) FROM t WHERE id = 1 GROUP BY ROLLUP (s)
	s:text | sum:numeric | count:int8
	4 | 1 | 0
	NULL | 1 | 0
	SELECT 2
SELECT array_agg(nextval('q') ORDER BY id) FILTER (WHERE nextval('q') > 0) FROM t WHERE id = 1 GROUP BY ROLLUP (id, s)
	array_agg:_int8
	{3}
	{3}
	{3}
	SELECT 3
SELECT currval('q')
	currval:int8
	3
	SELECT 1

# A subquery's WHERE comes before the conditions on what it computes.
SELECT id FROM (SELECT id, s::int AS n FROM t WHERE s ~ '^[0-9]+$') numbers WHERE n > id
	id:int4
	1
	SELECT 1
WITH numbers AS (SELECT s::int AS n FROM (VALUES ('4'), ('*')) v (s) WHERE s <> '*') SELECT n FROM numbers WHERE n > 1
	n:int4
	4
	SELECT 1
CREATE VIEW numbers AS SELECT id, s::int AS n FROM t WHERE s <> '*'
	CREATE VIEW
SELECT id FROM numbers WHERE n > 1
	id:int4
	1
	SELECT 1
SELECT a.id FROM numbers a JOIN numbers b ON a.n > b.n WHERE b.n = 1
	id:int4
	1
	SELECT 1
SELECT id FROM (SELECT id, 6 / (id - 2) AS n FROM t WHERE id <> 2) s WHERE n > 1
	id:int4
	3
	SELECT 1
UPDATE numbers SET id = id WHERE n > 1
	UPDATE 1

# A subquery's column keeps its name.
SELECT (SELECT * FROM (SELECT 1 AS one) s), (SELECT s.* FROM (SELECT 1 AS two) s)::text
	one:int4 | two:text
	1 | 1
	SELECT 1

# A name that two schemas' tables have is ambiguous.
CREATE SCHEMA other; CREATE TABLE other.t (id int); INSERT INTO other.t VALUES (9)
	CREATE SCHEMA
	CREATE TABLE
	INSERT 0 1
SELECT t.id FROM public.t, other.t
	ERROR 42P09
SELECT t.* FROM public.t, other.t
	ERROR 42P09
SELECT other.t.id FROM public.t, other.t
	id:int4
	9
	9
	9
	SELECT 3
ALTER VIEW t RENAME TO u
	ERROR 42809
ALTER SEQUENCE t RENAME TO u
	ERROR 42809

# Records that cannot be compared fail only if they are.
SELECT 1 FROM t, other.t o WHERE t = o AND false
	?column?:int4
	SELECT 0
SELECT 1 FROM t, other.t o WHERE t = o
	?column?:int4
	SELECT 0
SELECT 1 FROM t, (SELECT 1) o WHERE t = o
	ERROR 42804
