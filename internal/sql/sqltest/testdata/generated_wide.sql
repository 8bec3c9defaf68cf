# Made by "oracle -seed 2 -n 300 generate", less the statements that PostgreSQL refuses.
DROP TABLE IF EXISTS t0 CASCADE
	DROP TABLE
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, UNIQUE (id))
	CREATE TABLE
INSERT INTO t0 VALUES (9, 2, 1, NULL::numeric, ' a '::text, false, date '2024-03-01'), (1, 7, 0, NULL::numeric, 'b%'::text, false, date '2024-02-29'), (11, 4, 3, 0.00, '10'::text, true, NULL::date), (0, 8, 2, 0.00, 'abc'::text, true, NULL::date), (8, 9, 3,  -0.50, ''::text, true, NULL::date)
	INSERT 0 5
CREATE INDEX ON t0 (abs(a))
	CREATE INDEX
DROP TABLE IF EXISTS t1 CASCADE
	DROP TABLE
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, UNIQUE (id))
	CREATE TABLE
INSERT INTO t1 VALUES (0, 3, 1, 7.75, ''::text, false, date '2024-03-01'), (15, 0, 0,  -0.50, 'b%'::text, true, date '2024-02-28'), (-3, 9, 0, NULL::numeric, 'a'::text, true, date '2024-02-28'), (1, 0, 0, 7.75, 'ab'::text, true, date '2024-02-28'), (12, 3, 3,  -0.50, NULL::text, false, date '1999-12-31'), (14, 8, 0, NULL::numeric, 'é'::text, false, date '2024-02-29'), (5, 3, 0, 1.00, ' a '::text, true, date '2030-01-15'), (-2, 2, 1, 2.50, 'é'::text, false, date '2030-01-15'), (11, 7, 1, 0.00, 'B'::text, false, date '2024-03-01'), (7, 4, 1,  -0.50, 'abc'::text, true, date '2024-03-01'), (16,  -1, 0,  -0.50, ' a '::text, true, date '2030-01-15'), (2, NULL::int, 2, 0.00, NULL::text, false, date '2024-03-01')
	INSERT 0 12
CREATE INDEX ON t1 (a NULLS FIRST)
	CREATE INDEX
DROP TABLE IF EXISTS t2 CASCADE
	DROP TABLE
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, UNIQUE (id))
	CREATE TABLE
INSERT INTO t2 VALUES (11, 9, 2,  -0.50, NULL::text, true, NULL::date), (14, NULL::int, 1, 0.00, 'a'::text, true, date '2024-02-28'), (0, 1, 0, 0.00, 'ab'::text, true, date '2024-02-29'), (-1, 4, 0,  -1.25, 'abc'::text, true, date '1999-12-31'), (10, 9, 2,  -0.50, 'B'::text, false, NULL::date), (13, 7, 3, 1.00, NULL::text, true, date '2024-03-01'), (2, 9, 1, 0.00, '10'::text, true, date '2024-02-28')
	INSERT 0 7
CREATE INDEX ON t2 (s)
	CREATE INDEX
CREATE INDEX ON t2 (b) WHERE a > 2
	CREATE INDEX
CREATE VIEW v0 AS SELECT r1.id, r1.a, r1.b, r1.n, r1.s, (r1.id <= ALL (SELECT r3.a FROM t1 r3 WHERE (r1.s, r3.s) = (NULL::text, 'B'::text))) AS f, (r1.d + (r1.id % 40)::int) AS d FROM t0 r1 WHERE CASE WHEN r1.f THEN r1.f ELSE r1.f END
	CREATE VIEW
CREATE VIEW v1 AS SELECT r4.id, r4.a, r4.b, r4.n, r4.s, (r4.id NOT IN (SELECT r5.id AS c0 FROM t1 r5 LEFT JOIN LATERAL (SELECT r7.d AS c0, r7.f AS c1 FROM t2 r7 WHERE r7.f ORDER BY r7.id DESC LIMIT 1) r6 ON true ORDER BY r5.id)) AS f, r4.d AS d FROM v0 r4
	CREATE VIEW
CREATE VIEW v2 AS SELECT r14.id, r14.a, r14.b, r14.n, r14.s, (r14.n IN (SELECT (2.50) AS c0 FROM v1 r15 LEFT JOIN LATERAL (SELECT ('ab'::text) AS c0, r17.s AS c1 FROM t0 r17 WHERE r17.id = r15.id ORDER BY r17.id LIMIT 2) r16 ON true ORDER BY r15.id LIMIT 1)) AS f, (SELECT min(r19.d) FROM t2 r19 WHERE r14.f) AS d FROM v0 r14 WHERE (NOT r14.f)
	CREATE VIEW
CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t0 STABLE LANGUAGE plpgsql AS 'DECLARE r t0; BEGIN FOR r IN SELECT * FROM t0 WHERE b = k LOOP RETURN NEXT r; END LOOP; END'
	CREATE FUNCTION
DEALLOCATE ALL; PREPARE p (boolean, boolean) AS SELECT r1.id AS c0 FROM v1 r1 JOIN LATERAL (SELECT r3.n AS c0 FROM t1 r3 LEFT JOIN LATERAL (SELECT (2.50) AS c0, r5.a AS c1, r5.d AS c2 FROM t1 r5 WHERE r5.b = r3.a ORDER BY r5.id DESC LIMIT 1 OFFSET 1) r4 ON true ORDER BY r3.id LIMIT 1 OFFSET 1) r2 ON true CROSS JOIN v1 r6; EXECUTE p (NULL::boolean, true)
	DEALLOCATE ALL
	PREPARE
	c0:int4
	0
	0
	0
	11
	11
	11
	8
	8
	8
	SELECT 9
WITH w AS ((SELECT (NULL::int) AS c0, r1.b AS c1 FROM t2 r1) INTERSECT (SELECT r2.b AS c0, r2.b AS c1 FROM t1 r2 LEFT JOIN t0 r3 ON r2.n = r3.n LEFT JOIN t0 r4 ON r3.d = r4.d AND (r4.f) WHERE r3.f ORDER BY 2 NULLS FIRST, 1 DESC NULLS LAST LIMIT 4 OFFSET 2)) SELECT (- w.c1) AS c0, (1.00)::text AS c1 FROM w
	c0:int2 | c1:text
	SELECT 0
SELECT abs(abs(r5.c0)) AS c0, r5.c0 AS c1 FROM (SELECT sum((2)::int) OVER (PARTITION BY r2.f ORDER BY r3.n DESC RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS c0 FROM v0 r2 RIGHT JOIN t0 r3 ON r2.b = r3.b AND (r2.f) CROSS JOIN t1 r4 ORDER BY 1 NULLS FIRST LIMIT 1) r1 CROSS JOIN (SELECT DISTINCT r6.n AS c0, r6.b AS c1, r6.s AS c2 FROM v2 r6 WHERE r6.f OR r6.id = r6.id) r5 WHERE (r5.c1 NOT IN (SELECT (NULL::int) AS c0 FROM t1 r7 LEFT JOIN LATERAL (SELECT ( -1.25) AS c0, r9.s AS c1, r9.a AS c2 FROM t2 r9 ORDER BY r9.id LIMIT 2) r8 ON true ORDER BY r7.id LIMIT 1)) AND NULL::int < r5.c1
	c0:numeric | c1:numeric(524294)
	SELECT 0
DEALLOCATE ALL; PREPARE p (numeric, boolean, date) AS UPDATE t2 r1 SET n = r1.n + 0.25 WHERE (r1.n <> ALL (ARRAY[($1), r1.n])) OR $2 = r1.f OR (r1.s, r1.s) <= (' a '::text, 'é'::text) RETURNING r1.*; EXECUTE p (7.75, true, date '2030-01-15')
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 4 | 0 | -1.00 | abc | t | 1999-12-31
	0 | 1 | 0 | 0.25 | ab | t | 2024-02-29
	11 | 9 | 2 | -0.25 | NULL | t | NULL
	13 | 7 | 3 | 1.25 | NULL | t | 2024-03-01
	14 | NULL | 1 | 0.25 | a | t | 2024-02-28
	2 | 9 | 1 | 0.25 | 10 | t | 2024-02-28
	UPDATE 6
SELECT DISTINCT r8.f AS c0, (date '2030-01-15') AS c1 FROM (SELECT DISTINCT r2.a AS c0 FROM t1 r2 ORDER BY 1 LIMIT 3) r1 CROSS JOIN (SELECT r5.b AS c0, left(r5.s, 1) AS c1, r5.s AS c2 FROM t0 r4 RIGHT JOIN v1 r5 ON r4.s <> ' a '::text JOIN t2 r6 ON r5.a = ANY (ARRAY[ -2, 0]) WHERE (r4.id IN (SELECT r7.a AS c0 FROM t2 r7 ORDER BY r7.id LIMIT 1)) AND (r5.a = r6.n)) r3 CROSS JOIN t2 r8 WHERE r3.c0 BETWEEN 7 AND 9
	c0:bool | c1:date
	SELECT 0
INSERT INTO t0 AS r1 SELECT * FROM t2 r4 WHERE r4.f ON CONFLICT (id) DO UPDATE SET d = (SELECT min(r6.d) FROM v1 r6 WHERE r1.d IN (date '2024-02-28', date '2024-03-01', date '2024-03-01') AND r1.a IN (6, NULL::int,  -2) OR r1.a <> 0 AND r1.n BETWEEN 2.50 AND 7.75), a = NULL RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 4 | 0 | -1.00 | abc | t | 1999-12-31
	0 | NULL | 2 | 0.00 | abc | t | NULL
	11 | NULL | 3 | 0.00 | 10 | t | NULL
	13 | 7 | 3 | 1.25 | NULL | t | 2024-03-01
	14 | NULL | 1 | 0.25 | a | t | 2024-02-28
	2 | 9 | 1 | 0.25 | 10 | t | 2024-02-28
	INSERT 0 6
DEALLOCATE ALL; PREPARE p (boolean, boolean, date, int, int, text, boolean) AS SELECT max(($6)) AS c0, sum(DISTINCT r6.n) AS c1 FROM (SELECT (NULL::boolean) AS c0 FROM t2 r2 RIGHT JOIN v1 r3 ON r2.a = r3.b AND (CASE WHEN r3.f THEN ($1) ELSE r2.f END OR (r2.id = ANY (SELECT r4.a AS c0 FROM t2 r4 WHERE r4.a = 4 ORDER BY r4.id))) FULL JOIN t2 r5 ON r2.n = r5.n WHERE r3.s = r5.s) r1 JOIN v0 r6 ON r6.id = ANY (ARRAY[$4, $5]) AND date '2024-02-29' > r6.d WHERE r6.b = r6.a AND r1.c0; EXECUTE p (false, true, date '2024-02-29', NULL::int, 8, 'abc'::text, false)
	DEALLOCATE ALL
	PREPARE
	c0:text | c1:numeric
	NULL | NULL
	SELECT 1
SELECT r1.n AS c0, (SELECT max(r2.n) FROM t2 r2 WHERE 'é'::text = r2.s) AS c1 FROM t0 r1 WHERE r1.f ORDER BY 1, 2 NULLS FIRST LIMIT 3
	c0:numeric(524294) | c1:numeric
	-1.00 | NULL
	-0.50 | NULL
	0.00 | NULL
	SELECT 3
SELECT DISTINCT (3) AS c0, (replace(r7.c2, 'a', 'b') || trim(r7.c2)) AS c1, (r7.c0 + r7.c0) AS c2 FROM (SELECT DISTINCT CASE WHEN r3.f THEN (3.00) ELSE r2.n END AS c0 FROM t2 r2 LEFT JOIN v1 r3 ON r2.f BETWEEN true AND NULL::boolean RIGHT JOIN t1 r4 ON (r2.d, r2.d) = (date '1999-12-31', date '2024-02-29') WHERE (r3.f, r3.f) <= (true, false) AND r2.n BETWEEN  -1.25 AND 2.50 AND 1 <> r2.a AND r2.s IS NULL) r1 CROSS JOIN (SELECT DISTINCT 3.00 AS c0, date '2024-03-01' AS c1, (5) AS c2 FROM t1 r6 WHERE r6.n = ANY (ARRAY[NULL::numeric, 7.75])) r5 JOIN (SELECT (r9.b + r8.a) AS c0, r10.c1 AS c1, r8.s AS c2 FROM v2 r8 JOIN v0 r9 ON r8.n = r9.n JOIN LATERAL (SELECT (NULL::int) AS c0, r11.n AS c1 FROM t2 r11 ORDER BY r11.id LIMIT 2) r10 ON true WHERE (r8.id IN (SELECT r12.id AS c0 FROM t1 r12 ORDER BY r12.id LIMIT 1)) AND (r8.id NOT IN (SELECT (8) AS c0 FROM t0 r13 WHERE r13.s IN (' a '::text, 'B'::text, 'a'::text) OR (r13.id, r13.id) < (1, 8) ORDER BY r13.id DESC))) r7 ON r5.c2 = r7.c0 WHERE false ORDER BY 2 DESC NULLS LAST, 3 DESC NULLS LAST, 1 DESC NULLS LAST LIMIT 3
	c0:int4 | c1:text | c2:int8
	SELECT 0
WITH w AS ((SELECT (6) AS c0, r2.n AS c1, r2.b AS c2 FROM v0 r1 FULL JOIN t0 r2 ON r1.n = r2.n LEFT JOIN t2 r3 ON ((true) NOT BETWEEN r1.f AND r2.f) WHERE  -2 > r3.a AND (r1.n, r3.n) <= (10.10, 10.10) ORDER BY 2 DESC, 1 NULLS FIRST, 3 LIMIT 4 OFFSET 2) UNION ALL (SELECT DISTINCT r5.a AS c0, (0.00) AS c1, r4.a AS c2 FROM t1 r4 FULL JOIN t2 r5 ON r4.b = r5.id WHERE r4.f OR r4.id = ANY (ARRAY[4, NULL::int]) ORDER BY 2 NULLS FIRST, 1 DESC NULLS LAST, 3 DESC NULLS LAST LIMIT 4 OFFSET 2)) SELECT (w.c1)::int AS c0, w.c1 AS c1, ('ab'::text IN (SELECT r6.s FROM t2 r6 WHERE r6.f)) AS c2 FROM w
	c0:int4 | c1:numeric | c2:bool
	0 | 0.00 | t
	0 | 0.00 | t
	0 | 0.00 | t
	SELECT 3
DEALLOCATE ALL; PREPARE p (boolean, int, text, text, int, numeric, numeric, int) AS MERGE INTO t1 r1 USING t0 r5 ON r1.id = r5.id WHEN MATCHED AND (r5.n = r5.n OR r5.n = ANY (ARRAY[3.00, 3.00])) THEN UPDATE SET n = r1.n + 0.25; TABLE t1; EXECUTE p (true, 7, NULL::text, ' a '::text, 4, 0.00, 7.75,  -1)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-2 | 2 | 1 | 2.50 | é | f | 2030-01-15
	-3 | 9 | 0 | NULL | a | t | 2024-02-28
	0 | 3 | 1 | 7.75 | "" | f | 2024-03-01
	1 | 0 | 0 | 7.75 | ab | t | 2024-02-28
	11 | 7 | 1 | 0.00 | B | f | 2024-03-01
	12 | 3 | 3 | -0.50 | NULL | f | 1999-12-31
	14 | 8 | 0 | NULL | é | f | 2024-02-29
	15 | 0 | 0 | -0.50 | b% | t | 2024-02-28
	16 | -1 | 0 | -0.50 | " a " | t | 2030-01-15
	2 | NULL | 2 | 0.00 | NULL | f | 2024-03-01
	5 | 3 | 0 | 1.00 | " a " | t | 2030-01-15
	7 | 4 | 1 | -0.50 | abc | t | 2024-03-01
	SELECT 12
	MERGE 4
MERGE INTO t0 r1 USING t1 r4 ON r1.id = r4.id WHEN MATCHED AND (r4.s <= NULL::text) THEN UPDATE SET a = CASE WHEN r4.f THEN (NULL::int) ELSE r4.id END % 10; TABLE t0
	MERGE 0
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 4 | 0 | -1.00 | abc | t | 1999-12-31
	0 | NULL | 2 | 0.00 | abc | t | NULL
	1 | 7 | 0 | NULL | b% | f | 2024-02-29
	11 | NULL | 3 | 0.00 | 10 | t | NULL
	13 | 7 | 3 | 1.25 | NULL | t | 2024-03-01
	14 | NULL | 1 | 0.25 | a | t | 2024-02-28
	2 | 9 | 1 | 0.25 | 10 | t | 2024-02-28
	8 | 9 | 3 | -0.50 | "" | t | NULL
	9 | 2 | 1 | NULL | " a " | f | 2024-03-01
	SELECT 9
SELECT r1.n AS c0 FROM t1 r1 LEFT JOIN (SELECT r3.id AS c0, r3.id AS c1 FROM t1 r3 WHERE r3.f IS NULL ORDER BY 2 NULLS FIRST, 1) r2 ON r1.s = 'B'::text AND (r2.c1 = ANY (ARRAY[9, 7]) OR r1.s > 'a'::text) LEFT JOIN v0 r4 ON r4.id BETWEEN 7 AND 8 WHERE r1.n > 10.10
	c0:numeric(524294)
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(date, date, text, int, int, int, boolean) RETURNS TABLE (o0 numeric, o1 int) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1 IN WITH w AS (SELECT (NULL::text) AS c0, (SELECT max(r8.id) FROM t2 r8 WHERE r7.s < 'a'::text) AS c1, r5.n AS c2 FROM (SELECT DISTINCT ($3) AS c0 FROM v1 r2 FULL JOIN t1 r3 ON r2.s = r3.s AND ((r2.d, r3.d) < ($1, $2)) LEFT JOIN t0 r4 ON r3.f = r4.f WHERE 5 = r4.a ORDER BY 1 LIMIT 3) r1 JOIN v2 r5 ON (r5.b = ANY (VALUES ($5), (7))) OR r5.f CROSS JOIN t0 r7 WHERE r7.b < $6) SELECT round(w.c2 * w.c2, 2) AS c0, nullif(w.c1, w.c1) AS c1 FROM w LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(NULL::date, date '2030-01-15', NULL::text, NULL::int, 9, 1, false)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric | o1:int4
	SELECT 0
DEALLOCATE ALL; PREPARE p (numeric, numeric, numeric, int, boolean, int) AS (SELECT ($6) AS c0, sum(($4)::int) AS c1 FROM v0 r1 FULL JOIN (SELECT r3.s AS c0 FROM t0 r3 LEFT JOIN LATERAL (SELECT (0.00) AS c0, r5.n AS c1 FROM t1 r5 ORDER BY r5.id DESC LIMIT 1 OFFSET 1) r4 ON true ORDER BY 1 DESC NULLS LAST LIMIT 4 OFFSET 2) r2 ON r1.s = r2.c0 JOIN LATERAL (SELECT ( -0.50) AS c0 FROM t0 r7 JOIN LATERAL (SELECT r9.id AS c0, r9.n AS c1, r9.d AS c2 FROM v2 r9 WHERE r9.b = r7.id ORDER BY r9.id DESC LIMIT 1) r8 ON true ORDER BY r7.id LIMIT 1) r6 ON true WHERE r1.id = r1.b GROUP BY r2.c0, r6.c0) INTERSECT (SELECT (r10.d - r10.d) AS c0, r10.id AS c1 FROM v1 r10 WHERE r10.f AND r10.f) ORDER BY 1 NULLS FIRST, 2; EXECUTE p (1.00, 7.75, 3.00, 2, true, 1)
	DEALLOCATE ALL
	PREPARE
	c0:int4 | c1:int8
	SELECT 0
SELECT r1.n AS c0, r2.d AS c1, nullif(((9) + r2.b), ((NULL::int) + r2.a)) AS c2 FROM t2 r1 LEFT JOIN t2 r2 ON r1.s = r2.s WHERE (CASE WHEN (true) THEN (NULL::boolean) ELSE r1.f END AND (r1.s >= ANY (ARRAY[r2.s, r1.s])))
	c0:numeric(524294) | c1:date | c2:int4
	SELECT 0
WITH RECURSIVE w AS ((SELECT r2.b::bigint AS c0 FROM t1 r2 ORDER BY r2.id LIMIT 2) UNION SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT false AS c0,  -1.25 AS c1, greatest('10'::text, ' a '::text) AS c2 FROM w LEFT JOIN w x ON w.c0 < x.c0 WHERE ((w.c0, 1.00) < (x.c0, 10.10))
	c0:bool | c1:numeric | c2:text
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	f | -1.25 | 10
	SELECT 28
SELECT date '1999-12-31' AS c0 FROM t2 r1 JOIN t0 r2 ON r1.id = r2.id WHERE (NOT EXISTS (SELECT 1 FROM t2 r3 WHERE r3.a = r2.b))
	c0:date
	1999-12-31
	1999-12-31
	1999-12-31
	1999-12-31
	SELECT 4
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(boolean, boolean) RETURNS TABLE (o0 numeric) LANGUAGE plpgsql AS $$BEGIN FOR o0 IN (SELECT r1.n AS c0 FROM t1 r1) EXCEPT ALL (SELECT r2.n AS c0 FROM t0 r2 WHERE least(r2.f, ($1)) AND (r2.d IN (SELECT r3.d AS c0 FROM t1 r3 ORDER BY r3.id))) LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(true, false)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric
	-0.50
	-0.50
	-0.50
	-0.50
	1.00
	2.50
	7.75
	8.00
	NULL
	NULL
	SELECT 10
SELECT ((- r1.b))::bigint AS c0, abs(r1.id) AS c1, (round((4)::numeric, 2) = round(r1.n * r1.n, 2)) AS c2 FROM t0 r1
	c0:int8 | c1:int4 | c2:bool
	-1 | 14 | f
	-1 | 2 | f
	-1 | 9 | NULL
	-2 | 0 | f
	-3 | 11 | f
	-3 | 13 | f
	-3 | 8 | f
	0 | 1 | NULL
	0 | 1 | f
	SELECT 9
SELECT DISTINCT r3.c0 AS c0, (greatest((date '2024-02-29'), r2.d) + (abs(r1.id) % 40)::int) AS c1 FROM v1 r1 JOIN v1 r2 ON r1.f = r2.f LEFT JOIN LATERAL (SELECT r4.id AS c0, r4.s AS c1 FROM t2 r4 ORDER BY r4.id LIMIT 1) r3 ON true
	c0:int4 | c1:date
	-1 | 2024-02-29
	-1 | 2024-03-01
	-1 | 2024-03-02
	-1 | 2024-03-03
	-1 | 2024-03-08
	-1 | 2024-03-11
	-1 | 2024-03-12
	-1 | 2024-03-13
	-1 | 2024-03-14
	-1 | 2024-03-15
	-1 | 2024-03-22
	-1 | 2024-03-24
	-1 | 2024-03-27
	SELECT 13
SELECT (r1.a + r1.id) AS c0, r1.id AS c1 FROM t0 r1
	c0:int8 | c1:int4
	11 | 2
	11 | 9
	17 | 8
	20 | 13
	3 | -1
	8 | 1
	NULL | 0
	NULL | 11
	NULL | 14
	SELECT 9
SELECT (abs(r1.c1) >= ALL (ARRAY[r1.c0, round(r1.c0 / 3, 2)])) AS c0, r1.c2 AS c1, r1.c2 AS c2 FROM (SELECT r2.n AS c0, greatest(r2.n, r2.n) AS c1, r2.n AS c2 FROM rows_of(1) r2 WHERE (r2.id, r2.id) = (8, 2)) r1 LEFT JOIN LATERAL (SELECT r4.n AS c0 FROM t1 r4 WHERE r4.b = 8 ORDER BY r4.id LIMIT 1) r3 ON true
	c0:bool | c1:numeric(524294) | c2:numeric(524294)
	SELECT 0
UPDATE v0 r1 SET (a, s) = (SELECT r8.a AS c0, r8.s AS c1 FROM t1 r8 LEFT JOIN LATERAL (SELECT r10.s AS c0 FROM v1 r10 WHERE r8.f ORDER BY r10.id DESC LIMIT 1) r9 ON true ORDER BY r8.id LIMIT 1) FROM t1 r3 WHERE r1.id = r3.b AND (r1.id = r3.id AND (r1.id = ANY (SELECT r4.id AS c0 FROM t0 r4 WHERE (r4.f, r4.f) >= (NULL::boolean, false) OR r4.s <> 'ab'::text ORDER BY r4.id LIMIT 1)) AND (r3.b IN (SELECT r5.id AS c0 FROM v2 r5 ORDER BY r5.id DESC LIMIT 1)) AND 3 = r1.a) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
UPDATE t1 r1 SET a = r1.a - 1, s = 'z' WHERE (r1.id IN (SELECT r2.b AS c0 FROM v0 r2 JOIN LATERAL (SELECT r4.n AS c0, r4.s AS c1 FROM t1 r4 JOIN LATERAL (SELECT r6.f AS c0, (8) AS c1 FROM t1 r6 WHERE NOT r4.f ORDER BY r6.id LIMIT 2) r5 ON true ORDER BY r4.id LIMIT 2) r3 ON true ORDER BY r2.id LIMIT 1)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	0 | 2 | 1 | 8.00 | z | f | 2024-03-01
	UPDATE 1
DEALLOCATE ALL; PREPARE p (boolean, int, text, text) AS UPDATE t0 r1 SET a = least(r1.id, r1.b) % 10 WHERE (r1.id NOT IN (SELECT (3) AS c0 FROM v0 r2 WHERE r2.id = 8 ORDER BY r2.id LIMIT 4)) AND CASE WHEN ($1) THEN r1.f ELSE r1.f END RETURNING r1.*; EXECUTE p (true, 4, ' a '::text, 'B'::text)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | -1 | 0 | -1.00 | abc | t | 1999-12-31
	0 | 0 | 2 | 0.00 | abc | t | NULL
	11 | 3 | 3 | 0.00 | 10 | t | NULL
	13 | 3 | 3 | 1.25 | NULL | t | 2024-03-01
	14 | 1 | 1 | 0.25 | a | t | 2024-02-28
	2 | 1 | 1 | 0.25 | 10 | t | 2024-02-28
	8 | 3 | 3 | -0.50 | "" | t | NULL
	UPDATE 7
WITH RECURSIVE w AS ((SELECT r2.b::bigint AS c0 FROM t2 r2 WHERE r2.id = 1 ORDER BY r2.id LIMIT 2) UNION ALL SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT '10'::text AS c0, ('B'::text) AS c1 FROM w
	c0:text | c1:text
	SELECT 0
SELECT coalesce((true), r1.c2) AS c0 FROM (SELECT (7) AS c0, min(('b%'::text)) AS c1, bool_or((false)) AS c2 FROM t0 r2 CROSS JOIN (SELECT (1) AS c0, sum(r4.n) AS c1 FROM v1 r4 FULL JOIN t1 r5 ON r4.d = r5.d GROUP BY r4.s, r4.d) r3 RIGHT JOIN (SELECT 0.00 AS c0, false AS c1, true AS c2 FROM t0 r7) r6 ON r2.n = r6.c0 WHERE (r2.id IN (SELECT r8.a AS c0 FROM t0 r8 WHERE r8.a = 4 ORDER BY r8.id DESC)) GROUP BY r2.a) r1 JOIN v1 r9 ON r1.c0 = r9.a AND (r9.f)
	c0:bool
	SELECT 0
WITH w AS (SELECT (7.75) AS c0 FROM (SELECT (''::text) AS c0, (2.50) AS c1 FROM t1 r2 WHERE r2.f) r1 RIGHT JOIN t2 r3 ON date '2024-02-29' = r3.d WHERE ((4) BETWEEN r3.id AND r3.id) AND (r3.n IN (SELECT (1.00) AS c0 FROM t1 r4 ORDER BY r4.id DESC)) AND r1.c1 = ANY (ARRAY[ -1.25, NULL::numeric])) SELECT ' a '::text AS c0, 1 AS c1, date_trunc('month', date '1999-12-31'::timestamp)::date AS c2 FROM w
	c0:text | c1:int4 | c2:date
	SELECT 0
SELECT 3.00 AS c0, true AS c1, count(('10'::text)) OVER (ORDER BY r1.d DESC RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS c2 FROM v2 r1 ORDER BY 2, 3, 1 DESC NULLS LAST LIMIT 3
	c0:numeric | c1:bool | c2:int8
	SELECT 0
(SELECT r3.b AS c0, r3.d AS c1 FROM v0 r1 CROSS JOIN t1 r2 JOIN t0 r3 ON r2.id = r3.a ORDER BY 1 NULLS FIRST, 2 NULLS FIRST) INTERSECT (SELECT r4.id AS c0, min((date '2024-02-29')) AS c1 FROM t2 r4 WHERE (r4.id NOT IN (SELECT r6.b AS c0 FROM t1 r6 LEFT JOIN LATERAL (SELECT ('10'::text) AS c0, r8.id AS c1 FROM t0 r8 WHERE r8.id = r6.a ORDER BY r8.id DESC LIMIT 2) r7 ON true ORDER BY r6.id LIMIT 1)) OR 3.00 <> r4.n GROUP BY r4.id, r4.id)
	c0:int4 | c1:date
	0 | 2024-02-29
	SELECT 1
WITH w AS MATERIALIZED (SELECT (NULL::numeric) AS c0 FROM v0 r1 CROSS JOIN t2 r2 WHERE coalesce(r1.f, r1.f)) SELECT (0.00) AS c0 FROM w ORDER BY 1 DESC NULLS LAST LIMIT 3
	c0:numeric
	0.00
	0.00
	0.00
	SELECT 3
UPDATE v0 r1 SET a = r1.a + 1 WHERE r1.f RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 0 | 0 | -1.00 | abc | t | 1999-12-30
	0 | 1 | 2 | 0.00 | abc | t | NULL
	11 | 4 | 3 | 0.00 | 10 | t | NULL
	13 | 4 | 3 | 1.25 | NULL | t | 2024-03-14
	14 | 2 | 1 | 0.25 | a | t | 2024-03-13
	2 | 2 | 1 | 0.25 | 10 | t | 2024-03-01
	8 | 4 | 3 | -0.50 | "" | t | NULL
	UPDATE 7
UPDATE t1 r1 SET a = CASE WHEN r1.f THEN 1 ELSE 2 END FROM v0 r2 WHERE r1.id = r2.id AND ((r1.s ILIKE '_b%')) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
(SELECT substr(r2.c1, 2) AS c0, r1.n AS c1 FROM t2 r1 JOIN LATERAL (SELECT r3.f AS c0, r3.s AS c1 FROM t0 r3 JOIN LATERAL (SELECT r5.a AS c0, r5.s AS c1 FROM t1 r5 WHERE r5.b = r3.id ORDER BY r5.id LIMIT 1) r4 ON true ORDER BY r3.id LIMIT 2) r2 ON true JOIN v1 r6 ON r1.b = r6.id WHERE (r6.s = ANY (ARRAY[r2.c1, ('10'::text)])) ORDER BY 1 DESC, 2 DESC NULLS LAST LIMIT 4 OFFSET 2) EXCEPT ALL (SELECT DISTINCT r7.s AS c0, round(floor(r9.n), 2) AS c1 FROM v0 r7 CROSS JOIN v0 r8 LEFT JOIN v1 r9 ON ((1) BETWEEN r7.b AND (2)) WHERE r7.n IS NULL ORDER BY 2 DESC, 1 DESC LIMIT 4 OFFSET 2)
	c0:text | c1:numeric
	% | -0.25
	% | -0.50
	bc | -0.50
	bc | -1.00
	SELECT 4
DEALLOCATE ALL; PREPARE p (boolean, boolean, int) AS UPDATE t0 r1 SET b = (r1.b + 1) % 4 WHERE r1.f IN ($1, false, $2) RETURNING r1.*; EXECUTE p (true, true,  -1)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 0 | 1 | -1.00 | abc | t | 1999-12-31
	0 | 1 | 3 | 0.00 | abc | t | NULL
	1 | 7 | 1 | NULL | b% | f | 2024-02-29
	11 | 4 | 0 | 0.00 | 10 | t | NULL
	13 | 4 | 0 | 1.25 | NULL | t | 2024-03-01
	14 | 2 | 2 | 0.25 | a | t | 2024-02-28
	2 | 2 | 2 | 0.25 | 10 | t | 2024-02-28
	8 | 4 | 0 | -0.50 | "" | t | NULL
	9 | 2 | 2 | NULL | " a " | f | 2024-03-01
	UPDATE 9
MERGE INTO t1 r1 USING t1 r2 ON r1.id = r2.id WHEN MATCHED AND (NOT r2.f) THEN UPDATE SET b = (r1.b + 1) % 4; TABLE t1
	MERGE 6
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-2 | 2 | 2 | 2.50 | é | f | 2030-01-15
	-3 | 9 | 0 | NULL | a | t | 2024-02-28
	0 | 2 | 2 | 8.00 | z | f | 2024-03-01
	1 | 0 | 0 | 7.75 | ab | t | 2024-02-28
	11 | 7 | 2 | 0.25 | B | f | 2024-03-01
	12 | 3 | 0 | -0.50 | NULL | f | 1999-12-31
	14 | 8 | 1 | NULL | é | f | 2024-02-29
	15 | 0 | 0 | -0.50 | b% | t | 2024-02-28
	16 | -1 | 0 | -0.50 | " a " | t | 2030-01-15
	2 | NULL | 3 | 0.25 | NULL | f | 2024-03-01
	5 | 3 | 0 | 1.00 | " a " | t | 2030-01-15
	7 | 4 | 1 | -0.50 | abc | t | 2024-03-01
	SELECT 12
DEALLOCATE ALL; PREPARE p (int, int, text, boolean) AS WITH w AS (SELECT DISTINCT concat(r1.s, r1.a, r1.f) AS c0, (r1.n <> ANY (ARRAY[r1.n, r1.n])) AS c1 FROM v1 r1 WHERE r1.id BETWEEN $1 AND $2) SELECT 6 AS c0 FROM w JOIN w x ON w.c0 < x.c0; EXECUTE p (0, 9, '10'::text, false)
	DEALLOCATE ALL
	PREPARE
	c0:int4
	6
	6
	6
	SELECT 3
SELECT (r1.b >= ANY (ARRAY[r1.a, r1.b])) AS c0, CASE r1.b WHEN r1.id THEN r1.b WHEN r1.id THEN r1.id END AS c1 FROM t2 r1 WHERE (r1.id = ANY (VALUES (7), (0))) OR r1.f OR NOT r1.f AND (r1.id = ANY (SELECT r6.b AS c0 FROM t1 r6 ORDER BY r6.id DESC LIMIT 1)) OR r1.f = ANY (ARRAY[true, true])
	c0:bool | c1:int4
	t | 0
	t | NULL
	t | NULL
	t | NULL
	t | NULL
	t | NULL
	SELECT 6
DEALLOCATE ALL; PREPARE p (text, text, numeric, boolean, date, int) AS WITH w AS ((SELECT ($2) AS c0 FROM v0 r1 LEFT JOIN t1 r2 ON r1.a = r2.b AND ((r1.id IN (SELECT r3.b AS c0 FROM t2 r3 ORDER BY r3.id LIMIT 4))) WHERE r2.f GROUP BY r1.n ORDER BY 1 LIMIT 4 OFFSET 2) UNION ALL (SELECT ('ab'::text) AS c0 FROM v0 r4 LEFT JOIN LATERAL (SELECT r6.id AS c0, r6.id AS c1 FROM t2 r6 WHERE r6.id = r4.b ORDER BY r6.id DESC LIMIT 1 OFFSET 1) r5 ON true GROUP BY r4.s, r5.c0 HAVING bool_or(($4)) ORDER BY 1 NULLS FIRST LIMIT 3)) SELECT ($5) AS c0, least( -1, 9) AS c1, (($6) % 3) AS c2 FROM w; EXECUTE p ('10'::text, ' a '::text,  -0.50, true, date '1999-12-31', 2)
	DEALLOCATE ALL
	PREPARE
	c0:date | c1:int4 | c2:int4
	1999-12-31 | -1 | 2
	1999-12-31 | -1 | 2
	1999-12-31 | -1 | 2
	SELECT 3
DEALLOCATE ALL; PREPARE p (int, int, numeric, numeric, text, int, int, boolean) AS MERGE INTO t2 r1 USING t0 r7 ON r1.id = r7.id WHEN MATCHED AND ((r7.s IS NULL) OR CASE ($7) WHEN r7.id THEN r7.f WHEN r7.a THEN ($8) END) THEN UPDATE SET a = r1.a + 1; TABLE t2; EXECUTE p (NULL::int, 9, 0.00, NULL::numeric, NULL::text,  -1, 1, true)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 4 | 0 | -1.00 | abc | t | 1999-12-31
	0 | 1 | 0 | 0.25 | ab | t | 2024-02-29
	10 | 9 | 2 | -0.50 | B | f | NULL
	11 | 9 | 2 | -0.25 | NULL | t | NULL
	13 | 7 | 3 | 1.25 | NULL | t | 2024-03-01
	14 | NULL | 1 | 0.25 | a | t | 2024-02-28
	2 | 9 | 1 | 0.25 | 10 | t | 2024-02-28
	SELECT 7
	MERGE 2
SELECT DISTINCT r1.s AS c0, r1.b AS c1 FROM v0 r1 WHERE r1.d >= date '2024-02-28'
	c0:text | c1:int2
	10 | 2
	NULL | 0
	a | 2
	SELECT 3
SELECT r1.d AS c0, r2.c0 AS c1 FROM v0 r1 LEFT JOIN LATERAL (SELECT r3.f AS c0, r3.id AS c1 FROM t2 r3 ORDER BY r3.id LIMIT 1) r2 ON true WHERE r1.f
	c0:date | c1:bool
	1999-12-30 | t
	2024-03-01 | t
	2024-03-13 | t
	2024-03-14 | t
	NULL | t
	NULL | t
	NULL | t
	SELECT 7
SELECT DISTINCT (coalesce(r1.n, r1.n) - (r1.a % 3)) AS c0, (0.00) AS c1 FROM v0 r1 ORDER BY 2 DESC, 1 LIMIT 1
	c0:numeric | c1:numeric
	-1.75 | 0.00
	SELECT 1
SELECT r1.d AS c0, r2.d AS c1, r1.b AS c2 FROM t1 r1 LEFT JOIN t0 r2 ON r1.b = r2.a JOIN t2 r3 ON r1.f = r3.f WHERE (r1.d = ANY (SELECT r4.d AS c0 FROM t1 r4 WHERE r4.id = 2 ORDER BY r4.id DESC)) AND r2.d BETWEEN date '2030-01-15' AND date '2024-03-01'
	c0:date | c1:date | c2:int2
	SELECT 0
SELECT max((NULL::text)) AS c0 FROM t0 r1 WHERE coalesce(((true) AND r1.f), (r1.f AND r1.f)) HAVING round(avg(r1.n), 2) = ANY (ARRAY[7.75, NULL::numeric]) ORDER BY 1
	c0:text
	SELECT 0
WITH RECURSIVE w AS ((SELECT r2.a::bigint AS c0 FROM v0 r2 WHERE (true) ORDER BY r2.id DESC LIMIT 2) UNION SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT ((false) AND false) AS c0, abs(x.c0) AS c1 FROM w LEFT JOIN w x ON w.c0 < x.c0 WHERE EXISTS (SELECT FROM w y WHERE y.c0 > w.c0) ORDER BY 2 DESC, 1 DESC NULLS LAST LIMIT 1
	c0:bool | c1:int8
	f | 11
	SELECT 1
SELECT DISTINCT left(concat((''::text), (9), r4.f), 1) AS c0, (true) AS c1, (7) AS c2 FROM (SELECT r2.id AS c0 FROM t2 r2 WHERE (r2.id = ANY (SELECT (3) AS c0 FROM t1 r3 ORDER BY r3.id DESC)) OR r2.f) r1 JOIN t2 r4 ON r1.c0 = r4.a AND (r4.f) JOIN LATERAL (SELECT r6.n AS c0 FROM t1 r6 ORDER BY r6.id DESC LIMIT 1 OFFSET 1) r5 ON true WHERE NOT r4.f ORDER BY 1, 2 DESC NULLS LAST, 3
	c0:text | c1:bool | c2:int4
	SELECT 0
SELECT r9.d AS c0, abs(r9.n) AS c1 FROM (SELECT DISTINCT false AS c0 FROM (SELECT min(r3.s) AS c0, min(r3.s) AS c1, (6) AS c2 FROM t0 r3 LEFT JOIN LATERAL (SELECT r5.n AS c0, r5.s AS c1, r5.f AS c2 FROM t1 r5 WHERE NULL::text < r3.s ORDER BY r5.id LIMIT 1) r4 ON true JOIN LATERAL (SELECT r7.n AS c0 FROM t2 r7 WHERE (true) ORDER BY r7.id DESC LIMIT 1) r6 ON true) r2 WHERE NOT false) r1 JOIN t0 r8 ON 1 = r8.id LEFT JOIN t1 r9 ON r8.id = r9.a AND ((r8.id NOT IN (SELECT (7) AS c0 FROM v0 r10 WHERE date '1999-12-31' = r10.d ORDER BY r10.id LIMIT 1))) WHERE r9.f BETWEEN false AND true AND r8.f
	c0:date | c1:numeric
	SELECT 0
INSERT INTO t1 SELECT coalesce(max(id), 0) + 1, 5, 1, 2.50, '10'::text, (false), date '2030-01-15' FROM t1 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	17 | 5 | 1 | 2.50 | 10 | f | 2030-01-15
	INSERT 0 1
UPDATE v2 r1 SET s = left(substr(r1.s, 2), 3) WHERE (r1.d IN (SELECT (NULL::date) AS c0 FROM v1 r2 ORDER BY r2.id DESC LIMIT 1)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(boolean) RETURNS TABLE (o0 int) LANGUAGE plpgsql AS $$BEGIN FOR o0 IN SELECT ((($1))::int / 2) AS c0 FROM t1 r1 JOIN t1 r2 ON r1.s = r2.s AND ((r2.s LIKE 'a%') AND 0 > r2.b AND r2.f = r2.f) ORDER BY 1 LIMIT 3 LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(true)
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4
	SELECT 0
SELECT DISTINCT ('ab'::text) AS c0, ( -1) AS c1, (true) AS c2 FROM v1 r1 WHERE ((r1.b)::text IN (r1.s, concat(r1.s, (0), r1.f))) ORDER BY 3 DESC, 2 DESC, 1 NULLS FIRST
	c0:text | c1:int4 | c2:bool
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(boolean, boolean, int, int, text, text, int, numeric, boolean, text) RETURNS TABLE (o0 int) LANGUAGE sql AS $$WITH w AS (SELECT ($7) AS c0, r1.n AS c1, r1.n AS c2 FROM t2 r1 LEFT JOIN (SELECT max(($5)) AS c0, sum(DISTINCT r3.n) AS c1 FROM t0 r3 WHERE r3.f = ANY (ARRAY[$1, $2]) OR (NULL::boolean) OR r3.a <= $3 GROUP BY r3.id) r2 ON r1.id =  -1 AND ((r1.f IN (SELECT r1.f FROM v0 r4 WHERE r1.f OR r1.f))) WHERE (r1.f AND r1.f) AND (r2.c0, r2.c0) > ($6, 'a'::text) OR (r1.id IN (SELECT ( -2) AS c0 FROM t1 r5 WHERE r5.id = r5.id ORDER BY r5.id DESC))) SELECT (w.c0 % 5 * w.c0) AS c0 FROM w WHERE EXISTS (SELECT FROM w y WHERE y.c0 > w.c0) ORDER BY 1 DESC NULLS LAST$$; SELECT * FROM q(true, true, 1,  -2, ' a '::text, 'ab'::text, 8, 10.10, false, NULL::text)
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4
	SELECT 0
(SELECT r6.b AS c0 FROM (SELECT r2.b AS c0, r2.n AS c1 FROM t1 r2 LEFT JOIN v0 r3 ON r2.id BETWEEN 5 AND 3) r1 JOIN LATERAL (SELECT r5.id AS c0, r5.f AS c1, r5.a AS c2 FROM t2 r5 WHERE r5.b = r1.c0 ORDER BY r5.id LIMIT 1 OFFSET 1) r4 ON true JOIN v2 r6 ON (r1.c0 IN (VALUES (5), (5))) WHERE ((true) IN (r4.c1, r6.f))) INTERSECT (SELECT max(r8.a) AS c0 FROM t0 r8 GROUP BY r8.b, r8.d ORDER BY 1 LIMIT 4 OFFSET 2)
	c0:int8
	SELECT 0
DEALLOCATE ALL; PREPARE p (int, int, int, int, text) AS DELETE FROM t2 r1 WHERE r1.a IN ($1, $2, $3) AND (r1.a, r1.a) >= ($4, 9) AND r1.id % 3 = 0 RETURNING r1.*; EXECUTE p ( -2, 6, 1, 5, ''::text)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
SELECT r1.n AS c0, round(r1.a::numeric, 2) AS c1 FROM v2 r1 LEFT JOIN v1 r2 ON r1.f = r2.f AND (((7) < r1.n)) ORDER BY 2, 1 NULLS FIRST LIMIT 4 OFFSET 2
	c0:numeric(524294) | c1:numeric
	SELECT 0
UPDATE t2 r1 SET n = r1.n + 0.25 WHERE (EXISTS (SELECT r4.c1 AS c0 FROM t1 r3 JOIN LATERAL (SELECT r5.s AS c0, r5.n AS c1 FROM t2 r5 WHERE r5.id = r3.a ORDER BY r5.id LIMIT 1) r4 ON true CROSS JOIN t1 r6 WHERE NOT r6.f AND r3.a IN (6, 7, 3))) OR r1.f RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 4 | 0 | -0.75 | abc | t | 1999-12-31
	0 | 2 | 0 | 0.50 | ab | t | 2024-02-29
	11 | 9 | 2 | 0.00 | NULL | t | NULL
	13 | 8 | 3 | 1.50 | NULL | t | 2024-03-01
	14 | NULL | 1 | 0.50 | a | t | 2024-02-28
	2 | 9 | 1 | 0.50 | 10 | t | 2024-02-28
	UPDATE 6
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(int, int, boolean, boolean, boolean, numeric, int) RETURNS TABLE (o0 numeric, o1 numeric, o2 numeric) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1, o2 IN SELECT r1.n AS c0, round((10.10) * (7.75), 2) AS c1, (round(r2.id::numeric, 2) + round(($7)::numeric, 2)) AS c2 FROM v0 r1 LEFT JOIN t1 r2 ON r1.n = r2.n AND (5 <= r2.id) JOIN LATERAL (SELECT r4.s AS c0 FROM t0 r4 JOIN LATERAL (SELECT r6.s AS c0 FROM t0 r6 WHERE r4.b IN ($2,  -2,  -2) ORDER BY r6.id DESC LIMIT 1) r5 ON true ORDER BY r4.id LIMIT 1) r3 ON true WHERE (((2))::text LIKE 'a%') AND r2.f IN ($4, $5, false) AND r2.n IN (10.10, 0.00, $6) LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(7, 1, true, true, true, NULL::numeric, NULL::int)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric | o1:numeric | o2:numeric
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(numeric, text) RETURNS TABLE (o0 int, o1 int, o2 text) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1, o2 IN SELECT r1.c0 AS c0, (SELECT min(r9.b) FROM t1 r9 WHERE r9.b = ANY (ARRAY[6, 8])) AS c1, (NULL::text) AS c2 FROM (SELECT (r8.d - r2.d) AS c0, least(($2), r2.s) AS c1 FROM t0 r2 RIGHT JOIN t0 r3 ON r2.n IN ( -0.50, 3.00, $1) OR (r2.id = ANY (SELECT r5.a AS c0 FROM v0 r5 LEFT JOIN LATERAL (SELECT r7.s AS c0, r7.n AS c1, r7.n AS c2 FROM t2 r7 ORDER BY r7.id DESC LIMIT 2) r6 ON true ORDER BY r5.id)) AND r2.s IS NULL JOIN t0 r8 ON r3.d = r8.d) r1 ORDER BY 3, 1, 2 LIMIT 3 LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(2.50, 'b%'::text)
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4 | o1:int4 | o2:text
	NULL | NULL | NULL
	NULL | NULL | NULL
	NULL | NULL | NULL
	SELECT 3
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(int, text, text, text, boolean) RETURNS TABLE (o0 text, o1 date) LANGUAGE sql AS $$SELECT r2.s AS c0, date_trunc('month', r3.d::timestamp)::date AS c1 FROM v1 r1 LEFT JOIN v0 r2 ON r1.d = r2.d LEFT JOIN v2 r3 ON r1.n IS NULL WHERE CASE (r2.b % 3) WHEN (- ($1)) THEN (r1.n NOT BETWEEN r2.n AND r2.n) WHEN (r2.id + r2.a) THEN r3.f END OR r2.s IN ($2, $3, $4) OR (r1.id IN (SELECT r4.id AS c0 FROM t1 r4 LEFT JOIN LATERAL (SELECT r6.a AS c0 FROM t0 r6 ORDER BY r6.id DESC LIMIT 1) r5 ON true ORDER BY r4.id LIMIT 1)) AND r2.id BETWEEN 5 AND 1$$; SELECT * FROM q(7, 'abc'::text, ' a '::text, ''::text, true)
	DROP FUNCTION
	CREATE FUNCTION
	o0:text | o1:date
	abc | NULL
	SELECT 1
WITH w AS (SELECT r1.id AS c0, r1.a AS c1, (7.75) AS c2 FROM t0 r1) SELECT w.c0 AS c0, round(floor(w.c2), 2) AS c1 FROM w
	c0:int4 | c1:numeric
	-1 | 7.00
	0 | 7.00
	1 | 7.00
	11 | 7.00
	13 | 7.00
	14 | 7.00
	2 | 7.00
	8 | 7.00
	9 | 7.00
	SELECT 9
DEALLOCATE ALL; PREPARE p (int, boolean) AS SELECT r1.s AS c0, r1.b AS c1 FROM t1 r1 CROSS JOIN t1 r2 WHERE r1.f = ANY (ARRAY[false, $2]); EXECUTE p (7, true)
	DEALLOCATE ALL
	PREPARE
	c0:text | c1:int2
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	" a " | 0
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	10 | 1
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	B | 2
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 0
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	NULL | 3
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	a | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	ab | 0
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	abc | 1
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	b% | 0
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	z | 2
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 1
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	é | 2
	SELECT 169
WITH w AS ((SELECT r1.n AS c0, r1.id AS c1, r1.n AS c2 FROM t2 r1 ORDER BY 1, 2, 3) INTERSECT (SELECT ( -0.50) AS c0, r2.a AS c1, r5.n AS c2 FROM v1 r2 LEFT JOIN LATERAL (SELECT r4.f AS c0, (true) AS c1, r4.s AS c2 FROM t0 r4 WHERE r4.id = r2.a ORDER BY r4.id DESC LIMIT 1) r3 ON true JOIN t1 r5 ON r3.c0 = r5.f)) SELECT false AS c0, (SELECT min(r6.id) FROM t1 r6 WHERE (true)) AS c1 FROM w
	c0:bool | c1:int4
	SELECT 0
SELECT ( -1.25) AS c0, 0.00 AS c1, true AS c2 FROM t2 r1 LEFT JOIN t1 r2 ON r1.d = r2.d JOIN LATERAL (SELECT r4.f AS c0, (0) AS c1 FROM t1 r4 ORDER BY r4.id DESC LIMIT 1 OFFSET 1) r3 ON true WHERE (r2.b NOT IN (SELECT r5.b AS c0 FROM t2 r5 WHERE r5.b = 3 ORDER BY r5.id LIMIT 4))
	c0:numeric | c1:numeric | c2:bool
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	-1.25 | 0.00 | t
	SELECT 11
SELECT count(*) FILTER (WHERE r1.f) AS c0, r1.a AS c1 FROM v2 r1 WHERE r1.b = ANY (ARRAY[8, 6]) GROUP BY r1.a, r1.n
	c0:int8 | c1:int8
	SELECT 0
SELECT DISTINCT (6) AS c0, r1.id AS c1, round(r6.c0 * round((7)::numeric, 2), 2) AS c2 FROM t0 r1 JOIN (SELECT min(r4.s) AS c0, (0) AS c1 FROM v2 r3 RIGHT JOIN t1 r4 ON r3.a = r4.b AND (r4.n BETWEEN 0.00 AND  -0.50 OR r4.id BETWEEN 3 AND 5) CROSS JOIN t1 r5 GROUP BY r5.id) r2 ON r1.s = r2.c0 AND (r1.id <= NULL::int AND r1.f) RIGHT JOIN (SELECT 2.50 AS c0, date '1999-12-31' AS c1, strpos('B'::text, (NULL::text)) AS c2 FROM (SELECT (false) AS c0, sum(r8.b::int) AS c1 FROM t1 r8 WHERE r8.f OR r8.f AND r8.f ORDER BY 1 DESC, 2 DESC) r7 WHERE r7.c1 = r7.c1 ORDER BY 2 NULLS FIRST, 3, 1 LIMIT 1) r6 ON r1.f = true
	c0:int4 | c1:int4 | c2:numeric
	6 | NULL | 17.50
	SELECT 1
SELECT DISTINCT (false) AS c0, (10.10) AS c1 FROM v1 r1 WHERE (r1.id IN (SELECT (7) AS c0 FROM t0 r2 WHERE (false) AND r2.f > false ORDER BY r2.id LIMIT 4)) ORDER BY 2, 1 LIMIT 3
	c0:bool | c1:numeric
	SELECT 0
(SELECT (4) AS c0 FROM t0 r1 WHERE (r1.id = ANY (SELECT (1) AS c0 FROM t2 r2 JOIN LATERAL (SELECT r4.n AS c0 FROM t0 r4 JOIN LATERAL (SELECT r6.b AS c0, ('ab'::text) AS c1, (date '1999-12-31') AS c2 FROM v1 r6 ORDER BY r6.id LIMIT 1) r5 ON true ORDER BY r4.id LIMIT 1) r3 ON true ORDER BY r2.id LIMIT 1)) ORDER BY 1 LIMIT 1) UNION (SELECT (- r7.b) AS c0 FROM v0 r7 WHERE r7.n BETWEEN 1.00 AND 7.75 ORDER BY 1 LIMIT 3)
	c0:int4
	0
	4
	SELECT 2
WITH w AS MATERIALIZED (SELECT r3.a AS c0 FROM t1 r1 RIGHT JOIN t0 r2 ON r1.d = r2.d FULL JOIN t0 r3 ON r1.n = r3.n AND ((r2.n, r2.n) <> ( -1.25, 7.75)) WHERE (EXISTS (SELECT 1 FROM t1 r4 WHERE r1.s BETWEEN ' a '::text AND ' a '::text)) AND r3.f) SELECT date '2024-02-28' AS c0 FROM w JOIN w x ON w.c0 < x.c0
	c0:date
	SELECT 0
UPDATE t2 r1 SET a = r1.b % 10 WHERE NOT r1.f OR 2.50 = r1.n OR r1.s > 'ab'::text OR NOT r1.f AND (r1.id IN (SELECT (1) AS c0 FROM t0 r2 JOIN LATERAL (SELECT r4.s AS c0, r4.d AS c1 FROM t1 r4 WHERE r4.a = r2.id ORDER BY r4.id LIMIT 1 OFFSET 1) r3 ON true ORDER BY r2.id LIMIT 1)) AND r1.n = ANY (ARRAY[1.00, 3.00]) AND r1.f BETWEEN true AND true RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 0 | 0 | -0.75 | abc | t | 1999-12-31
	10 | 2 | 2 | -0.50 | B | f | NULL
	UPDATE 2
UPDATE t0 r1 SET a = CASE WHEN r1.f THEN 1 ELSE 2 END WHERE (r1.d NOT IN (SELECT (date '2024-03-01') AS c0 FROM v1 r2 JOIN LATERAL (SELECT (1.00) AS c0 FROM t0 r4 ORDER BY r4.id LIMIT 1) r3 ON true ORDER BY r2.id LIMIT 1)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 1 | 1 | -1.00 | abc | t | 1999-12-31
	1 | 2 | 1 | NULL | b% | f | 2024-02-29
	14 | 1 | 2 | 0.25 | a | t | 2024-02-28
	2 | 1 | 2 | 0.25 | 10 | t | 2024-02-28
	UPDATE 4
(SELECT r1.f AS c0, (SELECT r11.f AS c0 FROM v0 r11 WHERE r11.b = r1.id ORDER BY r11.id DESC LIMIT 1) AS c1 FROM t1 r1 LEFT JOIN LATERAL (SELECT r3.f AS c0, r3.n AS c1 FROM t2 r3 ORDER BY r3.id LIMIT 1) r2 ON true WHERE r1.n > 7.75 OR (EXISTS (SELECT 1 FROM t2 r4 WHERE r1.f OR r2.c0 >= NULL::boolean)) OR r1.f OR (r1.id IN (SELECT (0) AS c0 FROM t0 r5 LEFT JOIN LATERAL (SELECT r7.n AS c0, r7.n AS c1 FROM t1 r7 JOIN LATERAL (SELECT (false) AS c0, r9.b AS c1 FROM t2 r9 WHERE r9.b = r7.a ORDER BY r9.id LIMIT 1) r8 ON true ORDER BY r7.id LIMIT 1) r6 ON true ORDER BY r5.id LIMIT 1))) EXCEPT ALL (SELECT (r12.id NOT BETWEEN r12.a AND r12.id) AS c0, r12.f AS c1 FROM t0 r12 ORDER BY 1, 2 DESC)
	c0:bool | c1:bool
	t | NULL
	t | NULL
	t | NULL
	t | NULL
	t | NULL
	SELECT 5
INSERT INTO t1 AS r1 SELECT * FROM t2 r3 WHERE r3.n IN (2.50, NULL::numeric, 0.00) AND r3.n >= 3.00 AND (r3.id NOT IN (SELECT (2) AS c0 FROM t2 r4 JOIN LATERAL (SELECT (date '2024-02-28') AS c0 FROM t2 r6 WHERE r6.b BETWEEN 6 AND 8 ORDER BY r6.id LIMIT 1) r5 ON true ORDER BY r4.id)) ON CONFLICT (id) DO UPDATE SET a = r1.a - 1, s = 'z' RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	INSERT 0 0
SELECT ((6))::text AS c0 FROM v1 r1 WHERE (r1.b IN (VALUES (1), (7))) AND  -2 > r1.id ORDER BY 1 NULLS FIRST LIMIT 3
	c0:text
	SELECT 0
SELECT r1.d AS c0, r1.d AS c1 FROM t0 r1
	c0:date | c1:date
	1999-12-31 | 1999-12-31
	2024-02-28 | 2024-02-28
	2024-02-28 | 2024-02-28
	2024-02-29 | 2024-02-29
	2024-03-01 | 2024-03-01
	2024-03-01 | 2024-03-01
	NULL | NULL
	NULL | NULL
	NULL | NULL
	SELECT 9
DEALLOCATE ALL; PREPARE p (boolean, boolean, numeric, numeric) AS SELECT r1.d AS c0, r1.f AS c1 FROM t0 r1 LEFT JOIN LATERAL (SELECT r3.b AS c0, r3.s AS c1, r3.s AS c2 FROM v2 r3 ORDER BY r3.id DESC LIMIT 2) r2 ON true WHERE r1.id < 4; EXECUTE p (false, NULL::boolean,  -1.25, 2.50)
	DEALLOCATE ALL
	PREPARE
	c0:date | c1:bool
	1999-12-31 | t
	2024-02-28 | t
	2024-02-29 | f
	NULL | t
	SELECT 4
SELECT length(r1.s) AS c0, CASE WHEN r1.f THEN r1.id ELSE r1.b END AS c1 FROM v1 r1 WHERE (r1.id NOT IN (SELECT r2.a AS c0 FROM t2 r2 JOIN LATERAL (SELECT ('ab'::text) AS c0 FROM t1 r4 WHERE NOT r4.f ORDER BY r4.id LIMIT 1) r3 ON true ORDER BY r2.id))
	c0:int4 | c1:int4
	SELECT 0
UPDATE t1 r1 SET n = r1.n + 0.25 WHERE 3.00 = r1.n RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DEALLOCATE ALL; PREPARE p (int, int, boolean, numeric, boolean, int, int) AS SELECT (NULL::boolean) AS c0, sum(r2.a::int) AS c1, sum(r2.a::int) AS c2 FROM v1 r1 LEFT JOIN t1 r2 ON r1.d = r2.d WHERE r1.id BETWEEN $1 AND $2 GROUP BY r2.d HAVING round(avg(r2.n), 2) = $4 AND sum(r2.a::int) IN ($6, $7, 3); EXECUTE p (4, 6, false, 1.00, NULL::boolean, 9, 4)
	DEALLOCATE ALL
	PREPARE
	c0:bool | c1:int8 | c2:int8
	SELECT 0
DEALLOCATE ALL; PREPARE p (int) AS WITH w AS ((SELECT DISTINCT date '2024-02-28' AS c0 FROM t1 r1 WHERE r1.b = r1.id) INTERSECT (SELECT r4.d AS c0 FROM t2 r2 JOIN t1 r3 ON r2.f = r3.f AND (NOT r2.f) CROSS JOIN t2 r4 WHERE r3.a BETWEEN $1 AND  -1 ORDER BY 1 LIMIT 4 OFFSET 2)) SELECT substr('a'::text, 2) AS c0, (6) AS c1, CASE WHEN false THEN true ELSE false END AS c2 FROM w; EXECUTE p (9)
	DEALLOCATE ALL
	PREPARE
	c0:text | c1:int4 | c2:bool
	SELECT 0
SELECT r1.n AS c0, bool_or((NULL::boolean)) AS c1 FROM v2 r1 GROUP BY r1.id, r1.n ORDER BY 1, 2 DESC LIMIT 3
	c0:numeric(524294) | c1:bool
	SELECT 0
WITH w AS (SELECT (SELECT max(r6.s) FROM t1 r6 WHERE r4.n BETWEEN NULL::numeric AND 10.10 OR r2.f) AS c0, r2.n AS c1, round(r2.b::numeric, 2) AS c2 FROM t0 r1 LEFT JOIN t1 r2 ON r1.s = r2.s AND ((r1.id = ANY (SELECT (2) AS c0 FROM v0 r3 ORDER BY r3.id DESC))) RIGHT JOIN t2 r4 ON r2.a = r4.b AND ((r1.id NOT IN (SELECT ( -2) AS c0 FROM t1 r5 WHERE r5.a = 1 ORDER BY r5.id LIMIT 4)))) SELECT (0 % 5 * ( -2)) AS c0, date '2024-03-01' AS c1 FROM w
	c0:int4 | c1:date
	0 | 2024-03-01
	0 | 2024-03-01
	0 | 2024-03-01
	0 | 2024-03-01
	0 | 2024-03-01
	0 | 2024-03-01
	0 | 2024-03-01
	SELECT 7
SELECT max((6)) OVER (PARTITION BY (true) ORDER BY r1.f DESC) AS c0 FROM t1 r1 JOIN LATERAL (SELECT r3.id AS c0, ( -0.50) AS c1 FROM t2 r3 WHERE r1.f OR (r1.id, r3.id) < (6, 7) AND r3.f ORDER BY r3.id DESC LIMIT 2) r2 ON true WHERE (strpos(('b%'::text), r1.s) IS NULL) OR (r1.id IN (SELECT r4.a AS c0 FROM t1 r4 WHERE r4.b = 3 ORDER BY r4.id)) ORDER BY 1 NULLS FIRST LIMIT 3
	c0:int4
	6
	6
	SELECT 2
(SELECT DISTINCT ('a'::text) AS c0, round(( -1.25) * r1.n, 2) AS c1 FROM t2 r1 ORDER BY 1 DESC, 2 LIMIT 1) UNION (SELECT (''::text) AS c0, (7.75) AS c1 FROM t1 r2 RIGHT JOIN t1 r3 ON r2.b = r3.id JOIN (SELECT r8.f AS c0, r6.c0 AS c1, r8.s AS c2 FROM v0 r5 JOIN LATERAL (SELECT r7.n AS c0, r7.id AS c1 FROM t1 r7 WHERE r7.b = r5.b ORDER BY r7.id DESC LIMIT 1) r6 ON true FULL JOIN v1 r8 ON r5.f = r8.f) r4 ON r3.n = r4.c1 WHERE r3.s BETWEEN 'é'::text AND 'B'::text ORDER BY 1 DESC NULLS LAST, 2)
	c0:text | c1:numeric
	a | -1.88
	SELECT 1
SELECT r1.s AS c0, (round(floor(r3.n), 2) - (SELECT min(r7.a) FROM t1 r7 WHERE r1.f BETWEEN false AND false)) AS c1, (SELECT min(r8.a) FROM t1 r8 WHERE r1.d = ANY (ARRAY[date '1999-12-31', date '2024-02-29'])) AS c2 FROM t0 r1 RIGHT JOIN t2 r2 ON r1.n = r2.n CROSS JOIN t0 r3 WHERE (round(floor(r1.n), 2) > ALL (ARRAY[abs(r2.n), r2.n])) OR (r1.id IN (SELECT (5) AS c0 FROM t0 r4 LEFT JOIN LATERAL (SELECT (2) AS c0, (2.50) AS c1 FROM t0 r6 ORDER BY r6.id LIMIT 1) r5 ON true ORDER BY r4.id LIMIT 1))
	c0:text | c1:numeric | c2:int8
	SELECT 0
WITH w AS MATERIALIZED (SELECT CASE WHEN r5.c2 THEN r1.c0 ELSE r7.c0 END AS c0 FROM (SELECT ('10'::text) AS c0, (9) AS c1 FROM t0 r2 JOIN t1 r3 ON r2.id = r3.id CROSS JOIN t1 r4 WHERE r2.id BETWEEN 7 AND  -1 OR r4.f ORDER BY 2 NULLS FIRST, 1 NULLS FIRST LIMIT 1) r1 LEFT JOIN LATERAL (SELECT r6.b AS c0, r6.n AS c1, r6.f AS c2 FROM t1 r6 WHERE r6.f = true ORDER BY r6.id DESC LIMIT 1) r5 ON true LEFT JOIN LATERAL (SELECT r8.s AS c0 FROM t0 r8 WHERE r5.c2 ORDER BY r8.id LIMIT 2) r7 ON true WHERE (r5.c1 IN (SELECT r14.n AS c0 FROM t0 r14 JOIN LATERAL (SELECT r16.a AS c0 FROM t2 r16 WHERE NOT r16.f OR r14.s BETWEEN ''::text AND '10'::text AND r16.s = r14.s ORDER BY r16.id DESC LIMIT 1) r15 ON true ORDER BY r14.id LIMIT 1)) AND (( -1) IN ((1), r5.c0)) AND (r5.c1 >= ANY (ARRAY[(NULL::numeric), r5.c1]))) SELECT CASE  -2 WHEN 7 THEN (NULL::numeric) WHEN 4 THEN 1.00 END AS c0 FROM w JOIN w x ON w.c0 < x.c0
	c0:numeric
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q() RETURNS TABLE (o0 text, o1 int, o2 date) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1, o2 IN SELECT DISTINCT concat(nullif(('10'::text), r1.s), (r1.b % 5 * r1.a), ((date '2024-02-29') <> ALL (ARRAY[r1.d, r1.d]))) AS c0, r1.a AS c1, r1.d AS c2 FROM t1 r1 ORDER BY 3 DESC, 1 DESC NULLS LAST, 2 DESC LIMIT 4 OFFSET 2 LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q()
	DROP FUNCTION
	CREATE FUNCTION
	o0:text | o1:int4 | o2:date
	100t | 3 | 2030-01-15
	100t | -1 | 2030-01-15
	10t | NULL | 2024-03-01
	104t | 4 | 2024-03-01
	SELECT 4
DEALLOCATE ALL; PREPARE p (int) AS SELECT ($1) AS c0 FROM t2 r1 GROUP BY r1.f HAVING bool_or(r1.f) ORDER BY 1 DESC NULLS LAST LIMIT 4 OFFSET 2; EXECUTE p (6)
	DEALLOCATE ALL
	PREPARE
	c0:int4
	SELECT 0
DEALLOCATE ALL; PREPARE p (text, date) AS SELECT sum(4::int) AS c0 FROM (SELECT DISTINCT r2.s AS c0, r3.d AS c1, ('b%'::text) AS c2 FROM t2 r2 RIGHT JOIN t2 r3 ON r2.s = r3.s) r1 LEFT JOIN (SELECT r8.f AS c0 FROM t0 r5 JOIN LATERAL (SELECT r7.b AS c0, r7.a AS c1 FROM t2 r7 ORDER BY r7.id DESC LIMIT 1) r6 ON true CROSS JOIN t1 r8 WHERE r8.f AND r8.s < $1) r4 ON r1.c1 = date '2030-01-15' WHERE NOT r4.c0; EXECUTE p ('é'::text, NULL::date)
	DEALLOCATE ALL
	PREPARE
	c0:int8
	NULL
	SELECT 1
WITH w AS (SELECT (( -1))::text AS c0, r2.f AS c1 FROM v2 r1 JOIN v1 r2 ON r1.n = r2.n AND (r1.s = ANY (ARRAY['b%'::text, 'a'::text]) OR r2.a = ANY (ARRAY[7, 0])) LEFT JOIN v1 r3 ON r2.s BETWEEN 'abc'::text AND ' a '::text) SELECT CASE WHEN (false) THEN 7 ELSE (9) END AS c0, w.c0 AS c1 FROM w
	c0:int4 | c1:text
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q() RETURNS TABLE (o0 int, o1 boolean) LANGUAGE sql AS $$SELECT (- (r1.a % 3)) AS c0, (r1.a NOT IN (SELECT r2.id FROM t1 r2 WHERE r2.f)) AS c1 FROM t0 r1 WHERE (left(r1.s, 1) >= nullif(r1.s, r1.s)) ORDER BY 2 DESC NULLS LAST, 1 LIMIT 4 OFFSET 2$$; SELECT * FROM q()
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4 | o1:bool
	SELECT 0
DEALLOCATE ALL; PREPARE p (date, numeric) AS SELECT ($2) AS c0, (r1.n + (1.00)) AS c1 FROM t2 r1 WHERE r1.f AND r1.s = r1.s; EXECUTE p (date '2024-03-01', 10.10)
	DEALLOCATE ALL
	PREPARE
	c0:numeric | c1:numeric
	10.10 | 0.25
	10.10 | 1.50
	10.10 | 1.50
	10.10 | 1.50
	SELECT 4
SELECT (r1.id)::text AS c0, (- (2)) AS c1 FROM v1 r1 JOIN LATERAL (SELECT r3.id AS c0 FROM t2 r3 ORDER BY r3.id DESC LIMIT 1) r2 ON true FULL JOIN v1 r4 ON r1.b = r4.b AND (r1.id >= 9 AND r4.s < NULL::text AND (r4.d IN (SELECT r5.d AS c0 FROM t1 r5 ORDER BY r5.id DESC LIMIT 4)) AND r4.n IS NULL OR r1.id BETWEEN 3 AND 8 OR (EXISTS (SELECT 1 FROM t2 r6 WHERE r6.n IN ( -1.25, NULL::numeric,  -0.50)))) WHERE r1.a IS NULL
	c0:text | c1:int4
	SELECT 0
DEALLOCATE ALL; PREPARE p (numeric, boolean, boolean) AS MERGE INTO t1 r1 USING t2 r5 ON r1.id = r5.id WHEN MATCHED AND (least(r5.f, ($3))) THEN UPDATE SET n = r1.n + 0.25, f = (r1.s ILIKE '_b%'); TABLE t1; EXECUTE p ( -1.25, true, NULL::boolean)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-2 | 2 | 2 | 2.50 | é | f | 2030-01-15
	-3 | 9 | 0 | NULL | a | t | 2024-02-28
	0 | 2 | 2 | 8.00 | z | f | 2024-03-01
	1 | 0 | 0 | 7.75 | ab | t | 2024-02-28
	11 | 7 | 2 | 0.25 | B | f | 2024-03-01
	12 | 3 | 0 | -0.50 | NULL | f | 1999-12-31
	14 | 8 | 1 | NULL | é | f | 2024-02-29
	15 | 0 | 0 | -0.50 | b% | t | 2024-02-28
	16 | -1 | 0 | -0.50 | " a " | t | 2030-01-15
	17 | 5 | 1 | 2.50 | 10 | f | 2030-01-15
	2 | NULL | 3 | 0.25 | NULL | f | 2024-03-01
	5 | 3 | 0 | 1.00 | " a " | t | 2030-01-15
	7 | 4 | 1 | -0.50 | abc | t | 2024-03-01
	SELECT 13
	MERGE 4
DEALLOCATE ALL; PREPARE p (int, int, int, date) AS SELECT max(r4.n) AS c0, max(r4.n) AS c1 FROM v2 r1 LEFT JOIN LATERAL (SELECT (2) AS c0 FROM t2 r3 ORDER BY r3.id LIMIT 1) r2 ON true JOIN t1 r4 ON r1.s = r4.s AND (NOT r4.f) WHERE (r4.id IN (SELECT r6.id AS c0 FROM t0 r6 WHERE r6.b IN ($1, $2, 6) ORDER BY r6.id DESC)) GROUP BY r4.a, r1.d; EXECUTE p ( -2, 4, 7, date '2024-02-29')
	DEALLOCATE ALL
	PREPARE
	c0:numeric | c1:numeric
	SELECT 0
CREATE INDEX ON t0 (n DESC, id)
	CREATE INDEX
(SELECT DISTINCT r1.d AS c0, (date '2024-02-29') AS c1 FROM t2 r1 CROSS JOIN v0 r2 WHERE (r1.s LIKE 'a%') OR r2.n <=  -1.25 ORDER BY 1 DESC, 2 LIMIT 1) EXCEPT ALL (SELECT (NULL::date) AS c0, date '2030-01-15' AS c1 FROM t2 r3 RIGHT JOIN t0 r4 ON r3.a = r4.id RIGHT JOIN t0 r5 ON r4.f = r5.f WHERE NOT r3.f ORDER BY 1 NULLS FIRST, 2 DESC LIMIT 3) ORDER BY 2, 1 DESC LIMIT 3
	c0:date | c1:date
	2024-02-29 | 2024-02-29
	SELECT 1
SELECT (7.75) AS c0 FROM t0 r1 WHERE r1.f GROUP BY r1.d, r1.a ORDER BY 1 DESC NULLS LAST
	c0:numeric
	7.75
	7.75
	7.75
	7.75
	7.75
	SELECT 5
UPDATE v2 r1 SET b = (r1.b + 1) % 4 WHERE (r1.b IN (SELECT r3.b AS c0 FROM v1 r3 LEFT JOIN LATERAL (SELECT ( -1.25) AS c0, (3) AS c1 FROM t0 r5 WHERE r5.b = r3.id ORDER BY r5.id DESC LIMIT 1) r4 ON true ORDER BY r3.id)) AND r1.s IS NULL RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DROP TABLE IF EXISTS t0 CASCADE
	DROP TABLE
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id)) PARTITION BY HASH (id)
	CREATE TABLE
CREATE TABLE t0_0 PARTITION OF t0 FOR VALUES WITH (MODULUS 2, REMAINDER 0)
	CREATE TABLE
CREATE TABLE t0_1 PARTITION OF t0 FOR VALUES WITH (MODULUS 2, REMAINDER 1)
	CREATE TABLE
INSERT INTO t0 VALUES (9, 5, 0, 2.50, 'abc'::text, false, date '2024-02-28'), (2, 1, 0, 10.10, '10'::text, NULL::boolean, date '2030-01-15'), (0, 2, 0, 2.50, ' a '::text, true, date '1999-12-31'), (12, 3, 1, 2.50, 'b%'::text, true, date '2030-01-15'), (-1, 3, 2, 10.10, 'é'::text, true, date '2024-02-29'), (-3,  -1, 1, 7.75, 'é'::text, true, date '2024-02-28'), (5, 8, 2, 7.75, 'B'::text, false, date '2030-01-15'), (6, 6, 2, 10.10, ' a '::text, true, date '1999-12-31'), (4, 3, 3, NULL::numeric, 'b%'::text, true, date '2024-03-01')
	INSERT 0 9
DROP TABLE IF EXISTS t1 CASCADE
	DROP TABLE
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (b, id), UNIQUE (id))
	CREATE TABLE
INSERT INTO t1 VALUES (-1, 4, 0,  -1.25, 'ab'::text, true, date '2024-02-29'), (10, 2, 2, 7.75, 'b%'::text, false, date '2024-02-28'), (16,  -2, 3, 10.10, NULL::text, true, date '2024-03-01'), (0,  -2, 3, 0.00, '10'::text, false, date '2024-02-29'), (5, 3, 0, 3.00, 'a'::text, true, date '1999-12-31'), (13, 4, 2, 3.00, 'B'::text, false, date '2030-01-15'), (-3, 9, 2, 0.00, 'B'::text, true, NULL::date), (15, 3, 2,  -0.50, NULL::text, true, date '2024-03-01'), (3, 8, 1, 3.00, 'b%'::text, true, date '1999-12-31'), (2, 7, 1,  -0.50, NULL::text, false, NULL::date), (14, 3, 2, 7.75, '10'::text, true, date '1999-12-31'), (4, NULL::int, 2, 1.00, 'ab'::text, false, date '2024-02-29')
	INSERT 0 12
DROP TABLE IF EXISTS t2 CASCADE
	DROP TABLE
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t2 VALUES (6,  -1, 2,  -0.50, '10'::text, true, date '2024-03-01'), (2, NULL::int, 3, 0.00, ''::text, NULL::boolean, date '2024-02-28'), (0, 7, 0, 10.10, 'ab'::text, true, date '1999-12-31')
	INSERT 0 3
CREATE INDEX ON t2 (b, a)
	CREATE INDEX
CREATE INDEX ON t2 (s)
	CREATE INDEX
CREATE INDEX ON t2 (abs(a))
	CREATE INDEX
CREATE VIEW v0 AS SELECT r1.id, r1.a, r1.b, r1.n, r1.s, (r1.n >= ANY (ARRAY[(10.10), r1.n])) AS f, r1.d AS d FROM t0 r1
	CREATE VIEW
CREATE VIEW v1 AS SELECT r4.id, r4.a, r4.b, r4.n, r4.s, (r4.s LIKE 'a%') AS f, CASE (NULL::int) WHEN r4.a THEN r4.d WHEN (3) THEN r4.d END AS d FROM v0 r4
	CREATE VIEW
CREATE VIEW v2 AS SELECT r7.id, r7.a, r7.b, r7.n, r7.s, (r7.n BETWEEN ( -1.25) AND r7.n) AS f, r7.d AS d FROM t1 r7 WHERE r7.f
	CREATE VIEW
CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t0 STABLE LANGUAGE sql AS 'SELECT * FROM t0 WHERE id >= k ORDER BY id LIMIT 2'
	CREATE FUNCTION
SELECT CASE WHEN (false) THEN (10.10) ELSE ( -1.25) END AS c0, r1.c0 AS c1, (r1.c0 - r1.c0) AS c2 FROM (SELECT r2.a AS c0, r2.s AS c1 FROM t0 r2 WHERE (r2.b = ANY (ARRAY[(5), r2.b]))) r1 WHERE (round(7.75 / 3, 2) > ALL (ARRAY[ -0.50, round(1.00 *  -1.25, 2)]))
	c0:numeric | c1:int8 | c2:int8
	-1.25 | -1 | 0
	-1.25 | 1 | 0
	-1.25 | 2 | 0
	-1.25 | 3 | 0
	-1.25 | 3 | 0
	-1.25 | 3 | 0
	-1.25 | 5 | 0
	-1.25 | 6 | 0
	-1.25 | 8 | 0
	SELECT 9
SELECT (SELECT r5.s AS c0 FROM t2 r5 LEFT JOIN LATERAL (SELECT r7.s AS c0, r7.a AS c1 FROM t1 r7 WHERE r7.a = r5.b ORDER BY r7.id DESC LIMIT 1) r6 ON true ORDER BY r5.id LIMIT 1) AS c0, r3.d AS c1, r3.a AS c2 FROM t2 r1 JOIN t1 r2 ON r1.d <= date '2024-02-29' OR r2.n > 1.00 AND r1.f RIGHT JOIN t0 r3 ON r1.s = r3.s WHERE r2.f BETWEEN true AND true
	c0:text | c1:date | c2:int8
	ab | 2030-01-15 | 1
	ab | 2030-01-15 | 1
	ab | 2030-01-15 | 1
	ab | 2030-01-15 | 1
	SELECT 4
DROP TABLE IF EXISTS kept; CREATE TABLE kept (LIKE t1 INCLUDING ALL); INSERT INTO kept TABLE t1; ALTER TABLE kept ADD CONSTRAINT c CHECK (a < 99), ADD x int DEFAULT 4, DROP f; INSERT INTO kept (id, b) VALUES (-9, 0); TABLE kept
	DROP TABLE
	CREATE TABLE
	INSERT 0 12
	ALTER TABLE
	INSERT 0 1
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | d:date | x:int4
	-1 | 4 | 0 | -1.25 | ab | 2024-02-29 | 4
	-3 | 9 | 2 | 0.00 | B | NULL | 4
	-9 | NULL | 0 | NULL | NULL | NULL | 4
	0 | -2 | 3 | 0.00 | 10 | 2024-02-29 | 4
	10 | 2 | 2 | 7.75 | b% | 2024-02-28 | 4
	13 | 4 | 2 | 3.00 | B | 2030-01-15 | 4
	14 | 3 | 2 | 7.75 | 10 | 1999-12-31 | 4
	15 | 3 | 2 | -0.50 | NULL | 2024-03-01 | 4
	16 | -2 | 3 | 10.10 | NULL | 2024-03-01 | 4
	2 | 7 | 1 | -0.50 | NULL | NULL | 4
	3 | 8 | 1 | 3.00 | b% | 1999-12-31 | 4
	4 | NULL | 2 | 1.00 | ab | 2024-02-29 | 4
	5 | 3 | 0 | 3.00 | a | 1999-12-31 | 4
	SELECT 13
DEALLOCATE ALL; PREPARE p (boolean, boolean, numeric) AS UPDATE t2 r1 SET (a, s) = (SELECT r3.b AS c0, r3.s AS c1 FROM t2 r3 LEFT JOIN LATERAL (SELECT ($2) AS c0, ($3) AS c1 FROM t0 r5 WHERE r3.f ORDER BY r5.id DESC LIMIT 2) r4 ON true ORDER BY r3.id LIMIT 1) WHERE r1.d < date '1999-12-31' RETURNING r1.*; EXECUTE p (false, true,  -1.25)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
UPDATE v2 r1 SET b = (r1.b + 1) % 4 FROM t2 r5 WHERE r1.id = r5.a AND (r1.d IS NULL AND r5.s = ANY (ARRAY[NULL::text, 'ab'::text]) OR r5.d IN (date '1999-12-31', date '1999-12-31', date '2024-02-28') OR (r1.id IN (SELECT r6.a AS c0 FROM v0 r6 WHERE NOT r6.f AND NOT r6.f OR r6.f ORDER BY r6.id DESC LIMIT 4))) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
CREATE INDEX ON t0 (a)
	CREATE INDEX
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(text, text, int) RETURNS TABLE (o0 numeric, o1 numeric, o2 text) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1, o2 IN SELECT round(r2.a::numeric, 2) AS c0, r2.n AS c1, r2.s AS c2 FROM rows_of(1) r1 RIGHT JOIN t1 r2 ON r1.s = r2.s WHERE (r1.s NOT IN (VALUES ($2), ('B'::text))) AND r2.a >= 7 LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q('é'::text, '10'::text, 9)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric | o1:numeric | o2:text
	8.00 | 3.00 | b%
	SELECT 1
(SELECT ((2))::bigint AS c0, r1.f AS c1, r1.b AS c2 FROM v1 r1 WHERE coalesce(r1.f, r1.f)) EXCEPT (SELECT (r2.a % 3) AS c0, r2.f AS c1, (r2.id + r2.b) AS c2 FROM t0 r2 WHERE r2.a >= 8 AND r2.n IS NULL ORDER BY 1 NULLS FIRST, 2 DESC NULLS LAST, 3 NULLS FIRST LIMIT 4 OFFSET 2)
	c0:int8 | c1:bool | c2:int4
	2 | t | 0
	SELECT 1
UPDATE v2 r1 SET a = CASE WHEN r1.f THEN 1 ELSE 2 END WHERE r1.s = r1.s RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 1 | 0 | -1.25 | ab | t | 2024-02-29
	-3 | 1 | 2 | 0.00 | B | t | NULL
	14 | 1 | 2 | 7.75 | 10 | t | 1999-12-31
	3 | 1 | 1 | 3.00 | b% | t | 1999-12-31
	5 | 1 | 0 | 3.00 | a | t | 1999-12-31
	UPDATE 5
WITH w AS (SELECT round(r2.n / 3, 2) AS c0 FROM t1 r1 RIGHT JOIN t2 r2 ON r1.b IS NULL WHERE (r1.d = (NULL::date))) SELECT (SELECT min(r3.d) FROM v1 r3 WHERE r3.f) AS c0, ( -1.25) AS c1, coalesce('b%'::text, ('é'::text)) AS c2 FROM w
	c0:date | c1:numeric | c2:text
	SELECT 0
WITH w AS (SELECT DISTINCT (date '2024-03-01') AS c0, length(r1.s) AS c1 FROM t2 r1 WHERE r1.id < 3 AND r1.s = r1.s) SELECT (SELECT max(r3.s) FROM v2 r3 WHERE true >= r3.f) AS c0 FROM w
	c0:text
	b%
	b%
	SELECT 2
DEALLOCATE ALL; PREPARE p (boolean, boolean, int, boolean, boolean, text, text, int, boolean) AS UPDATE t0 r1 SET a = r1.b % 10 WHERE (r1.id IN (SELECT ($3) AS c0 FROM t2 r2 WHERE r2.b = 6 ORDER BY r2.id DESC)) RETURNING r1.*; EXECUTE p (false, false, 4, true, true, 'abc'::text, NULL::text,  -1, true)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
SELECT min(('abc'::text)) AS c0, max(r1.d) AS c1, ( -2) AS c2 FROM t2 r1 JOIN LATERAL (SELECT r3.s AS c0 FROM t0 r3 ORDER BY r3.id LIMIT 1) r2 ON true WHERE r1.s = r1.s AND coalesce((r1.b IS DISTINCT FROM (5)), r1.f) OR (r1.n, r1.n) > (2.50, 1.00)
	c0:text | c1:date | c2:int4
	abc | 2024-03-01 | -2
	SELECT 1
SELECT sum(r1.n) AS c0, count(DISTINCT r1.b) AS c1 FROM t0 r1 HAVING (true) ORDER BY 1 DESC NULLS LAST, 2 LIMIT 1
	c0:numeric | c1:int8
	53.30 | 4
	SELECT 1
((SELECT bool_or((false)) AS c0 FROM t2 r1 WHERE r1.s >= 'é'::text OR 'abc'::text > r1.s AND r1.f GROUP BY r1.b, r1.s ORDER BY 1 NULLS FIRST LIMIT 1) UNION ALL (SELECT r2.f AS c0 FROM v1 r2 WHERE r2.a BETWEEN 7 AND 6 ORDER BY 1 DESC LIMIT 3)) EXCEPT ALL (SELECT r3.f AS c0 FROM t2 r3 WHERE r3.a <= 3 OR r3.id IN (6,  -1, 9)) ORDER BY 1 NULLS FIRST LIMIT 4 OFFSET 2
	c0:bool
	SELECT 0
SELECT r1.b AS c0, (r1.n)::text AS c1 FROM t1 r1 WHERE (r1.d NOT IN (SELECT r2.d AS c0 FROM t0 r2 LEFT JOIN LATERAL (SELECT r4.s AS c0, (1) AS c1, r4.s AS c2 FROM t1 r4 WHERE r4.a = r2.a ORDER BY r4.id LIMIT 1) r3 ON true ORDER BY r2.id LIMIT 1)) ORDER BY 2, 1 NULLS FIRST
	c0:int2 | c1:text
	2 | -0.50
	0 | -1.25
	3 | 0.00
	2 | 1.00
	3 | 10.10
	0 | 3.00
	1 | 3.00
	2 | 3.00
	2 | 7.75
	SELECT 9
SELECT r1.id AS c0, r1.n AS c1 FROM t1 r1 WHERE r1.b IS NULL ORDER BY 1 NULLS FIRST, 2 DESC LIMIT 3
	c0:int4 | c1:numeric(524294)
	SELECT 0
SELECT coalesce( -2, 6) AS c0, (6 / 2) AS c1 FROM ((SELECT r2.n AS c0 FROM t2 r2 ORDER BY 1 DESC) UNION ALL (SELECT DISTINCT ( -0.50) AS c0 FROM t1 r3 WHERE r3.n <> NULL::numeric ORDER BY 1 LIMIT 4 OFFSET 2)) r1 WHERE ('abc'::text IN (SELECT r4.s AS c0 FROM t2 r4 WHERE r4.b IN ( -1, 2, 0) OR 7.75 = r4.n ORDER BY r4.id))
	c0:int4 | c1:int4
	SELECT 0
SELECT min(r1.s) AS c0, max(r1.n) AS c1 FROM t1 r1 WHERE (r1.id = ANY (VALUES (NULL::int), (3))) OR (nullif(r1.a, r1.a) <= r1.n) OR ((r1.n)::int >= least(r1.n, r1.n))
	c0:text | c1:numeric
	10 | 7.75
	SELECT 1
SELECT DISTINCT coalesce(CASE r1.id WHEN r1.b THEN r1.n WHEN (0) THEN (2.50) END, ((2.50) - r1.a)) AS c0 FROM t1 r1 WHERE r1.d BETWEEN date '2024-02-29' AND date '2024-03-01'
	c0:numeric
	-0.50
	1.50
	2.50
	4.50
	NULL
	SELECT 5
DEALLOCATE ALL; PREPARE p (numeric, numeric, numeric, boolean) AS WITH w AS (SELECT round(r1.n * r1.n, 2) AS c0 FROM rows_of(NULL::int) r1 WHERE r1.n = ANY (ARRAY[$1, $2]) AND (r1.id = ANY (SELECT r2.id AS c0 FROM v2 r2 WHERE (r2.n, r2.n) = ($3, 3.00) ORDER BY r2.id DESC))) SELECT 0 AS c0, 'a'::text AS c1 FROM w JOIN w x ON w.c0 = x.c0 WHERE EXISTS (SELECT FROM w y WHERE y.c0 > w.c0); EXECUTE p (2.50, 3.00,  -1.25, false)
	DEALLOCATE ALL
	PREPARE
	c0:int4 | c1:text
	SELECT 0
SELECT r3.n AS c0, round(r2.b::numeric, 2) AS c1 FROM t0 r1 FULL JOIN t0 r2 ON r1.id = r2.a AND (r2.f) RIGHT JOIN v0 r3 ON r1.a = r3.a AND ((r1.id IN (SELECT (5) AS c0 FROM t1 r4 WHERE r4.b = 9 ORDER BY r4.id LIMIT 1)) AND r1.a IS NULL) WHERE (round(r3.n * r3.n, 2) IS NOT NULL)
	c0:numeric(524294) | c1:numeric
	10.10 | NULL
	10.10 | NULL
	10.10 | NULL
	2.50 | NULL
	2.50 | NULL
	2.50 | NULL
	7.75 | NULL
	7.75 | NULL
	SELECT 8
WITH w AS (SELECT min(r2.s) AS c0, round(avg(r2.n), 2) AS c1 FROM t0 r1 RIGHT JOIN rows_of(0) r2 ON r1.n = r2.n LEFT JOIN t0 r3 ON r2.f = r3.f AND ((r2.s ILIKE '_b%')) HAVING min(r2.s) = ANY (ARRAY['10'::text, 'ab'::text]) AND bool_or(r3.f)) SELECT date '2024-03-01' AS c0, (('é'::text) LIKE 'a%') AS c1, w.c0 AS c2 FROM w WHERE (w.c1 NOT IN (SELECT r4.n AS c0 FROM v2 r4 JOIN LATERAL (SELECT r6.s AS c0, r6.n AS c1 FROM t0 r6 WHERE r6.b = r4.b ORDER BY r6.id DESC LIMIT 1) r5 ON true ORDER BY r4.id LIMIT 1)) OR false IS NULL
	c0:date | c1:bool | c2:text
	SELECT 0
WITH RECURSIVE w AS ((SELECT r5.id::bigint AS c0 FROM t0 r5 WHERE r5.f AND r5.b = r5.id ORDER BY r5.id LIMIT 2) UNION SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT coalesce(10.10, (0.00)) AS c0, (SELECT r7.b AS c0 FROM v1 r7 JOIN LATERAL (SELECT r9.b AS c0, r9.id AS c1 FROM v1 r9 LEFT JOIN LATERAL (SELECT ('abc'::text) AS c0 FROM v2 r11 WHERE r11.s = ANY (ARRAY['10'::text, ' a '::text]) ORDER BY r11.id LIMIT 1) r10 ON true ORDER BY r9.id LIMIT 1) r8 ON true ORDER BY r7.id LIMIT 1) AS c1, w.c0 AS c2 FROM w WHERE true AND 2.50 IS NULL ORDER BY 1, 2, 3 NULLS FIRST
	c0:numeric | c1:int2 | c2:int8
	SELECT 0
DEALLOCATE ALL; PREPARE p (text, int, int, int, date, int) AS DELETE FROM v1 r1 WHERE (r1.id = ANY (SELECT r2.b AS c0 FROM t1 r2 WHERE (r2.a, r2.a) <= ($2, $3) AND r2.a IS NULL ORDER BY r2.id)) AND (r1.a, r1.a) >= (NULL::int, 3) OR r1.n = ANY (ARRAY[NULL::numeric,  -1.25]) AND r1.id % 3 = 0 RETURNING r1.*; EXECUTE p ('b%'::text, 0, 4,  -2, date '2024-02-29', 3)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(text, text, int) RETURNS TABLE (o0 numeric, o1 numeric) LANGUAGE sql AS $$SELECT round(r1.n * r3.n, 2) AS c0, abs(r1.n) AS c1 FROM t1 r1 JOIN t1 r2 ON r1.f = r2.f LEFT JOIN v2 r3 ON CASE r2.b WHEN r1.id THEN r1.f WHEN r3.b THEN r2.f END WHERE (r2.s, r1.s) > ('abc'::text, $2) OR r2.id = $3$$; SELECT * FROM q('abc'::text, 'abc'::text, 7)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric | o1:numeric
	-1.50 | 0.50
	-3.75 | 1.25
	0.00 | 0.00
	23.25 | 7.75
	30.30 | 10.10
	9.00 | 3.00
	9.00 | 3.00
	NULL | 0.00
	NULL | 0.50
	NULL | 1.00
	NULL | 3.00
	NULL | 7.75
	SELECT 12
WITH RECURSIVE w AS ((SELECT r5.id::bigint AS c0 FROM t1 r5 WHERE r5.b IS NULL ORDER BY r5.id DESC LIMIT 2) UNION SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT ('ab'::text LIKE 'a%') AS c0, (9) AS c1 FROM w LEFT JOIN w x ON w.c0 < x.c0 WHERE false ORDER BY 2, 1 DESC NULLS LAST LIMIT 4 OFFSET 2
	c0:bool | c1:int4
	SELECT 0
SELECT DISTINCT round(r1.b::numeric, 2) AS c0, strpos(upper(r5.c0), r5.c0) AS c1, (SELECT min(r14.s) FROM v0 r14 WHERE r1.b >  -1) AS c2 FROM t1 r1 JOIN (SELECT DISTINCT r3.n AS c0, r3.id AS c1, (date '1999-12-31') AS c2 FROM t0 r3 JOIN t0 r4 ON r3.s = r4.s WHERE r4.d > date '2024-03-01' ORDER BY 1 DESC NULLS LAST, 3, 2 LIMIT 4 OFFSET 2) r2 ON 2 = r1.id AND r1.f CROSS JOIN (SELECT r7.s AS c0, r6.id AS c1 FROM t2 r6 RIGHT JOIN t1 r7 ON r6.s = r7.s AND (r7.f) WHERE (r6.id IN (SELECT r9.b AS c0 FROM t0 r9 WHERE r9.f OR r9.a = ANY (ARRAY[6, 4]) ORDER BY r9.id DESC)) AND (r6.id IN (SELECT r10.id AS c0 FROM t1 r10 JOIN LATERAL (SELECT r12.s AS c0, r12.id AS c1 FROM v2 r12 ORDER BY r12.id LIMIT 2) r11 ON true ORDER BY r10.id)) AND r6.s >= ' a '::text AND (r6.id NOT IN (SELECT r13.id AS c0 FROM t1 r13 ORDER BY r13.id DESC LIMIT 1)) AND NOT r7.f OR (r7.f OR r7.f)) r5 ORDER BY 1, 2 DESC NULLS LAST, 3 DESC NULLS LAST
	c0:numeric | c1:int4 | c2:text
	SELECT 0
SELECT (( -0.50) - r1.a) AS c0 FROM t2 r1
	c0:numeric
	-7.50
	0.50
	NULL
	SELECT 3
DELETE FROM v0 r1 WHERE (r1.id = ANY (VALUES (NULL::int), (5))) AND r1.id % 3 = 0 RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
(SELECT count(DISTINCT (NULL::int)) AS c0 FROM t1 r1 WHERE NOT r1.f GROUP BY r1.n) EXCEPT ALL (SELECT (0) AS c0 FROM t0 r2 WHERE r2.n >= 10.10 ORDER BY 1 DESC NULLS LAST) ORDER BY 1 NULLS FIRST LIMIT 3
	c0:int8
	0
	0
	SELECT 2
WITH w AS (SELECT (2.50) AS c0, r1.c0 AS c1, r1.c0 AS c2 FROM (SELECT max((4)) AS c0, bool_and(r2.f) AS c1 FROM t0 r2 WHERE r2.f GROUP BY r2.d, r2.n) r1 WHERE 'ab'::text <= 'B'::text) SELECT w.c1 AS c0, true AS c1 FROM w
	c0:int4 | c1:bool
	SELECT 0
SELECT r1.n AS c0 FROM t0 r1 WHERE r1.n = ANY (ARRAY[1.00, 7.75]) ORDER BY 1 LIMIT 4 OFFSET 2
	c0:numeric(524294)
	SELECT 0
WITH w AS (SELECT max(('ab'::text)) AS c0 FROM v2 r1) SELECT substr(('abc'::text), 2) AS c0, false AS c1, lower((' a '::text)) AS c2 FROM w
	c0:text | c1:bool | c2:text
	bc | f | " a "
	SELECT 1
MERGE INTO t2 r1 USING t2 r6 ON r1.id = r6.id WHEN MATCHED AND (r6.n BETWEEN 10.10 AND 10.10) THEN UPDATE SET a = r1.a - 1, s = 'z'; TABLE t2
	MERGE 1
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	0 | 6 | 0 | 10.10 | z | t | 1999-12-31
	2 | NULL | 3 | 0.00 | "" | NULL | 2024-02-28
	6 | -1 | 2 | -0.50 | 10 | t | 2024-03-01
	SELECT 3
DROP TABLE IF EXISTS kept; CREATE TABLE kept (LIKE t0 INCLUDING ALL); INSERT INTO kept TABLE t0; ALTER TABLE kept ADD CONSTRAINT c CHECK (a < 99), DROP CONSTRAINT IF EXISTS c, ALTER n TYPE text, DROP IF EXISTS x; INSERT INTO kept (id, b) VALUES (-9, 0); TABLE kept
	DROP TABLE
	CREATE TABLE
	INSERT 0 9
	ALTER TABLE
	INSERT 0 1
	id:int4 | a:int8 | b:int2 | n:text | s:text | f:bool | d:date
	-1 | 3 | 2 | 10.10 | é | t | 2024-02-29
	-3 | -1 | 1 | 7.75 | é | t | 2024-02-28
	-9 | NULL | 0 | NULL | NULL | NULL | NULL
	0 | 2 | 0 | 2.50 | " a " | t | 1999-12-31
	12 | 3 | 1 | 2.50 | b% | t | 2030-01-15
	2 | 1 | 0 | 10.10 | 10 | NULL | 2030-01-15
	4 | 3 | 3 | NULL | b% | t | 2024-03-01
	5 | 8 | 2 | 7.75 | B | f | 2030-01-15
	6 | 6 | 2 | 10.10 | " a " | t | 1999-12-31
	9 | 5 | 0 | 2.50 | abc | f | 2024-02-28
	SELECT 10
DEALLOCATE ALL; PREPARE p (int, numeric, text, text) AS (SELECT count(r2.c1) AS c0 FROM t0 r1 LEFT JOIN LATERAL (SELECT r3.n AS c0, ('a'::text) AS c1, r3.s AS c2 FROM t1 r3 WHERE $1 <= r3.id AND r1.n = $2 ORDER BY r3.id LIMIT 1) r2 ON true WHERE r1.n >= 0.00 GROUP BY r2.c2 HAVING (sum(DISTINCT r1.n), sum(DISTINCT r1.n)) = (3.00,  -0.50)) INTERSECT ALL (SELECT DISTINCT max(r6.b) OVER (ORDER BY r4.d) AS c0 FROM t1 r4 FULL JOIN t0 r5 ON r4.d = r5.d AND (r4.s BETWEEN 'B'::text AND 'é'::text) FULL JOIN t0 r6 ON r5.s = r6.s WHERE (r4.s, r6.s) <> ($3, $4)); EXECUTE p ( -1,  -1.25, NULL::text, 'a'::text)
	DEALLOCATE ALL
	PREPARE
	c0:int8
	SELECT 0
(SELECT round(r10.c1 / 3, 2) AS c0 FROM (SELECT DISTINCT r5.a AS c0, (0) AS c1, r3.c0 AS c2 FROM t1 r2 JOIN LATERAL (SELECT r4.b AS c0, r4.d AS c1 FROM v2 r4 ORDER BY r4.id DESC LIMIT 1) r3 ON true CROSS JOIN t2 r5 WHERE r2.n BETWEEN 1.00 AND 0.00) r1 JOIN LATERAL (SELECT ( -1) AS c0, r7.n AS c1, r7.f AS c2 FROM v0 r7 LEFT JOIN LATERAL (SELECT (true) AS c0, r9.b AS c1 FROM t1 r9 WHERE r9.f ORDER BY r9.id LIMIT 1 OFFSET 1) r8 ON true ORDER BY r7.id LIMIT 1) r6 ON true JOIN LATERAL (SELECT (10.10) AS c0, r11.n AS c1, (date '2030-01-15') AS c2 FROM t0 r11 WHERE r11.a = r1.c2 ORDER BY r11.id LIMIT 1 OFFSET 1) r10 ON true WHERE (r1.c1 NOT IN (SELECT r12.id AS c0 FROM t2 r12 LEFT JOIN LATERAL (SELECT r14.s AS c0, (5) AS c1 FROM v2 r14 WHERE r14.id = r12.b ORDER BY r14.id DESC LIMIT 1 OFFSET 1) r13 ON true ORDER BY r12.id)) OR (('b%'::text) <= ALL (ARRAY[(NULL::text), 'b%'::text])) ORDER BY 1 LIMIT 4 OFFSET 2) INTERSECT (SELECT r15.n AS c0 FROM t0 r15 RIGHT JOIN t0 r16 ON r15.n = r16.n AND ((r16.n, r15.n) <> (0.00, 1.00)))
	c0:numeric
	SELECT 0
SELECT r1.n AS c0, r2.s AS c1, substr(r2.s, 2) AS c2 FROM t0 r1 FULL JOIN v0 r2 ON r1.s = r2.s AND ((r2.n IN (( -1.25), r1.n)) OR r2.f) WHERE r2.a IS NULL
	c0:numeric(524294) | c1:text | c2:text
	SELECT 0
SELECT (8) AS c0, replace(r1.c0, 'a', 'b') AS c1 FROM ((SELECT r2.s AS c0 FROM t1 r2 WHERE r2.s = r2.s AND (r2.a, r2.b) >= (7, 7) OR r2.f ORDER BY 1 DESC LIMIT 1) UNION (SELECT ('a'::text) AS c0 FROM t2 r3 WHERE NULL::date >= r3.d GROUP BY r3.f, r3.a HAVING round(avg(r3.b), 2) > 3.00 AND r3.f) ORDER BY 1 NULLS FIRST) r1
	c0:int4 | c1:text
	8 | NULL
	SELECT 1
WITH w AS (SELECT r1.s AS c0, count(r1.s) AS c1, max(r1.s) AS c2 FROM v2 r1 WHERE r1.f GROUP BY r1.s HAVING bool_or(r1.f)) SELECT  -0.50 AS c0, (NULL::text) AS c1, date '1999-12-31' AS c2 FROM w
	c0:numeric | c1:text | c2:date
	-0.50 | NULL | 1999-12-31
	-0.50 | NULL | 1999-12-31
	-0.50 | NULL | 1999-12-31
	-0.50 | NULL | 1999-12-31
	-0.50 | NULL | 1999-12-31
	-0.50 | NULL | 1999-12-31
	SELECT 6
SELECT r1.f AS c0 FROM t0 r1 WHERE (concat(r1.s, r1.a, r1.f) LIKE 'a%')
	c0:bool
	f
	SELECT 1
SELECT r1.a AS c0, (SELECT max(r2.n) FROM t1 r2 WHERE r2.s IS NULL) AS c1, (SELECT max(r3.d) FROM v1 r3 WHERE r3.f OR r1.s BETWEEN NULL::text AND 'B'::text) AS c2 FROM t1 r1 WHERE (least(r1.d, r1.d) = ALL (ARRAY[(r1.d + (r1.id % 40)::int), r1.d])) ORDER BY 2 DESC NULLS LAST, 3 DESC NULLS LAST, 1 DESC LIMIT 3
	c0:int8 | c1:numeric | c2:date
	-2 | 10.10 | NULL
	SELECT 1
SELECT DISTINCT ((r1.id - (2)) / 2) AS c0 FROM v0 r1 JOIN v0 r2 ON r1.s = r2.s WHERE r1.d = ANY (ARRAY[date '2024-02-28', NULL::date])
	c0:int4
	-2
	3
	SELECT 2
SELECT count(r1.s) AS c0, bool_and((NULL::boolean)) AS c1, max(r1.s) AS c2 FROM t1 r1 WHERE r1.s = ANY (ARRAY['B'::text, NULL::text]) AND 'B'::text < r1.s GROUP BY r1.f, r1.s HAVING (min(r1.d), min(r1.d)) = (NULL::date, date '2030-01-15')
	c0:int8 | c1:bool | c2:text
	SELECT 0
SELECT min(r1.s) AS c0 FROM v1 r1 LEFT JOIN t0 r2 ON r1.a = r2.a AND ((r2.s LIKE 'a%')) WHERE r2.a IS NULL OR (r1.n IN (SELECT r3.n AS c0 FROM t2 r3 WHERE r3.f ORDER BY r3.id LIMIT 1)) GROUP BY r1.n, r1.f
	c0:text
	" a "
	" a "
	B
	b%
	SELECT 4
UPDATE t1 r1 SET a = (r1.f)::int % 10 FROM v2 r2 WHERE r1.id = r2.b AND (r1.s < 'ab'::text AND (r1.id = ANY (SELECT r3.b AS c0 FROM t2 r3 LEFT JOIN LATERAL (SELECT r5.s AS c0 FROM t1 r5 WHERE r3.f OR r3.n <> 10.10 ORDER BY r5.id LIMIT 1) r4 ON true ORDER BY r3.id LIMIT 1))) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	0 | 0 | 3 | 0.00 | 10 | f | 2024-02-29
	UPDATE 1
DEALLOCATE ALL; PREPARE p (int, int, numeric, int) AS SELECT ($4) AS c0, r4.d AS c1 FROM (SELECT DISTINCT r2.b AS c0, r2.id AS c1 FROM t1 r2 WHERE (r2.id IN (VALUES ($1), ($2))) AND r2.d <= date '1999-12-31' OR r2.s = r2.s) r1 JOIN t0 r4 ON date '2030-01-15' = r4.d GROUP BY r4.d; EXECUTE p ( -1,  -2, 2.50, 3)
	DEALLOCATE ALL
	PREPARE
	c0:int4 | c1:date
	3 | 2030-01-15
	SELECT 1
SELECT (NULL::boolean) AS c0 FROM t1 r1 WHERE r1.s BETWEEN 'é'::text AND 'a'::text
	c0:bool
	SELECT 0
DROP TABLE IF EXISTS kept; CREATE TABLE kept (LIKE t2 INCLUDING ALL); INSERT INTO kept TABLE t2; ALTER TABLE kept ADD CONSTRAINT c CHECK (a < 99); INSERT INTO kept (id, b) VALUES (-9, 0); TABLE kept
	DROP TABLE
	CREATE TABLE
	INSERT 0 3
	ALTER TABLE
	INSERT 0 1
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-9 | NULL | 0 | NULL | NULL | NULL | NULL
	0 | 6 | 0 | 10.10 | z | t | 1999-12-31
	2 | NULL | 3 | 0.00 | "" | NULL | 2024-02-28
	6 | -1 | 2 | -0.50 | 10 | t | 2024-03-01
	SELECT 4
(SELECT (SELECT max(r2.id) FROM t0 r2 WHERE (false)) AS c0, r1.n AS c1 FROM v0 r1 ORDER BY 1 NULLS FIRST, 2 DESC NULLS LAST LIMIT 4 OFFSET 2) EXCEPT ALL (SELECT (7) AS c0, r3.n AS c1 FROM t0 r3 JOIN (SELECT DISTINCT r5.s AS c0, (7) AS c1, ( -1) AS c2 FROM v0 r5) r4 ON (r3.n NOT IN (r3.n, r3.n)) ORDER BY 2, 1 LIMIT 3)
	c0:int4 | c1:numeric(524294)
	NULL | 10.10
	NULL | 2.50
	NULL | 7.75
	NULL | 7.75
	SELECT 4
SELECT DISTINCT (7.75) AS c0 FROM t2 r1 FULL JOIN v2 r2 ON r1.b = r2.id AND (r2.s BETWEEN 'abc'::text AND ''::text) JOIN v2 r3 ON r2.n = r3.n WHERE least((SELECT r5.f AS c0 FROM t1 r5 WHERE r5.f ORDER BY r5.id DESC LIMIT 1), (('é'::text) ILIKE '_b%'))
	c0:numeric
	SELECT 0
SELECT DISTINCT round(r2.n * r2.n, 2) AS c0, r1.n AS c1, ((r1.d + (( -2) % 40)::int) + (CASE (8) WHEN r2.b THEN r1.id WHEN r1.a THEN (NULL::int) END % 40)::int) AS c2 FROM t0 r1 CROSS JOIN t1 r2 WHERE ((r2.b, r2.a) <> (r1.b, r2.a)) ORDER BY 1 NULLS FIRST, 2 DESC, 3 DESC NULLS LAST
	c0:numeric | c1:numeric(524294) | c2:date
	0.00 | NULL | NULL
	0.00 | 10.10 | NULL
	0.00 | 7.75 | NULL
	0.00 | 2.50 | NULL
	0.25 | NULL | NULL
	0.25 | 10.10 | NULL
	0.25 | 7.75 | NULL
	0.25 | 2.50 | NULL
	1.00 | NULL | NULL
	1.00 | 10.10 | NULL
	1.00 | 7.75 | NULL
	1.00 | 2.50 | NULL
	1.56 | NULL | NULL
	1.56 | 10.10 | NULL
	1.56 | 7.75 | NULL
	1.56 | 2.50 | NULL
	9.00 | NULL | NULL
	9.00 | 10.10 | NULL
	9.00 | 7.75 | NULL
	9.00 | 2.50 | NULL
	60.06 | NULL | NULL
	60.06 | 10.10 | NULL
	60.06 | 7.75 | NULL
	60.06 | 2.50 | NULL
	102.01 | 10.10 | NULL
	102.01 | 7.75 | NULL
	102.01 | 2.50 | NULL
	SELECT 27
SELECT strpos(r1.s, r1.s) AS c0, r1.s AS c1, ((SELECT max(r2.s) FROM t2 r2 WHERE 'ab'::text <= r2.s) || (r1.s || ('B'::text))) AS c2 FROM v1 r1 WHERE r1.f ORDER BY 1 NULLS FIRST, 2 DESC, 3 LIMIT 3
	c0:int4 | c1:text | c2:text
	1 | abc | zabcB
	SELECT 1
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(boolean, boolean) RETURNS TABLE (o0 numeric) LANGUAGE plpgsql AS $$BEGIN FOR o0 IN WITH w AS ((SELECT ($2) AS c0 FROM t2 r1) INTERSECT (SELECT r2.f AS c0 FROM t2 r2 ORDER BY 1 LIMIT 3)) SELECT  -0.50 AS c0 FROM w LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(true, true)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric
	-0.50
	SELECT 1
SELECT DISTINCT r1.f AS c0, CASE (r1.d - (date '2030-01-15')) WHEN strpos(r1.s, r1.s) THEN r1.id WHEN (r1.a / 2) THEN (SELECT max(r2.id) FROM t2 r2 WHERE (true)) END AS c1, r1.d AS c2 FROM rows_of(0) r1 ORDER BY 3, 1, 2 NULLS FIRST LIMIT 3
	c0:bool | c1:int4 | c2:date
	t | NULL | 1999-12-31
	NULL | 6 | 2030-01-15
	SELECT 2
WITH w AS ((SELECT r1.n AS c0, r1.n AS c1 FROM v0 r1 ORDER BY 2, 1 LIMIT 1) INTERSECT ALL (SELECT r2.n AS c0, sum(r3.n) AS c1 FROM t1 r2 JOIN t2 r3 ON r2.id = r3.id AND ((r3.b, r3.id) < (4, 8) AND (r3.f IS NOT TRUE) AND r2.b = r2.b) WHERE r2.s = r3.s GROUP BY r3.d, r2.n)) SELECT ' a '::text AS c0, w.c0 AS c1 FROM w
	c0:text | c1:numeric(524294)
	SELECT 0
DEALLOCATE ALL; PREPARE p (date, numeric, numeric, date) AS SELECT count(DISTINCT r1.b) AS c0, round(avg(r2.c0), 2) AS c1 FROM v0 r1 LEFT JOIN ((SELECT r3.id AS c0, r3.s AS c1, r3.s AS c2 FROM t1 r3) INTERSECT ALL (SELECT (7) AS c0, min(r5.s) AS c1, min(r5.s) AS c2 FROM t1 r4 FULL JOIN t2 r5 ON r4.a = r5.id CROSS JOIN v0 r6 HAVING date '1999-12-31' = min(($1)))) r2 ON r1.b = r2.c0 JOIN t1 r7 ON r1.id = r7.a WHERE CASE WHEN r1.f THEN (($2) IN (r7.n, r7.n)) ELSE (r1.s NOT IN (SELECT r8.s FROM t1 r8 WHERE NOT r7.f)) END OR (r2.c0 NOT IN (SELECT r9.b AS c0 FROM t0 r9 WHERE r9.id = 1 ORDER BY r9.id LIMIT 4)); EXECUTE p (date '2024-03-01', NULL::numeric, 0.00, NULL::date)
	DEALLOCATE ALL
	PREPARE
	c0:int8 | c1:numeric
	2 | NULL
	SELECT 1
SELECT DISTINCT 2.50 AS c0, date '2024-02-29' AS c1, (6) AS c2 FROM (SELECT r4.id AS c0, (r4.f)::int AS c1, r2.id AS c2 FROM t0 r2 JOIN rows_of(2) r3 ON r2.id = r3.id AND (CASE (1) WHEN (6) THEN (false) WHEN r2.a THEN r3.f END) LEFT JOIN t0 r4 ON r3.s = r4.s AND (r4.s IN (' a '::text, ' a '::text, ''::text) AND (r4.s < ALL (ARRAY[r4.s, r3.s]))) WHERE r3.id = r3.b) r1 WHERE 'a'::text IS NULL
	c0:numeric | c1:date | c2:int4
	SELECT 0
WITH w AS (SELECT DISTINCT (10.10) AS c0, r1.id AS c1 FROM t2 r1 JOIN LATERAL (SELECT r3.f AS c0 FROM t1 r3 LEFT JOIN LATERAL (SELECT (NULL::date) AS c0, r5.n AS c1 FROM t2 r5 WHERE r5.id IN (6, 6, 9) AND r5.f = r3.f ORDER BY r5.id LIMIT 1) r4 ON true ORDER BY r3.id LIMIT 2) r2 ON true FULL JOIN (SELECT bool_and(r7.f) AS c0 FROM t0 r7 GROUP BY r7.a HAVING NOT bool_and(r7.f) AND min(('ab'::text)) IS NULL AND (bool_and(r7.f), bool_and(r7.f)) > (NULL::boolean, false)) r6 ON r1.s = 'a'::text WHERE ((false) OR r6.c0)) SELECT (date '2024-02-29' - date '1999-12-31') AS c0, ((0.00) - x.c1) AS c1 FROM w LEFT JOIN w x ON w.c0 < x.c0
	c0:int4 | c1:numeric
	SELECT 0
UPDATE t1 r1 SET (a, s) = (SELECT r3.id AS c0, r3.s AS c1 FROM v2 r3 WHERE r1.f ORDER BY r3.id LIMIT 1) WHERE r1.f AND r1.d IN (NULL::date, date '2024-03-01', date '2024-03-01') RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	15 | -3 | 2 | -0.50 | B | t | 2024-03-01
	16 | -3 | 3 | 10.10 | B | t | 2024-03-01
	UPDATE 2
DEALLOCATE ALL; PREPARE p (int, int, int, boolean, numeric, numeric, boolean, boolean) AS INSERT INTO t2 SELECT coalesce(max(id), 0) + 1, ( -1), 1, (7.75), ('a'::text), true, date '1999-12-31' FROM t2 RETURNING *; EXECUTE p (5, 5, 4, true, 1.00, 2.50, true, false)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	7 | -1 | 1 | 7.75 | a | t | 1999-12-31
	INSERT 0 1
UPDATE t1 r1 SET d = (r1.d + interval '1 month')::date, a = NULL WHERE CASE WHEN r1.f THEN r1.f ELSE r1.f END RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | NULL | 0 | -1.25 | ab | t | 2024-03-29
	-3 | NULL | 2 | 0.00 | B | t | NULL
	14 | NULL | 2 | 7.75 | 10 | t | 2000-01-31
	15 | NULL | 2 | -0.50 | B | t | 2024-04-01
	16 | NULL | 3 | 10.10 | B | t | 2024-04-01
	3 | NULL | 1 | 3.00 | b% | t | 2000-01-31
	5 | NULL | 0 | 3.00 | a | t | 2000-01-31
	UPDATE 7
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(date, int, boolean, boolean, date) RETURNS TABLE (o0 text, o1 boolean, o2 int) LANGUAGE sql AS $$WITH RECURSIVE w AS ((SELECT r2.id::bigint AS c0 FROM t2 r2 JOIN LATERAL (SELECT r4.id AS c0, r4.b AS c1 FROM v1 r4 JOIN LATERAL (SELECT r6.s AS c0, r6.f AS c1 FROM t2 r6 WHERE r6.b = r4.b ORDER BY r6.id LIMIT 2) r5 ON true ORDER BY r4.id LIMIT 1 OFFSET 1) r3 ON true ORDER BY r2.id LIMIT 2) UNION ALL SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT ''::text AS c0, false AS c1, w.c0 AS c2 FROM w$$; SELECT * FROM q(date '1999-12-31', 9, false, true, date '2030-01-15')
	DROP FUNCTION
	CREATE FUNCTION
	o0:text | o1:bool | o2:int4
	"" | f | 0
	"" | f | 11
	"" | f | 2
	"" | f | 3
	"" | f | 5
	"" | f | 6
	"" | f | 8
	"" | f | 9
	SELECT 8
DEALLOCATE ALL; PREPARE p (text, int, int, int, numeric, date, int) AS INSERT INTO t0 AS r1 SELECT * FROM t1 r2 WHERE NULL::numeric > r2.n AND (r2.a, r2.a) > ($7, 7) ON CONFLICT (id) DO UPDATE SET a = r1.a % 10 RETURNING r1.*; EXECUTE p ('B'::text, 9, NULL::int, 2, NULL::numeric, date '2024-02-29',  -1)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	INSERT 0 0
WITH w AS (UPDATE t2 r1 SET d = (r1.d + ((0) % 40)::int), a = NULL WHERE (r1.b IN (SELECT r2.a AS c0 FROM t2 r2 LEFT JOIN LATERAL (SELECT r4.id AS c0, r4.s AS c1, r4.s AS c2 FROM t2 r4 ORDER BY r4.id DESC LIMIT 1) r3 ON true ORDER BY r2.id LIMIT 1)) RETURNING r1.*) SELECT * FROM w JOIN t2 x USING (id) ORDER BY id LIMIT 2
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	SELECT 0
SELECT DISTINCT (r1.f)::int AS c0, r1.b AS c1 FROM t0 r1 WHERE (r1.n, r1.n) > ( -0.50, 7.75) AND (r1.id = ANY (SELECT (9) AS c0 FROM t2 r2 ORDER BY r2.id DESC)) AND r1.n >= 0.00 AND NOT r1.f
	c0:int4 | c1:int2
	0 | 0
	SELECT 1
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(numeric, numeric, numeric) RETURNS TABLE (o0 numeric) LANGUAGE plpgsql AS $$BEGIN FOR o0 IN SELECT ($3) AS c0 FROM t1 r1 LEFT JOIN LATERAL (SELECT r3.b AS c0, r3.s AS c1 FROM t2 r3 ORDER BY r3.id DESC LIMIT 1) r2 ON true FULL JOIN t0 r4 ON r1.f = r4.f HAVING max(( -0.50)) BETWEEN $1 AND $2 AND 3.00 <> max(( -0.50)) ORDER BY 1 NULLS FIRST LIMIT 4 OFFSET 2 LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(2.50, 1.00, 0.00)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(numeric, numeric, numeric, int) RETURNS TABLE (o0 boolean) LANGUAGE plpgsql AS $$BEGIN FOR o0 IN SELECT DISTINCT r2.f AS c0 FROM t2 r1 LEFT JOIN t2 r2 ON r1.n = r2.n AND (r1.f IS NULL AND r2.n = ANY (ARRAY[$2, $3])) LEFT JOIN t1 r3 ON r1.n = r3.n WHERE (r3.n IN (SELECT r5.n AS c0 FROM t0 r5 WHERE r5.a = 8 ORDER BY r5.id LIMIT 1)) OR r1.b <> $4 OR (r1.d IS NULL) LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(NULL::numeric, NULL::numeric, 3.00, 2)
	DROP FUNCTION
	CREATE FUNCTION
	o0:bool
	NULL
	SELECT 1
(SELECT r2.s AS c0, ((NULL::boolean))::int AS c1, r1.n AS c2 FROM v0 r1 LEFT JOIN t2 r2 ON (r1.id = ANY (VALUES (6), ( -2))) OR 10.10 <= r2.n LEFT JOIN t1 r5 ON r1.a <  -2 WHERE r2.f OR (r1.id = ANY (SELECT r7.b AS c0 FROM t0 r7 ORDER BY r7.id LIMIT 1)) ORDER BY 3 DESC NULLS LAST, 2, 1 NULLS FIRST LIMIT 1) UNION ALL ((SELECT DISTINCT r9.s AS c0, r8.id AS c1, r8.n AS c2 FROM t0 r8 RIGHT JOIN v2 r9 ON r8.b = r9.b FULL JOIN t1 r10 ON r8.n = r10.n ORDER BY 1 NULLS FIRST, 3, 2 DESC LIMIT 3) INTERSECT ALL (SELECT r11.s AS c0, r11.id AS c1, r11.n AS c2 FROM t1 r11 WHERE r11.b BETWEEN 3 AND 8))
	c0:text | c1:int4 | c2:numeric(524294)
	10 | NULL | 10.10
	SELECT 1
DEALLOCATE ALL; PREPARE p (numeric) AS UPDATE v1 r1 SET a = r1.a - 1, s = 'z' WHERE $1 < r1.n RETURNING r1.*; EXECUTE p (7.75)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 2 | 2 | 10.10 | z | f | NULL
	2 | 0 | 0 | 10.10 | z | f | NULL
	6 | 5 | 2 | 10.10 | z | f | NULL
	UPDATE 3
UPDATE t0 r1 SET a = r1.a - 1, s = 'z' FROM t2 r4 WHERE r1.id = r4.b AND (r1.s IN ('é'::text, 'B'::text, 'abc'::text)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
WITH w AS (SELECT DISTINCT r2.d AS c0 FROM t2 r1 CROSS JOIN t2 r2 LEFT JOIN v2 r3 ON r1.s = r3.s) SELECT 'abc'::text AS c0, ( -2 % 5 * 6) AS c1 FROM w
	c0:text | c1:int4
	abc | -12
	abc | -12
	abc | -12
	SELECT 3
UPDATE t1 r1 SET n = r1.n + 0.25, f = (r1.f AND (NULL::boolean)) WHERE NOT r1.f RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	0 | 0 | 3 | 0.25 | 10 | f | 2024-02-29
	10 | 2 | 2 | 8.00 | b% | f | 2024-02-28
	13 | 4 | 2 | 3.25 | B | f | 2030-01-15
	2 | 7 | 1 | -0.25 | NULL | f | NULL
	4 | NULL | 2 | 1.25 | ab | f | 2024-02-29
	UPDATE 5
SELECT DISTINCT (date '2024-02-29') AS c0, date '2024-02-28' AS c1, count(*) OVER (ORDER BY r1.n DESC RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS c2 FROM t1 r1 WHERE r1.a IS NULL OR (concat(r1.s, r1.a, (true)) BETWEEN r1.s AND coalesce(r1.s, r1.s)) OR r1.s IS NULL ORDER BY 3, 2 NULLS FIRST, 1 LIMIT 3
	c0:date | c1:date | c2:int8
	2024-02-29 | 2024-02-28 | 1
	2024-02-29 | 2024-02-28 | 2
	2024-02-29 | 2024-02-28 | 3
	SELECT 3
SELECT count(*) AS c0, count(*) AS c1, count(*) AS c2 FROM t0 r1 WHERE r1.id IS NULL HAVING max(r1.s) = ANY (ARRAY[NULL::text, 'é'::text])
	c0:int8 | c1:int8 | c2:int8
	SELECT 0
DEALLOCATE ALL; PREPARE p (int, date, date, boolean, boolean, boolean, numeric, text) AS WITH RECURSIVE w AS ((SELECT r5.a::bigint AS c0 FROM t0 r5 LEFT JOIN LATERAL (SELECT r7.id AS c0 FROM t1 r7 LEFT JOIN LATERAL (SELECT ('a'::text) AS c0 FROM t0 r9 ORDER BY r9.id LIMIT 2) r8 ON true ORDER BY r7.id LIMIT 1) r6 ON true ORDER BY r5.id LIMIT 2) UNION SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT date_trunc('month', date '1999-12-31'::timestamp)::date AS c0 FROM w JOIN w x ON w.c0 < x.c0 ORDER BY 1 DESC; EXECUTE p (4, date '2024-02-28', date '2024-02-29', true, NULL::boolean, NULL::boolean, 7.75, ' a '::text)
	DEALLOCATE ALL
	PREPARE
	c0:date
	1999-12-01
	1999-12-01
	1999-12-01
	1999-12-01
	1999-12-01
	1999-12-01
	1999-12-01
	1999-12-01
	1999-12-01
	1999-12-01
	SELECT 10
SELECT ((r1.c0 IS NOT TRUE) IS NOT TRUE) AS c0, trim(lower(' a '::text)) AS c1 FROM (SELECT (true) AS c0 FROM t0 r2 JOIN t1 r3 ON r2.n = r3.n LEFT JOIN LATERAL (SELECT (7.75) AS c0 FROM t0 r5 WHERE r5.id = r3.b ORDER BY r5.id DESC LIMIT 1) r4 ON true ORDER BY 1 DESC LIMIT 1) r1 WHERE  -0.50 = 3.00
	c0:bool | c1:text
	SELECT 0
DEALLOCATE ALL; PREPARE p (numeric, numeric, boolean) AS UPDATE v1 r1 SET a = r1.b % 10 FROM v1 r5 WHERE r1.id = r5.id AND (r5.f) RETURNING r1.*; EXECUTE p ( -0.50, 0.00, true)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	9 | 0 | 0 | 2.50 | abc | t | NULL
	UPDATE 1
WITH w AS (SELECT (SELECT min(r5.d) FROM t1 r5 WHERE r5.a IS NULL) AS c0 FROM t1 r1 LEFT JOIN LATERAL (SELECT r3.d AS c0 FROM t2 r3 WHERE r3.id = r1.b ORDER BY r3.id DESC LIMIT 2) r2 ON true LEFT JOIN t2 r4 ON (r4.f AND r4.f)) SELECT (1.00) AS c0 FROM w
	c0:numeric
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	1.00
	SELECT 36
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(text, boolean, int, numeric) RETURNS TABLE (o0 int, o1 numeric) LANGUAGE sql AS $$SELECT max(r4.c0) OVER (PARTITION BY r2.f ORDER BY r2.a) AS c0, 0.00 AS c1 FROM t0 r1 LEFT JOIN t1 r2 ON (r1.id = ANY (SELECT r3.b AS c0 FROM t2 r3 WHERE r3.f ORDER BY r3.id DESC LIMIT 4)) AND (r1.d, r2.d) > (date '2024-03-01', date '2024-03-01') LEFT JOIN LATERAL (SELECT ($3) AS c0, ($4) AS c1 FROM t2 r5 ORDER BY r5.id LIMIT 1) r4 ON true ORDER BY 2, 1$$; SELECT * FROM q('abc'::text, false, 2, 1.00)
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4 | o1:numeric
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	2 | 0.00
	SELECT 20
INSERT INTO t2 AS r1 SELECT * FROM t1 r2 WHERE (r2.id IN (SELECT r3.a AS c0 FROM t0 r3 JOIN LATERAL (SELECT (7) AS c0, r5.id AS c1, r5.d AS c2 FROM t2 r5 JOIN LATERAL (SELECT r7.b AS c0, r7.a AS c1, r7.n AS c2 FROM t1 r7 WHERE 'abc'::text >= r7.s AND r7.n BETWEEN 7.75 AND 3.00 ORDER BY r7.id LIMIT 1 OFFSET 1) r6 ON true ORDER BY r5.id LIMIT 1 OFFSET 1) r4 ON true ORDER BY r3.id LIMIT 1)) ON CONFLICT (id) DO UPDATE SET n = r1.n + 0.25, f = r1.f WHERE (r1.a NOT IN ((5), r1.id)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	INSERT 0 0
UPDATE v1 r1 SET b = (r1.b + 1) % 4 WHERE (r1.n NOT IN (SELECT r2.n AS c0 FROM t1 r2 LEFT JOIN LATERAL (SELECT r4.n AS c0 FROM v2 r4 WHERE r2.f ORDER BY r4.id LIMIT 1) r3 ON true ORDER BY r2.id LIMIT 4)) AND r1.f OR (r1.id IN (SELECT r6.a AS c0 FROM v2 r6 LEFT JOIN LATERAL (SELECT r8.s AS c0 FROM t1 r8 WHERE r8.a = r6.id ORDER BY r8.id DESC LIMIT 1) r7 ON true ORDER BY r6.id LIMIT 4)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	9 | 0 | 1 | 2.50 | abc | t | NULL
	UPDATE 1
SELECT max((NULL::text)) AS c0 FROM v2 r1 JOIN t1 r2 ON r1.a = r2.b JOIN t2 r3 ON r1.id = r3.a AND (r2.n BETWEEN 3.00 AND  -0.50) WHERE r2.a = r2.b GROUP BY r2.d, r2.id
	c0:text
	SELECT 0
SELECT r1.c0 AS c0 FROM (SELECT r3.b AS c0 FROM t2 r2 LEFT JOIN t2 r3 ON (r2.id = ANY (SELECT r4.b AS c0 FROM v2 r4 WHERE r4.a = 2 ORDER BY r4.id DESC LIMIT 1)) OR r3.f WHERE r3.s = r2.s) r1 JOIN (SELECT min(r7.b) AS c0, max(r7.n) AS c1 FROM t0 r7 WHERE r7.a = r7.b) r6 ON true OR 'b%'::text <= 'B'::text WHERE 'b%'::text = 'b%'::text OR ((r1.c0 % 3) NOT IN ((SELECT max(r8.id) FROM t1 r8 WHERE (true)), greatest(r6.c0, r6.c0))) ORDER BY 1 DESC LIMIT 3
	c0:int2
	2
	1
	0
	SELECT 3
SELECT (r1.id)::bigint AS c0 FROM t2 r1
	c0:int8
	0
	2
	6
	7
	SELECT 4
DEALLOCATE ALL; PREPARE p (date) AS SELECT DISTINCT ((r1.n - r1.b))::text AS c0, ($1) AS c1 FROM t0 r1; EXECUTE p (date '1999-12-31')
	DEALLOCATE ALL
	PREPARE
	c0:text | c1:date
	1.50 | 1999-12-31
	10.10 | 1999-12-31
	2.50 | 1999-12-31
	5.75 | 1999-12-31
	6.75 | 1999-12-31
	8.10 | 1999-12-31
	NULL | 1999-12-31
	SELECT 7
WITH w AS (SELECT round(floor((10.10)), 2) AS c0, (- r2.c0) AS c1, r1.s AS c2 FROM t1 r1 JOIN LATERAL (SELECT r3.id AS c0 FROM t2 r3 JOIN LATERAL (SELECT (' a '::text) AS c0, r5.d AS c1, (NULL::int) AS c2 FROM t0 r5 WHERE r3.s IS NULL ORDER BY r5.id DESC LIMIT 2) r4 ON true ORDER BY r3.id LIMIT 1) r2 ON true WHERE r1.f OR r1.n = NULL::numeric) SELECT w.c1 AS c0, (w.c1 % 3) AS c1 FROM w
	c0:int4 | c1:int4
	SELECT 0
WITH w AS (SELECT r2.b AS c0, r2.n AS c1 FROM t2 r1 LEFT JOIN v1 r2 ON r1.s = r2.s AND (r1.d >= date '2024-02-29' AND (( -1) >= r1.n)) JOIN LATERAL (SELECT r4.id AS c0 FROM v0 r4 ORDER BY r4.id LIMIT 1 OFFSET 1) r3 ON true WHERE r2.f IN (false, false, true)) SELECT w.c1 AS c0, w.c0 AS c1 FROM w
	c0:numeric(524294) | c1:int2
	SELECT 0
INSERT INTO t0 SELECT coalesce(max(id), 0) + 1, 0, 1, 0.00, ' a '::text, false, (NULL::date) FROM t0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	13 | 0 | 1 | 0.00 | " a " | f | NULL
	INSERT 0 1
MERGE INTO t2 r1 USING t1 r6 ON r1.id = r6.id WHEN MATCHED AND (r6.b BETWEEN 7 AND 9 OR 'a'::text <> r6.s) THEN UPDATE SET a = r1.a + 1; TABLE t2
	MERGE 1
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	0 | 7 | 0 | 10.10 | z | t | 1999-12-31
	2 | NULL | 3 | 0.00 | "" | NULL | 2024-02-28
	6 | -1 | 2 | -0.50 | 10 | t | 2024-03-01
	7 | -1 | 1 | 7.75 | a | t | 1999-12-31
	SELECT 4
DROP TABLE IF EXISTS kept; CREATE TABLE kept (LIKE t2 INCLUDING ALL); INSERT INTO kept TABLE t2; ALTER TABLE kept ALTER s SET DEFAULT 'x', ALTER s DROP DEFAULT, ALTER n TYPE text, ADD UNIQUE (id, s); INSERT INTO kept (id, b) VALUES (-9, 0); TABLE kept
	DROP TABLE
	CREATE TABLE
	INSERT 0 4
	ALTER TABLE
	INSERT 0 1
	id:int4 | a:int8 | b:int2 | n:text | s:text | f:bool | d:date
	-9 | NULL | 0 | NULL | x | NULL | NULL
	0 | 7 | 0 | 10.10 | z | t | 1999-12-31
	2 | NULL | 3 | 0.00 | "" | NULL | 2024-02-28
	6 | -1 | 2 | -0.50 | 10 | t | 2024-03-01
	7 | -1 | 1 | 7.75 | a | t | 1999-12-31
	SELECT 5
SELECT (SELECT r7.d AS c0 FROM t1 r7 LEFT JOIN LATERAL (SELECT r9.n AS c0, r9.n AS c1, r9.f AS c2 FROM t0 r9 JOIN LATERAL (SELECT r11.n AS c0, r11.f AS c1, r11.n AS c2 FROM t0 r11 WHERE r9.n BETWEEN 1.00 AND 2.50 ORDER BY r11.id DESC LIMIT 1) r10 ON true ORDER BY r9.id LIMIT 1 OFFSET 1) r8 ON true ORDER BY r7.id LIMIT 1) AS c0, (true) AS c1, round((0.00) * (1.00), 2) AS c2 FROM v1 r1 CROSS JOIN t1 r2 CROSS JOIN (SELECT r4.c0 AS c0, date '2030-01-15' AS c1 FROM (SELECT count(r5.s) AS c0, round(avg((10.10)), 2) AS c1 FROM t2 r5 WHERE r5.n <> 2.50 GROUP BY r5.s, r5.f) r4 WHERE false AND ' a '::text = 'B'::text ORDER BY 2 NULLS FIRST, 1 DESC NULLS LAST LIMIT 1) r3 WHERE r2.f AND ((r2.b, r1.d) > (extract(month FROM r2.d)::int, greatest(r1.d, (date '2024-02-28'))))
	c0:date | c1:bool | c2:numeric
	SELECT 0
SELECT DISTINCT round(least(r1.n, r1.n) / 3, 2) AS c0, (r2.n + abs(r2.n)) AS c1, strpos(coalesce(r2.s, r2.s), lower(r1.s)) AS c2 FROM v2 r1 CROSS JOIN v1 r2
	c0:numeric | c1:numeric | c2:int4
	-0.17 | 0.00 | 0
	-0.17 | 15.50 | 0
	-0.17 | 20.20 | 0
	-0.17 | 5.00 | 0
	-0.17 | 5.00 | 1
	-0.17 | 5.00 | 2
	-0.17 | NULL | 1
	-0.42 | 0.00 | 0
	-0.42 | 15.50 | 0
	-0.42 | 20.20 | 0
	-0.42 | 5.00 | 0
	-0.42 | 5.00 | 1
	-0.42 | NULL | 0
	0.00 | 0.00 | 0
	0.00 | 15.50 | 0
	0.00 | 20.20 | 0
	0.00 | 5.00 | 0
	0.00 | 5.00 | 1
	0.00 | 5.00 | 2
	0.00 | NULL | 1
	1.00 | 0.00 | 0
	1.00 | 0.00 | 2
	1.00 | 15.50 | 0
	1.00 | 20.20 | 0
	1.00 | 5.00 | 0
	1.00 | 5.00 | 1
	1.00 | 5.00 | 2
	1.00 | NULL | 0
	1.00 | NULL | 1
	2.58 | 0.00 | 0
	2.58 | 15.50 | 0
	2.58 | 20.20 | 0
	2.58 | 5.00 | 0
	2.58 | NULL | 0
	3.37 | 0.00 | 0
	3.37 | 15.50 | 0
	3.37 | 20.20 | 0
	3.37 | 5.00 | 0
	3.37 | 5.00 | 1
	3.37 | 5.00 | 2
	3.37 | NULL | 1
	SELECT 41
DROP TABLE IF EXISTS kept; CREATE TABLE kept AS WITH w AS (SELECT ((2.50) IS DISTINCT FROM ( -1.25)) AS c0 FROM t2 r1 FULL JOIN t1 r2 ON r1.s = r2.s) SELECT (- 8) AS c0 FROM w; TABLE kept
	DROP TABLE
	SELECT 14
	c0:int4
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	-8
	SELECT 14
DEALLOCATE ALL; PREPARE p (int, date, date, int, int, int, int, boolean, text, int) AS UPDATE t0 r1 SET n = r1.n + 0.25, f = (r1.f OR r1.f) WHERE (r1.id IN (VALUES ( -2), ( -1))) RETURNING r1.*; EXECUTE p (1, date '1999-12-31', date '2024-03-01', 9, 4, 0, 8, true, NULL::text,  -1)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-1 | 2 | 2 | 10.35 | z | t | 2024-02-29
	UPDATE 1
SELECT min(r1.s) AS c0 FROM t0 r1 WHERE CASE (SELECT min(r2.a) FROM t1 r2 WHERE r1.f) WHEN r1.b THEN ((2.50) > ANY (SELECT r1.n FROM v1 r3 WHERE r3.n IN (0.00, 0.00,  -1.25))) WHEN extract(month FROM r1.d)::int THEN (r1.f OR r1.f) END AND r1.b = ANY (ARRAY[0, NULL::int]) GROUP BY r1.s, r1.a ORDER BY 1 LIMIT 3
	c0:text
	SELECT 0
SELECT DISTINCT r1.d AS c0 FROM t2 r1
	c0:date
	1999-12-31
	2024-02-28
	2024-03-01
	SELECT 3
(SELECT sum( -0.50) AS c0, ('abc'::text) AS c1, max(date '2030-01-15') AS c2 FROM (SELECT r3.id AS c0 FROM t1 r2 LEFT JOIN v1 r3 ON (r2.f AND r2.f) AND (r2.s IS DISTINCT FROM ('B'::text)) CROSS JOIN t0 r4 GROUP BY r3.n, r3.id HAVING bool_and(r3.f)) r1 WHERE (10.10 NOT IN (SELECT r5.n AS c0 FROM v0 r5 WHERE (true) ORDER BY r5.id DESC)) GROUP BY r1.c0 HAVING min((3)) = 9) INTERSECT ALL (SELECT abs(r6.n) AS c0, r6.s AS c1, (date '2024-02-29') AS c2 FROM v2 r6 CROSS JOIN t0 r7 JOIN LATERAL (SELECT r9.a AS c0 FROM t2 r9 WHERE r9.id = r7.id ORDER BY r9.id DESC LIMIT 1 OFFSET 1) r8 ON true WHERE r7.s <= 'é'::text ORDER BY 2, 1, 3 LIMIT 4 OFFSET 2) ORDER BY 3 DESC, 2, 1 NULLS FIRST LIMIT 3
	c0:numeric | c1:text | c2:date
	SELECT 0
DROP TABLE IF EXISTS t0 CASCADE
	DROP TABLE
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t0 VALUES (0, 3, 2, 2.50, 'abc'::text, true, date '1999-12-31'), (3, 7, 3, 1.00, 'a'::text, false, date '2024-03-01'), (15, 3, 0, 1.00, 'é'::text, true, date '2024-03-01'), (16, 5, 1, 10.10, '10'::text, false, date '2030-01-15'), (12,  -1, 0, NULL::numeric, NULL::text, false, date '2024-03-01'), (9, 0, 0, 7.75, ''::text, NULL::boolean, date '1999-12-31'), (4,  -2, 0,  -0.50, 'é'::text, true, date '2030-01-15'), (6, 6, 3, 3.00, 'B'::text, true, date '2024-03-01'), (7, 1, 3, NULL::numeric, 'ab'::text, true, date '2030-01-15'), (-2, 8, 1, 1.00, 'a'::text, false, date '2024-02-28'), (11, 1, 2, 0.00, 'é'::text, true, date '2030-01-15'), (1, 1, 1, 3.00, 'abc'::text, true, date '1999-12-31'), (8, 4, 3, 10.10, 'B'::text, true, date '1999-12-31'), (-3, NULL::int, 2, 7.75, 'abc'::text, true, date '1999-12-31')
	INSERT 0 14
CREATE INDEX ON t0 (lower(s))
	CREATE INDEX
CREATE INDEX ON t0 (a DESC)
	CREATE INDEX
DROP TABLE IF EXISTS t1 CASCADE
	DROP TABLE
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, UNIQUE (id))
	CREATE TABLE
INSERT INTO t1 VALUES (15, NULL::int, 3, 1.00, 'a'::text, true, date '2030-01-15'), (3, 9, 2, 7.75, '10'::text, true, date '2024-03-01'), (13, 4, 1,  -1.25, NULL::text, true, date '2024-02-29')
	INSERT 0 3
CREATE INDEX ON t1 (n DESC, id)
	CREATE INDEX
CREATE INDEX ON t1 (a NULLS FIRST)
	CREATE INDEX
DROP TABLE IF EXISTS t2 CASCADE
	DROP TABLE
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (b, id), UNIQUE (id))
	CREATE TABLE
INSERT INTO t2 VALUES (14,  -1, 2, 10.10, '10'::text, false, date '2024-02-28'), (8, 8, 0, 0.00, 'a'::text, false, date '1999-12-31'), (2, 1, 0, 7.75, NULL::text, true, date '2030-01-15'), (5, 6, 1, 7.75, 'B'::text, true, date '1999-12-31')
	INSERT 0 4
CREATE INDEX ON t2 (a DESC)
	CREATE INDEX
CREATE VIEW v0 AS SELECT r1.id, r1.a, r1.b, r1.n, r1.s, nullif((true), r1.f) AS f, (SELECT r7.d AS c0 FROM t2 r7 WHERE r7.id = r1.id ORDER BY r7.id LIMIT 1) AS d FROM t2 r1
	CREATE VIEW
CREATE VIEW v1 AS SELECT r8.id, r8.a, r8.b, r8.n, r8.s, (r8.a > ANY (SELECT ( -2) FROM t0 r10 WHERE r8.n IS NULL)) AS f, date_trunc('month', r8.d::timestamp)::date AS d FROM t1 r8 WHERE (r8.id NOT IN (SELECT r11.b AS c0 FROM t0 r11 WHERE r11.id =  -2 ORDER BY r11.id DESC LIMIT 4))
	CREATE VIEW
CREATE VIEW v2 AS SELECT r12.id, r12.a, r12.b, r12.n, r12.s, (EXISTS (SELECT 1 FROM t1 r14 WHERE r14.f)) AS f, (r12.d + (r12.id % 40)::int) AS d FROM t2 r12
	CREATE VIEW
CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t0 STABLE LANGUAGE plpgsql AS 'DECLARE r t0; BEGIN FOR r IN SELECT * FROM t0 WHERE b = k LOOP RETURN NEXT r; END LOOP; END'
	CREATE FUNCTION
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(numeric) RETURNS TABLE (o0 int, o1 numeric, o2 boolean) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1, o2 IN SELECT (2) AS c0, ($1) AS c1, r1.f AS c2 FROM t0 r1 JOIN t0 r2 ON r1.a = r2.b AND (r1.d <= date '1999-12-31') FULL JOIN t0 r3 ON r1.b = r3.id LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(NULL::numeric)
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4 | o1:numeric | o2:bool
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | NULL
	2 | NULL | t
	2 | NULL | t
	2 | NULL | t
	2 | NULL | t
	2 | NULL | t
	2 | NULL | t
	2 | NULL | t
	SELECT 23
DEALLOCATE ALL; PREPARE p (date, int, text) AS SELECT count(*) AS c0, r1.n AS c1, min(($3)) AS c2 FROM t0 r1 WHERE r1.f BETWEEN false AND true GROUP BY r1.n ORDER BY 3 DESC, 2 DESC NULLS LAST, 1 NULLS FIRST LIMIT 3; EXECUTE p (date '2024-02-29', NULL::int, 'B'::text)
	DEALLOCATE ALL
	PREPARE
	c0:int8 | c1:numeric(524294) | c2:text
	2 | 10.10 | B
	1 | 7.75 | B
	2 | 3.00 | B
	SELECT 3
DEALLOCATE ALL; PREPARE p (text, text, text, boolean, date, boolean, text, text, text, boolean, text, text, numeric) AS (SELECT sum((1.00)) AS c0, min(r1.s) AS c1, count(*) AS c2 FROM t2 r1 WHERE r1.s = ANY (ARRAY[$1, NULL::text]) AND r1.f OR r1.s > $2 OR 6 > r1.b OR 2.50 < r1.n GROUP BY r1.f HAVING min(r1.s) IN ($7, $8, $9) OR count(*) IS NULL AND sum((1.00)) IS NULL ORDER BY 2 DESC, 1 DESC NULLS LAST, 3 DESC NULLS LAST LIMIT 4 OFFSET 2) EXCEPT (SELECT sum(DISTINCT (2.50)) AS c0, min(($12)) AS c1, max(r2.id) AS c2 FROM v0 r2 WHERE r2.s <> $11 AND (r2.s IN (SELECT r3.s AS c0 FROM t1 r3 WHERE (r3.b, r3.a) < (3, NULL::int) ORDER BY r3.id LIMIT 4)) GROUP BY r2.b, r2.id HAVING sum(DISTINCT (2.50)) = ANY (ARRAY[$13, NULL::numeric])) ORDER BY 2, 1 DESC, 3 NULLS FIRST LIMIT 3; EXECUTE p ('ab'::text, NULL::text, 'é'::text, false, date '2030-01-15', NULL::boolean, 'B'::text, ''::text, 'abc'::text, true, 'abc'::text, '10'::text,  -0.50)
	DEALLOCATE ALL
	PREPARE
	c0:numeric | c1:text | c2:int8
	SELECT 0
SELECT DISTINCT r3.id AS c0 FROM t0 r1 RIGHT JOIN t1 r2 ON r1.id = r2.b LEFT JOIN v1 r3 ON r2.f = r3.f WHERE r1.s IN (NULL::text, 'abc'::text, 'a'::text)
	c0:int4
	NULL
	SELECT 1
SELECT (r1.n)::text AS c0, r1.n AS c1 FROM t1 r1
	c0:text | c1:numeric(524294)
	-1.25 | -1.25
	1.00 | 1.00
	7.75 | 7.75
	SELECT 3
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(date, date) RETURNS TABLE (o0 text, o1 numeric) LANGUAGE sql AS $$SELECT ('b%'::text) AS c0, round(avg(r1.n), 2) AS c1 FROM t1 r1 LEFT JOIN t2 r2 ON r1.a = r2.a LEFT JOIN t2 r3 ON r1.a = r3.id AND (r3.d BETWEEN $1 AND $2) GROUP BY r3.a HAVING min(r1.s) = min(r1.s)$$; SELECT * FROM q(date '2030-01-15', date '2024-02-28')
	DROP FUNCTION
	CREATE FUNCTION
	o0:text | o1:numeric
	b% | 2.50
	SELECT 1
SELECT DISTINCT r1.a AS c0, 1.00 AS c1, '10'::text AS c2 FROM t1 r1 CROSS JOIN t1 r2 WHERE (r1.b, r1.b) > (7, 7)
	c0:int8 | c1:numeric | c2:text
	SELECT 0
SELECT r2.c0 AS c0, upper(r1.s) AS c1 FROM t1 r1 LEFT JOIN LATERAL (SELECT r3.n AS c0, r3.id AS c1 FROM t2 r3 ORDER BY r3.id DESC LIMIT 1 OFFSET 1) r2 ON true WHERE (r1.a, r2.c1) >= ( -1, 8) OR r1.f OR r1.f = ANY (ARRAY[false, true])
	c0:numeric(524294) | c1:text
	0.00 | 10
	0.00 | A
	0.00 | NULL
	SELECT 3
DELETE FROM t0 r1 USING t2 r6 WHERE r1.id = r6.id AND (NOT r1.f) AND r1.id % 3 = 0 RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
UPDATE v2 r1 SET b = (r1.b + 1) % 4 WHERE (r1.d IN (SELECT r3.d AS c0 FROM v1 r3 WHERE r3.b = 6 ORDER BY r3.id LIMIT 1)) AND r1.f RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
WITH w AS (SELECT r4.id AS c0, (r1.f IS DISTINCT FROM r1.f) AS c1 FROM t1 r1 JOIN LATERAL (SELECT ( -2) AS c0, (NULL::text) AS c1 FROM t0 r3 WHERE (r1.s, r3.s) >= ('a'::text, 'abc'::text) ORDER BY r3.id DESC LIMIT 1) r2 ON true FULL JOIN t1 r4 ON r2.c1 = r4.s AND (r1.s = r4.s)) SELECT (date '2024-02-28' + (w.c0 % 40)::int) AS c0, w.c0 AS c1, w.c0 AS c2 FROM w
	c0:date | c1:int4 | c2:int4
	2024-03-02 | 3 | 3
	2024-03-12 | 13 | 13
	2024-03-14 | 15 | 15
	NULL | NULL | NULL
	SELECT 4
SELECT DISTINCT (SELECT min(r3.b) FROM v1 r3 WHERE r2.b = ANY (ARRAY[3, 0]) AND (r3.f = ANY (SELECT r4.f AS c0 FROM t2 r4 WHERE r4.n < 2.50 AND (true) ORDER BY r4.id LIMIT 1))) AS c0, ((date '2024-02-29') + interval '1 month')::date AS c1 FROM t1 r1 FULL JOIN t0 r2 ON r1.a = r2.a AND (r1.n = r2.n OR r2.f)
	c0:int2 | c1:date
	1 | 2024-03-29
	NULL | 2024-03-29
	SELECT 2
DEALLOCATE ALL; PREPARE p (text, text, date) AS INSERT INTO t1 SELECT coalesce(max(id), 0) + 1, 1, 1, 0.00, ''::text, false, date '2024-03-01' FROM t1 RETURNING *; EXECUTE p ('b%'::text, 'abc'::text, NULL::date)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	16 | 1 | 1 | 0.00 | "" | f | 2024-03-01
	INSERT 0 1
DEALLOCATE ALL; PREPARE p (boolean, int) AS SELECT min(r1.id) AS c0 FROM t0 r1 LEFT JOIN (SELECT round(r3.n * r3.n, 2) AS c0, r3.s AS c1 FROM t2 r3 WHERE r3.f) r2 ON r1.b = 4 AND ((r1.b = ANY (SELECT r4.id AS c0 FROM t1 r4 ORDER BY r4.id DESC))) WHERE r1.f AND r2.c0 IS NULL OR r1.f HAVING  -1 = min(r1.id) AND min(r1.id) < $2 ORDER BY 1; EXECUTE p (true, 5)
	DEALLOCATE ALL
	PREPARE
	c0:int4
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q() RETURNS TABLE (o0 int, o1 numeric, o2 int) LANGUAGE sql AS $$SELECT sum(r1.id::int) AS c0, max(r1.n) AS c1, r1.b AS c2 FROM t2 r1 GROUP BY r1.id, r1.b$$; SELECT * FROM q()
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4 | o1:numeric | o2:int4
	14 | 10.10 | 2
	2 | 7.75 | 0
	5 | 7.75 | 1
	8 | 0.00 | 0
	SELECT 4
WITH w AS ((SELECT DISTINCT r1.a AS c0, r1.s AS c1, r1.s AS c2 FROM t0 r1 WHERE r1.f ORDER BY 2 DESC NULLS LAST, 1 NULLS FIRST, 3 LIMIT 4 OFFSET 2) UNION ALL (SELECT max((3)) OVER (PARTITION BY r3.f ORDER BY r2.d DESC GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS c0, ('b%'::text) AS c1, ('a'::text) AS c2 FROM t2 r2 JOIN v2 r3 ON r2.b = r3.id AND (r3.f OR r3.s IS NULL AND r3.f IN (true, false, false)))) SELECT ('ab'::text) AS c0, w.c0 AS c1, ('B'::text) AS c2 FROM w
	c0:text | c1:int8 | c2:text
	ab | 1 | B
	ab | 3 | B
	ab | 3 | B
	ab | 3 | B
	ab | NULL | B
	SELECT 5
DEALLOCATE ALL; PREPARE p (int, boolean, int) AS DELETE FROM t2 r1 USING t0 r2 WHERE r1.id = r2.a AND ($2 < r1.f OR r1.id > $3) AND r1.id % 3 = 0 RETURNING r1.*; EXECUTE p ( -2, NULL::boolean, 6)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
SELECT sum(DISTINCT (0.00)) AS c0 FROM (SELECT DISTINCT r2.s AS c0, r2.f AS c1 FROM v0 r2 ORDER BY 1 NULLS FIRST, 2 LIMIT 1) r1 GROUP BY r1.c0 HAVING count(*) FILTER (WHERE r1.c1) >= 3 ORDER BY 1 DESC NULLS LAST LIMIT 4 OFFSET 2
	c0:numeric
	SELECT 0
WITH w AS (SELECT r2.d AS c0, concat(('abc'::text), r2.id, r2.f) AS c1 FROM v2 r1 JOIN t1 r2 ON r1.f = r2.f) SELECT 10.10 AS c0, w.c1 AS c1, trim(w.c1) AS c2 FROM w WHERE EXISTS (SELECT FROM w y WHERE y.c0 > w.c0)
	c0:numeric | c1:text | c2:text
	10.10 | abc13t | abc13t
	10.10 | abc13t | abc13t
	10.10 | abc13t | abc13t
	10.10 | abc13t | abc13t
	10.10 | abc3t | abc3t
	10.10 | abc3t | abc3t
	10.10 | abc3t | abc3t
	10.10 | abc3t | abc3t
	SELECT 8
UPDATE t2 r1 SET a = CASE WHEN r1.f THEN 1 ELSE 2 END WHERE (r1.a = ANY (VALUES (6), (3))) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	5 | 1 | 1 | 7.75 | B | t | 1999-12-31
	UPDATE 1
WITH w AS (SELECT min(r2.b) AS c0, min(r2.b) AS c1 FROM t1 r1 FULL JOIN t1 r2 ON r1.b = r2.a WHERE r1.d IS NULL AND NOT r1.f HAVING sum(DISTINCT r1.n) IN (10.10, 3.00, 10.10) OR max(r2.s) BETWEEN ' a '::text AND 'abc'::text) SELECT (SELECT ('a'::text) AS c0 FROM t2 r4 ORDER BY r4.id DESC LIMIT 1) AS c0 FROM w
	c0:text
	SELECT 0
SELECT (8)::text AS c0,  -1 AS c1, (2.50 + 10.10) AS c2 FROM ((SELECT max(r2.d) AS c0 FROM t1 r2 WHERE r2.f GROUP BY r2.a ORDER BY 1 DESC LIMIT 3) EXCEPT (SELECT min((NULL::date)) AS c0 FROM t2 r3 LEFT JOIN t2 r4 ON r4.s = r3.s CROSS JOIN t0 r5 WHERE (true) OR r4.f OR 3 = r3.a GROUP BY r3.d HAVING bool_or((false)) ORDER BY 1 NULLS FIRST LIMIT 4 OFFSET 2)) r1 JOIN LATERAL (SELECT r7.d AS c0 FROM v2 r7 WHERE r7.id = 1 ORDER BY r7.id DESC LIMIT 2) r6 ON true
	c0:text | c1:int4 | c2:numeric
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(int, text, int, date) RETURNS TABLE (o0 int) LANGUAGE plpgsql AS $$BEGIN FOR o0 IN SELECT (NULL::int) AS c0 FROM (SELECT r3.a AS c0, r3.b AS c1 FROM t2 r2 JOIN t0 r3 ON r2.f = r3.f WHERE r3.d IS NULL AND r2.f) r1 JOIN t2 r4 ON r4.s < $2 LEFT JOIN t0 r5 ON r4.f = r5.f AND ((r1.c0 IN (SELECT ($3) AS c0 FROM t0 r6 WHERE NOT r6.f ORDER BY r6.id LIMIT 4)) OR r4.s IN (NULL::text, '10'::text, 'a'::text) AND NOT r5.f) GROUP BY r4.s HAVING NOT bool_or(r5.f) OR bool_or(r5.f) ORDER BY 1 LIMIT 3 LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q( -2, 'abc'::text, 5, NULL::date)
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4
	SELECT 0
SELECT (NULL::text) AS c0, max(r2.s) AS c1, max(r2.s) AS c2 FROM t0 r1 CROSS JOIN t2 r2 CROSS JOIN t2 r3 WHERE r2.f IN (false, false, true) GROUP BY r3.f, r1.id
	c0:text | c1:text | c2:text
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	NULL | a | a
	SELECT 28
SELECT substr(r6.s, 2) AS c0 FROM v0 r1 JOIN LATERAL (SELECT r3.id AS c0, r3.a AS c1, r3.d AS c2 FROM v2 r3 JOIN LATERAL (SELECT r5.s AS c0, ('b%'::text) AS c1 FROM v0 r5 WHERE r5.a = r3.b ORDER BY r5.id DESC LIMIT 1) r4 ON true ORDER BY r3.id LIMIT 1) r2 ON true RIGHT JOIN v1 r6 ON r1.s = r6.s ORDER BY 1 NULLS FIRST
	c0:text
	NULL
	""
	""
	0
	SELECT 4
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q() RETURNS TABLE (o0 text, o1 boolean) LANGUAGE sql AS $$SELECT DISTINCT (SELECT min(r2.s) FROM t0 r2 WHERE r1.f) AS c0, r1.f AS c1 FROM t2 r1 WHERE least(CASE WHEN r1.f THEN r1.f ELSE r1.f END, (r1.d IS NOT NULL))$$; SELECT * FROM q()
	DROP FUNCTION
	CREATE FUNCTION
	o0:text | o1:bool
	"" | t
	SELECT 1
SELECT (true) AS c0 FROM t1 r1 RIGHT JOIN t2 r2 ON r1.s = r2.s LEFT JOIN LATERAL (SELECT (date '2024-02-28') AS c0, r4.n AS c1 FROM t1 r4 WHERE r4.f AND (false) ORDER BY r4.id DESC LIMIT 2) r3 ON true
	c0:bool
	t
	t
	t
	t
	SELECT 4
SELECT max(r10.s) AS c0 FROM (SELECT 'ab'::text AS c0, r2.a AS c1 FROM t2 r2 RIGHT JOIN (SELECT max((3.00)) AS c0, bool_and(r4.f) AS c1, max((3.00)) AS c2 FROM t0 r4 LEFT JOIN LATERAL (SELECT r6.d AS c0 FROM t0 r6 WHERE r6.b = r4.b ORDER BY r6.id LIMIT 1 OFFSET 1) r5 ON true LEFT JOIN LATERAL (SELECT (date '2024-02-28') AS c0, r8.s AS c1 FROM t0 r8 ORDER BY r8.id LIMIT 2) r7 ON true WHERE r4.s = r7.c1 GROUP BY r4.id) r3 ON r2.a = 2 WHERE ((true) IS NOT TRUE)) r1 JOIN rows_of(3) r9 ON r1.c1 = r9.b RIGHT JOIN t1 r10 ON r9.f = r10.f AND ((r9.id NOT IN (SELECT r11.a AS c0 FROM t0 r11 ORDER BY r11.id LIMIT 1))) WHERE ''::text = r10.s GROUP BY r9.id ORDER BY 1
	c0:text
	""
	SELECT 1
SELECT sum(r1.n) AS c0 FROM t2 r1 LEFT JOIN t2 r2 ON r1.n = r2.n HAVING bool_or(r2.f)
	c0:numeric
	41.10
	SELECT 1
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(boolean, int, int) RETURNS TABLE (o0 date, o1 numeric) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1 IN WITH w AS (SELECT max(3) AS c0, ($3) AS c1 FROM (SELECT false AS c0, ($1) AS c1,  -1.25 AS c2 FROM v0 r2) r1 WHERE 5 IN ($2, 5,  -2) GROUP BY r1.c1, r1.c0) SELECT date '1999-12-31' AS c0, 1.00 AS c1 FROM w LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q(true, 4, 0)
	DROP FUNCTION
	CREATE FUNCTION
	o0:date | o1:numeric
	1999-12-31 | 1.00
	SELECT 1
SELECT (NULL::text) AS c0, r1.n AS c1, r1.n AS c2 FROM t0 r1 ORDER BY 2, 1, 3 NULLS FIRST LIMIT 4 OFFSET 2
	c0:text | c1:numeric(524294) | c2:numeric(524294)
	NULL | 1.00 | 1.00
	NULL | 1.00 | 1.00
	NULL | 1.00 | 1.00
	NULL | 2.50 | 2.50
	SELECT 4
DEALLOCATE ALL; PREPARE p (text, text, int) AS DELETE FROM t0 r1 WHERE r1.s <= $1 OR r1.s = ANY (ARRAY[$2, NULL::text]) OR r1.f AND r1.d = date '1999-12-31' AND r1.id % 3 = 0 RETURNING r1.*; EXECUTE p ('é'::text, '10'::text, 6)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-2 | 8 | 1 | 1.00 | a | f | 2024-02-28
	-3 | NULL | 2 | 7.75 | abc | t | 1999-12-31
	0 | 3 | 2 | 2.50 | abc | t | 1999-12-31
	1 | 1 | 1 | 3.00 | abc | t | 1999-12-31
	11 | 1 | 2 | 0.00 | é | t | 2030-01-15
	15 | 3 | 0 | 1.00 | é | t | 2024-03-01
	16 | 5 | 1 | 10.10 | 10 | f | 2030-01-15
	3 | 7 | 3 | 1.00 | a | f | 2024-03-01
	4 | -2 | 0 | -0.50 | é | t | 2030-01-15
	6 | 6 | 3 | 3.00 | B | t | 2024-03-01
	7 | 1 | 3 | NULL | ab | t | 2030-01-15
	8 | 4 | 3 | 10.10 | B | t | 1999-12-31
	9 | 0 | 0 | 7.75 | "" | NULL | 1999-12-31
	DELETE 13
WITH w AS (UPDATE t0 r1 SET a = r1.a - 1, s = 'z' WHERE (r1.id IN (SELECT (9) AS c0 FROM v2 r2 WHERE r2.a = 0 ORDER BY r2.id DESC LIMIT 1)) AND (r1.id = ANY (SELECT r3.a AS c0 FROM t0 r3 WHERE (r3.n, r3.n) <> (3.00,  -0.50) OR r3.id BETWEEN NULL::int AND 8 ORDER BY r3.id LIMIT 1)) RETURNING r1.*) SELECT * FROM w JOIN t0 x USING (id) ORDER BY id LIMIT 2
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	SELECT 0
UPDATE t2 r1 SET a = CASE WHEN r1.f THEN 1 ELSE 2 END WHERE (r1.id NOT IN (VALUES (3), (4))) AND r1.n = ANY (ARRAY[NULL::numeric, 2.50]) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DROP TABLE IF EXISTS kept; CREATE TABLE kept AS SELECT (r2.d - r1.d) AS c0, r1.d AS c1 FROM t0 r1 JOIN t1 r2 ON (r1.id NOT IN (SELECT r3.b AS c0 FROM v0 r3 LEFT JOIN LATERAL (SELECT r5.f AS c0 FROM t1 r5 ORDER BY r5.id LIMIT 1 OFFSET 1) r4 ON true ORDER BY r3.id)) WHERE r2.id IN (7,  -2, 1); TABLE kept
	DROP TABLE
	SELECT 0
	c0:int4 | c1:date
	SELECT 0
DROP TABLE IF EXISTS kept; CREATE TABLE kept AS WITH w AS (SELECT r1.a AS c0 FROM t0 r1) SELECT abs(7.75) AS c0 FROM w; TABLE kept
	DROP TABLE
	SELECT 1
	c0:numeric
	7.75
	SELECT 1
INSERT INTO t0 SELECT coalesce(max(id), 0) + 1, 8, 1, 7.75, ' a '::text, true, (NULL::date) FROM t0 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	13 | 8 | 1 | 7.75 | " a " | t | NULL
	INSERT 0 1
UPDATE t0 r1 SET a = r1.a + 1 WHERE (r1.s = ANY (SELECT r2.s AS c0 FROM t1 r2 WHERE r2.id = 6 ORDER BY r2.id LIMIT 4)) AND least((true), r1.f) OR (r1.s LIKE 'a%') OR (r1.id = ANY (SELECT (0) AS c0 FROM t0 r3 WHERE r3.f OR r3.b >= NULL::int OR r3.f ORDER BY r3.id DESC LIMIT 4)) OR r1.n BETWEEN 3.00 AND 1.00 AND r1.f RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(boolean, text, int, text, text, numeric) RETURNS TABLE (o0 date, o1 text, o2 int) LANGUAGE sql AS $$SELECT date_trunc('month', r1.d::timestamp)::date AS c0, r2.c1 AS c1, r2.c0 AS c2 FROM t0 r1 LEFT JOIN LATERAL (SELECT ($3) AS c0, r3.s AS c1, r3.id AS c2 FROM v0 r3 WHERE ($1) AND r3.s <= $2 ORDER BY r3.id LIMIT 2) r2 ON true JOIN LATERAL (SELECT ($6) AS c0, r5.s AS c1 FROM t0 r5 WHERE r5.b = r1.b ORDER BY r5.id DESC LIMIT 1) r4 ON true$$; SELECT * FROM q(true, ' a '::text, NULL::int, 'a'::text, 'B'::text, 3.00)
	DROP FUNCTION
	CREATE FUNCTION
	o0:date | o1:text | o2:int4
	2024-03-01 | NULL | NULL
	NULL | NULL | NULL
	SELECT 2
DEALLOCATE ALL; PREPARE p (numeric, int) AS WITH w AS ((SELECT ($1) AS c0, r2.s AS c1 FROM t1 r1 JOIN t0 r2 ON r1.a = r2.a WHERE r1.f ORDER BY 2 DESC, 1) EXCEPT (SELECT r3.n AS c0, r3.s AS c1 FROM t2 r3 WHERE r3.b <> NULL::int ORDER BY 1, 2 LIMIT 3)) SELECT ($2) AS c0, w.c0 AS c1 FROM w; EXECUTE p (1.00, NULL::int)
	DEALLOCATE ALL
	PREPARE
	c0:int4 | c1:numeric
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(text, date) RETURNS TABLE (o0 int, o1 numeric) LANGUAGE sql AS $$SELECT (9) AS c0, max(r1.n) AS c1 FROM t1 r1 WHERE r1.s = ANY (ARRAY[' a '::text, '10'::text]) AND r1.s IN ($1, ''::text, 'B'::text) OR r1.f GROUP BY r1.f, r1.s ORDER BY 2 DESC, 1 DESC NULLS LAST$$; SELECT * FROM q(NULL::text, date '2024-02-29')
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4 | o1:numeric
	9 | 7.75
	9 | 1.00
	9 | -1.25
	SELECT 3
(SELECT DISTINCT (r1.s || r1.s) AS c0 FROM t2 r1 WHERE (r1.id IN (VALUES (2), (5)))) UNION ((SELECT max(r4.s) AS c0 FROM t2 r3 JOIN t1 r4 ON r3.s = r4.s AND (NOT r3.f) WHERE r3.id IN (2, 5, 8) AND r3.n > 10.10 AND r3.s IN ('b%'::text, '10'::text, 'é'::text) GROUP BY r3.d HAVING r3.d = r3.d OR bool_or(r3.f) ORDER BY 1 DESC NULLS LAST LIMIT 3) INTERSECT ALL (SELECT r6.s AS c0 FROM t0 r5 JOIN t2 r6 ON r5.s = r6.s) ORDER BY 1 NULLS FIRST LIMIT 1)
	c0:text
	BB
	NULL
	SELECT 2
DROP TABLE IF EXISTS kept; CREATE TABLE kept (LIKE t1 INCLUDING ALL); INSERT INTO kept TABLE t1; ALTER TABLE kept ADD UNIQUE (id, s), ALTER a TYPE int USING b + 1, ADD CONSTRAINT c CHECK (a < 99); INSERT INTO kept (id, b) VALUES (-9, 0); TABLE kept
	DROP TABLE
	CREATE TABLE
	INSERT 0 4
	ALTER TABLE
	INSERT 0 1
	id:int4 | a:int4 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	-9 | NULL | 0 | NULL | NULL | NULL | NULL
	13 | 2 | 1 | -1.25 | NULL | t | 2024-02-29
	15 | 4 | 3 | 1.00 | a | t | 2030-01-15
	16 | 2 | 1 | 0.00 | "" | f | 2024-03-01
	3 | 3 | 2 | 7.75 | 10 | t | 2024-03-01
	SELECT 5
UPDATE t0 r1 SET a = r1.a + 1 WHERE (r1.s, r1.s) <= ('abc'::text, '10'::text) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	13 | 9 | 1 | 7.75 | " a " | t | NULL
	UPDATE 1
WITH w AS (SELECT (NULL::int) AS c0, r1.c0 AS c1, (r8.d + interval '1 month')::date AS c2 FROM (SELECT DISTINCT r3.c2 AS c0, ( -2) AS c1 FROM t2 r2 JOIN LATERAL (SELECT r4.b AS c0, (7) AS c1, r4.id AS c2 FROM t0 r4 JOIN LATERAL (SELECT (6) AS c0 FROM t2 r6 ORDER BY r6.id DESC LIMIT 1 OFFSET 1) r5 ON true ORDER BY r4.id LIMIT 1 OFFSET 1) r3 ON true RIGHT JOIN t0 r7 ON r3.c1 = r7.id ORDER BY 2, 1 LIMIT 4 OFFSET 2) r1 JOIN t2 r8 ON r1.c1 = r8.a WHERE (r8.s NOT IN (SELECT ('b%'::text) AS c0 FROM v2 r9 WHERE r9.id = 3 ORDER BY r9.id LIMIT 1))) SELECT (w.c0 - w.c1) AS c0, (SELECT min(r10.n) FROM t2 r10 WHERE r10.n BETWEEN 1.00 AND 0.00) AS c1 FROM w
	c0:int4 | c1:numeric
	SELECT 0
UPDATE v1 r1 SET (a, s) = (SELECT r5.id AS c0, r5.s AS c1 FROM t0 r5 WHERE r1.f OR r1.f ORDER BY r5.id DESC LIMIT 1) WHERE (r1.s NOT IN (SELECT r2.s AS c0 FROM v2 r2 WHERE r2.a =  -2 ORDER BY r2.id DESC LIMIT 1)) AND ((NULL::numeric) <= ( -1.25)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(int, text, text, text, numeric, numeric) RETURNS TABLE (o0 numeric) LANGUAGE sql AS $$(SELECT r1.n AS c0 FROM v1 r1 JOIN rows_of($1) r2 ON r1.f RIGHT JOIN t0 r3 ON r2.n = r3.n WHERE r3.s IN ('B'::text, $3, $4)) UNION ALL (SELECT r4.c1 AS c0 FROM (SELECT sum(DISTINCT ($5)) AS c0, ($6) AS c1 FROM t2 r5 WHERE r5.f ORDER BY 1, 2 LIMIT 1) r4 WHERE 6 IS NULL)$$; SELECT * FROM q(3, 'é'::text, ' a '::text, '10'::text,  -0.50, 2.50)
	DROP FUNCTION
	CREATE FUNCTION
	o0:numeric
	NULL
	SELECT 1
(SELECT nullif(r1.c1, r1.c1) AS c0, ('a'::text) AS c1 FROM (SELECT bool_or(r3.f) AS c0, sum(DISTINCT r3.n) AS c1, r3.a AS c2 FROM v2 r2 CROSS JOIN t2 r3 WHERE (false) GROUP BY r3.a ORDER BY 1, 3 DESC NULLS LAST, 2 DESC NULLS LAST LIMIT 1) r1 ORDER BY 1 DESC NULLS LAST, 2) UNION ALL (SELECT  -0.50 AS c0, r4.c1 AS c1 FROM (SELECT DISTINCT (NULL::date) AS c0, ('abc'::text) AS c1 FROM t2 r5 JOIN LATERAL (SELECT r7.d AS c0, r7.d AS c1 FROM t2 r7 JOIN LATERAL (SELECT r9.s AS c0, (1) AS c1, r9.b AS c2 FROM v2 r9 WHERE r9.a = r7.b ORDER BY r9.id DESC LIMIT 1) r8 ON true ORDER BY r7.id LIMIT 1) r6 ON true WHERE r5.s IN ('a'::text, ' a '::text, 'abc'::text)) r4 WHERE (3.00 IN ((3.00), (7.75))) OR  -1.25 BETWEEN 0.00 AND 2.50)
	c0:numeric | c1:text
	-0.50 | abc
	SELECT 1
SELECT r2.id AS c0, r1.n AS c1, CASE WHEN r2.f THEN (- r2.a) ELSE extract(month FROM (date '2024-03-01'))::int END AS c2 FROM t1 r1 CROSS JOIN t2 r2 WHERE r1.f ORDER BY 3 DESC NULLS LAST, 2, 1 NULLS FIRST LIMIT 3
	c0:int4 | c1:numeric(524294) | c2:int8
	8 | -1.25 | 3
	14 | -1.25 | 3
	8 | 1.00 | 3
	SELECT 3
MERGE INTO t2 r1 USING t2 r3 ON r1.id = r3.id WHEN MATCHED AND (coalesce(r3.f, (true))) THEN UPDATE SET a = CASE WHEN r1.f THEN 1 ELSE 2 END; TABLE t2
	MERGE 2
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	14 | -1 | 2 | 10.10 | 10 | f | 2024-02-28
	2 | 1 | 0 | 7.75 | NULL | t | 2030-01-15
	5 | 1 | 1 | 7.75 | B | t | 1999-12-31
	8 | 8 | 0 | 0.00 | a | f | 1999-12-31
	SELECT 4
SELECT r1.f AS c0, coalesce(r1.n, r1.n) AS c1 FROM t0 r1 WHERE r1.d = ANY (ARRAY[date '2030-01-15', date '1999-12-31'])
	c0:bool | c1:numeric(524294)
	SELECT 0
INSERT INTO t1 SELECT coalesce(max(id), 0) + 1, 8, 1, 2.50, 'B'::text, (true), date '2024-02-29' FROM t1 RETURNING *
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	17 | 8 | 1 | 2.50 | B | t | 2024-02-29
	INSERT 0 1
SELECT length(('abc'::text)) AS c0, (SELECT max(r16.d) FROM t1 r16 WHERE r5.f AND r16.f) AS c1, (r4.s ILIKE '_b%') AS c2 FROM (SELECT max(r2.s) AS c0 FROM t2 r2 WHERE (r2.id = ANY (VALUES (5), (4))) AND r2.n = ANY (ARRAY[NULL::numeric, 2.50]) GROUP BY r2.d HAVING (true)) r1 RIGHT JOIN t0 r4 ON r1.c0 = r4.s AND (r4.f) JOIN t1 r5 ON r4.f = r5.f AND ((r1.c0 = ANY (SELECT r6.s AS c0 FROM t0 r6 WHERE r6.b = 7 ORDER BY r6.id LIMIT 4)) OR (r5.id, r4.id) > (2,  -2)) WHERE r5.f IS NULL OR (r4.a IN (VALUES (9), (6))) AND r5.n BETWEEN 2.50 AND 2.50 AND r5.b > 2
	c0:int4 | c1:date | c2:bool
	SELECT 0
DEALLOCATE ALL; PREPARE p (date, text, int, int, boolean, numeric) AS INSERT INTO t1 AS r1 SELECT * FROM t0 r4 WHERE (r4.id IN (SELECT r5.a AS c0 FROM t1 r5 WHERE r5.f OR r5.id BETWEEN $3 AND $4 AND r5.f AND r5.f <= $5 ORDER BY r5.id LIMIT 1)) AND r4.n < 1.00 AND r4.n <> $6 AND NOT r4.f ON CONFLICT (id) DO UPDATE SET b = (r1.b + 1) % 4 WHERE (r1.d NOT IN (SELECT ($1) AS c0 FROM t1 r2 WHERE r2.f ORDER BY r2.id LIMIT 1)) AND (r1.a, r1.b) <> (NULL::int, 9) AND r1.s = ANY (ARRAY['a'::text, 'ab'::text]) RETURNING r1.*; EXECUTE p (date '2024-02-29', 'B'::text, NULL::int, 7, false,  -1.25)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	INSERT 0 0
UPDATE t0 r1 SET (a, s) = (SELECT r10.id AS c0, r10.s AS c1 FROM t1 r10 WHERE r1.n = 2.50 OR (r1.id, r10.id) >= (NULL::int, 8) ORDER BY r10.id DESC LIMIT 1) WHERE (r1.id NOT IN (SELECT ( -2) AS c0 FROM t2 r3 WHERE r3.id = 5 ORDER BY r3.id)) AND r1.n = ANY (ARRAY[3.00, 0.00]) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(text, numeric, numeric) RETURNS TABLE (o0 text) LANGUAGE sql AS $$SELECT '10'::text AS c0 FROM (SELECT r3.b AS c0 FROM t2 r2 JOIN t1 r3 ON r2.a = r3.a AND ((r2.id IN (SELECT r4.b AS c0 FROM t1 r4 JOIN LATERAL (SELECT r6.n AS c0 FROM t1 r6 WHERE r4.d = r4.d ORDER BY r6.id DESC LIMIT 1) r5 ON true ORDER BY r4.id)) OR r3.f) JOIN t2 r7 ON r2.f OR r7.n IS NULL WHERE (SELECT r9.f AS c0 FROM v2 r9 JOIN LATERAL (SELECT r11.n AS c0, r11.s AS c1, r11.n AS c2 FROM t1 r11 WHERE r11.id = r9.id ORDER BY r11.id LIMIT 1) r10 ON true ORDER BY r9.id LIMIT 1) ORDER BY 1 NULLS FIRST LIMIT 4 OFFSET 2) r1 ORDER BY 1 NULLS FIRST LIMIT 1$$; SELECT * FROM q('ab'::text, 7.75,  -1.25)
	DROP FUNCTION
	CREATE FUNCTION
	o0:text
	SELECT 0
INSERT INTO t0 AS r1 SELECT * FROM t2 r3 WHERE (r3.n, r3.n) <= (1.00, 10.10) ON CONFLICT (id) DO UPDATE SET d = r1.d, a = NULL WHERE (r1.n = ANY (VALUES (0.00), (3.00))) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	8 | 8 | 0 | 0.00 | a | f | 1999-12-31
	INSERT 0 1
(SELECT max((7.75)) AS c0 FROM (SELECT ('abc'::text) AS c0 FROM t2 r2 JOIN t0 r3 ON r2.d = r3.d WHERE r3.f GROUP BY r2.id) r1 JOIN v0 r4 ON 1.00 = r4.n AND ((r4.n = ANY (SELECT r5.n AS c0 FROM t1 r5 WHERE r5.f OR r5.f ORDER BY r5.id DESC LIMIT 1)) OR r4.b IN (1,  -2, 9) OR (r4.f, r4.f) < (false, true) OR (r4.b IN (SELECT (6) AS c0 FROM t0 r6 WHERE r6.b = 3 ORDER BY r6.id DESC))) GROUP BY r4.b) UNION (SELECT r7.n AS c0 FROM t2 r7 WHERE (r7.id = ANY (SELECT r8.id AS c0 FROM t1 r8 LEFT JOIN LATERAL (SELECT r10.d AS c0, r10.b AS c1, r10.d AS c2 FROM v0 r10 WHERE r8.f ORDER BY r10.id DESC LIMIT 1) r9 ON true ORDER BY r8.id LIMIT 1)) AND (r7.f NOT IN (r7.f, r7.f)) GROUP BY r7.n, r7.b HAVING max(('b%'::text)) BETWEEN 'B'::text AND 'abc'::text ORDER BY 1 LIMIT 1) ORDER BY 1
	c0:numeric
	SELECT 0
DEALLOCATE ALL; PREPARE p (numeric, text, int) AS UPDATE t1 r1 SET b = (r1.b + 1) % 4 WHERE (r1.id IN (SELECT r2.a AS c0 FROM v2 r2 ORDER BY r2.id)) RETURNING r1.*; EXECUTE p (2.50, 'é'::text, 5)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
DEALLOCATE ALL; PREPARE p (int, date, date, text, int, int, int, int, boolean) AS INSERT INTO t1 SELECT coalesce(max(id), 0) + 1,  -2, 1, 10.10, 'abc'::text, false, date '2024-02-29' FROM t1 RETURNING *; EXECUTE p (5, date '2030-01-15', NULL::date, NULL::text, 0,  -2, 6, 9, true)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	18 | -2 | 1 | 10.10 | abc | f | 2024-02-29
	INSERT 0 1
WITH w AS (SELECT r1.a AS c0, r2.s AS c1, length(('a'::text)) AS c2 FROM t1 r1 LEFT JOIN v0 r2 ON (r1.id NOT IN (SELECT r3.b AS c0 FROM t1 r3 ORDER BY r3.id LIMIT 1)) WHERE r1.id IS NULL) SELECT abs(7.75) AS c0 FROM w
	c0:numeric
	SELECT 0
WITH RECURSIVE w AS ((SELECT r2.b::bigint AS c0 FROM t2 r2 ORDER BY r2.id DESC LIMIT 2) UNION ALL SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT coalesce(x.c0, x.c0) AS c0, (date '2024-02-29' + (x.c0 % 40)::int) AS c1 FROM w LEFT JOIN w x ON w.c0 < x.c0 WHERE false OR (x.c0 IN (VALUES (NULL::int), (6)))
	c0:int8 | c1:date
	6 | 2024-03-06
	6 | 2024-03-06
	6 | 2024-03-06
	6 | 2024-03-06
	SELECT 4
SELECT DISTINCT (false) AS c0, (- CASE WHEN r1.f THEN r1.id ELSE r1.id END) AS c1, r1.id AS c2 FROM v2 r1
	c0:bool | c1:int4 | c2:int4
	f | -14 | 14
	f | -2 | 2
	f | -5 | 5
	f | -8 | 8
	SELECT 4
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(text, int, numeric, date, text, text, int, boolean, boolean, boolean, numeric, boolean, boolean, int, int, boolean, boolean) RETURNS TABLE (o0 text, o1 int, o2 int) LANGUAGE plpgsql AS $$BEGIN FOR o0, o1, o2 IN WITH RECURSIVE w AS ((SELECT r5.a::bigint AS c0 FROM v0 r5 JOIN LATERAL (SELECT r7.a AS c0, r7.f AS c1, r7.f AS c2 FROM t0 r7 WHERE r7.a = r5.id ORDER BY r7.id DESC LIMIT 1 OFFSET 1) r6 ON true ORDER BY r5.id LIMIT 2) UNION SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT '10'::text AS c0, (w.c0)::bigint AS c1, least(w.c0, ( -1)) AS c2 FROM w WHERE false OR (2.50, 7.75) < (1.00, 10.10) AND (2.50 = ANY (SELECT (NULL::numeric) AS c0 FROM t0 r8 LEFT JOIN LATERAL (SELECT ($11) AS c0, ( -0.50) AS c1 FROM t2 r10 WHERE r10.a >= 2 ORDER BY r10.id LIMIT 1) r9 ON true ORDER BY r8.id LIMIT 1)) OR (w.c0 = ANY (SELECT r11.id AS c0 FROM t1 r11 WHERE r11.a =  -1 ORDER BY r11.id LIMIT 1)) OR (($16) AND true) OR (($17) IS NOT TRUE) AND w.c0 = w.c0 LOOP RETURN NEXT; END LOOP; END$$; SELECT * FROM q('a'::text, 6, 1.00, NULL::date, 'abc'::text, 'B'::text,  -2, true, true, true, 2.50, true, false, 1, 0, true, false)
	DROP FUNCTION
	CREATE FUNCTION
	o0:text | o1:int4 | o2:int4
	SELECT 0
SELECT ('ab'::text) AS c0, (true) AS c1, bool_or(r1.f) AS c2 FROM t2 r1 WHERE r1.b IN (6, 6, 1) OR (r1.s NOT BETWEEN (r1.b)::text AND r1.s) GROUP BY r1.s, r1.d
	c0:text | c1:bool | c2:bool
	ab | t | f
	ab | t | t
	SELECT 2
(SELECT 'b%'::text AS c0, 'a'::text AS c1 FROM t1 r1) EXCEPT ALL (SELECT DISTINCT (NULL::text) AS c0, (NULL::text) AS c1 FROM v2 r2 LEFT JOIN t2 r3 ON r3.s = r2.s LEFT JOIN t0 r5 ON r5.n = r5.n OR r3.f WHERE r2.f OR r5.f OR r2.n > 7.75)
	c0:text | c1:text
	b% | a
	b% | a
	b% | a
	b% | a
	b% | a
	b% | a
	SELECT 6
DEALLOCATE ALL; PREPARE p (boolean, date, date, boolean, date, int) AS UPDATE t0 r1 SET n = r1.n + 0.25 FROM t0 r4 WHERE r1.id = r4.a AND (nullif((true), r1.f)) RETURNING r1.*; EXECUTE p (true, date '2024-02-29', date '2024-02-29', false, date '2030-01-15', 7)
	DEALLOCATE ALL
	PREPARE
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	8 | 8 | 0 | 0.25 | a | f | 1999-12-31
	UPDATE 1
SELECT (r1.s < ANY (ARRAY[(SELECT min(r4.s) FROM t2 r4 WHERE r2.a <= 4), trim(r2.s)])) AS c0 FROM t0 r1 LEFT JOIN t0 r2 ON 10.10 < r2.n JOIN t2 r3 ON r2.a = r3.id WHERE r2.b = r1.a OR (round(r3.b::numeric, 2) IS DISTINCT FROM (r3.n + (3.00)))
	c0:bool
	SELECT 0
SELECT (r1.d)::text AS c0 FROM t0 r1 WHERE r1.f OR (r1.id = ANY (SELECT r4.a AS c0 FROM t2 r4 WHERE r4.a = 5 ORDER BY r4.id LIMIT 4)) OR r1.a IS NULL
	c0:text
	NULL
	SELECT 1
SELECT r1.id AS c0 FROM t0 r1 WHERE (r1.id NOT IN (SELECT r2.id AS c0 FROM v0 r2 JOIN LATERAL (SELECT (1.00) AS c0 FROM t1 r4 JOIN LATERAL (SELECT r6.b AS c0, r6.n AS c1, r6.n AS c2 FROM t2 r6 ORDER BY r6.id DESC LIMIT 2) r5 ON true ORDER BY r4.id LIMIT 1 OFFSET 1) r3 ON true ORDER BY r2.id)) GROUP BY r1.id
	c0:int4
	12
	13
	SELECT 2
SELECT ( -2) AS c0, (( -1) <> r3.id) AS c1 FROM t2 r1 LEFT JOIN t1 r2 ON r1.d = r2.d LEFT JOIN t1 r3 ON r1.b = r3.b
	c0:int4 | c1:bool
	-2 | NULL
	-2 | NULL
	-2 | t
	-2 | t
	-2 | t
	-2 | t
	-2 | t
	SELECT 7
SELECT count(r1.s) AS c0, max(r1.d) AS c1 FROM t0 r1
	c0:int8 | c1:date
	2 | 2024-03-01
	SELECT 1
WITH w AS MATERIALIZED (SELECT least(r3.s, r3.s) AS c0 FROM (SELECT r2.n AS c0, r2.n AS c1, ( -2) AS c2 FROM t1 r2 WHERE r2.f ORDER BY 1 NULLS FIRST, 2 DESC, 3 DESC NULLS LAST) r1 FULL JOIN t0 r3 ON r1.c2 = r3.b AND ((r3.f AND (true)))) SELECT least(7, 5) AS c0 FROM w LEFT JOIN w x ON w.c0 = x.c0
	c0:int4
	5
	5
	5
	5
	5
	5
	5
	SELECT 7
INSERT INTO t2 AS r1 SELECT * FROM t0 r8 WHERE (r8.f AND r8.f) AND NOT r8.f ON CONFLICT (id) DO UPDATE SET (a, s) = (SELECT (4) AS c0, r9.s AS c1 FROM t0 r9 JOIN LATERAL (SELECT r11.b AS c0, ( -0.50) AS c1, r11.s AS c2 FROM v1 r11 WHERE r11.b = r9.b ORDER BY r11.id DESC LIMIT 1) r10 ON true ORDER BY r9.id LIMIT 1) WHERE (r1.id = ANY (SELECT r7.a AS c0 FROM t1 r7 WHERE r7.id = 8 ORDER BY r7.id LIMIT 1)) AND r1.d = r1.d AND r1.s >= ' a '::text RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	INSERT 0 0
SELECT ((r1.d + (r1.b % 40)::int) - r1.d) AS c0, r1.d AS c1 FROM t0 r1 WHERE (r1.f > ANY (SELECT (r1.f OR r2.f) FROM t2 r2 WHERE r1.id <> 9 AND r2.n <> 10.10 OR (r1.s IN (SELECT r3.s AS c0 FROM t0 r3 ORDER BY r3.id LIMIT 4)) AND (('B'::text) IS NULL))) OR ((SELECT min(r4.s) FROM t0 r4 WHERE (r1.a, r4.id) = (7, 8) OR r4.d BETWEEN date '2024-02-28' AND date '2024-02-28' OR r4.f) LIKE 'a%')
	c0:int4 | c1:date
	SELECT 0
SELECT (SELECT max(r2.n) FROM t1 r2 WHERE r1.b BETWEEN NULL::int AND 1 AND r1.f IS NULL) AS c0, round(round(r1.n / 3, 2) * least(r1.n, ( -0.50)), 2) AS c1, (7) AS c2 FROM t2 r1 ORDER BY 3, 2 NULLS FIRST, 1 LIMIT 1
	c0:numeric | c1:numeric | c2:int4
	NULL | -1.69 | 7
	SELECT 1
SELECT r1.n AS c0, (true) AS c1, r1.n AS c2 FROM t1 r1 WHERE (r1.id IN (VALUES (8), (5)))
	c0:numeric(524294) | c1:bool | c2:numeric(524294)
	SELECT 0
UPDATE t0 r1 SET a = r1.a + 1 WHERE r1.b <= 9 OR r1.f BETWEEN false AND true AND (r1.s = ANY (SELECT r2.s AS c0 FROM t2 r2 ORDER BY r2.id)) AND (r1.id IN (SELECT r3.id AS c0 FROM t1 r3 WHERE r3.f ORDER BY r3.id)) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	12 | 0 | 0 | NULL | NULL | f | 2024-03-01
	13 | 10 | 1 | 7.75 | " a " | t | NULL
	8 | 9 | 0 | 0.25 | a | f | 1999-12-31
	UPDATE 3
DEALLOCATE ALL; PREPARE p (int, int, date, text) AS SELECT r2.f AS c0, length(r1.s) AS c1, (r1.f)::int AS c2 FROM rows_of($1) r1 FULL JOIN t0 r2 ON r1.s = r2.s AND ((r1.id IN (SELECT r3.id AS c0 FROM t1 r3 WHERE r3.f ORDER BY r3.id LIMIT 4))) LEFT JOIN (SELECT DISTINCT date '1999-12-31' AS c0 FROM rows_of(1) r5 ORDER BY 1 DESC) r4 ON (r2.id, r1.b) > (7, $2) WHERE ((($3) BETWEEN r2.d AND r2.d) IS DISTINCT FROM r1.f) OR r2.s = $4; EXECUTE p ( -1, 7, date '1999-12-31', 'abc'::text)
	DEALLOCATE ALL
	PREPARE
	c0:bool | c1:int4 | c2:int4
	f | NULL | NULL
	f | NULL | NULL
	SELECT 2
DEALLOCATE ALL; PREPARE p (boolean) AS SELECT  -1.25 AS c0 FROM t0 r1 FULL JOIN t0 r2 ON r1.f = r2.f RIGHT JOIN t1 r3 ON r2.n = ANY (ARRAY[3.00, NULL::numeric]) WHERE r3.s <> '10'::text ORDER BY 1 LIMIT 3; EXECUTE p (true)
	DEALLOCATE ALL
	PREPARE
	c0:numeric
	-1.25
	-1.25
	-1.25
	SELECT 3
WITH w AS MATERIALIZED (SELECT DISTINCT abs(r1.n) AS c0, r1.id AS c1, r1.s AS c2 FROM t2 r1 WHERE r1.f AND (r1.s NOT IN (r1.s, ('abc'::text)))) SELECT (date '2024-02-29') AS c0, ('B'::text) AS c1, (SELECT max(r5.b) FROM t2 r5 WHERE (NULL::boolean)) AS c2 FROM w
	c0:date | c1:text | c2:int2
	SELECT 0
WITH w AS (SELECT DISTINCT r1.f AS c0, r1.f AS c1 FROM t0 r1 JOIN t0 r2 ON r1.d = date '1999-12-31' JOIN t1 r4 ON r1.d = r4.d WHERE (r2.s NOT IN ((NULL::text), ('é'::text)))) SELECT (3.00 + (10.10)) AS c0, 1 AS c1, coalesce(6, 6) AS c2 FROM w WHERE EXISTS (SELECT FROM w y WHERE y.c0 > w.c0) ORDER BY 3 NULLS FIRST, 1 DESC, 2 NULLS FIRST LIMIT 1
	c0:numeric | c1:int4 | c2:int4
	SELECT 0
DROP FUNCTION IF EXISTS q; CREATE FUNCTION q(text, boolean, text, int, int, int, boolean, date, boolean, boolean, boolean, int, int, int, int, int, int) RETURNS TABLE (o0 int, o1 text) LANGUAGE sql AS $$WITH w AS MATERIALIZED (SELECT r1.a AS c0 FROM t2 r1 LEFT JOIN v1 r2 ON ((r2.id, ($1)) >= (( -1), r1.s)) JOIN LATERAL (SELECT r4.id AS c0 FROM t0 r4 WHERE r2.s = ANY (ARRAY['a'::text, $3]) ORDER BY r4.id LIMIT 1 OFFSET 1) r3 ON true WHERE (r1.a IS NOT NULL)) SELECT w.c0 AS c0, ''::text AS c1 FROM w LEFT JOIN w x ON w.c0 < x.c0 WHERE EXISTS (SELECT FROM w y WHERE y.c0 > w.c0)$$; SELECT * FROM q('a'::text, true, 'é'::text, 7, 5, 3, NULL::boolean, date '2024-02-28', false, false, true, 3,  -2, 6, NULL::int, 5, 2)
	DROP FUNCTION
	CREATE FUNCTION
	o0:int4 | o1:text
	-1 | ""
	-1 | ""
	-1 | ""
	1 | ""
	1 | ""
	SELECT 5
SELECT r1.id AS c0, (SELECT count(*) FROM ((SELECT r4.id AS c0, r4.n AS c1 FROM v2 r4 WHERE (r4.id NOT IN (SELECT r5.id AS c0 FROM t0 r5 WHERE r5.b = 0 ORDER BY r5.id DESC LIMIT 1))) LIMIT 1) r6) AS c1 FROM v1 r1 RIGHT JOIN t2 r2 ON r1.s = r2.s WHERE r2.f
	c0:int4 | c1:int8
	17 | 1
	NULL | 1
	SELECT 2
DEALLOCATE ALL; PREPARE p (int, int) AS SELECT concat(r2.s, r1.id, (true)) AS c0, round(CASE r1.b WHEN r2.b THEN ($2) WHEN r4.b THEN r2.a END::numeric, 2) AS c1, (r4.a)::text AS c2 FROM t2 r1 LEFT JOIN v0 r2 ON r1.n = r2.n AND ((r2.d IN (SELECT r3.d AS c0 FROM t1 r3 ORDER BY r3.id DESC LIMIT 1)) OR (($1) <> r1.a)) JOIN t0 r4 ON r2.d = r4.d WHERE NOT r1.f ORDER BY 2, 3, 1 LIMIT 4 OFFSET 2; EXECUTE p ( -2, 9)
	DEALLOCATE ALL
	PREPARE
	c0:text | c1:numeric | c2:text
	SELECT 0
SELECT (round(floor((2.50)), 2))::int AS c0, coalesce(CASE (NULL::int) WHEN (0) THEN r5.id WHEN r5.b THEN r5.b END, (r1.c2 - r1.c2)) AS c1 FROM (SELECT DISTINCT 'ab'::text AS c0, 2.50 AS c1, r2.id AS c2 FROM t0 r2 LEFT JOIN LATERAL (SELECT (false) AS c0, r4.n AS c1 FROM t0 r4 ORDER BY r4.id DESC LIMIT 2) r3 ON true) r1 LEFT JOIN t2 r5 ON r1.c2 = r5.id ORDER BY 2, 1 LIMIT 3
	c0:int4 | c1:int4
	2 | 0
	2 | 0
	2 | 0
	SELECT 3
SELECT DISTINCT date '2030-01-15' AS c0,  -0.50 AS c1 FROM v2 r1 RIGHT JOIN v2 r2 ON r1.s = r2.s AND ((r1.id NOT IN (VALUES (2), (9))) AND (r1.id IN (SELECT r4.id AS c0 FROM v0 r4 ORDER BY r4.id DESC LIMIT 1))) WHERE ((r1.id, r2.f) <= (coalesce(r2.a, (NULL::int)), r1.f))
	c0:date | c1:numeric
	SELECT 0
WITH w AS (SELECT r1.id AS c0, trim(r1.s) AS c1, r1.n AS c2 FROM t0 r1 LEFT JOIN LATERAL (SELECT r3.id AS c0, r3.n AS c1 FROM t1 r3 WHERE r3.f = false AND NOT r3.f ORDER BY r3.id LIMIT 1) r2 ON true JOIN t1 r4 ON r1.n = r4.n WHERE r1.n IS NULL AND NOT r1.f) SELECT trim(w.c1) AS c0, date '2024-02-28' AS c1, w.c0 AS c2 FROM w
	c0:text | c1:date | c2:int4
	SELECT 0
SELECT (r1.d NOT IN (r1.d, r1.d)) AS c0, r1.f AS c1, r1.id AS c2 FROM t2 r1
	c0:bool | c1:bool | c2:int4
	f | f | 14
	f | f | 8
	f | t | 2
	f | t | 5
	SELECT 4
UPDATE t2 r1 SET n = r1.n + 0.25 WHERE r1.n = ANY (ARRAY[NULL::numeric, 7.75]) RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	2 | 1 | 0 | 8.00 | NULL | t | 2030-01-15
	5 | 1 | 1 | 8.00 | B | t | 1999-12-31
	UPDATE 2
INSERT INTO t1 AS r1 SELECT * FROM t1 r10 WHERE r10.f ON CONFLICT (id) DO UPDATE SET n = r1.n + 0.25, f = nullif(r1.f, r1.f) WHERE (r1.id IN (SELECT r7.b AS c0 FROM t2 r7 JOIN LATERAL (SELECT ('ab'::text) AS c0 FROM t1 r9 WHERE r9.b = r7.b ORDER BY r9.id LIMIT 1) r8 ON true ORDER BY r7.id)) AND (r1.d, r1.d) = (NULL::date, date '2024-02-28') RETURNING r1.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	INSERT 0 0
SELECT r1.a AS c0 FROM t2 r1 LEFT JOIN LATERAL (SELECT (7) AS c0 FROM t0 r3 WHERE r3.s > 'é'::text ORDER BY r3.id DESC LIMIT 2) r2 ON true ORDER BY 1
	c0:int8
	-1
	1
	1
	8
	SELECT 4
(SELECT DISTINCT r1.c1 AS c0, date '2024-03-01' AS c1 FROM (SELECT count(*) FILTER (WHERE r3.f) AS c0, count(*) FILTER (WHERE r3.f) AS c1, sum((7.75)) AS c2 FROM v2 r2 JOIN v0 r3 ON r2.s = r3.s AND (r2.b = ANY (ARRAY[3, 7]) AND r3.f AND r2.n = 0.00) WHERE r3.f OR 3.00 >= r2.n ORDER BY 2, 1 NULLS FIRST, 3 DESC NULLS LAST LIMIT 4 OFFSET 2) r1 WHERE ('abc'::text ILIKE '_b%')) UNION ((SELECT (3) AS c0, max(r4.d) AS c1 FROM t0 r4 WHERE (false) GROUP BY r4.s ORDER BY 2, 1 DESC) UNION (SELECT count(*) AS c0, r5.d AS c1 FROM t2 r5 WHERE NOT r5.f GROUP BY r5.d ORDER BY 2 NULLS FIRST, 1 DESC NULLS LAST) ORDER BY 2 NULLS FIRST, 1 LIMIT 4 OFFSET 2)
	c0:int8 | c1:date
	SELECT 0
MERGE INTO t1 r1 USING v0 r7 ON r1.id = r7.id WHEN MATCHED AND ((r7.id = ANY (SELECT r12.a AS c0 FROM t1 r12 WHERE r12.id = 6 ORDER BY r12.id DESC LIMIT 4))) THEN UPDATE SET (a, s) = (SELECT r13.id AS c0, r13.s AS c1 FROM t1 r13 WHERE r7.n IS NULL OR (false) ORDER BY r13.id LIMIT 1); TABLE t1
	MERGE 0
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	13 | 4 | 1 | -1.25 | NULL | t | 2024-02-29
	15 | NULL | 3 | 1.00 | a | t | 2030-01-15
	16 | 1 | 1 | 0.00 | "" | f | 2024-03-01
	17 | 8 | 1 | 2.50 | B | t | 2024-02-29
	18 | -2 | 1 | 10.10 | abc | f | 2024-02-29
	3 | 9 | 2 | 7.75 | 10 | t | 2024-03-01
	SELECT 6
DEALLOCATE ALL; PREPARE p (date) AS SELECT DISTINCT date_trunc('month', ($1)::timestamp)::date AS c0, (date_trunc('month', r1.d::timestamp)::date)::text AS c1, (r1.d + (abs(r2.id) % 40)::int) AS c2 FROM v2 r1 LEFT JOIN t2 r2 ON r1.f = r2.f WHERE 3.00 > r2.n; EXECUTE p (date '2030-01-15')
	DEALLOCATE ALL
	PREPARE
	c0:date | c1:text | c2:date
	SELECT 0
SELECT r1.a AS c0 FROM t1 r1
	c0:int8
	-2
	1
	4
	8
	9
	NULL
	SELECT 6
WITH w AS (SELECT DISTINCT CASE r1.b WHEN r1.id THEN r1.s WHEN r1.a THEN r1.s END AS c0, upper(r1.s) AS c1 FROM t2 r1 WHERE (r1.id = ANY (SELECT r2.b AS c0 FROM t2 r2 ORDER BY r2.id DESC))) SELECT (SELECT max(r3.s) FROM t1 r3 WHERE r3.d = date '2024-02-29') AS c0 FROM w
	c0:text
	abc
	SELECT 1
SELECT min(r1.d) AS c0, min(r1.s) AS c1 FROM v1 r1 JOIN LATERAL (SELECT r3.a AS c0, ( -2) AS c1, r3.n AS c2 FROM t1 r3 WHERE r1.f <> false AND r1.f ORDER BY r3.id LIMIT 1 OFFSET 1) r2 ON true WHERE r1.f GROUP BY r2.c1 HAVING bool_or((true))
	c0:date | c1:text
	SELECT 0
WITH w AS (SELECT ((true) OR r1.f) AS c0, r1.a AS c1, r1.b AS c2 FROM v2 r1 WHERE (r1.s, r1.s) <> (' a '::text, NULL::text)) SELECT date_trunc('month', date '2030-01-15'::timestamp)::date AS c0 FROM w
	c0:date
	2030-01-01
	2030-01-01
	2030-01-01
	SELECT 3
SELECT DISTINCT r1.n AS c0 FROM t1 r1 WHERE (((NULL::int) + r1.a) <> (r1.n - r1.b)) AND r1.s = 'B'::text
	c0:numeric(524294)
	SELECT 0
