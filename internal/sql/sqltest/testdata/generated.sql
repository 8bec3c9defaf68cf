# Made by "oracle -wide=false -n 200 generate", less the FULL JOINs that PostgreSQL cannot plan.
DROP TABLE IF EXISTS t0
	DROP TABLE
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (b, id))
	CREATE TABLE
INSERT INTO t0 VALUES (7, 0, 3, 2.50, 'ab'::text, NULL::boolean, date '2024-03-01'), (6, 7, 3, NULL::numeric, 'é'::text, true, date '2024-02-29'), (12, 0, 3,  -0.50, NULL::text, false, NULL::date), (-1, 0, 3,  -1.25, 'B'::text, false, date '2024-02-29'), (4,  -2, 2,  -1.25, 'B'::text, true, date '2030-01-15'), (13, 5, 3, 1.00, '10'::text, false, date '2024-02-29'), (3, 8, 3, 10.10, 'a'::text, false, date '2024-03-01'), (11, 3, 3,  -0.50, NULL::text, false, date '2024-02-28'), (15, 6, 2, 2.50, '10'::text, false, date '2024-02-29'), (14, 4, 1,  -1.25, 'b%'::text, false, NULL::date), (2, 7, 0,  -0.50, 'é'::text, true, date '2030-01-15'), (16, 9, 1, 3.00, NULL::text, false, date '2024-02-29'), (0, 8, 2, 2.50, '10'::text, false, date '2024-02-28'), (5, 3, 0, 3.00, 'ab'::text, false, date '2024-03-01'), (9,  -1, 1,  -0.50, 'abc'::text, false, date '2024-02-29'), (1, 4, 0,  -1.25, ''::text, false, date '2024-03-01')
	INSERT 0 16
CREATE INDEX ON t0 (s)
	CREATE INDEX
CREATE INDEX ON t0 (b DESC, s)
	CREATE INDEX
CREATE INDEX ON t0 (a NULLS FIRST)
	CREATE INDEX
DROP TABLE IF EXISTS t1
	DROP TABLE
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date)
	CREATE TABLE
INSERT INTO t1 VALUES (12, NULL::int, 2, 1.00, 'a'::text, false, date '2030-01-15'), (4, 9, 1, 0.00, NULL::text, false, NULL::date), (9, 3, 0, 3.00, ' a '::text, true, date '2024-02-29'), (6, NULL::int, 3, 2.50, 'abc'::text, false, date '2024-02-28'), (7, NULL::int, 2, 0.00, ' a '::text, false, date '2024-02-29'), (-1,  -1, 2,  -1.25, 'ab'::text, true, date '2024-02-29'), (0, 2, 2, 0.00, ''::text, true, date '2024-02-28'), (13, 9, 2, 2.50, '10'::text, false, date '2024-03-01'), (1, 6, 0,  -0.50, 'B'::text, false, date '2024-02-29'), (16, 1, 2, 7.75, 'ab'::text, false, date '2030-01-15'), (-3, 1, 1, 0.00, ' a '::text, true, date '2024-02-28'), (5, 3, 1,  -1.25, '10'::text, true, date '1999-12-31'), (14, 8, 3, 7.75, ' a '::text, false, NULL::date), (15, 6, 1, 10.10, 'b%'::text, true, NULL::date)
	INSERT 0 14
CREATE INDEX ON t1 (b, a)
	CREATE INDEX
CREATE INDEX ON t1 (a DESC)
	CREATE INDEX
DROP TABLE IF EXISTS t2
	DROP TABLE
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t2 VALUES (9, 7, 1, 1.00, 'abc'::text, true, date '2024-02-29'), (6, 6, 3, NULL::numeric, 'é'::text, false, date '2024-02-29'), (1, 2, 2, 1.00, 'abc'::text, true, date '2030-01-15'), (10, 9, 2, 0.00, ''::text, false, date '2024-03-01'), (7, 1, 1, NULL::numeric, 'ab'::text, true, NULL::date), (12, 3, 2, 7.75, ''::text, false, date '2030-01-15'), (16, NULL::int, 0, 0.00, 'é'::text, true, date '2024-03-01'), (3, 1, 0, 2.50, ' a '::text, true, date '2024-02-28'), (-2, NULL::int, 1,  -1.25, 'B'::text, NULL::boolean, date '1999-12-31'), (14,  -2, 3, 1.00, 'a'::text, false, date '1999-12-31')
	INSERT 0 10
CREATE INDEX ON t2 (d, f)
	CREATE INDEX
CREATE INDEX ON t2 (a) WHERE f
	CREATE INDEX
UPDATE t0 r1 SET s = left(substr(r1.s, 2), 3) WHERE r1.b BETWEEN 8 AND 6 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
WITH w AS (SELECT (0.00) AS c0, ('10'::text) AS c1, (r1.n + (0.00)) AS c2 FROM t0 r1) SELECT (NULL::numeric) AS c0, false AS c1, 7 AS c2 FROM w
	c0:numeric | c1:bool | c2:int4
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	NULL | f | 7
	SELECT 16
SELECT min(r1.a) AS c0, max(r1.n) AS c1 FROM t2 r1 FULL JOIN t2 r2 ON r1.n = r2.n AND (4 <> r1.id OR r2.f IN (true, true, false) OR false > r2.f OR (r2.f IS NOT TRUE) AND r2.f = false) WHERE (CASE r1.a WHEN r1.id THEN r1.id WHEN r1.b THEN r1.a END = r2.b)
	c0:int8 | c1:numeric
	2 | 1.00
	SELECT 1
SELECT r1.s AS c0, r1.f AS c1 FROM t2 r1 WHERE r1.a BETWEEN  -2 AND 1
	c0:text | c1:bool
	" a " | t
	a | f
	ab | t
	SELECT 3
SELECT sum(r1.n) AS c0, min(r1.s) AS c1, r1.a AS c2 FROM t0 r1 GROUP BY r1.d, r1.a HAVING (count(r1.s), r1.a) < (7, 0)
	c0:numeric | c1:text | c2:int8
	-0.50 | NULL | 0
	-0.50 | NULL | 3
	-0.50 | abc | -1
	-0.50 | é | 7
	-1.25 | "" | 4
	-1.25 | B | -2
	-1.25 | B | 0
	-1.25 | b% | 4
	1.00 | 10 | 5
	10.10 | a | 8
	2.50 | 10 | 6
	2.50 | 10 | 8
	2.50 | ab | 0
	3.00 | NULL | 9
	3.00 | ab | 3
	NULL | é | 7
	SELECT 16
SELECT count(*) FILTER (WHERE (true)) AS c0 FROM (SELECT DISTINCT r5.id AS c0, (false) AS c1 FROM (SELECT r3.s AS c0 FROM t0 r3 CROSS JOIN t1 r4 WHERE NULL::text < r4.s OR r3.f OR r3.f < false) r2 FULL JOIN t2 r5 ON r2.c0 = r5.s AND ((( -1.25) > r5.n)) JOIN t2 r6 ON ''::text <= r5.s WHERE r2.c0 = r2.c0) r1 WHERE date '2024-02-28' IS NULL GROUP BY r1.c1, r1.c1 HAVING count(*) FILTER (WHERE (true)) = ANY (ARRAY[NULL::int, 1])
	c0:int8
	SELECT 0
SELECT round((2.50) / 3, 2) AS c0 FROM t0 r1 LEFT JOIN t0 r2 ON r1.id = r2.a AND (r1.id BETWEEN NULL::int AND 1 OR (r2.n, r1.n) > ( -1.25,  -1.25))
	c0:numeric
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	0.83
	SELECT 19
SELECT r1.s AS c0 FROM t1 r1 LEFT JOIN (SELECT min(r3.c0) AS c0, (1) AS c1, ('abc'::text) AS c2 FROM (SELECT r4.id AS c0 FROM t1 r4 CROSS JOIN t2 r5) r3 GROUP BY r3.c0, r3.c0 HAVING r3.c0 IS NULL OR r3.c0 > 6) r2 ON r1.s = r2.c2 AND (r1.n IS NULL AND (r1.n, r1.n) <> (7.75, 2.50)) LEFT JOIN t0 r7 ON r1.s = r7.s WHERE (EXISTS (SELECT 1 FROM t0 r8 WHERE r2.c1 > 6)) ORDER BY 1 DESC NULLS LAST LIMIT 3
	c0:text
	SELECT 0
SELECT r1.s AS c0 FROM t1 r1
	c0:text
	" a "
	" a "
	" a "
	" a "
	""
	10
	10
	B
	NULL
	a
	ab
	ab
	abc
	b%
	SELECT 14
SELECT min(r1.s) AS c0, min(r1.s) AS c1, count(r1.s) AS c2 FROM t2 r1 ORDER BY 2 NULLS FIRST, 1 NULLS FIRST, 3 DESC
	c0:text | c1:text | c2:int8
	"" | "" | 10
	SELECT 1
SELECT r2.c0 AS c0, nullif(r1.n, r1.n) AS c1, (SELECT max(r5.n) FROM t1 r5 WHERE r1.f) AS c2 FROM t2 r1 LEFT JOIN (SELECT DISTINCT r4.s AS c0 FROM t1 r3 JOIN t0 r4 ON r3.n = r4.n AND ((r3.n, r4.n) <> ( -1.25, 7.75) OR (r3.f IS NOT TRUE)) WHERE coalesce(r4.f, r3.f) ORDER BY 1 DESC LIMIT 3) r2 ON r1.id = 6 AND (r1.n >= 10.10)
	c0:text | c1:numeric(524294) | c2:numeric
	NULL | NULL | 10.10
	NULL | NULL | 10.10
	NULL | NULL | 10.10
	NULL | NULL | 10.10
	NULL | NULL | 10.10
	NULL | NULL | NULL
	NULL | NULL | NULL
	NULL | NULL | NULL
	NULL | NULL | NULL
	NULL | NULL | NULL
	SELECT 10
SELECT DISTINCT CASE CASE WHEN r1.f THEN r1.a ELSE r1.id END WHEN coalesce(r1.a, (9)) THEN CASE r1.a WHEN r1.id THEN (2.50) WHEN r1.b THEN r1.n END WHEN r1.a THEN round(r1.n * r1.n, 2) END AS c0, round(floor(r1.n), 2) AS c1, r1.id AS c2 FROM t0 r1 WHERE r1.s IS NULL
	c0:numeric | c1:numeric | c2:int4
	NULL | -1.00 | 11
	NULL | -1.00 | 12
	NULL | 3.00 | 16
	SELECT 3
SELECT max(r1.c2) OVER (PARTITION BY (true) ORDER BY r7.n RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS c0 FROM (SELECT date_trunc('month', r2.d::timestamp)::date AS c0, (SELECT min(r3.s) FROM t1 r3 WHERE (r2.b, r3.b) = (5, 9) OR r2.f) AS c1, r2.b AS c2 FROM t1 r2 WHERE r2.f IN (true, false, true) OR r2.b IS NULL ORDER BY 3 DESC NULLS LAST, 2, 1 NULLS FIRST LIMIT 4 OFFSET 2) r1 LEFT JOIN (SELECT r5.id AS c0 FROM t1 r5 WHERE r5.n IN (3.00, NULL::numeric, 0.00) ORDER BY 1 DESC LIMIT 3) r4 ON true = false AND (r4.c0 >= 7 AND r4.c0 BETWEEN 3 AND 7 AND r4.c0 IN ( -1, 4, 8) AND  -1.25 IS NULL) JOIN t2 r7 ON r4.c0 = r7.id AND (CASE (9) WHEN (3) THEN (true) WHEN r7.id THEN r7.f END)
	c0:int2
	SELECT 0
SELECT (NULL::numeric) AS c0 FROM t2 r1 FULL JOIN t1 r2 ON r1.b = r2.a FULL JOIN t2 r3 ON r2.id = r3.a AND (r1.f BETWEEN NULL::boolean AND true AND r1.f) WHERE (r3.s, r3.s) = ('ab'::text, 'B'::text)
	c0:numeric
	SELECT 0
SELECT DISTINCT (5) AS c0, (r1.id / 2) AS c1 FROM t0 r1 JOIN t0 r2 ON r1.s = r2.s AND (r2.f >= true) WHERE r1.f
	c0:int4 | c1:int4
	5 | 1
	5 | 2
	5 | 3
	SELECT 3
SELECT ('b%'::text) AS c0 FROM t1 r1 WHERE ((r1.n)::text NOT IN (concat(('abc'::text), (8), r1.f), r1.s)) ORDER BY 1 LIMIT 4 OFFSET 2
	c0:text
	b%
	b%
	b%
	b%
	SELECT 4
WITH w AS (SELECT 'ab'::text AS c0,  -1.25 AS c1, (false) AS c2 FROM (SELECT DISTINCT (date '2030-01-15') AS c0, r2.a AS c1, r2.s AS c2 FROM t1 r2 WHERE (false)) r1 LEFT JOIN t1 r3 ON r1.c1 = r3.id AND (r3.d >= date '1999-12-31' OR r3.id IN (NULL::int,  -1, 7)) WHERE r3.s IS NULL) SELECT date '2024-02-28' AS c0, (7 - (2)) AS c1, w.c0 AS c2 FROM w
	c0:date | c1:int4 | c2:text
	SELECT 0
SELECT CASE WHEN r1.f THEN (true) ELSE r1.f END AS c0, trim(r1.s) AS c1, coalesce(CASE r1.a WHEN r1.a THEN r1.d WHEN r1.id THEN r1.d END, CASE (1) WHEN r1.id THEN r1.d WHEN r1.id THEN (date '2024-02-29') END) AS c2 FROM t0 r1
	c0:bool | c1:text | c2:date
	NULL | ab | 2024-03-01
	f | "" | 2024-03-01
	f | 10 | 2024-02-28
	f | 10 | 2024-02-29
	f | 10 | 2024-02-29
	f | B | 2024-02-29
	f | NULL | 2024-02-28
	f | NULL | 2024-02-29
	f | NULL | NULL
	f | a | 2024-03-01
	f | ab | 2024-03-01
	f | abc | 2024-02-29
	f | b% | NULL
	t | B | 2030-01-15
	t | é | 2024-02-29
	t | é | 2030-01-15
	SELECT 16
WITH w AS (SELECT r1.s AS c0, r1.n AS c1 FROM t0 r1 WHERE r1.a IS NULL) SELECT least(( -0.50), (1.00)) AS c0, CASE WHEN true THEN w.c0 ELSE w.c0 END AS c1, w.c0 AS c2 FROM w
	c0:numeric | c1:text | c2:text
	SELECT 0
UPDATE t1 r1 SET b = (b + 1) % 4 WHERE NULL::text = r1.s AND r1.n BETWEEN  -1.25 AND 10.10 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
SELECT max(r3.s) AS c0 FROM (SELECT r2.b AS c0 FROM t2 r2 WHERE ((4) = ALL (ARRAY[(6), r2.id]))) r1 CROSS JOIN t1 r3 WHERE r3.s IS NULL OR coalesce((r3.d BETWEEN r3.d AND (date '1999-12-31')), ((1) NOT IN (r3.b, r3.b))) GROUP BY r3.a, r3.b
	c0:text
	SELECT 0
SELECT (8) AS c0, (NOT (r6.c1 NOT IN (r6.c1, r5.f))) AS c1 FROM (SELECT (NULL::int) AS c0, ((3) + r2.b) AS c1 FROM t0 r2 CROSS JOIN t0 r3 LEFT JOIN t0 r4 ON coalesce(r3.f, r2.f) OR r3.n >= 10.10 ORDER BY 1, 2 LIMIT 3) r1 RIGHT JOIN t2 r5 ON r1.c1 = r5.b JOIN (SELECT DISTINCT (r7.n + r7.n) AS c0, r7.f AS c1, r7.b AS c2 FROM t0 r7 WHERE r7.f = ANY (ARRAY[true, true])) r6 ON r5.s = ' a '::text AND (r5.d IS NULL OR r1.c0 IN (1, 8, 2)) ORDER BY 1, 2 NULLS FIRST
	c0:int4 | c1:bool
	SELECT 0
SELECT r1.id AS c0, r1.id AS c1, bool_and((true)) AS c2 FROM t2 r1 GROUP BY r1.d, r1.id ORDER BY 3 DESC NULLS LAST, 1 DESC NULLS LAST, 2
	c0:int4 | c1:int4 | c2:bool
	16 | 16 | t
	14 | 14 | t
	12 | 12 | t
	10 | 10 | t
	9 | 9 | t
	7 | 7 | t
	6 | 6 | t
	3 | 3 | t
	1 | 1 | t
	-2 | -2 | t
	SELECT 10
SELECT (r1.id IS NULL) AS c0 FROM t2 r1 RIGHT JOIN t0 r2 ON r1.b <= 2 WHERE r1.n BETWEEN 1.00 AND  -1.25 AND r1.s BETWEEN ' a '::text AND '10'::text OR 'abc'::text = r1.s OR ((SELECT max(r4.n) FROM t2 r4 WHERE (false)) NOT BETWEEN (SELECT min(r5.n) FROM t0 r5 WHERE r5.f OR r2.f AND r2.id IS NULL) AND r1.n)
	c0:bool
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	f
	SELECT 32
(SELECT r2.d AS c0 FROM t0 r1 RIGHT JOIN t1 r2 ON r1.id = r2.b LEFT JOIN t2 r3 ON r1.n = r3.n WHERE r3.n IS NULL) UNION ALL (SELECT (date '2024-03-01') AS c0 FROM t0 r4 WHERE r4.s IN ('b%'::text, NULL::text, NULL::text) OR r4.n IS NULL OR r4.n = r4.n AND ((6) IS NULL) OR r4.f) ORDER BY 1 LIMIT 4 OFFSET 2
	c0:date
	2024-02-29
	2024-02-29
	2024-03-01
	2024-03-01
	SELECT 4
SELECT r1.d AS c0, (r1.n + r6.n) AS c1, r1.b AS c2 FROM t2 r1 CROSS JOIN (SELECT 'ab'::text AS c0, true AS c1, true AS c2 FROM (SELECT DISTINCT r4.d AS c0, r5.a AS c1, r5.n AS c2 FROM t2 r4 JOIN t1 r5 ON r4.a = r5.a WHERE NULL::text <> r5.s) r3 WHERE 'b%'::text BETWEEN ''::text AND 'ab'::text) r2 LEFT JOIN t1 r6 ON r1.a = r6.a AND ((r1.n, r1.n) <> ( -1.25, 10.10)) WHERE r6.d = r1.d
	c0:date | c1:numeric | c2:int2
	SELECT 0
WITH w AS (SELECT ((r2.b, r2.d) >= (r1.id, (date '2024-03-01'))) AS c0, ((( -2), r3.d) > (r3.id, r3.d)) AS c1, r3.b AS c2 FROM t2 r1 RIGHT JOIN t2 r2 ON r1.s = r2.s LEFT JOIN t2 r3 ON r2.n = r3.n AND (r2.id IN ( -2, 3, 4)) WHERE (r1.n > r2.n) AND r3.f <> true) SELECT 10.10 AS c0, w.c2 AS c1, date '2024-02-29' AS c2 FROM w
	c0:numeric | c1:int2 | c2:date
	SELECT 0
SELECT r1.a AS c0 FROM t2 r1 WHERE (r1.id > ANY (SELECT (r2.id + r1.a) FROM t2 r2 WHERE (r2.f, r1.f) <> (false, false))) ORDER BY 1 NULLS FIRST
	c0:int8
	-2
	1
	1
	2
	3
	7
	SELECT 6
(SELECT DISTINCT r1.s AS c0, (NULL::text) AS c1 FROM t0 r1) INTERSECT (SELECT DISTINCT r3.s AS c0, r2.s AS c1 FROM t2 r2 FULL JOIN t1 r3 ON r2.s = r3.s WHERE (( -1.25) <= ANY (ARRAY[r2.n, r3.n])))
	c0:text | c1:text
	10 | NULL
	NULL | NULL
	b% | NULL
	SELECT 3
SELECT r3.n AS c0, least((5), (9)) AS c1 FROM (SELECT strpos(r2.s, ('a'::text)) AS c0, r2.f AS c1, r2.s AS c2 FROM t2 r2 WHERE r2.id BETWEEN 5 AND 8 ORDER BY 1, 3, 2 NULLS FIRST LIMIT 4 OFFSET 2) r1 FULL JOIN t2 r3 ON 1.00 = r3.n WHERE r3.id = r3.a
	c0:numeric(524294) | c1:int4
	NULL | 5
	SELECT 1
SELECT (SELECT max(r5.a) FROM t1 r5 WHERE 'a'::text = r3.s) AS c0 FROM (SELECT abs((0)) AS c0 FROM t1 r2 WHERE (r2.f OR (true))) r1 CROSS JOIN t2 r3 CROSS JOIN t0 r4
	c0:int8
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	9
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	SELECT 2240
WITH w AS (SELECT min(r1.s) AS c0, (' a '::text) AS c1, bool_or(r1.f) AS c2 FROM t0 r1 JOIN t1 r2 ON r1.id = r2.a WHERE (r2.d, r1.d) > (date '2024-03-01', date '2024-03-01') GROUP BY r1.b, r2.d) SELECT abs((NULL::numeric)) AS c0, (SELECT max(r3.n) FROM t1 r3 WHERE w.c2 AND (true)) AS c1 FROM w
	c0:numeric | c1:numeric
	NULL | NULL
	SELECT 1
SELECT nullif((r2.n)::text, r2.s) AS c0, r1.n AS c1, r2.d AS c2 FROM t2 r1 FULL JOIN t2 r2 ON r1.n = r2.n AND (greatest(r1.f, r1.f) OR ''::text = r2.s OR r1.f) WHERE r2.a = r1.a
	c0:text | c1:numeric(524294) | c2:date
	0.00 | 0.00 | 2024-03-01
	1.00 | 1.00 | 2024-02-29
	1.00 | 1.00 | 2030-01-15
	2.50 | 2.50 | 2024-02-28
	7.75 | 7.75 | 2030-01-15
	SELECT 5
WITH w AS (SELECT nullif(r1.n, r1.n) AS c0, replace(r1.s, 'a', 'b') AS c1 FROM t0 r1 WHERE r1.f OR r1.b >= 2) SELECT w.c0 AS c0 FROM w
	c0:numeric(524294)
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	SELECT 11
WITH w AS (SELECT r1.n AS c0 FROM t2 r1) SELECT (2)::bigint AS c0, (SELECT min(r2.id) FROM t2 r2 WHERE r2.f OR r2.f) AS c1, round((0)::numeric, 2) AS c2 FROM w
	c0:int8 | c1:int4 | c2:numeric
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	2 | 1 | 0.00
	SELECT 10
SELECT substr(r1.s, 2) AS c0 FROM t2 r1
	c0:text
	""
	""
	""
	""
	""
	""
	"a "
	b
	bc
	bc
	SELECT 10
SELECT (r1.f OR r1.f) AS c0, r1.b AS c1, r1.s AS c2 FROM t1 r1 WHERE r1.s <= 'b%'::text ORDER BY 3 NULLS FIRST, 1 NULLS FIRST, 2
	c0:bool | c1:int2 | c2:text
	t | 2 | ""
	f | 2 | " a "
	f | 3 | " a "
	t | 0 | " a "
	t | 1 | " a "
	f | 2 | 10
	t | 1 | 10
	f | 0 | B
	f | 2 | a
	f | 2 | ab
	t | 2 | ab
	f | 3 | abc
	t | 1 | b%
	SELECT 13
SELECT (SELECT min(r2.a) FROM t1 r2 WHERE r1.b = r2.id) AS c0, strpos(r1.s, r1.s) AS c1, CASE WHEN (r1.d IS NULL) THEN least(r1.a, r1.a) ELSE r1.b END AS c2 FROM t1 r1 WHERE ((r1.s IS DISTINCT FROM r1.s) AND (r1.s NOT BETWEEN r1.s AND (' a '::text))) ORDER BY 2, 3 DESC NULLS LAST, 1 DESC
	c0:int8 | c1:int4 | c2:int8
	SELECT 0
SELECT DISTINCT replace(left(r1.s, 1), 'a', 'b') AS c0, replace(r1.s, 'a', 'b') AS c1, r1.d AS c2 FROM t1 r1 WHERE greatest(r1.f, nullif((false), (false))) OR r1.s = r1.s AND r1.a IS NULL ORDER BY 3 DESC, 2 NULLS FIRST, 1 DESC NULLS LAST LIMIT 1
	c0:text | c1:text | c2:date
	b | b% | NULL
	SELECT 1
SELECT (NULL::text) AS c0 FROM t2 r1 WHERE (r1.s > ANY (SELECT (SELECT min(r3.s) FROM t0 r3 WHERE r1.f OR r3.f) FROM t1 r2 WHERE 1.00 <> r1.n)) OR greatest(((true) >= r1.f), (r1.f AND r1.f)) GROUP BY r1.n HAVING (true) AND bool_or((true))
	c0:text
	NULL
	NULL
	NULL
	NULL
	NULL
	SELECT 5
UPDATE t0 r1 SET a = a + 1 WHERE 6 = r1.b RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
SELECT min((''::text)) AS c0, max(r1.n) AS c1 FROM t2 r1 WHERE ((r1.id IS NULL) AND (r1.a BETWEEN r1.a AND r1.a))
	c0:text | c1:numeric
	NULL | NULL
	SELECT 1
SELECT r1.c0 AS c0, ('b%'::text) AS c1 FROM ((SELECT min(r2.id) AS c0 FROM t2 r2 RIGHT JOIN t1 r3 ON r2.n = r3.n WHERE r3.b = ANY (ARRAY[ -2, NULL::int]) GROUP BY r2.id) INTERSECT (SELECT DISTINCT r4.b AS c0 FROM t2 r4 WHERE r4.f OR r4.d BETWEEN date '1999-12-31' AND date '1999-12-31')) r1 GROUP BY r1.c0, r1.c0 HAVING max(date '2024-03-01') = ANY (ARRAY[date '2030-01-15', date '2024-02-29'])
	c0:int4 | c1:text
	SELECT 0
SELECT r1.f AS c0, r1.n AS c1, r1.b AS c2 FROM t0 r1 WHERE r1.b BETWEEN 5 AND 8
	c0:bool | c1:numeric(524294) | c2:int2
	SELECT 0
SELECT (SELECT min(r2.b) FROM t2 r2 WHERE (r2.n, r1.n) > (3.00, 1.00)) AS c0, r1.f AS c1, CASE WHEN CASE (7) WHEN r1.a THEN r1.f WHEN r1.id THEN r1.f END THEN nullif(r1.id, r1.id) ELSE (- (3)) END AS c2 FROM t1 r1 WHERE (abs(r1.n) IS DISTINCT FROM round(r1.n * r1.n, 2))
	c0:int2 | c1:bool | c2:int4
	2 | f | -3
	2 | f | -3
	2 | f | -3
	2 | f | -3
	2 | f | -3
	2 | t | -3
	2 | t | -3
	2 | t | -3
	2 | t | -3
	SELECT 9
SELECT DISTINCT r1.b AS c0, r1.s AS c1, round(r1.n / 3, 2) AS c2 FROM t2 r1
	c0:int2 | c1:text | c2:numeric
	0 | " a " | 0.83
	0 | é | 0.00
	1 | B | -0.42
	1 | ab | NULL
	1 | abc | 0.33
	2 | "" | 0.00
	2 | "" | 2.58
	2 | abc | 0.33
	3 | a | 0.33
	3 | é | NULL
	SELECT 10
WITH w AS (SELECT (r1.d + ((8) % 40)::int) AS c0, (7) AS c1 FROM t2 r1 WHERE r1.b = 1) SELECT CASE w.c1 WHEN w.c1 THEN true WHEN w.c1 THEN false END AS c0 FROM w
	c0:bool
	t
	t
	t
	SELECT 3
SELECT coalesce(greatest(r1.n, r1.n), round(r1.n * r1.n, 2)) AS c0, r1.n AS c1, r1.n AS c2 FROM t2 r1 WHERE r1.a BETWEEN 2 AND 0
	c0:numeric | c1:numeric(524294) | c2:numeric(524294)
	SELECT 0
SELECT r4.a AS c0 FROM (SELECT r2.s AS c0, (true) AS c1, r3.d AS c2 FROM t0 r2 LEFT JOIN t0 r3 ON r2.n = r3.n WHERE ((5) <= r2.b) ORDER BY 3, 1, 2 DESC NULLS LAST LIMIT 1) r1 LEFT JOIN t1 r4 ON r1.c0 = r4.s AND (r4.n BETWEEN 3.00 AND 2.50) WHERE r1.c0 <= '10'::text OR r4.f IN (false, false, true) OR  -0.50 > r4.n AND (NOT EXISTS (SELECT 1 FROM t1 r5 WHERE r4.id <=  -1))
	c0:int8
	SELECT 0
SELECT r5.n AS c0, ( -2) AS c1, r5.d AS c2 FROM t1 r1 LEFT JOIN (SELECT DISTINCT ((date '2024-02-28') - (date '2024-03-01')) AS c0 FROM t0 r3 RIGHT JOIN t0 r4 ON r3.id = r4.a WHERE r4.s <= 'a'::text ORDER BY 1 LIMIT 1) r2 ON r1.s = 'é'::text CROSS JOIN t0 r5
	c0:numeric(524294) | c1:int4 | c2:date
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-28
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2024-02-29
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | 2030-01-15
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-0.50 | -2 | NULL
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-02-29
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2024-03-01
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | 2030-01-15
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	-1.25 | -2 | NULL
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	1.00 | -2 | 2024-02-29
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	10.10 | -2 | 2024-03-01
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-28
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-02-29
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	2.50 | -2 | 2024-03-01
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-02-29
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	3.00 | -2 | 2024-03-01
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	NULL | -2 | 2024-02-29
	SELECT 224
SELECT r3.id AS c0 FROM t0 r1 CROSS JOIN t1 r2 LEFT JOIN t2 r3 ON r1.a = r3.b WHERE r3.f GROUP BY r3.a, r3.id
	c0:int4
	16
	3
	SELECT 2
SELECT min(r3.b) AS c0 FROM t2 r1 CROSS JOIN t1 r2 LEFT JOIN t0 r3 ON r1.d = r3.d WHERE (r2.b, r1.b) > (9, 7)
	c0:int2
	NULL
	SELECT 1
SELECT left(CASE WHEN r2.f THEN r2.s ELSE r2.s END, 1) AS c0 FROM t0 r1 RIGHT JOIN t0 r2 ON r1.d = r2.d WHERE r2.a IN (8, 6, NULL::int)
	c0:text
	1
	1
	1
	1
	1
	1
	1
	1
	a
	a
	a
	a
	SELECT 12
(SELECT DISTINCT (9) AS c0, coalesce(r1.s, r1.s) AS c1, r1.id AS c2 FROM t2 r1 WHERE (r1.d NOT BETWEEN r1.d AND r1.d)) INTERSECT ((SELECT r3.id AS c0, ('B'::text) AS c1, r3.a AS c2 FROM t2 r2 LEFT JOIN t0 r3 ON r3.f <> true LEFT JOIN t0 r4 ON r2.n = r4.n AND (r4.f IN (false, true, true) AND 1 = r3.id)) UNION (SELECT r5.a AS c0, 'a'::text AS c1, r5.a AS c2 FROM t1 r5 JOIN t2 r6 ON r5.s = r6.s LEFT JOIN t0 r7 ON r6.n = r7.n AND ((EXISTS (SELECT 1 FROM t1 r8 WHERE r5.f IS NULL AND NULL::int < r6.b)) OR (r6.b IN (SELECT r7.id FROM t0 r9 WHERE (true) OR r7.d < date '1999-12-31'))) WHERE r6.s IS NULL)) ORDER BY 2 DESC NULLS LAST, 1, 3
	c0:int8 | c1:text | c2:int8
	SELECT 0
SELECT r1.f AS c0, (((date '2024-03-01') + (r1.a % 40)::int) + ((r1.id - r1.id) % 40)::int) AS c1, least(r1.b, (- (5))) AS c2 FROM t0 r1 WHERE r1.n BETWEEN 7.75 AND NULL::numeric ORDER BY 1 DESC NULLS LAST, 3 DESC, 2 NULLS FIRST LIMIT 4 OFFSET 2
	c0:bool | c1:date | c2:int4
	SELECT 0
SELECT r2.n AS c0, r1.n AS c1, round(extract(month FROM r2.d)::int::numeric, 2) AS c2 FROM t2 r1 LEFT JOIN t1 r2 ON r1.s = r2.s WHERE 4 > r2.id
	c0:numeric(524294) | c1:numeric(524294) | c2:numeric
	-0.50 | -1.25 | 2.00
	-1.25 | NULL | 2.00
	0.00 | 0.00 | 2.00
	0.00 | 2.50 | 2.00
	0.00 | 7.75 | 2.00
	SELECT 5
SELECT DISTINCT  -1.25 AS c0 FROM t2 r1 WHERE (r1.n, r1.n) <= (7.75, 3.00) AND (CASE WHEN r1.f THEN r1.s ELSE r1.s END ILIKE '_b%') AND (((false))::int NOT BETWEEN (r1.id)::bigint AND r1.b) AND r1.b >= 9 OR r1.f AND r1.s < 'B'::text OR r1.a <= 2
	c0:numeric
	-1.25
	SELECT 1
UPDATE t2 r1 SET a = a + 1 WHERE r1.s = ANY (ARRAY[NULL::text, NULL::text]) RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
SELECT min(('abc'::text)) AS c0 FROM t2 r1 WHERE r1.f
	c0:text
	abc
	SELECT 1
SELECT DISTINCT round(((6) / 2)::numeric, 2) AS c0 FROM (SELECT max(r3.b) AS c0 FROM t2 r2 JOIN t1 r3 ON r2.s = r3.s AND ((r2.f = ALL (ARRAY[r2.f, r3.f]))) JOIN t2 r4 ON r2.s = r4.s AND (r4.d = date '2030-01-15') HAVING 7.75 >= sum(DISTINCT (NULL::numeric)) OR (max(r3.s), max(r3.s)) >= (' a '::text, 'a'::text)) r1 JOIN t1 r6 ON date '2024-03-01' = r6.d WHERE (r6.d IN (SELECT r6.d FROM t2 r7 WHERE r6.d IS NULL AND r7.s = 'B'::text))
	c0:numeric
	SELECT 0
SELECT r1.a AS c0, r1.a AS c1, 3.00 AS c2 FROM t0 r1 WHERE r1.s = r1.s OR r1.f BETWEEN false AND true ORDER BY 1 NULLS FIRST, 2, 3 NULLS FIRST LIMIT 3
	c0:int8 | c1:int8 | c2:numeric
	-2 | -2 | 3.00
	-1 | -1 | 3.00
	0 | 0 | 3.00
	SELECT 3
((SELECT r1.n AS c0, r1.f AS c1, r1.n AS c2 FROM t2 r1 WHERE r1.n >  -1.25) INTERSECT (SELECT ( -0.50) AS c0, r2.f AS c1, (3.00) AS c2 FROM t1 r2 WHERE (r2.b, r2.b) = ( -2, 7) OR r2.n IS NULL AND r2.n < 10.10)) EXCEPT (SELECT DISTINCT round(r5.n / 3, 2) AS c0, ((NULL::boolean) IS NOT TRUE) AS c1, (0.00) AS c2 FROM (SELECT (date '2024-02-29') AS c0 FROM t0 r4 WHERE r4.d = r4.d AND r4.f IS NULL) r3 RIGHT JOIN t1 r5 ON r5.d BETWEEN date '2024-03-01' AND date '1999-12-31' OR r5.n = NULL::numeric JOIN (SELECT r7.d AS c0, r7.s AS c1, r7.d AS c2 FROM t0 r7 WHERE r7.f) r6 ON r5.s = r6.c1 AND ((r5.s ILIKE '_b%')) WHERE ((r5.b, r3.c0) <> (r5.b, r5.d)))
	c0:numeric | c1:bool | c2:numeric
	SELECT 0
SELECT sum(2.50) AS c0, (1) AS c1, bool_or((false)) AS c2 FROM ((SELECT r2.id AS c0 FROM t2 r2 JOIN t0 r3 ON r2.a = r3.id JOIN t2 r4 ON r2.n = r4.n WHERE  -1 = r3.b) UNION ALL (SELECT max((2)) AS c0 FROM t2 r5 JOIN t2 r6 ON r5.f = r6.f WHERE r5.a = r5.id AND r6.id >= 8 GROUP BY r6.id, r5.f)) r1 WHERE false IN (true, false, true) GROUP BY r1.c0, r1.c0
	c0:numeric | c1:int4 | c2:bool
	7.50 | 1 | f
	SELECT 1
SELECT r5.id AS c0, max(r6.d) AS c1, round(avg(r6.a), 2) AS c2 FROM ((SELECT DISTINCT r3.n AS c0 FROM t2 r2 FULL JOIN t0 r3 ON r2.a = r3.b WHERE r3.f) INTERSECT ALL (SELECT r4.n AS c0 FROM t0 r4) ORDER BY 1 LIMIT 3) r1 LEFT JOIN t1 r5 ON 7 = r5.id JOIN t1 r6 ON r5.s = r6.s AND (r6.s IN ('10'::text, 'a'::text, 'é'::text) OR r6.a = r6.a) WHERE r6.id = ANY (ARRAY[0, 9]) GROUP BY r5.a, r5.id
	c0:int4 | c1:date | c2:numeric
	7 | 2024-02-29 | 3.00
	SELECT 1
(SELECT r1.id AS c0, bool_or(r1.f) AS c1 FROM t2 r1 WHERE (r1.a NOT BETWEEN (NULL::int) AND r1.id) GROUP BY r1.id) INTERSECT ALL (SELECT min((7)) AS c0, bool_and(r2.f) AS c1 FROM t0 r2 WHERE r2.d > date '1999-12-31' GROUP BY r2.s, r2.n HAVING min((7)) >  -2 OR bool_and(r2.f) AND min((7)) >= 4)
	c0:int4 | c1:bool
	SELECT 0
WITH w AS (SELECT r1.s AS c0, r1.d AS c1, r2.c2 AS c2 FROM t1 r1 CROSS JOIN (SELECT false AS c0, ('ab'::text) AS c1, (3.00) AS c2 FROM t2 r3 JOIN t2 r4 ON r3.d = r4.d AND ((NOT EXISTS (SELECT 1 FROM t0 r5 WHERE r4.n >= 1.00))) CROSS JOIN t1 r6 ORDER BY 3 DESC NULLS LAST, 2 DESC, 1) r2 WHERE r1.n IS NULL) SELECT w.c0 AS c0, (SELECT max(r7.n) FROM t1 r7 WHERE r7.s < '10'::text) AS c1 FROM w
	c0:text | c1:numeric
	SELECT 0
SELECT (SELECT min(r5.d) FROM t0 r5 WHERE r1.s <= 'é'::text) AS c0, (NULL::boolean) AS c1, (date '2024-02-29') AS c2 FROM t2 r1 LEFT JOIN t0 r2 ON r1.b = r2.a AND (r2.f = r2.f) LEFT JOIN (SELECT count(*) FILTER (WHERE (true)) AS c0, count(*) FILTER (WHERE (true)) AS c1, (0) AS c2 FROM t0 r4 WHERE r4.a = NULL::int) r3 ON r2.s = 'abc'::text AND (r1.s <= NULL::text AND (r2.s IS NULL)) WHERE r1.f
	c0:date | c1:bool | c2:date
	2024-02-28 | NULL | 2024-02-29
	2024-02-28 | NULL | 2024-02-29
	2024-02-28 | NULL | 2024-02-29
	2024-02-28 | NULL | 2024-02-29
	2024-02-28 | NULL | 2024-02-29
	2024-02-28 | NULL | 2024-02-29
	2024-02-28 | NULL | 2024-02-29
	SELECT 7
(SELECT DISTINCT  -1.25 AS c0, 7.75 AS c1 FROM (SELECT r2.s AS c0, r2.id AS c1, r2.s AS c2 FROM t1 r2 WHERE false < r2.f OR r2.f) r1 WHERE (( -1) <> r1.c1) AND true BETWEEN true AND true) INTERSECT (SELECT DISTINCT 2.50 AS c0,  -1.25 AS c1 FROM t0 r3 JOIN t2 r4 ON r3.id = r4.b AND (r4.n IN (0.00,  -0.50, 0.00)) JOIN t1 r5 ON r3.n = r5.n WHERE r5.f <> true AND (r5.f OR r5.f) OR r5.id BETWEEN 9 AND  -2)
	c0:numeric | c1:numeric
	SELECT 0
SELECT r1.n AS c0, (greatest(r2.c1, r4.id) + r4.a) AS c1, ((0.00) + r4.n) AS c2 FROM t1 r1 JOIN (SELECT bool_and((false)) AS c0, r3.b AS c1, max((2)) AS c2 FROM t2 r3 WHERE r3.n = ANY (ARRAY[3.00, 10.10]) GROUP BY r3.s, r3.b HAVING (bool_and((false)), bool_and((false))) <> (NULL::boolean, true) ORDER BY 2, 1 DESC NULLS LAST, 3 DESC LIMIT 4 OFFSET 2) r2 ON r1.n = 7.75 AND ((('ab'::text) = ('abc'::text))) JOIN t0 r4 ON r2.c1 = r4.b WHERE r1.s IN ('a'::text, NULL::text, 'a'::text)
	c0:numeric(524294) | c1:int8 | c2:numeric
	SELECT 0
UPDATE t0 r1 SET a = r1.b % 10 WHERE r1.id = ANY (ARRAY[NULL::int, 5]) RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	5 | 0 | 0 | 3.00 | ab | f | 2024-03-01
	UPDATE 1
SELECT count(*) AS c0, max((date '2024-03-01')) AS c1, max((date '2024-03-01')) AS c2 FROM (SELECT (1) AS c0, bool_or(r3.f) AS c1, r3.a AS c2 FROM t1 r2 LEFT JOIN t0 r3 ON r3.s IN ('é'::text, 'abc'::text, ''::text) LEFT JOIN (SELECT r5.s AS c0, r6.id AS c1, r7.a AS c2 FROM t0 r5 RIGHT JOIN t0 r6 ON r5.d = r6.d FULL JOIN t1 r7 ON r6.n = r7.n AND (r7.d < date '2024-02-28') WHERE r6.f AND r7.id = ANY (ARRAY[NULL::int, 1])) r4 ON r3.d = date '2024-02-28' WHERE r3.f = ANY (ARRAY[false, true]) GROUP BY r3.a) r1 GROUP BY r1.c1 ORDER BY 3, 2 DESC, 1 NULLS FIRST LIMIT 4 OFFSET 2
	c0:int8 | c1:date | c2:date
	SELECT 0
SELECT DISTINCT r4.b AS c0, CASE r1.id WHEN r4.a THEN r2.c0 WHEN r1.id THEN ('10'::text) END AS c1, (2.50) AS c2 FROM t2 r1 FULL JOIN (SELECT ('b%'::text) AS c0, ('10'::text) AS c1, r3.b AS c2 FROM t1 r3 WHERE (r3.f AND r3.f) OR r3.b BETWEEN  -2 AND 3 AND r3.id = r3.id) r2 ON r1.d = date '2024-02-28' AND (nullif(r1.f, r1.f)) LEFT JOIN t0 r4 ON r1.s = r4.s WHERE r1.n = r1.n ORDER BY 2 NULLS FIRST, 3 DESC, 1 DESC NULLS LAST
	c0:int2 | c1:text | c2:numeric
	2 | NULL | 2.50
	3 | 10 | 2.50
	1 | 10 | 2.50
	0 | 10 | 2.50
	NULL | 10 | 2.50
	SELECT 5
SELECT DISTINCT (r2.a IS NOT NULL) AS c0 FROM t0 r1 RIGHT JOIN t2 r2 ON r1.s = r2.s CROSS JOIN t2 r3 WHERE nullif(CASE WHEN r3.f THEN r1.f ELSE r1.f END, (r3.id BETWEEN r1.a AND (7)))
	c0:bool
	f
	t
	SELECT 2
SELECT r1.n AS c0, left(('B'::text), 1) AS c1, (0.00) AS c2 FROM t2 r1 WHERE r1.f IS NULL ORDER BY 1 DESC NULLS LAST, 2 NULLS FIRST, 3 NULLS FIRST LIMIT 4 OFFSET 2
	c0:numeric(524294) | c1:text | c2:numeric
	SELECT 0
(SELECT DISTINCT r1.id AS c0, r1.s AS c1 FROM t2 r1) INTERSECT (SELECT DISTINCT (5) AS c0, (NULL::text) AS c1 FROM t1 r2 WHERE (r2.b, r2.id) = (2, 7)) ORDER BY 1 NULLS FIRST, 2 LIMIT 4 OFFSET 2
	c0:int4 | c1:text
	SELECT 0
SELECT DISTINCT r1.d AS c0, CASE r1.a WHEN r1.a THEN r1.s WHEN r1.id THEN r1.s END AS c1, date_trunc('month', (date '2024-02-28')::timestamp)::date AS c2 FROM t0 r1
	c0:date | c1:text | c2:date
	2024-02-28 | 10 | 2024-02-01
	2024-02-28 | NULL | 2024-02-01
	2024-02-29 | 10 | 2024-02-01
	2024-02-29 | B | 2024-02-01
	2024-02-29 | NULL | 2024-02-01
	2024-02-29 | abc | 2024-02-01
	2024-02-29 | é | 2024-02-01
	2024-03-01 | "" | 2024-02-01
	2024-03-01 | a | 2024-02-01
	2024-03-01 | ab | 2024-02-01
	2030-01-15 | B | 2024-02-01
	2030-01-15 | é | 2024-02-01
	NULL | NULL | 2024-02-01
	NULL | b% | 2024-02-01
	SELECT 14
SELECT coalesce(r3.s, r3.s) AS c0, ( -0.50) AS c1, (r3.id % 5 * (r1.c0)::int) AS c2 FROM (SELECT DISTINCT r2.n AS c0, least(r2.n, r2.n) AS c1 FROM t2 r2 WHERE (r2.s LIKE 'a%') OR r2.b = r2.b OR r2.s IS NULL ORDER BY 1, 2 DESC NULLS LAST LIMIT 3) r1 FULL JOIN t1 r3 ON  -2 = r3.b AND (r3.s < NULL::text) WHERE 4 = r3.a
	c0:text | c1:numeric | c2:int4
	SELECT 0
SELECT sum(DISTINCT 1.00) AS c0, sum(DISTINCT 1.00) AS c1, count(DISTINCT r1.c0) AS c2 FROM (SELECT DISTINCT (7) AS c0 FROM t1 r2 WHERE r2.f) r1 WHERE (strpos('a'::text, ('b%'::text)) IS NOT NULL) AND 'ab'::text IN ('b%'::text, 'ab'::text, NULL::text) HAVING bool_or(true)
	c0:numeric | c1:numeric | c2:int8
	1.00 | 1.00 | 1
	SELECT 1
(SELECT sum(r1.n) AS c0, sum((7)::int) AS c1, sum(r1.n) AS c2 FROM t1 r1 WHERE r1.d IS NULL OR r1.n = ANY (ARRAY[NULL::numeric, 1.00]) HAVING max(r1.d) = max(r1.d)) UNION ALL ((SELECT sum(DISTINCT r2.n) AS c0, r2.b AS c1, (0.00) AS c2 FROM t1 r2 WHERE r2.f = ANY (ARRAY[false, false]) GROUP BY r2.b HAVING (r2.b, count(*)) <> (0, 3)) EXCEPT ALL (SELECT DISTINCT r3.n AS c0, r3.a AS c1, (NULL::numeric) AS c2 FROM t2 r3))
	c0:numeric | c1:int8 | c2:numeric
	-0.50 | 0 | 0.00
	0.00 | 1 | 0.00
	10.25 | 3 | 0.00
	11.25 | 2 | 0.00
	18.85 | 28 | 18.85
	SELECT 5
(SELECT sum(r1.id::int) AS c0 FROM t2 r1 WHERE r1.d BETWEEN date '2024-02-28' AND NULL::date) UNION ALL (SELECT (r2.b % 5 * r2.id) AS c0 FROM t1 r2)
	c0:int8
	-2
	-3
	0
	0
	0
	14
	15
	18
	24
	26
	32
	4
	42
	5
	NULL
	SELECT 15
SELECT count(*) AS c0, min(r1.s) AS c1 FROM t1 r1 WHERE (r1.f IS NOT TRUE) GROUP BY r1.a
	c0:int8 | c1:text
	1 | " a "
	1 | B
	1 | ab
	2 | 10
	3 | " a "
	SELECT 5
INSERT INTO t1 SELECT coalesce(max(id), 0) + 1,  -2, 1, 3.00, '10'::text, false, (date '2024-03-01') FROM t1 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	17 | -2 | 1 | 3.00 | 10 | f | 2024-03-01
	INSERT 0 1
SELECT r1.b AS c0, coalesce((r3.d + interval '1 month')::date, (r2.d + ((6) % 40)::int)) AS c1 FROM t0 r1 LEFT JOIN t2 r2 ON r1.n = r2.n LEFT JOIN t2 r3 ON r1.id = r3.b AND ((r1.s IS DISTINCT FROM r2.s) AND r3.n >=  -1.25 OR r1.n IN ( -1.25, 0.00, 0.00) OR r3.b = ANY (ARRAY[5,  -1])) WHERE r1.f
	c0:int2 | c1:date
	0 | 2024-04-01
	0 | 2030-02-15
	0 | 2030-02-15
	2 | 2000-01-06
	3 | NULL
	SELECT 5
WITH w AS (SELECT r1.b AS c0, r1.f AS c1 FROM t2 r1) SELECT round( -1.25 * ( -1.25), 2) AS c0, w.c0 AS c1 FROM w
	c0:numeric | c1:int2
	1.56 | 0
	1.56 | 0
	1.56 | 1
	1.56 | 1
	1.56 | 1
	1.56 | 2
	1.56 | 2
	1.56 | 2
	1.56 | 3
	1.56 | 3
	SELECT 10
SELECT (date '1999-12-31' + interval '1 month')::date AS c0, 'ab'::text AS c1 FROM ((SELECT DISTINCT (3.00) AS c0, r2.a AS c1, r2.f AS c2 FROM t1 r2 WHERE r2.s IS NULL) UNION (SELECT sum(DISTINCT r3.n) AS c0, count(r3.s) AS c1, bool_and(r3.f) AS c2 FROM t2 r3 WHERE (NULL::boolean) AND r3.n IN (3.00, 0.00, 1.00) AND r3.s = ANY (ARRAY['abc'::text, 'a'::text]) AND r3.id = ANY (ARRAY[9, 5]) OR r3.f AND r3.a = ANY (ARRAY[3, 5]) GROUP BY r3.d, r3.a) ORDER BY 2 DESC, 3 DESC, 1 LIMIT 3) r1 WHERE r1.c0 IS NULL
	c0:date | c1:text
	SELECT 0
SELECT (10.10) AS c0, 'a'::text AS c1 FROM t1 r1
	c0:numeric | c1:text
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	10.10 | a
	SELECT 15
SELECT (r1.a / 2) AS c0 FROM t0 r1 ORDER BY 1 LIMIT 1
	c0:int8
	-1
	SELECT 1
SELECT (SELECT max(r6.a) FROM t0 r6 WHERE r6.s <> 'a'::text) AS c0 FROM (SELECT false AS c0 FROM (SELECT ( -0.50) AS c0, r5.d AS c1, r3.s AS c2 FROM t0 r3 JOIN t2 r4 ON (r4.b, r4.b) <> (4, 5) AND r3.id IN (7, 0, 2) JOIN t0 r5 ON r3.n = r5.n AND (r5.n BETWEEN NULL::numeric AND NULL::numeric AND 4 < r4.id OR (r5.a, r4.id) <> (1, 5)) WHERE r3.f OR r3.f ORDER BY 2, 1 NULLS FIRST, 3 LIMIT 1) r2 WHERE 0.00 < r2.c0) r1 WHERE r1.c0
	c0:int8
	SELECT 0
SELECT (r2.c0 || left(('ab'::text), 1)) AS c0, (r1.id - r7.b) AS c1 FROM t0 r1 FULL JOIN (SELECT least('a'::text, ('a'::text)) AS c0 FROM (SELECT DISTINCT r6.f AS c0 FROM t1 r4 LEFT JOIN t1 r5 ON r4.n = r5.n FULL JOIN t2 r6 ON r5.b = r6.id WHERE r5.id IN (8, 9, 0)) r3 WHERE 1.00 > 3.00 ORDER BY 1 DESC LIMIT 4 OFFSET 2) r2 ON r1.s = r2.c0 AND (r1.s = ANY (ARRAY['é'::text, ''::text])) JOIN t2 r7 ON r7.n IN (2.50, 10.10,  -0.50)
	c0:text | c1:int4
	NULL | -1
	NULL | 0
	NULL | 1
	NULL | 11
	NULL | 12
	NULL | 13
	NULL | 14
	NULL | 15
	NULL | 16
	NULL | 2
	NULL | 3
	NULL | 4
	NULL | 5
	NULL | 6
	NULL | 7
	NULL | 9
	SELECT 16
SELECT DISTINCT (6) AS c0 FROM t0 r1 FULL JOIN t2 r2 ON r1.d = r2.d WHERE r2.n < 3.00
	c0:int4
	6
	SELECT 1
SELECT least(r1.d, r1.d) AS c0, (round(r1.n / 3, 2) + r1.n) AS c1 FROM t0 r1 WHERE (((1) - r1.b) < ALL (ARRAY[((NULL::date) - (date '2024-02-28')), (- r1.a)]))
	c0:date | c1:numeric
	SELECT 0
WITH w AS (SELECT r1.a AS c0, abs(r1.n) AS c1 FROM t2 r1 FULL JOIN t1 r2 ON r1.s = r2.s AND (r2.s = r1.s) LEFT JOIN (SELECT DISTINCT ''::text AS c0 FROM t2 r4 WHERE (r4.n, r4.n) = (3.00,  -1.25)) r3 ON r1.n = 7.75 AND (r1.n <> 7.75)) SELECT date '2030-01-15' AS c0 FROM w
	c0:date
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	2030-01-15
	SELECT 19
SELECT bool_or((false)) AS c0, r1.s AS c1 FROM t0 r1 LEFT JOIN t2 r2 ON r1.d = r2.d FULL JOIN ((SELECT (NULL::numeric) AS c0, r5.n AS c1 FROM t0 r4 JOIN t1 r5 ON r4.f = r5.f WHERE (false)) INTERSECT ALL (SELECT sum(DISTINCT r6.n) AS c0, sum(DISTINCT r6.n) AS c1 FROM t1 r6 WHERE r6.d > NULL::date)) r3 ON r1.s = 'é'::text AND (CASE WHEN r2.f THEN r2.f ELSE (false) END) WHERE r1.f AND (r2.id, r1.id) = (6, 1) GROUP BY r1.s, r2.d
	c0:bool | c1:text
	SELECT 0
SELECT sum(DISTINCT (0.00)) AS c0, count(r2.s) AS c1 FROM t1 r1 LEFT JOIN t1 r2 ON r2.n = r1.n FULL JOIN t2 r3 ON r2.n = r3.n WHERE r2.n IS NULL OR r3.d = ANY (ARRAY[date '2024-02-29', date '1999-12-31'])
	c0:numeric | c1:int8
	0.00 | 6
	SELECT 1
SELECT (7) AS c0, count(DISTINCT (1)) AS c1 FROM t2 r1 WHERE (r1.d, r1.d) < (date '2024-02-29', date '2024-02-29') AND ((r1.d - (date '2024-03-01')) IS NULL)
	c0:int4 | c1:int8
	7 | 0
	SELECT 1
SELECT DISTINCT CASE ((NULL::int) / 2) WHEN greatest(r1.b, (1)) THEN left(r1.s, 1) WHEN (r1.a)::bigint THEN upper(r1.s) END AS c0 FROM t0 r1 WHERE r1.a BETWEEN 8 AND 8 OR  -0.50 <= r1.n
	c0:text
	NULL
	SELECT 1
UPDATE t1 r1 SET a = a + 1 WHERE false <> r1.f RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 0 | 2 | -1.25 | ab | t | 2024-02-29
	-3 | 2 | 1 | 0.00 | " a " | t | 2024-02-28
	0 | 3 | 2 | 0.00 | "" | t | 2024-02-28
	15 | 7 | 1 | 10.10 | b% | t | NULL
	5 | 4 | 1 | -1.25 | 10 | t | 1999-12-31
	9 | 4 | 0 | 3.00 | " a " | t | 2024-02-29
	UPDATE 6
SELECT r1.s AS c0 FROM t1 r1 LEFT JOIN t2 r2 ON r1.b = r2.id AND (r2.f) JOIN t2 r3 ON r1.s <= NULL::text AND r3.n IS NULL WHERE (nullif(r3.f, r3.f) OR (('é'::text) IN (r2.s, (NULL::text))))
	c0:text
	SELECT 0
DROP TABLE IF EXISTS t0
	DROP TABLE
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, UNIQUE (id))
	CREATE TABLE
INSERT INTO t0 VALUES (6, 7, 0,  -0.50, 'B'::text, false, date '2024-02-29'), (15, 3, 1, 3.00, NULL::text, true, date '2024-02-29'), (0, 1, 1, NULL::numeric, ' a '::text, NULL::boolean, date '2030-01-15'), (-3, 0, 0, 1.00, 'a'::text, NULL::boolean, date '2024-02-29'), (12, 2, 0, 0.00, '10'::text, false, date '2024-03-01'), (8, NULL::int, 0, 7.75, 'é'::text, false, date '2024-02-29'), (2, 4, 1, 0.00, NULL::text, NULL::boolean, date '2024-03-01'), (-1, 1, 1, 0.00, 'b%'::text, true, date '2024-03-01'), (3,  -2, 3, 7.75, 'ab'::text, false, date '2024-03-01')
	INSERT 0 9
DROP TABLE IF EXISTS t1
	DROP TABLE
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date)
	CREATE TABLE
INSERT INTO t1 VALUES (2, 4, 1,  -1.25, 'b%'::text, true, date '2024-03-01'), (1, 9, 3, NULL::numeric, ' a '::text, false, date '2030-01-15'), (-3, 5, 1, 7.75, 'abc'::text, false, date '2024-03-01'), (6, 2, 3, 2.50, 'abc'::text, false, NULL::date), (0, 0, 2, 3.00, 'abc'::text, false, date '1999-12-31')
	INSERT 0 5
CREATE INDEX ON t1 (b, a)
	CREATE INDEX
DROP TABLE IF EXISTS t2
	DROP TABLE
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (b, id))
	CREATE TABLE
INSERT INTO t2 VALUES (5,  -2, 2, NULL::numeric, 'é'::text, false, NULL::date), (11,  -1, 0, NULL::numeric, 'B'::text, false, date '2024-02-29'), (0, 6, 2,  -1.25, 'ab'::text, true, date '2030-01-15'), (16, 6, 3, 7.75, ''::text, NULL::boolean, date '2024-02-28')
	INSERT 0 4
CREATE INDEX ON t2 (s) WHERE a IS NOT NULL
	CREATE INDEX
CREATE INDEX ON t2 (b, a)
	CREATE INDEX
SELECT (NULL::date) AS c0 FROM (SELECT round(avg(r2.n), 2) AS c0 FROM t1 r2 WHERE true > r2.f GROUP BY r2.f) r1 WHERE false < false
	c0:date
	SELECT 0
SELECT (r1.id + (6)) AS c0, lower(((2))::text) AS c1, r1.a AS c2 FROM t2 r1 WHERE r1.d = r1.d AND r1.s = r1.s OR r1.n = r1.n AND r1.n BETWEEN NULL::numeric AND 2.50 AND 3 > r1.a
	c0:int4 | c1:text | c2:int8
	17 | 2 | -1
	22 | 2 | 6
	6 | 2 | 6
	SELECT 3
SELECT (5) AS c0, 2.50 AS c1, r1.id AS c2 FROM t2 r1 CROSS JOIN t2 r2 WHERE  -1.25 >= r2.n
	c0:int4 | c1:numeric | c2:int4
	5 | 2.50 | 0
	5 | 2.50 | 11
	5 | 2.50 | 16
	5 | 2.50 | 5
	SELECT 4
SELECT ( -1) AS c0, r1.d AS c1, (r1.d)::text AS c2 FROM t2 r1 FULL JOIN (SELECT r5.a AS c0, r3.c0 AS c1, r5.s AS c2 FROM (SELECT count(r4.s) OVER (PARTITION BY r4.f ORDER BY r4.a) AS c0,  -0.50 AS c1 FROM t2 r4 WHERE r4.n = r4.n OR r4.d BETWEEN date '2030-01-15' AND NULL::date) r3 LEFT JOIN t1 r5 ON ''::text = r5.s JOIN t0 r6 ON 2.50 <> r6.n ORDER BY 3, 2, 1 DESC LIMIT 3) r2 ON r1.s = r2.c2 WHERE r2.c2 = 'ab'::text OR r1.s IS NULL AND (r1.n IN (SELECT round(r7.n * r7.n, 2) FROM t0 r7 WHERE r1.f))
	c0:int4 | c1:date | c2:text
	SELECT 0
SELECT DISTINCT (r1.a)::text AS c0 FROM t0 r1 RIGHT JOIN t0 r2 ON r1.n = r2.n JOIN t2 r3 ON r2.a < 6 WHERE r1.f
	c0:text
	1
	3
	SELECT 2
SELECT ('é'::text) AS c0 FROM t1 r1 FULL JOIN t0 r2 ON r1.a = r2.a WHERE coalesce((r2.a IN (SELECT (7) FROM t0 r3 WHERE r1.id IS NULL OR r2.a <= 2 OR r2.f)), greatest(r1.f, (false)))
	c0:text
	é
	SELECT 1
UPDATE t1 r1 SET s = left((r1.a)::text, 3) WHERE r1.d BETWEEN date '2030-01-15' AND NULL::date RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
SELECT r1.n AS c0 FROM t0 r1 WHERE (greatest(r1.s, r1.s) < left(r1.s, 1))
	c0:numeric(524294)
	SELECT 0
SELECT (SELECT min(r5.n) FROM t2 r5 WHERE r1.s <= NULL::text) AS c0 FROM t1 r1 JOIN t0 r2 ON r2.s BETWEEN 'é'::text AND '10'::text OR r1.n = r2.n CROSS JOIN t2 r4 WHERE (r4.b, r2.b) > (1, 3)
	c0:numeric
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	NULL
	SELECT 9
SELECT extract(month FROM least(r1.d, (date '2024-02-29')))::int AS c0, (SELECT max(r2.d) FROM t1 r2 WHERE (r1.n BETWEEN ( -1.25) AND (1.00))) AS c1 FROM t2 r1 WHERE r1.n IN (10.10, 2.50, 3.00)
	c0:int4 | c1:date
	SELECT 0
SELECT r1.b AS c0, r1.a AS c1 FROM t0 r1 FULL JOIN t2 r2 ON r1.a = r2.a ORDER BY 1 NULLS FIRST, 2 DESC LIMIT 4 OFFSET 2
	c0:int2 | c1:int8
	NULL | NULL
	0 | NULL
	0 | 7
	0 | 2
	SELECT 4
SELECT abs(r2.n) AS c0, (date '1999-12-31') AS c1, (NULL::numeric) AS c2 FROM t2 r1 LEFT JOIN t2 r2 ON r1.b = r2.a LEFT JOIN t1 r3 ON r1.s = r3.s WHERE date '2024-03-01' <> r3.d ORDER BY 1 NULLS FIRST, 2 DESC NULLS LAST, 3 NULLS FIRST
	c0:numeric | c1:date | c2:numeric
	SELECT 0
WITH w AS (SELECT round((3.00) / 3, 2) AS c0 FROM t1 r1 WHERE r1.id > NULL::int) SELECT ((date '2024-03-01'))::text AS c0 FROM w
	c0:text
	SELECT 0
SELECT ((date '2030-01-15') - r1.d) AS c0, r1.d AS c1 FROM t0 r1 WHERE r1.a = ANY (ARRAY[6, 7]) AND (NOT r1.f) OR (r1.f AND nullif(r1.f, r1.f)) ORDER BY 1 DESC, 2 LIMIT 3
	c0:int4 | c1:date
	2147 | 2024-02-29
	SELECT 1
SELECT r1.f AS c0, r1.b AS c1, (6) AS c2 FROM t2 r1 WHERE r1.b BETWEEN 9 AND 4 AND r1.s = ANY (ARRAY[' a '::text, 'é'::text])
	c0:bool | c1:int2 | c2:int4
	SELECT 0
SELECT (NULL::numeric) AS c0, max((NULL::text)) AS c1, count(DISTINCT r1.b) AS c2 FROM t1 r1 JOIN t2 r2 ON r1.d = r2.d WHERE r1.f IS NULL GROUP BY r1.f ORDER BY 2 DESC, 3 DESC, 1 DESC NULLS LAST
	c0:numeric | c1:text | c2:int8
	SELECT 0
SELECT (SELECT min(r3.a) FROM t0 r3 WHERE (true)) AS c0, (SELECT min(r4.d) FROM t1 r4 WHERE r4.s BETWEEN 'a'::text AND 'b%'::text) AS c1, r1.s AS c2 FROM t0 r1 WHERE r1.s > ''::text
	c0:int8 | c1:date | c2:text
	-2 | 1999-12-31 | " a "
	-2 | 1999-12-31 | 10
	-2 | 1999-12-31 | B
	-2 | 1999-12-31 | a
	-2 | 1999-12-31 | ab
	-2 | 1999-12-31 | b%
	-2 | 1999-12-31 | é
	SELECT 7
SELECT bool_and(r1.f) AS c0, bool_and(r1.f) AS c1, min((NULL::text)) AS c2 FROM t2 r1 GROUP BY r1.b ORDER BY 3 DESC, 2 DESC, 1 LIMIT 3
	c0:bool | c1:bool | c2:text
	NULL | NULL | NULL
	f | f | NULL
	f | f | NULL
	SELECT 3
SELECT r2.d AS c0, bool_or(r1.f) AS c1 FROM t2 r1 RIGHT JOIN t0 r2 ON r1.n = r2.n AND ((r2.f, r2.f) > (true, false)) LEFT JOIN t1 r3 ON r2.s = r3.s WHERE (r3.f IS NOT TRUE) GROUP BY r2.f, r2.d
	c0:date | c1:bool
	2024-02-29 | NULL
	2024-02-29 | NULL
	2024-02-29 | NULL
	2024-03-01 | NULL
	2024-03-01 | NULL
	2030-01-15 | NULL
	SELECT 6
SELECT max(r1.id) AS c0 FROM t1 r1 WHERE (r1.n > round(r1.id::numeric, 2)) GROUP BY r1.id, r1.d
	c0:int4
	-3
	0
	SELECT 2
SELECT (SELECT min(r6.s) FROM t0 r6 WHERE (true) OR r5.a = r1.b) AS c0 FROM t2 r1 JOIN (SELECT (r3.id < ( -1.25)) AS c0, r3.d AS c1 FROM t0 r3 CROSS JOIN t0 r4) r2 ON (r1.b = r1.b) JOIN t1 r5 ON r1.d = r5.d AND (r1.n IN (10.10,  -1.25,  -1.25)) WHERE CASE abs((9)) WHEN r1.a THEN (r5.s ILIKE '_b%') WHEN r1.b THEN r1.f END ORDER BY 1 LIMIT 1
	c0:text
	SELECT 0
SELECT r1.s AS c0, (least(r1.n, r1.n) <> nullif((7.75), r1.n)) AS c1 FROM t0 r1
	c0:text | c1:bool
	" a " | NULL
	10 | t
	B | t
	NULL | t
	NULL | t
	a | t
	ab | NULL
	b% | t
	é | NULL
	SELECT 9
SELECT round((r1.a + (0))::numeric, 2) AS c0 FROM t1 r1 LEFT JOIN t2 r2 ON r1.n = r2.n
	c0:numeric
	0.00
	2.00
	4.00
	5.00
	9.00
	SELECT 5
(SELECT (NULL::int) AS c0, sum(( -1.25)) AS c1, sum(r1.c1::int) AS c2 FROM (SELECT (10.10) AS c0, (9) AS c1 FROM t1 r2 WHERE r2.f) r1 WHERE (r1.c0 IS NOT NULL) AND r1.c1 = ANY (ARRAY[3, 8]) GROUP BY r1.c0) EXCEPT ALL ((SELECT r3.a AS c0, r3.n AS c1, (3) AS c2 FROM t2 r3 WHERE r3.f AND r3.f) UNION ALL (SELECT DISTINCT r5.a AS c0, r5.n AS c1, (7) AS c2 FROM t2 r4 JOIN t2 r5 ON r4.d = r5.d WHERE r5.f AND date '2024-02-28' = r5.d))
	c0:int8 | c1:numeric | c2:int8
	SELECT 0
SELECT round(r1.n / 3, 2) AS c0, r2.d AS c1 FROM t1 r1 JOIN t1 r2 ON r2.s BETWEEN ''::text AND ''::text WHERE r2.n = ANY (ARRAY[2.50, 7.75]) AND r1.a = ANY (ARRAY[ -2, 7])
	c0:numeric | c1:date
	SELECT 0
SELECT 1.00 AS c0, date '2024-02-29' AS c1 FROM t0 r1 JOIN t1 r2 ON r1.s = r2.s WHERE r1.s < 'é'::text OR (r1.s, r2.s) = ('B'::text, 'ab'::text)
	c0:numeric | c1:date
	1.00 | 2024-02-29
	1.00 | 2024-02-29
	SELECT 2
SELECT (SELECT min(r7.n) FROM t1 r7 WHERE r1.s <> ' a '::text OR r2.c0 = ' a '::text) AS c0, abs(r6.n) AS c1, (((NULL::int))::bigint)::text AS c2 FROM t0 r1 LEFT JOIN (SELECT r4.s AS c0, r5.d AS c1, r5.a AS c2 FROM t1 r3 FULL JOIN t0 r4 ON r3.d = r4.d AND (r3.n = 7.75 OR r4.f) JOIN t2 r5 ON r4.d IS NULL) r2 ON r1.d = r2.c1 LEFT JOIN t2 r6 ON r1.n = r6.n WHERE (length(r1.s) < ANY (ARRAY[(r1.b - r1.id), coalesce(r1.a, r6.id)])) OR '10'::text <= r6.s
	c0:numeric | c1:numeric | c2:text
	-1.25 | 7.75 | NULL
	-1.25 | 7.75 | NULL
	-1.25 | 7.75 | NULL
	-1.25 | NULL | NULL
	-1.25 | NULL | NULL
	-1.25 | NULL | NULL
	-1.25 | NULL | NULL
	-1.25 | NULL | NULL
	-1.25 | NULL | NULL
	SELECT 9
INSERT INTO t0 SELECT coalesce(max(id), 0) + 1, 8, 1, 0.00, (' a '::text), true, (date '1999-12-31') FROM t0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	16 | 8 | 1 | 0.00 | " a " | t | 1999-12-31
	INSERT 0 1
SELECT count(*) FILTER (WHERE r3.f) AS c0, sum(DISTINCT r3.n) AS c1 FROM t2 r1 CROSS JOIN t2 r2 LEFT JOIN t2 r3 ON r2.n = r3.n GROUP BY r3.s ORDER BY 1 DESC, 2 NULLS FIRST
	c0:int8 | c1:numeric
	4 | -1.25
	0 | NULL
	0 | 7.75
	SELECT 3
(SELECT r2.a AS c0, r1.b AS c1, r2.n AS c2 FROM t0 r1 JOIN t0 r2 ON r1.id = r2.a WHERE r2.f) UNION (SELECT (9) AS c0, ( -2) AS c1, round((7)::numeric, 2) AS c2 FROM (SELECT (6) AS c0 FROM t0 r4 FULL JOIN t1 r5 ON r4.s = r5.s AND ((r5.id, r5.a) = (NULL::int, 0)) WHERE (false)) r3 LEFT JOIN t2 r6 ON r3.c0 = r6.a JOIN t1 r7 ON r6.d = r7.d) ORDER BY 3 DESC, 2 DESC NULLS LAST, 1 NULLS FIRST
	c0:int8 | c1:int4 | c2:numeric
	3 | 3 | 3.00
	8 | 0 | 0.00
	SELECT 2
(SELECT (0) AS c0, max(('é'::text)) AS c1 FROM t0 r1 LEFT JOIN t1 r2 ON (EXISTS (SELECT 1 FROM t0 r3 WHERE r3.s IN ('a'::text, '10'::text, 'ab'::text) AND (true))) FULL JOIN t1 r4 ON r1.n = r4.n AND (nullif((false), r2.f)) WHERE (('B'::text) ILIKE '_b%') GROUP BY r4.d HAVING round(avg(r1.n), 2) IN (NULL::numeric,  -1.25,  -0.50)) UNION ((SELECT max(r5.id) AS c0, max(('b%'::text)) AS c1 FROM t0 r5 JOIN t2 r6 ON r5.d = r6.d WHERE r6.n IS NULL HAVING bool_or(r6.f) AND max(('b%'::text)) IN ('ab'::text, ''::text, 'B'::text) AND round(avg(( -0.50)), 2) = 0.00 OR bool_or(r6.f)) EXCEPT ALL (SELECT min((3)) AS c0, min(('é'::text)) AS c1 FROM t2 r7 WHERE 0.00 = r7.n AND r7.f IS NULL AND (NULL::boolean) AND r7.f GROUP BY r7.f))
	c0:int4 | c1:text
	SELECT 0
SELECT (8) AS c0 FROM t0 r1
	c0:int4
	8
	8
	8
	8
	8
	8
	8
	8
	8
	8
	SELECT 10
WITH w AS (SELECT date_trunc('month', r1.d::timestamp)::date AS c0, r1.s AS c1, ((NULL::numeric) + r1.n) AS c2 FROM t0 r1) SELECT w.c1 AS c0 FROM w
	c0:text
	" a "
	" a "
	10
	B
	NULL
	NULL
	a
	ab
	b%
	é
	SELECT 10
SELECT bool_or((false)) AS c0, max(r1.d) AS c1, bool_or((false)) AS c2 FROM t1 r1 GROUP BY r1.s ORDER BY 1 DESC NULLS LAST, 2 NULLS FIRST, 3 LIMIT 1
	c0:bool | c1:date | c2:bool
	f | 2024-03-01 | f
	SELECT 1
DELETE FROM t0 r1 WHERE r1.s = ANY (ARRAY['B'::text, 'B'::text]) AND id % 3 = 0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	6 | 7 | 0 | -0.50 | B | f | 2024-02-29
	DELETE 1
SELECT round(avg((1)), 2) AS c0, (1) AS c1, max(r1.id) AS c2 FROM t2 r1 JOIN t1 r2 ON r1.f = r2.f WHERE r1.b IS NULL GROUP BY r2.b, r1.a
	c0:numeric | c1:int4 | c2:int4
	SELECT 0
SELECT (true) AS c0 FROM t1 r1 ORDER BY 1 NULLS FIRST
	c0:bool
	t
	t
	t
	t
	t
	SELECT 5
SELECT round(floor(r1.n), 2) AS c0, r2.d AS c1 FROM t2 r1 LEFT JOIN t2 r2 ON r1.f = r2.f CROSS JOIN (SELECT r4.id AS c0, date '2024-02-29' AS c1, ''::text AS c2 FROM t0 r4 LEFT JOIN t1 r5 ON (r5.d NOT IN (r4.d, r5.d)) CROSS JOIN t0 r6 ORDER BY 2 DESC NULLS LAST, 1, 3 LIMIT 1) r3 WHERE (round(r2.id::numeric, 2) NOT IN (r1.n, round(floor((2.50)), 2))) OR true = r2.f OR r2.n = r2.n AND ((r2.a - r3.c0) IS NOT NULL)
	c0:numeric | c1:date
	-2.00 | 2030-01-15
	SELECT 1
WITH w AS (SELECT (true) AS c0, length(r1.s) AS c1, r1.a AS c2 FROM t1 r1 RIGHT JOIN t1 r2 ON r1.n = r2.n) SELECT ('B'::text) AS c0 FROM w
	c0:text
	B
	B
	B
	B
	B
	SELECT 5
SELECT (0) AS c0 FROM t1 r1 JOIN (SELECT DISTINCT r3.s AS c0, (r3.id BETWEEN r3.a AND r3.id) AS c1, r3.s AS c2 FROM t1 r3 ORDER BY 1, 2 NULLS FIRST, 3 DESC LIMIT 4 OFFSET 2) r2 ON date '2030-01-15' <= r1.d ORDER BY 1 DESC LIMIT 1
	c0:int4
	0
	SELECT 1
WITH w AS (SELECT (''::text) AS c0, true AS c1 FROM (SELECT r2.s AS c0, ('10'::text) AS c1, r2.n AS c2 FROM t2 r2 WHERE r2.d = ANY (ARRAY[date '2024-02-28', date '2024-02-29'])) r1 WHERE r1.c0 IS NULL) SELECT abs( -0.50) AS c0, (date '1999-12-31')::text AS c1 FROM w
	c0:numeric | c1:text
	SELECT 0
WITH w AS (SELECT (0.00) AS c0, max(r1.s) AS c1 FROM t0 r1 CROSS JOIN t1 r2 WHERE (r1.d, r2.d) > (date '1999-12-31', date '2030-01-15') GROUP BY r1.n, r2.id) SELECT w.c0 AS c0 FROM w
	c0:numeric
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	SELECT 25
SELECT DISTINCT r2.n AS c0, greatest(r2.n, ( -1.25)) AS c1, CASE r1.b WHEN r3.id THEN r3.f WHEN r1.id THEN (false) END AS c2 FROM t0 r1 JOIN t2 r2 ON r1.s = r2.s AND (r1.b = r1.id OR r2.n IN (NULL::numeric,  -1.25, 3.00)) JOIN t2 r3 ON r2.id = r3.id WHERE ((r2.id)::bigint = (SELECT min(r4.n) FROM t2 r4 WHERE r4.d = ANY (ARRAY[date '2030-01-15', date '2024-02-29']))) OR (round(r2.id::numeric, 2) = (SELECT min(r5.n) FROM t0 r5 WHERE r5.f)) ORDER BY 2 NULLS FIRST, 3 NULLS FIRST, 1 LIMIT 4 OFFSET 2
	c0:numeric(524294) | c1:numeric | c2:bool
	SELECT 0
WITH w AS (SELECT 'abc'::text AS c0, (SELECT max(r5.n) FROM t1 r5 WHERE r5.s = ANY (ARRAY[''::text, 'é'::text])) AS c1, date_trunc('month', r1.c1::timestamp)::date AS c2 FROM (SELECT date '2024-02-29' AS c0, date '2024-02-29' AS c1, r2.a AS c2 FROM t0 r2 JOIN t2 r3 ON r2.n = r3.n JOIN t1 r4 ON r2.s = r4.s WHERE r2.id = r2.id ORDER BY 3 DESC NULLS LAST, 1 DESC NULLS LAST, 2 LIMIT 4 OFFSET 2) r1 WHERE (r1.c2 BETWEEN ( -1) AND ( -1))) SELECT true AS c0, w.c2 AS c1, w.c1 AS c2 FROM w
	c0:bool | c1:date | c2:numeric
	SELECT 0
SELECT r1.b AS c0 FROM t2 r1 LEFT JOIN t1 r2 ON r1.a = r2.id AND (r1.a IN (5, 3, 6)) WHERE ((r1.id - (8)) IS NOT NULL) GROUP BY r1.b ORDER BY 1
	c0:int2
	0
	2
	3
	SELECT 3
WITH w AS (SELECT r4.b AS c0, ((10.10) - r4.b) AS c1 FROM (SELECT r3.s AS c0 FROM t0 r2 CROSS JOIN t1 r3) r1 JOIN t2 r4 ON false = r4.f AND ((r1.c0, r4.s) = (''::text, 'b%'::text)) WHERE r4.f) SELECT w.c1 AS c0 FROM w
	c0:numeric
	SELECT 0
SELECT (true) AS c0, coalesce(coalesce(r1.s, r1.s), r1.s) AS c1, (r1.d - (date '2024-02-28')) AS c2 FROM t2 r1 WHERE (r1.s, r1.s) <= ('abc'::text, 'ab'::text) ORDER BY 2, 1 DESC NULLS LAST, 3 NULLS FIRST LIMIT 1
	c0:bool | c1:text | c2:int4
	t | "" | 0
	SELECT 1
WITH w AS (SELECT min(r1.id) AS c0, ( -1.25) AS c1 FROM t2 r1 WHERE CASE WHEN r1.f THEN r1.f ELSE r1.f END) SELECT w.c0 AS c0, w.c0 AS c1 FROM w
	c0:int4 | c1:int4
	0 | 0
	SELECT 1
SELECT (r1.id - r1.id) AS c0, r1.d AS c1, ((r1.d + ((6) % 40)::int) + (extract(month FROM r1.d)::int % 40)::int) AS c2 FROM t1 r1
	c0:int4 | c1:date | c2:date
	0 | 1999-12-31 | 2000-01-18
	0 | 2024-03-01 | 2024-03-10
	0 | 2024-03-01 | 2024-03-10
	0 | 2030-01-15 | 2030-01-22
	0 | NULL | NULL
	SELECT 5
DELETE FROM t1 r1 WHERE r1.d IS NULL AND r1.n >  -1.25 AND id % 3 = 0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	6 | 2 | 3 | 2.50 | abc | f | NULL
	DELETE 1
SELECT max(r1.s) AS c0 FROM t0 r1 CROSS JOIN t1 r2 WHERE date '1999-12-31' < r2.d OR (((r2.b / 2), ((8))::bigint) >= ((r2.id % 5 * r1.a), length(('10'::text)))) HAVING sum(r1.b::int) = sum(r1.b::int)
	c0:text
	é
	SELECT 1
DELETE FROM t1 r1 WHERE r1.b IS NULL AND id % 3 = 0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
SELECT ( -1.25) AS c0 FROM t0 r1 WHERE r1.b <= 3
	c0:numeric
	-1.25
	-1.25
	-1.25
	-1.25
	-1.25
	-1.25
	-1.25
	-1.25
	-1.25
	SELECT 9
SELECT min(r1.d) AS c0 FROM t0 r1 WHERE r1.n < 0.00 AND r1.a IS NULL GROUP BY r1.n, r1.d HAVING bool_and(r1.f)
	c0:date
	SELECT 0
INSERT INTO t2 SELECT coalesce(max(id), 0) + 1, (0), 1, 0.00, ''::text, false, date '2024-02-29' FROM t2 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	17 | 0 | 1 | 0.00 | "" | f | 2024-02-29
	INSERT 0 1
WITH w AS (SELECT DISTINCT (NULL::int) AS c0, (r1.b = r1.n) AS c1 FROM t1 r1) SELECT round((NULL::int)::numeric, 2) AS c0, (' a '::text) AS c1, 'abc'::text AS c2 FROM w
	c0:numeric | c1:text | c2:text
	NULL | " a " | abc
	NULL | " a " | abc
	SELECT 2
SELECT nullif((r1.id)::text, substr(('a'::text), 2)) AS c0, nullif(r2.b, r2.id) AS c1, r2.b AS c2 FROM t1 r1 LEFT JOIN t0 r2 ON r1.n = r2.n AND (r2.a <= 7) WHERE (r2.f NOT IN ((r1.d < ALL (ARRAY[r1.d, r2.d])), (r1.n IS DISTINCT FROM r1.n))) ORDER BY 1 DESC NULLS LAST, 2 DESC NULLS LAST, 3 NULLS FIRST LIMIT 4 OFFSET 2
	c0:text | c1:int2 | c2:int2
	SELECT 0
SELECT (SELECT min(r8.n) FROM t1 r8 WHERE (true)) AS c0 FROM (SELECT DISTINCT r2.c1 AS c0 FROM (SELECT r3.id AS c0, r3.s AS c1 FROM t2 r3 JOIN t2 r4 ON r3.a BETWEEN 1 AND 5 WHERE r3.s IS NULL OR r4.s BETWEEN 'B'::text AND NULL::text AND r3.n = ANY (ARRAY[3.00,  -0.50])) r2 WHERE (r2.c1 <> ANY (ARRAY[(' a '::text), r2.c1])) OR r2.c1 <> 'b%'::text) r1 JOIN t1 r5 ON (('ab'::text) ILIKE '_b%') WHERE r5.n IS NULL ORDER BY 1
	c0:numeric
	SELECT 0
((SELECT DISTINCT r1.d AS c0, r1.n AS c1, r1.id AS c2 FROM t2 r1 WHERE r1.f OR r1.d BETWEEN date '2030-01-15' AND date '1999-12-31') UNION ALL (SELECT min(r2.d) AS c0, round(avg((1.00)), 2) AS c1, max((1)) AS c2 FROM t1 r2 CROSS JOIN t1 r3 WHERE r2.f AND 3.00 <= r2.n AND r3.d BETWEEN date '2030-01-15' AND date '1999-12-31' OR r3.n = ANY (ARRAY[ -0.50, 10.10]) OR r3.f AND r2.f)) EXCEPT ALL (SELECT max(r4.d) AS c0, ( -0.50) AS c1, r5.id AS c2 FROM t2 r4 JOIN t2 r5 ON r4.d = r5.d AND (r5.a IS NULL) LEFT JOIN t0 r6 ON r6.f WHERE r4.f GROUP BY r5.id HAVING r5.id IS NULL)
	c0:date | c1:numeric | c2:int4
	2024-03-01 | 1.00 | 1
	2030-01-15 | -1.25 | 0
	SELECT 2
WITH w AS (SELECT least(r1.id, r1.a) AS c0, r1.d AS c1, r1.a AS c2 FROM t1 r1 WHERE (r1.n IS NULL)) SELECT ('10'::text || ('10'::text)) AS c0 FROM w
	c0:text
	1010
	SELECT 1
INSERT INTO t0 SELECT coalesce(max(id), 0) + 1, 8, 1, 7.75, ' a '::text, true, date '2024-03-01' FROM t0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	17 | 8 | 1 | 7.75 | " a " | t | 2024-03-01
	INSERT 0 1
SELECT max(r2.n) AS c0, min(r1.id) AS c1 FROM t2 r1 LEFT JOIN t0 r2 ON r1.s = r2.s WHERE (r2.s NOT BETWEEN (r1.id)::text AND upper(r2.s)) HAVING min(r1.s) IS NULL AND NULL::boolean <> bool_or(r2.f)
	c0:numeric | c1:int4
	SELECT 0
SELECT (SELECT max(r7.d) FROM t1 r7 WHERE r7.f) AS c0 FROM t2 r1 LEFT JOIN t2 r2 ON r1.f = r2.f JOIN (SELECT r4.f AS c0, r4.n AS c1 FROM t0 r4 CROSS JOIN (SELECT DISTINCT (date '2024-02-29') AS c0 FROM t2 r6 WHERE r6.b IN (3,  -1, 8) ORDER BY 1 LIMIT 4 OFFSET 2) r5 WHERE r4.n BETWEEN 2.50 AND 7.75 ORDER BY 2 DESC NULLS LAST, 1) r3 ON r1.n = r3.c1 WHERE (r3.c1, r3.c1) = (3.00, 3.00) ORDER BY 1 DESC LIMIT 3
	c0:date
	SELECT 0
SELECT round(avg((NULL::numeric)), 2) AS c0, bool_and(r2.f) AS c1 FROM t1 r1 JOIN t0 r2 ON r1.a = r2.b CROSS JOIN t0 r3 WHERE r3.b IN (NULL::int, 4, 8) GROUP BY r3.id, r3.d HAVING min(r2.s) IN ('abc'::text, 'B'::text, 'ab'::text) AND bool_and(r2.f) ORDER BY 2 DESC NULLS LAST, 1
	c0:numeric | c1:bool
	SELECT 0
UPDATE t2 r1 SET n = n + 0.25, f = least((true), r1.f) WHERE r1.n IS NULL RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	11 | -1 | 0 | NULL | B | f | 2024-02-29
	5 | -2 | 2 | NULL | é | f | NULL
	UPDATE 2
(SELECT ('10'::text) AS c0 FROM t1 r1 CROSS JOIN t0 r2 FULL JOIN t2 r3 ON r1.n = r3.n WHERE r3.s IN ('abc'::text, 'a'::text, ' a '::text) OR r2.d IS NULL OR r3.n IN (2.50, 0.00, 3.00) OR r3.s <> 'b%'::text OR r2.a IS NULL) UNION ALL (SELECT r5.s AS c0 FROM t1 r5 WHERE r5.s BETWEEN 'b%'::text AND 'B'::text OR greatest(r5.f, (false)) AND r5.n = ANY (ARRAY[3.00, 1.00])) ORDER BY 1 LIMIT 3
	c0:text
	10
	10
	10
	SELECT 3
SELECT (SELECT min(r4.s) FROM t2 r4 WHERE r4.n IS NULL AND (r4.n NOT IN (r4.n, r4.n))) AS c0, (SELECT max(r5.s) FROM t1 r5 WHERE r5.d = r5.d) AS c1 FROM (SELECT 6 AS c0, extract(month FROM date '2030-01-15')::int AS c1 FROM (SELECT r3.s AS c0 FROM t1 r3 WHERE r3.n = 7.75) r2 WHERE (r2.c0 LIKE 'a%') ORDER BY 1 DESC, 2 LIMIT 1) r1
	c0:text | c1:text
	NULL | b%
	SELECT 1
SELECT (0) AS c0, r1.c0 AS c1, r1.c0 AS c2 FROM (SELECT (r2.n - (1)) AS c0, r2.s AS c1 FROM t2 r2 JOIN t2 r3 ON r2.id = r3.id AND ((r3.s < r3.s)) CROSS JOIN t0 r4 WHERE r4.f IN (true, false, true) ORDER BY 1 DESC, 2) r1 WHERE r1.c1 <> '10'::text ORDER BY 2, 3, 1 NULLS FIRST LIMIT 3
	c0:int4 | c1:numeric | c2:numeric
	SELECT 0
SELECT r1.s AS c0, (r3.c1 - r3.c1) AS c1 FROM t1 r1 CROSS JOIN t1 r2 LEFT JOIN (SELECT DISTINCT CASE r4.id WHEN r4.b THEN r4.d WHEN r4.id THEN (date '1999-12-31') END AS c0, r4.d AS c1 FROM t1 r4) r3 ON r3.c0 = date '2024-02-29' WHERE r1.n BETWEEN 1.00 AND  -0.50
	c0:text | c1:int4
	SELECT 0
SELECT DISTINCT date '2024-02-29' AS c0 FROM ((SELECT (1) AS c0, bool_or((false)) AS c1, max(r3.s) AS c2 FROM t1 r2 LEFT JOIN t2 r3 ON r2.a = r3.id LEFT JOIN t0 r4 ON r3.s = r4.s WHERE r4.d = ANY (ARRAY[date '2030-01-15', date '2030-01-15']) OR r3.b = ANY (ARRAY[0,  -2]) OR r2.b = ANY (ARRAY[ -1, 5]) OR r3.d IN (date '2024-02-28', date '2024-03-01', date '2024-02-28') OR r2.n BETWEEN 7.75 AND 3.00 GROUP BY r3.f, r4.d) INTERSECT (SELECT r5.a AS c0, r5.f AS c1, r5.s AS c2 FROM t2 r5 WHERE r5.b = r5.id)) r1 ORDER BY 1 DESC NULLS LAST LIMIT 3
	c0:date
	SELECT 0
SELECT r1.n AS c0, r1.f AS c1, r1.s AS c2 FROM t2 r1 WHERE r1.b BETWEEN 8 AND  -1 OR r1.n <=  -1.25 OR r1.n = r1.n ORDER BY 2 DESC, 3 NULLS FIRST, 1 DESC LIMIT 4 OFFSET 2
	c0:numeric(524294) | c1:bool | c2:text
	0.00 | f | ""
	SELECT 1
SELECT CASE WHEN r3.f THEN r2.n ELSE r1.n END AS c0 FROM t2 r1 LEFT JOIN t1 r2 ON r1.s = r2.s JOIN t1 r3 ON r2.s = r3.s
	c0:numeric(524294)
	SELECT 0
DELETE FROM t2 r1 WHERE r1.n < 3.00 OR (r1.d IS NULL) OR r1.n >= 3.00 AND id % 3 = 0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	0 | 6 | 2 | -1.25 | ab | t | 2030-01-15
	17 | 0 | 1 | 0.00 | "" | f | 2024-02-29
	5 | -2 | 2 | NULL | é | f | NULL
	DELETE 3
SELECT length('abc'::text) AS c0, trim((date '2024-02-28')::text) AS c1 FROM (SELECT (r2.id / 2) AS c0, abs(r2.n) AS c1, ((0.00))::int AS c2 FROM t1 r2 WHERE (r2.n IS NOT NULL) ORDER BY 1 DESC NULLS LAST, 3 NULLS FIRST, 2 DESC LIMIT 4 OFFSET 2) r1 WHERE 'é'::text IN (NULL::text, '10'::text, '10'::text) ORDER BY 2, 1
	c0:int4 | c1:text
	SELECT 0
SELECT DISTINCT r1.id AS c0, ((r1.id)::text || CASE r1.a WHEN r1.id THEN ('B'::text) WHEN (4) THEN r1.s END) AS c1, trim(concat(r1.s, r1.b, (true))) AS c2 FROM t0 r1
	c0:int4 | c1:text | c2:text
	-1 | NULL | b%1t
	-3 | NULL | a0t
	0 | NULL | a 1t
	12 | NULL | 100t
	15 | NULL | 1t
	16 | NULL | a 1t
	17 | NULL | a 1t
	2 | NULL | 1t
	3 | NULL | ab3t
	8 | NULL | é0t
	SELECT 10
DELETE FROM t0 r1 WHERE (( -1.25) >= ANY (ARRAY[r1.n, (2.50)])) AND id % 3 = 0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
SELECT (SELECT max(r2.n) FROM t1 r2 WHERE (true) AND r2.s = r1.s) AS c0, (r1.n - r1.a) AS c1, (SELECT max(r3.d) FROM t1 r3 WHERE date '1999-12-31' = r1.d) AS c2 FROM t1 r1 WHERE  -1 <> r1.b
	c0:numeric | c1:numeric | c2:date
	-1.25 | -5.25 | NULL
	7.75 | 2.75 | NULL
	7.75 | 3.00 | 2030-01-15
	NULL | NULL | NULL
	SELECT 4
SELECT r1.n AS c0 FROM t0 r1 JOIN t0 r2 ON r1.d = r2.d WHERE r1.f
	c0:numeric(524294)
	0.00
	0.00
	0.00
	0.00
	0.00
	0.00
	3.00
	3.00
	3.00
	7.75
	7.75
	7.75
	7.75
	7.75
	SELECT 14
(SELECT r1.f AS c0, (date '2024-02-28') AS c1, (NULL::text) AS c2 FROM t0 r1) UNION ALL (SELECT (true) AS c0, date '2024-02-28' AS c1, '10'::text AS c2 FROM t2 r2)
	c0:bool | c1:date | c2:text
	NULL | 2024-02-28 | NULL
	NULL | 2024-02-28 | NULL
	NULL | 2024-02-28 | NULL
	f | 2024-02-28 | NULL
	f | 2024-02-28 | NULL
	f | 2024-02-28 | NULL
	t | 2024-02-28 | 10
	t | 2024-02-28 | 10
	t | 2024-02-28 | NULL
	t | 2024-02-28 | NULL
	t | 2024-02-28 | NULL
	t | 2024-02-28 | NULL
	SELECT 12
SELECT r1.id AS c0, 'ab'::text AS c1 FROM t1 r1 WHERE 'b%'::text <> r1.s ORDER BY 1, 2 NULLS FIRST LIMIT 3
	c0:int4 | c1:text
	-3 | ab
	0 | ab
	1 | ab
	SELECT 3
SELECT replace(r1.s, 'a', 'b') AS c0, r1.f AS c1 FROM t0 r1 JOIN t0 r2 ON r1.d = r2.d WHERE (lower(r1.s) ILIKE '_b%') ORDER BY 1 DESC, 2 NULLS FIRST LIMIT 4 OFFSET 2
	c0:text | c1:bool
	bb | f
	bb | f
	bb | f
	SELECT 3
SELECT extract(month FROM r1.d)::int AS c0, ((r1.id, r1.d) <= ((NULL::int), (date '1999-12-31'))) AS c1, r1.d AS c2 FROM t1 r1 ORDER BY 1 NULLS FIRST, 2, 3 LIMIT 3
	c0:int4 | c1:bool | c2:date
	1 | NULL | 2030-01-15
	3 | NULL | 2024-03-01
	3 | NULL | 2024-03-01
	SELECT 3
(SELECT date_trunc('month', r1.d::timestamp)::date AS c0, r1.n AS c1 FROM t1 r1) INTERSECT ALL (SELECT DISTINCT r2.d AS c0, r2.n AS c1 FROM t2 r2 FULL JOIN t2 r3 ON r2.n = r3.n RIGHT JOIN t0 r4 ON r2.n = r4.n WHERE coalesce(r2.f, (false)))
	c0:date | c1:numeric(524294)
	SELECT 0
SELECT r2.d AS c0, trim(r3.s) AS c1 FROM t0 r1 LEFT JOIN t1 r2 ON r1.n = r2.n LEFT JOIN t1 r3 ON r1.b = r3.id WHERE r2.id < NULL::int
	c0:date | c1:text
	SELECT 0
SELECT DISTINCT r1.a AS c0, (r1.f AND r4.f) AS c1 FROM t0 r1 RIGHT JOIN t2 r2 ON r1.a = r2.b AND (r1.s IS NULL) FULL JOIN t1 r4 ON r2.f = r4.f WHERE r2.f
	c0:int8 | c1:bool
	SELECT 0
SELECT DISTINCT lower(upper(r2.s)) AS c0, trim(r2.s) AS c1 FROM t0 r1 LEFT JOIN t1 r2 ON r1.a = r2.id WHERE r2.id < 8 OR r1.d = date '2024-02-28' ORDER BY 1, 2 LIMIT 4 OFFSET 2
	c0:text | c1:text
	b% | b%
	SELECT 1
SELECT (r1.d)::text AS c0, round(r1.n * nullif(r1.n, r1.n), 2) AS c1 FROM t2 r1 WHERE r1.f > false AND r1.d >= date '2024-02-29' AND r1.a = ANY (ARRAY[ -1, 8])
	c0:text | c1:numeric
	SELECT 0
DELETE FROM t0 r1 WHERE CASE WHEN r1.f THEN r1.f ELSE r1.f END AND id % 3 = 0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	15 | 3 | 1 | 3.00 | NULL | t | 2024-02-29
	DELETE 1
SELECT count(*) FILTER (WHERE r1.f) AS c0, (5) AS c1 FROM t2 r1 JOIN t1 r2 ON (r2.f >= ANY (ARRAY[(true), (false)])) FULL JOIN t0 r3 ON r2.f = r3.f
	c0:int8 | c1:int4
	0 | 5
	SELECT 1
SELECT strpos(r1.s, (r1.id)::text) AS c0 FROM t2 r1
	c0:int4
	0
	0
	SELECT 2
(SELECT DISTINCT r1.a AS c0, r1.n AS c1 FROM t0 r1 WHERE r1.n IS NULL) EXCEPT ALL (SELECT count(*) FILTER (WHERE (true)) AS c0, round(avg(r2.a), 2) AS c1 FROM t0 r2 LEFT JOIN (SELECT true AS c0, 'B'::text AS c1 FROM t0 r4 JOIN t2 r5 ON r4.s = r5.s WHERE r5.a BETWEEN 6 AND 6) r3 ON (r2.f = r3.c0) WHERE r2.a = 1 GROUP BY r3.c1, r3.c0 HAVING r3.c0 IN (NULL::boolean, true, false) OR count(*) FILTER (WHERE (true)) IN ( -2, 6, 0))
	c0:int8 | c1:numeric
	1 | NULL
	SELECT 1
WITH w AS ((SELECT DISTINCT r1.f AS c0, ('a'::text) AS c1, r1.f AS c2 FROM t0 r1 LEFT JOIN t0 r2 ON r1.n = r2.n CROSS JOIN t1 r3 WHERE r1.f) INTERSECT (SELECT (NULL::boolean) AS c0, (''::text) AS c1, (false) AS c2 FROM t1 r4 WHERE r4.f)) SELECT w.c1 AS c0 FROM w
	c0:text
	SELECT 0
SELECT count(DISTINCT r4.a) AS c0, ( -1) AS c1, count(DISTINCT r4.a) AS c2 FROM t2 r1 CROSS JOIN (SELECT r3.id AS c0, r3.f AS c1, r3.s AS c2 FROM t0 r3 WHERE CASE r3.a WHEN r3.a THEN r3.f WHEN r3.a THEN r3.f END) r2 FULL JOIN t1 r4 ON r1.n = r4.n HAVING min(r4.d) = date '2024-02-28' OR count(DISTINCT r4.a) BETWEEN NULL::int AND 3
	c0:int8 | c1:int4 | c2:int8
	SELECT 0
SELECT max(r1.n) AS c0, (9) AS c1, r1.b AS c2 FROM t0 r1 WHERE (r1.a, r1.b) <> (0, 0) GROUP BY r1.b HAVING max(r1.n) IN (0.00, 7.75,  -1.25)
	c0:numeric | c1:int4 | c2:int2
	0.00 | 9 | 0
	7.75 | 9 | 1
	7.75 | 9 | 3
	SELECT 3
SELECT r1.a AS c0, r2.c1 AS c1, abs(CASE WHEN r4.f THEN r4.id ELSE r4.b END) AS c2 FROM t0 r1 JOIN (SELECT r3.n AS c0, r3.b AS c1 FROM t2 r3) r2 ON r1.id = r2.c1 RIGHT JOIN t1 r4 ON r1.d = r4.d AND ((r1.id >= r2.c0) AND r4.f AND date '2024-02-29' <= r4.d) ORDER BY 2, 3 DESC, 1 DESC LIMIT 4 OFFSET 2
	c0:int8 | c1:int2 | c2:int4
	NULL | NULL | 2
	NULL | NULL | 1
	SELECT 2
SELECT DISTINCT abs(nullif(r1.c1, r5.id)) AS c0 FROM ((SELECT DISTINCT (' a '::text) AS c0, r2.a AS c1 FROM t0 r2 WHERE r2.b IN (6, 1, 6)) INTERSECT (SELECT ''::text AS c0, max(r3.a) OVER (PARTITION BY r3.f ORDER BY r3.s DESC) AS c1 FROM t0 r3)) r1 LEFT JOIN t1 r4 ON (r4.a, r4.a) = (4,  -1) FULL JOIN t0 r5 ON r4.d = r5.d AND (nullif(r5.f, r5.f)) ORDER BY 1
	c0:int8
	NULL
	SELECT 1
SELECT sum(r1.n) AS c0 FROM t1 r1 RIGHT JOIN (SELECT DISTINCT r5.d AS c0 FROM t1 r3 RIGHT JOIN t1 r4 ON r3.d = r4.d LEFT JOIN t2 r5 ON r5.f WHERE (r4.n IN (r4.n, r4.n))) r2 ON r1.a = 8 WHERE (r1.id = ANY (ARRAY[r1.b, (r1.f)::int])) GROUP BY r1.s
	c0:numeric
	SELECT 0
SELECT r1.s AS c0, ((r1.n - r1.b) - r1.b) AS c1, (date_trunc('month', r1.d::timestamp)::date + interval '1 month')::date AS c2 FROM t0 r1 WHERE r1.s BETWEEN 'b%'::text AND 'B'::text ORDER BY 2, 1 DESC NULLS LAST, 3 NULLS FIRST
	c0:text | c1:numeric | c2:date
	SELECT 0
SELECT least((7), r1.id) AS c0, (r1.d - r1.d) AS c1, (r1.b / 2) AS c2 FROM t0 r1
	c0:int4 | c1:int4 | c2:int4
	-1 | 0 | 0
	-3 | 0 | 0
	0 | 0 | 0
	2 | 0 | 0
	3 | 0 | 1
	7 | 0 | 0
	7 | 0 | 0
	7 | 0 | 0
	7 | 0 | 0
	SELECT 9
