# E2. These make no row out of none, also when the table is swept.
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i FROM generate_series(1, 400) i
	CREATE TABLE
	INSERT 0 400
SELECT count(*) FROM (SELECT FROM t WHERE n = 0 INTERSECT SELECT) q
	count:int8
	0
	SELECT 1
SELECT count(*) FROM (SELECT FROM t WHERE n = 0 EXCEPT SELECT WHERE false) q
	count:int8
	0
	SELECT 1
SELECT count(*) FROM (SELECT FROM t WHERE n > 0 INTERSECT SELECT) q
	count:int8
	1
	SELECT 1
