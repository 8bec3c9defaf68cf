# What is computed after a sort takes a volatile key's value, wherever it repeats the key's expression.
CREATE SEQUENCE s; CREATE TABLE t (i int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)
	CREATE SEQUENCE
	CREATE TABLE
	INSERT 0 3
SELECT nextval('s') AS a, nextval('s') AS b ORDER BY 1
	a:int8 | b:int8
	1 | 1
	SELECT 1
SELECT nextval('s') AS a, nextval('s') + 100 AS b FROM t ORDER BY 1 DESC
	a:int8 | b:int8
	4 | 104
	3 | 103
	2 | 102
	SELECT 3
SELECT nextval('s') + 100 AS a FROM t ORDER BY nextval('s') DESC LIMIT 2
	a:int8
	107
	106
	SELECT 2
SELECT nextval('s') AS a, nextval('s')::text AS b FROM t ORDER BY a OFFSET 1
	a:int8 | b:text
	9 | 9
	10 | 10
	SELECT 2
SELECT DISTINCT ON (a) nextval('s') AS a, -nextval('s') AS b FROM t ORDER BY a
	a:int8 | b:int8
	11 | -11
	12 | -12
	13 | -13
	SELECT 3
SELECT count(*) FROM (SELECT random() AS a, random() AS b FROM t ORDER BY 1) x WHERE a = b
	count:int8
	3
	SELECT 1
SELECT nextval('s') AS a, nextval('s') AS b, count(*) FROM t ORDER BY 1
	a:int8 | b:int8 | count:int8
	14 | 14 | 3
	SELECT 1
# Each of these makes both calls.
SELECT nextval('s') AS a, nextval('s') AS b ORDER BY 1, 2
	a:int8 | b:int8
	15 | 16
	SELECT 1
SELECT DISTINCT nextval('s') AS a, nextval('s') AS b ORDER BY 1
	a:int8 | b:int8
	17 | 18
	SELECT 1
SELECT nextval('s') AS a, nextval('s') AS b FROM t ORDER BY i
	a:int8 | b:int8
	19 | 20
	21 | 22
	23 | 24
	SELECT 3
SELECT nextval('s') + 100 AS a, nextval('s') AS b ORDER BY 1
	a:int8 | b:int8
	125 | 26
	SELECT 1
SELECT nextval('s') AS a, (SELECT nextval('s')) AS b ORDER BY 1
	a:int8 | b:int8
	27 | 28
	SELECT 1
