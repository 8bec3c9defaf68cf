# The offset of a frame is computed once for all rows and partitions, and again only when its query is run again.
CREATE SEQUENCE s
	CREATE SEQUENCE
CREATE FUNCTION minutes() RETURNS interval LANGUAGE sql AS $$ SELECT nextval('s') * interval '1 min' $$
	CREATE FUNCTION
SELECT i, count(*) OVER (ORDER BY i RANGE nextval('s') PRECEDING) FROM generate_series(1, 4) i
	i:int4 | count:int8
	1 | 1
	2 | 2
	3 | 2
	4 | 2
	SELECT 4
SELECT i, count(*) OVER (PARTITION BY i % 2 ORDER BY i ROWS nextval('s') - 1 PRECEDING) FROM generate_series(1, 6) i
	i:int4 | count:int8
	1 | 1
	2 | 1
	3 | 2
	4 | 2
	5 | 2
	6 | 2
	SELECT 6
SELECT i, count(*) OVER (ORDER BY i / 2 GROUPS BETWEEN nextval('s') - 3 PRECEDING AND nextval('s') - 3 FOLLOWING) FROM generate_series(1, 6) i
	i:int4 | count:int8
	1 | 3
	2 | 4
	3 | 4
	4 | 3
	5 | 3
	6 | 1
	SELECT 6
SELECT i, count(*) OVER (ORDER BY time '12:00' + i * interval '5 min' RANGE minutes() PRECEDING) FROM generate_series(1, 4) i
	i:int4 | count:int8
	1 | 1
	2 | 2
	3 | 2
	4 | 2
	SELECT 4
SELECT currval('s')
	currval:int8
	5
	SELECT 1
SELECT n, (SELECT max(c) FROM (SELECT count(*) OVER (ORDER BY i RANGE n PRECEDING) c FROM generate_series(1, 5) i) q) FROM generate_series(1, 3) n
	n:int4 | max:int8
	1 | 2
	2 | 3
	3 | 4
	SELECT 3
SELECT i, count(*) OVER (ORDER BY i RANGE (SELECT 1) PRECEDING), sum(i) OVER (ORDER BY i ROWS (SELECT 2) PRECEDING) FROM generate_series(1, 4) i
	i:int4 | count:int8 | sum:int8
	1 | 1 | 1
	2 | 2 | 3
	3 | 2 | 6
	4 | 2 | 9
	SELECT 4
