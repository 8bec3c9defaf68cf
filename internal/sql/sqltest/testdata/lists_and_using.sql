# USING shows the column that needs no cast, if the join is an inner one.
CREATE TABLE a (k int, n numeric(5,1)); CREATE TABLE b (k numeric, n numeric)
	CREATE TABLE
	CREATE TABLE
INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (1.00, 1.000)
	INSERT 0 1
	INSERT 0 1
SELECT * FROM a JOIN b USING (k, n)
	k:numeric | n:numeric
	1.00 | 1.000
	SELECT 1
SELECT * FROM b NATURAL JOIN a
	k:numeric | n:numeric
	1.00 | 1.000
	SELECT 1
SELECT * FROM a LEFT JOIN b USING (k, n)
	k:numeric | n:numeric
	1 | 1.0
	SELECT 1
# The items of IN that read no column of their query have a common type, whatever else is in the list.
CREATE TABLE f (x real, y real, z numeric); INSERT INTO f VALUES (0.1, 5, 0.1)
	CREATE TABLE
	INSERT 0 1
SELECT x IN (0.1, 0.2, y), x IN (0.1, y), x NOT IN (y, 0.1, 0.2), x IN (z, 7), y IN (1, 2, y), x IN (NULL, 2, y) FROM f
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	t | f | f | f | t | NULL
	SELECT 1
SELECT (SELECT 0.1::real IN (z, 7)), (SELECT count(*) FROM f g WHERE g.x IN (f.z, f.y)) FROM f
	?column?:bool | count:int8
	t | 1
	SELECT 1
# A row may be looked for among records.
SELECT (a.k, a.n) IN (o, o), (a.k + 1, a.n) NOT IN (o, (3, 4)) FROM a, a o
	?column?:bool | ?column?:bool
	t | t
	SELECT 1
# A recursive term may join an aggregate of something else.
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r, (SELECT max(y) m FROM f) x WHERE n < m) TABLE r
	n:int4
	1
	2
	3
	4
	5
	SELECT 5
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3 GROUP BY n) TABLE r
	n:int4
	1
	2
	3
	SELECT 3
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT DISTINCT max(n) + 1 FROM r HAVING max(n) < 3) TABLE r
	ERROR 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT max(n) + 1 FROM (r CROSS JOIN f) j HAVING max(n) < 3) TABLE r
	ERROR 42P19
