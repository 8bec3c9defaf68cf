# Rows may be counted by the table that they are in.
CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT g, g % 2, -g FROM generate_series(1, 6) g
	CREATE TABLE
	INSERT 0 6
SELECT tableoid::regclass, count(*) FROM t GROUP BY tableoid
	tableoid:2205 | count:int8
	t | 6
	SELECT 1
SELECT tableoid::regclass, a, sum(b) FROM t GROUP BY 1, 2 ORDER BY 2
	tableoid:2205 | a:int4 | sum:int8
	t | 0 | -12
	t | 1 | -9
	SELECT 2
# What a key determines need not be grouped by.
SELECT t.tableoid::regclass FROM t WHERE id = 1 GROUP BY id
	tableoid:2205
	t
	SELECT 1
SELECT j.a FROM (t CROSS JOIN (SELECT 1) z) j GROUP BY j.id ORDER BY j.id
	a:int4
	1
	0
	1
	0
	1
	0
	SELECT 6
SELECT id FROM t FULL JOIN t u USING (id) GROUP BY ROLLUP (t.id), u.id ORDER BY 1
	id:int4
	1
	1
	2
	2
	3
	3
	4
	4
	5
	5
	6
	6
	SELECT 12
SELECT coalesce(t.id, u.id), count(*) FROM t FULL JOIN t u USING (id) GROUP BY id ORDER BY 1
	coalesce:int4 | count:int8
	1 | 1
	2 | 1
	3 | 1
	4 | 1
	5 | 1
	6 | 1
	SELECT 6
# Windows with the same keys see ties in the same order, whatever comes between them.
SELECT bool_and(x = z) FROM (SELECT row_number() OVER (ORDER BY a) x, rank() OVER (ORDER BY b) y, count(*) OVER (ORDER BY a ROWS UNBOUNDED PRECEDING) z FROM t) q WHERE y > 0
	bool_and:bool
	t
	SELECT 1
# A function in FROM is called once, unless its arguments depend on a row.
CREATE SEQUENCE s; CREATE FUNCTION two(n int) RETURNS SETOF bigint LANGUAGE sql AS $$ SELECT nextval('s') UNION ALL SELECT n $$
	CREATE SEQUENCE
	CREATE FUNCTION
SELECT id, (SELECT x FROM nextval('s') x WHERE x + t.id > 0) FROM t ORDER BY 1
	id:int4 | x:int8
	1 | 1
	2 | 1
	3 | 1
	4 | 1
	5 | 1
	6 | 1
	SELECT 6
SELECT id, (SELECT sum(x + t.id) FROM two(0) x) FROM t ORDER BY 1
	id:int4 | sum:numeric
	1 | 4
	2 | 6
	3 | 8
	4 | 10
	5 | 12
	6 | 14
	SELECT 6
SELECT id, (SELECT sum(x) FROM two(t.id) x) FROM t ORDER BY 1
	id:int4 | sum:numeric
	1 | 4
	2 | 6
	3 | 8
	4 | 10
	5 | 12
	6 | 14
	SELECT 6
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r, nextval('s') x WHERE n < 4) SELECT max(n), nextval('s') FROM r
	max:int4 | nextval:int8
	4 | 10
	SELECT 1
# A view may take an element of any expression.
CREATE VIEW v AS SELECT (least(ARRAY[a], '{5}'))[1] AS l, (coalesce(ARRAY[a]))[1] AS c, (ARRAY[b])[1] AS e FROM t WHERE id = 1
	CREATE VIEW
TABLE v
	l:int4 | c:int4 | e:int4
	1 | 1 | -1
	SELECT 1
