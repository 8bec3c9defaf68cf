# Joins, subqueries and functions, in the manner of PostgreSQL's regression tests.
CREATE TABLE j1 (i int, j int, t text); CREATE TABLE j2 (i int, k int); INSERT INTO j1 VALUES (1,4,'one'),(2,3,'two'),(0,NULL,'zero'),(NULL,NULL,'null'),(NULL,0,'zero'); INSERT INTO j2 VALUES (1,-1),(2,2),(2,4),(0,NULL),(NULL,NULL),(5,-5)
	CREATE TABLE
	CREATE TABLE
	INSERT 0 5
	INSERT 0 6
SELECT * FROM j1 t1 (a, b, c) NATURAL JOIN j2 t2 (d, a)
	a:int4 | b:int4 | c:text | d:int4
	2 | 3 | two | 2
	SELECT 1
SELECT * FROM (j1 JOIN j2 USING (i)) x (a, b) FULL JOIN j2 y ON x.a = y.i AND y.k > 2
	a:int4 | b:int4 | t:text | k:int4 | i:int4 | k:int4
	0 | NULL | zero | NULL | NULL | NULL
	1 | 4 | one | -1 | NULL | NULL
	2 | 3 | two | 2 | 2 | 4
	2 | 3 | two | 4 | 2 | 4
	NULL | NULL | NULL | NULL | 0 | NULL
	NULL | NULL | NULL | NULL | 1 | -1
	NULL | NULL | NULL | NULL | 2 | 2
	NULL | NULL | NULL | NULL | 5 | -5
	NULL | NULL | NULL | NULL | NULL | NULL
	SELECT 9
SELECT * FROM j1 FULL JOIN j2 ON false WHERE j1.i IS NULL AND k IS NULL
	i:int4 | j:int4 | t:text | i:int4 | k:int4
	NULL | 0 | zero | NULL | NULL
	NULL | NULL | NULL | 0 | NULL
	NULL | NULL | NULL | NULL | NULL
	NULL | NULL | null | NULL | NULL
	SELECT 4
SELECT * FROM j1 a LEFT JOIN (j2 b LEFT JOIN j1 c ON c.i = b.k) ON a.i = coalesce(c.i, 1) WHERE coalesce(c.t, 'x') <> 'one'
	i:int4 | j:int4 | t:text | i:int4 | k:int4 | i:int4 | j:int4 | t:text
	0 | NULL | zero | NULL | NULL | NULL | NULL | NULL
	1 | 4 | one | 0 | NULL | NULL | NULL | NULL
	1 | 4 | one | 1 | -1 | NULL | NULL | NULL
	1 | 4 | one | 2 | 4 | NULL | NULL | NULL
	1 | 4 | one | 5 | -5 | NULL | NULL | NULL
	1 | 4 | one | NULL | NULL | NULL | NULL | NULL
	2 | 3 | two | 2 | 2 | 2 | 3 | two
	NULL | 0 | zero | NULL | NULL | NULL | NULL | NULL
	NULL | NULL | null | NULL | NULL | NULL | NULL | NULL
	SELECT 9
SELECT * FROM j1 a LEFT JOIN (SELECT i, 42 c, i IS NULL n FROM j2) b USING (i) WHERE n IS NOT FALSE ORDER BY c, t
	i:int4 | j:int4 | t:text | c:int4 | n:bool
	NULL | NULL | null | NULL | NULL
	NULL | 0 | zero | NULL | NULL
	SELECT 2
SELECT * FROM j1 a RIGHT JOIN LATERAL (SELECT 1 x) b ON a.i = x, LATERAL (SELECT count(*) FROM j2 WHERE i = x GROUP BY k) c
	i:int4 | j:int4 | t:text | x:int4 | count:int8
	1 | 4 | one | 1 | 1
	SELECT 1
SELECT * FROM j1 a, LATERAL (SELECT a.i UNION ALL SELECT k FROM j2 WHERE k = a.j) u
	i:int4 | j:int4 | t:text | i:int4
	0 | NULL | zero | 0
	1 | 4 | one | 1
	1 | 4 | one | 4
	2 | 3 | two | 2
	NULL | 0 | zero | NULL
	NULL | NULL | null | NULL
	SELECT 6
SELECT i, (SELECT (SELECT sum(k) FROM j2 WHERE j2.i <= j1.i) FROM j2 LIMIT 1) FROM j1
	i:int4 | sum:int8
	0 | NULL
	1 | -1
	2 | 5
	NULL | NULL
	NULL | NULL
	SELECT 5
SELECT i, ARRAY(SELECT k FROM j2 WHERE k > j ORDER BY k DESC LIMIT 1), EXISTS (SELECT count(*) FROM j2 WHERE k = j) FROM j1
	i:int4 | array:_int4 | exists:bool
	0 | {} | t
	1 | {} | t
	2 | {4} | t
	NULL | {4} | t
	NULL | {} | t
	SELECT 5
SELECT i, (WITH w AS (SELECT k + j x FROM j2) SELECT max(a.x - b.x) FROM w a, w b) FROM j1
	i:int4 | max:int4
	0 | NULL
	1 | 9
	2 | 9
	NULL | 9
	NULL | NULL
	SELECT 5
SELECT i, (i, j) IN (SELECT i, k FROM j2), (i, j) <> ALL (SELECT i, k FROM j2), i > ALL (SELECT k FROM j2 WHERE k < j) FROM j1
	i:int4 | ?column?:bool | ?column?:bool | ?column?:bool
	0 | NULL | NULL | t
	1 | NULL | NULL | f
	2 | NULL | NULL | f
	NULL | NULL | NULL | NULL
	NULL | NULL | NULL | t
	SELECT 5
SELECT (SELECT k FROM j2 WHERE j2.i = j1.i) FROM j1
	ERROR 21000
SELECT * FROM (SELECT DISTINCT ON (t) t, i FROM j1 ORDER BY t, i) s WHERE i IS NULL
	t:text | i:int4
	null | NULL
	SELECT 1
SELECT * FROM (SELECT i, row_number() OVER (ORDER BY i, k) r FROM j2) s WHERE i = 2
	i:int4 | r:int8
	2 | 3
	2 | 4
	SELECT 2
SELECT * FROM (SELECT i FROM j2 ORDER BY i LIMIT 2) s WHERE i > 0
	i:int4
	1
	SELECT 1
SELECT * FROM (SELECT i, count(*) FROM j2 GROUP BY ROLLUP (i)) s WHERE i IS NULL
	i:int4 | count:int8
	NULL | 1
	NULL | 6
	SELECT 2
SELECT * FROM (SELECT count(*) c FROM j2) s WHERE false
	c:int8
	SELECT 0
SELECT count(*) FROM j2 WHERE false GROUP BY ()
	count:int8
	0
	SELECT 1
SELECT 1 FROM j2 WHERE 1 = 0 HAVING 1 < 2
	?column?:int4
	1
	SELECT 1
SELECT * FROM (SELECT i FROM j1 EXCEPT SELECT i FROM j2 UNION ALL SELECT 1.5) s WHERE i > 1
	i:numeric
	1.5
	SELECT 1
SELECT max(i) FROM j1 ORDER BY max(j) + 1
	max:int4
	2
	SELECT 1
SELECT min(i), max(i) FROM j2 WHERE i > 9
	min:int4 | max:int4
	NULL | NULL
	SELECT 1
SELECT i / 2 AS i, count(*) FROM j2 GROUP BY i / 2 ORDER BY i
	i:int4 | count:int8
	0 | 2
	1 | 2
	2 | 1
	NULL | 1
	SELECT 4
SELECT i AS k, k AS i FROM j2 ORDER BY i, k + 0
	k:int4 | i:int4
	5 | -5
	1 | -1
	2 | 2
	2 | 4
	0 | NULL
	NULL | NULL
	SELECT 6
SELECT i FROM j2 ORDER BY i LIMIT (SELECT 2) OFFSET 1.5
	i:int4
	2
	2
	SELECT 2
SELECT (SELECT n FROM generate_series(1, 10) n ORDER BY n LIMIT 1 OFFSET s - 1) FROM generate_series(1, 3) s
	n:int4
	1
	2
	3
	SELECT 3
SELECT sum(k) OVER (ORDER BY i DESC NULLS LAST RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), count(*) OVER (ORDER BY i RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM j2
	sum:int8 | count:int8
	-1 | 5
	-5 | 1
	5 | 2
	5 | 2
	5 | 4
	NULL | 1
	SELECT 6
SELECT i, count(*) FILTER (WHERE k IN (SELECT j FROM j1)), sum(DISTINCT (SELECT max(j) FROM j1 WHERE j1.i < j2.k)) FROM j2 GROUP BY i
	i:int4 | count:int8 | sum:int8
	0 | 0 | NULL
	1 | 0 | NULL
	2 | 1 | 4
	5 | 0 | NULL
	NULL | 0 | NULL
	SELECT 5
SELECT sum(1) FILTER (WHERE j1.i > 0), (SELECT count(*) FILTER (WHERE j1.i > 0)) FROM j1
	sum:int8 | count:int8
	2 | 2
	SELECT 1
SELECT CASE i WHEN NULL THEN 1 WHEN 1 THEN 2.5 END, nullif(t, 'one'), greatest(i, j, NULL) FROM j1
	case:numeric | nullif:text | greatest:int4
	2.5 | NULL | 4
	NULL | null | NULL
	NULL | two | 3
	NULL | zero | 0
	NULL | zero | 0
	SELECT 5
WITH RECURSIVE r(n, p) AS (VALUES (1, ARRAY[1]) UNION SELECT k, p || k FROM r JOIN j2 ON i = n + 1 WHERE k <> ALL (p)) SELECT * FROM r
	n:int4 | p:_int4
	-5 | {1,4,-5}
	1 | {1}
	2 | {1,2}
	4 | {1,4}
	SELECT 4
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL (WITH x AS (SELECT * FROM r) SELECT n + 1 FROM x WHERE n < 3)) SELECT * FROM r
	n:int4
	1
	2
	3
	SELECT 3
WITH RECURSIVE r(n) AS (SELECT 0 UNION SELECT (SELECT min(k) FROM j2 WHERE k > n) FROM r WHERE n IS NOT NULL) SELECT * FROM r
	n:int4
	0
	2
	4
	NULL
	SELECT 4
WITH u AS (UPDATE j2 SET k = (SELECT count(*) FROM j2 x WHERE x.k < j2.k) RETURNING k) SELECT (SELECT sum(k) FROM u), (SELECT sum(k) FROM j2)
	sum:int8 | sum:int8
	6 | 0
	SELECT 1
WITH d AS (DELETE FROM j2 WHERE i = 5) SELECT count(*) FROM j2
	count:int8
	6
	SELECT 1
INSERT INTO j2 SELECT i + 10, (SELECT count(*) FROM j2 x WHERE x.i < j2.i + 20) FROM j2 RETURNING *
	i:int4 | k:int4
	10 | 4
	11 | 4
	12 | 4
	12 | 4
	NULL | 0
	INSERT 0 5
BEGIN; UPDATE j2 SET k = 0 WHERE i > 9; SELECT sum(k), count(*), min(k) FROM j2 WHERE k >= 0; SAVEPOINT a; DELETE FROM j2; SELECT count(*) FROM j2; ROLLBACK TO a; SELECT count(*) FROM j2; COMMIT
	BEGIN
	UPDATE 4
	sum:int8 | count:int8 | min:int4
	6 | 10 | 0
	SELECT 1
	SAVEPOINT
	DELETE 10
	count:int8
	0
	SELECT 1
	ROLLBACK
	count:int8
	10
	SELECT 1
	COMMIT
CREATE TABLE k (a int, b text, c numeric, PRIMARY KEY (c, b)); INSERT INTO k VALUES (1, 'a', 1.50), (2, 'b', 1.5), (3, '', -0.001); CREATE INDEX ON k (a DESC)
	CREATE TABLE
	INSERT 0 3
	CREATE INDEX
SELECT sum(c), min(c), max(c), count(c), count(*) FROM k
	sum:numeric | min:numeric | max:numeric | count:int8 | count:int8
	2.999 | -0.001 | 1.5 | 3 | 3
	SELECT 1
SELECT count(*), count(a) FROM k WHERE a > 1
	count:int8 | count:int8
	2 | 2
	SELECT 1
SELECT * FROM k WHERE c = 1.5000 AND b > 'a' OR a = 2.5 OR a IN (3.0, 9999999999)
	a:int4 | b:text | c:numeric
	2 | b | 1.5
	3 | "" | -0.001
	SELECT 2
SELECT * FROM k WHERE b LIKE 'a%' OR c::float8 < 0
	a:int4 | b:text | c:numeric
	1 | a | 1.50
	3 | "" | -0.001
	SELECT 2
SELECT a FROM k WHERE a > 1.5::float8 AND a < 9223372036854775807 AND a BETWEEN '2' AND 3
	a:int4
	2
	3
	SELECT 2
SELECT '1'::int8 * 9223372036854775807 + 1
	ERROR 22003
SELECT (-2147483648)::int4 / -1
	ERROR 22003
SELECT 'inf'::float8::int, 1
	ERROR 22003
SELECT round(-0.5), round(2.5::float8), ceil(-0.1), trunc(-1.99, 1), round(1234.5, -2), 5::numeric % 0.3, sqrt(2::numeric), 10 ^ -1, exp(0), 1::numeric / 7 * 7
	round:numeric | round:float8 | ceil:numeric | trunc:numeric | round:numeric | ?column?:numeric | sqrt:numeric | ?column?:float8 | exp:float8 | ?column?:numeric
	-1 | 2 | 0 | -1.9 | 1200 | 0.2 | 1.414213562373095 | 0.1 | 1 | 0.99999999999999999998
	SELECT 1
SELECT 12345678901234567890 / 3, 0.000001 / 3, 1e-20::numeric + 1, '1e-3'::numeric(4,3), avg(x), var_samp(x), stddev_pop(x::float4) FROM (VALUES (1), (2), (4)) v (x)
	?column?:numeric | ?column?:numeric | ?column?:numeric | numeric:numeric(262151) | avg:numeric | var_samp:numeric | stddev_pop:float8
	4115226300411522630 | 0.000000333333333333333333 | 1.00000000000000000001 | 0.001 | 2.3333333333333333 | 2.3333333333333333 | 1.247219128924647
	SELECT 1
SELECT interval '1 year 2 mons -3 days 04:05:06.7', -interval '1 mon -1 day', interval '1 day' / 3, interval '90 minutes', age('2001-04-10', timestamp '1957-06-13'), timestamp '2020-01-01' - '2019-01-01 01:00', date '2020-01-01' - '2019-01-01'
	interval:interval | ?column?:interval | ?column?:interval | interval:interval | age:interval | ?column?:interval | ?column?:int4
	1 year 2 mons -3 days +04:05:06.7 | -1 mons +1 day | 08:00:00 | 01:30:00 | 43 years 9 mons 27 days | 364 days 23:00:00 | 365
	SELECT 1
SELECT to_char(-0.5, '0.0S'), to_char(1234, 'L9G999'), to_char(5, 'FM00th'), to_char(date '2020-01-05', 'FMMonth FMDDth, IYYY-IW-ID J'), to_timestamp('05 Dec 2000 1PM', 'DD Mon YYYY HHAM')
	to_char:text | to_char:text | to_char:text | to_char:text | to_timestamp:timestamptz
	0.5- | "  1,234" | 05th | January 5th, 2020-01-7 2458854 | 2000-12-05 13:00:00+00
	SELECT 1
SELECT regexp_replace('abcabc', 'b', 'X', 3), regexp_replace('abcabc', 'b', 'X', 1, 2), regexp_count('abab', 'A', 2, 'i'), regexp_substr('a1b2', '[a-z](\d)', 1, 2, '', 1)
	regexp_replace:text | regexp_replace:text | regexp_count:int4 | regexp_substr:text
	abcaXc | abcaXc | 1 | 2
	SELECT 1
SELECT regexp_instr('a1é2', '\d', 1, 2), regexp_instr('a1b2', '[a-z](\d)', 2, 1, 1, 'i', 1), regexp_instr('a', 'b'), regexp_substr('ab', 'c', 5), regexp_replace('aaa', 'a', 'b', 2, 0)
	regexp_instr:int4 | regexp_instr:int4 | regexp_instr:int4 | regexp_substr:text | regexp_replace:text
	4 | 5 | 0 | NULL | abb
	SELECT 1
SELECT regexp_count('a', 'a', 0)
	ERROR 22023
SELECT regexp_instr('a', 'a', 1, 1, 2)
	ERROR 22023
SELECT regexp_replace('aAa', 'a', 'b', 2, 1, 'i'), regexp_substr('ab', '(a)(c)?', 1, 1, '', 2), regexp_count('abc', '', 4)
	regexp_replace:text | regexp_substr:text | regexp_count:int4
	aba | NULL | 1
	SELECT 1
SELECT get_byte('ab'::bytea, 1), length('ab'::bytea), 'a'::bytea || 'b', position('b'::bytea in 'ab'), encode('a\000'::bytea, 'escape')
	get_byte:int4 | length:int4 | ?column?:bytea | position:int4 | encode:text
	98 | 2 | \x6162 | 2 | a\000
	SELECT 1
SELECT '{1,2}'::int[] < '{1,2,3}', '[0:1]={1,2}'::int[], array_cat(NULL, ARRAY[1]), (ARRAY[1,2,3])[2:], array_upper('{}'::int[], 1), '{"a b",NULL,"NULL"}'::text[], 0 || ARRAY[1]
	?column?:bool | int4:_int4 | array_cat:_int4 | array:_int4 | array_upper:int4 | text:_text | ?column?:_int4
	t | [0:1]={1,2} | {1} | {2,3} | NULL | {"a b",NULL,"NULL"} | {0,1}
	SELECT 1
SELECT '{"a":{"b":[1,2]}}'::json #> '{a,b,-1}', '[1, 2]'::jsonb - 0, ('{"a":1}'::jsonb)['a'], '1.50'::jsonb::numeric, jsonb_typeof('null'), to_json(now() - now()), json_build_object('a', ROW(1, 'x')), '"a"'::jsonb ->> 0
	?column?:json | ?column?:jsonb | jsonb:jsonb | numeric:numeric | jsonb_typeof:text | to_json:json | json_build_object:json | ?column?:text
	2 | [2] | 1 | 1.50 | null | "00:00:00" | {"a" : {"f1":1,"f2":"x"}} | a
	SELECT 1
SELECT a = b, a IS DISTINCT FROM b FROM (VALUES (ROW(1, NULL::int), ROW(1, NULL::int))) v (a, b)
	?column?:bool | ?column?:bool
	t | f
	SELECT 1
SELECT bool_and(NULL), every(false), string_agg(NULL, ','), array_agg(NULL::int), json_agg(NULL::int), count(DISTINCT (1, 2))
	bool_and:bool | every:bool | string_agg:text | array_agg:_int4 | json_agg:json | count:int8
	NULL | f | NULL | {NULL} | [null] | 1
	SELECT 1
PREPARE q (int, text) AS SELECT $1 + 1, $2, $3::date; EXECUTE q (1.5, 2, '2020-01-01')
	PREPARE
	?column?:int4 | ?column?:text | date:date
	3 | 2 | 2020-01-01
	SELECT 1
CREATE SEQUENCE s AS smallint START 32766; SELECT nextval('s'), nextval('s'), currval('s'), lastval()
	CREATE SEQUENCE
	nextval:int8 | nextval:int8 | currval:int8 | lastval:int8
	32766 | 32767 | 32767 | 32767
	SELECT 1
SELECT nextval('s')
	ERROR 2200H
CREATE SEQUENCE s2; SELECT max(nextval('s2')) FROM generate_series(1, 700); SELECT last_value, is_called FROM s2
	CREATE SEQUENCE
	max:int8
	700
	SELECT 1
	last_value:int8 | is_called:bool
	700 | t
	SELECT 1
CREATE SEQUENCE s3; SELECT max(nextval('s3')) FROM generate_series(1, 5); SELECT last_value FROM s3; ALTER SEQUENCE s3 INCREMENT 10; SELECT nextval('s3')
	CREATE SEQUENCE
	max:int8
	5
	SELECT 1
	last_value:int8
	5
	SELECT 1
	ALTER SEQUENCE
	nextval:int8
	15
	SELECT 1
CREATE TABLE p (tenant int, id int, PRIMARY KEY (tenant, id)); CREATE TABLE c (tenant int, p int, doc jsonb, FOREIGN KEY (tenant, p) REFERENCES p ON DELETE SET NULL (p))
	CREATE TABLE
	CREATE TABLE
INSERT INTO p VALUES (1, 1); INSERT INTO c SELECT * FROM jsonb_populate_recordset(NULL::c, '[{"tenant": 1, "p": 1, "doc": {"a": {"x": 1}}}, {"tenant": 2, "other": 0}]'); DELETE FROM p
	INSERT 0 1
	INSERT 0 2
	DELETE 1
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'c'::regclass
	pg_get_constraintdef:text
	FOREIGN KEY (tenant, p) REFERENCES p(tenant, id) ON DELETE SET NULL (p)
	SELECT 1
ALTER TABLE c ADD FOREIGN KEY (tenant, p) REFERENCES p ON DELETE SET NULL (doc)
	ERROR 42P10
UPDATE c SET doc['a']['y'] = '2', doc['b'] = NULL, doc['c']['d'] = to_jsonb(tenant) RETURNING *
	tenant:int4 | p:int4 | doc:jsonb
	1 | NULL | {"a": {"x": 1, "y": 2}, "b": null, "c": {"d": 1}}
	2 | NULL | {"a": {"y": 2}, "b": null, "c": {"d": 2}}
	UPDATE 2
UPDATE c SET doc['b']['z'] = '1'
	ERROR 22023
SELECT * FROM json_populate_record(NULL::p, '{"id": "7"}')
	tenant:int4 | id:int4
	NULL | 7
	SELECT 1
SET intervalstyle = iso_8601
	SET
	IntervalStyle = iso_8601
SELECT interval '0', interval '1 year 2 mons -3 days 04:05:06.7', interval '-0.000001 s', interval '-61 min'::text, ARRAY[interval '1 day'], to_json(interval '1 day'), interval '1 day' || '!'
	interval:interval | interval:interval | interval:interval | text:text | array:_interval | to_json:json | ?column?:text
	PT0S | P1Y2M-3DT4H5M6.7S | PT-0.000001S | PT-1H-1M | {P1D} | "P1D" | P1D!
	SELECT 1
RESET intervalstyle
	RESET
	IntervalStyle = postgres
