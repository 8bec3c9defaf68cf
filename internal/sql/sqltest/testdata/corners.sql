# Comparisons across types, rows that outer joins make up, and other corners of queries.
CREATE TABLE t (id int PRIMARY KEY, c char(4), v varchar(4), r real, d float8, n numeric, ts timestamp, tz timestamptz, dt date, iv interval, j jsonb, a int[], by bytea, u uuid, s smallint)
	CREATE TABLE
INSERT INTO t VALUES (1,'a','a ',0.1,0.1,1.0,'2020-01-01','2020-01-01 00:00+02','2020-01-01','1 day','{"a":1}','{1,2}','\x00','00000000-0000-0000-0000-000000000001',1),(2,'a ','a',-0.0,'-0',1.00,'infinity','-infinity','infinity','24 hours','{"a":1.0}','{1,NULL}','','ffffffff-0000-0000-0000-000000000001',-32768),(3,NULL,NULL,'NaN','NaN','NaN',NULL,NULL,NULL,NULL,'null','{}',NULL,NULL,NULL)
	INSERT 0 3
SELECT id FROM t WHERE c = v
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE v = 'a '::char(3)
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE c::text = 'a'
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE v::char(1) = 'a' AND v::varchar(1) = 'a'
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE r = 0.1 OR d = 0
	id:int4
	2
	SELECT 1
SELECT id FROM t WHERE n > 1e100
	id:int4
	3
	SELECT 1
SELECT id FROM t WHERE n <> 'NaN'
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE ts = dt
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE dt < ts + interval '1 hour'
	id:int4
	1
	SELECT 1
SELECT id FROM t WHERE tz < date '2020-01-01'
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE ts > date '2019-12-31' AND dt >= timestamp '2020-01-01 01:00'
	id:int4
	2
	SELECT 1
SELECT id FROM t WHERE s < 100000 AND s > -1.5
	id:int4
	1
	SELECT 1
SELECT id FROM t WHERE s::oid > 5
	id:int4
	2
	SELECT 1
SELECT id FROM t WHERE s::int::bool
	id:int4
	1
	2
	SELECT 2
SELECT id FROM t WHERE by < '\x00' OR u > '7fffffff-0000-0000-0000-000000000001'
	id:int4
	2
	SELECT 1
SELECT id FROM t WHERE s NOT IN (1, NULL)
	id:int4
	SELECT 0
SELECT id FROM t WHERE s <> ANY ('{1,NULL}')
	id:int4
	2
	SELECT 1
SELECT id FROM t WHERE s = ANY (NULL::int[])
	id:int4
	SELECT 0
SELECT id FROM t WHERE NOT s > 0
	id:int4
	2
	SELECT 1
SELECT min(v), max(v), min(c), min(ts), max(tz), max(dt), sum(s), avg(s), sum(n), min(n), count(j), count(a), count(r) FROM t
	min:text | max:text | min:bpchar | min:timestamp | max:timestamptz | max:date | sum:int8 | avg:numeric | sum:numeric | min:numeric | count:int8 | count:int8 | count:int8
	a | "a " | "a   " | 2020-01-01 00:00:00 | 2019-12-31 22:00:00+00 | infinity | -32767 | -16383.500000000000 | NaN | 1.00 | 3 | 3 | 3
	SELECT 1
SELECT sum(s), avg(s), sum(n), min(v), count(*), count(1), count(NULL) FROM t WHERE s > 5
	sum:int8 | avg:numeric | sum:numeric | min:text | count:int8 | count:int8 | count:int8
	NULL | NULL | NULL | NULL | 0 | 0 | 0
	SELECT 1
SELECT sum(s::bigint), sum(s::numeric), max(s::text), min(s::int) FROM t
	sum:numeric | sum:numeric | max:text | min:int4
	-32767 | -32767 | 1 | -32768
	SELECT 1
SELECT count(DISTINCT c), count(DISTINCT n), count(DISTINCT iv), count(DISTINCT j), count(DISTINCT d) FROM t
	count:int8 | count:int8 | count:int8 | count:int8 | count:int8
	1 | 2 | 1 | 2 | 3
	SELECT 1
SELECT id, (SELECT count(*) FROM t u WHERE u.s < t.s), (SELECT sum(u.s) FROM t u WHERE u.s >= t.s OR u.s IS NULL) FROM t
	id:int4 | count:int8 | sum:int8
	1 | 1 | 1
	2 | 0 | -32767
	3 | 0 | NULL
	SELECT 3
SELECT id FROM t WHERE s = 1/0 AND false
	ERROR 22012
SELECT -s FROM t WHERE id = 2
	ERROR 22003
SELECT id FROM t ORDER BY a DESC, id
	id:int4
	2
	1
	3
	SELECT 3
SELECT id FROM t ORDER BY j, id
	id:int4
	3
	1
	2
	SELECT 3
SELECT * FROM (SELECT id, 1 AS one FROM t) x FULL JOIN (SELECT id + 2 AS id, coalesce(s, 0) z FROM t) y USING (id) WHERE one IS NULL OR z IS NULL
	id:int4 | one:int4 | z:int4
	1 | 1 | NULL
	2 | 1 | NULL
	4 | NULL | -32768
	5 | NULL | 0
	SELECT 4
SELECT * FROM (SELECT 1 a) x LEFT JOIN (SELECT 2 b, 'k' k) y ON false LEFT JOIN LATERAL (SELECT coalesce(b, 7) c) z ON true WHERE c = 7
	a:int4 | b:int4 | k:text | c:int4
	1 | NULL | NULL | 7
	SELECT 1
SELECT id FROM t GROUP BY id HAVING false UNION ALL SELECT count(*) FROM t HAVING 1 > 2 UNION ALL SELECT 1 HAVING true
	id:int8
	1
	SELECT 1
SELECT 1 FROM t WHERE (s, id) > (NULL, 1) IS NULL
	?column?:int4
	1
	1
	1
	SELECT 3
SELECT x IS NULL FROM (SELECT 1) o LEFT JOIN t x ON false
	?column?:bool
	t
	SELECT 1
SELECT row_to_json(x), count(x) OVER () FROM (SELECT 1) o LEFT JOIN (SELECT 1 a) x ON false
	row_to_json:json | count:int8
	NULL | 0
	SELECT 1
SELECT json_agg(x), array_agg(x) FILTER (WHERE x IS NOT NULL) IS NULL, coalesce(json_agg(x.*) FILTER (WHERE x.a IS NOT NULL), '[]') FROM (SELECT 1) o LEFT JOIN (SELECT 1 a) x ON false
	json_agg:json | ?column?:bool | coalesce:json
	[null] | t | []
	SELECT 1
SELECT count(x.*), count(x) FROM t o LEFT JOIN t x ON x.id = o.id + 2
	count:int8 | count:int8
	1 | 1
	SELECT 1
SELECT DISTINCT generate_series(1, 2), id % 2 FROM t ORDER BY 1, 2 LIMIT 3
	generate_series:int4 | ?column?:int4
	1 | 0
	1 | 1
	2 | 0
	SELECT 3
SELECT generate_series(1, 2) g, count(*) FROM t GROUP BY 1
	g:int4 | count:int8
	1 | 3
	2 | 3
	SELECT 2
SELECT unnest(a) e, count(*) FROM t GROUP BY e
	e:int4 | count:int8
	1 | 2
	2 | 1
	NULL | 1
	SELECT 3
SELECT s + 1, sum(s), grouping(s) FROM t GROUP BY CUBE (s) HAVING s IS NULL
	?column?:int4 | sum:int8 | grouping:int4
	NULL | -32767 | 1
	NULL | NULL | 0
	SELECT 2
SELECT id % 2, (SELECT id % 2) FROM t GROUP BY id % 2
	ERROR 42803
SELECT sum(sum(s)) OVER (ORDER BY id DESC) FROM t GROUP BY id ORDER BY id
	sum:numeric
	-32767
	-32768
	NULL
	SELECT 3
SELECT CASE WHEN id > 5 THEN 1/(id-id) ELSE 0 END, coalesce(id, 1/(id-id)) FROM t
	case:int4 | coalesce:int4
	0 | 1
	0 | 2
	0 | 3
	SELECT 3
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r LIMIT 3
	n:int4
	1
	2
	3
	SELECT 3
WITH x AS (SELECT random() r) SELECT a.r = b.r FROM x a, x b
	?column?:bool
	t
	SELECT 1
(SELECT id FROM t ORDER BY id LIMIT 2) EXCEPT ALL (SELECT 1) INTERSECT SELECT 1.0 ORDER BY 1
	id:numeric
	2
	SELECT 1
SELECT NULL UNION SELECT NULL UNION SELECT 1
	ERROR 42804
SELECT '1' UNION SELECT 1.5 ORDER BY 1
	?column?:numeric
	1
	1.5
	SELECT 2
SELECT FROM t UNION SELECT FROM t
	
	
	SELECT 1
SELECT 2147483647 + 1
	ERROR 22003
SELECT -2147483648, pg_typeof(-2147483648), -9223372036854775808, 1e3, 1.e-3, .5, 5 / 2 * 2.0, 2 ^ 3 ^ 2, -2 ^ 2, 1 = 1 IS TRUE
	?column?:int4 | pg_typeof:2206 | ?column?:int8 | ?column?:numeric | ?column?:numeric | ?column?:numeric | ?column?:numeric | ?column?:float8 | ?column?:float8 | ?column?:bool
	-2147483648 | integer | -9223372036854775808 | 1000 | 0.001 | 0.5 | 4.0 | 64 | 4 | t
	SELECT 1
SELECT 0.1::float4::numeric, 1e15::float8, 1e-5::float4, 2.5::int, 2.5::float8::int, '1e2'::numeric, ' 12 '::int, 100::numeric(2,-1)
	numeric:numeric | float8:float8 | float4:float4 | int4:int4 | int4:int4 | numeric:numeric | int4:int4 | numeric:numeric(133123)
	0.1 | 1e+15 | 1e-05 | 3 | 2 | 100 | 12 | 100
	SELECT 1
SELECT 'a' || 1 || true || NULL IS NULL, 'abc'::char(5) || 'x', length('a  '::char(3)), 'ab' LIKE 'a\_', 'a%' LIKE 'a#%' ESCAPE '#', 'é' ILIKE 'É', upper('ß'), E'\u00e9', U&'\0041', $$a'b$$
	?column?:bool | ?column?:text | length:int4 | ?column?:bool | ?column?:bool | ?column?:bool | upper:text | ?column?:text | ?column?:text | ?column?:text
	t | abcx | 1 | f | t | t | ß | é | A | a'b
	SELECT 1
SELECT date '2020-01-31' + interval '1 month', timestamp '2020-03-08 02:30' AT TIME ZONE 'America/New_York', date '0001-01-01' - 1, time '23:00' + interval '2 hours', extract(week FROM date '2021-01-03'), 'Jan 8 1999'::date, '19990108'::date, 'epoch'::timestamp
	?column?:timestamp | timezone:timestamptz | ?column?:date | ?column?:time | extract:numeric | date:date | date:date | timestamp:timestamp
	2020-02-29 00:00:00 | 2020-03-08 07:30:00+00 | 0001-12-31 BC | 01:00:00 | 53 | 1999-01-08 | 1999-01-08 | 1970-01-01 00:00:00
	SELECT 1
UPDATE t SET id = id + 10, s = DEFAULT WHERE id = 3 RETURNING id, (SELECT max(id) FROM t)
	id:int4 | max:int4
	13 | 3
	UPDATE 1
UPDATE t x SET s = y.id FROM t y WHERE y.id = 1 RETURNING x.id, y.s
	id:int4 | s:int2
	1 | 1
	13 | 1
	2 | 1
	UPDATE 3
DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 1) RETURNING t::text
	t:text
	(1,"a   ","a ",0.1,0.1,1.0,"2020-01-01 00:00:00","2019-12-31 22:00:00+00",2020-01-01,"1 day","{""a"": 1}","{1,2}","\\x00",00000000-0000-0000-0000-000000000001,1)
	DELETE 1
INSERT INTO t (id, v) VALUES (5, 'abcd   '), (6, 12) RETURNING v
	v:varchar(8)
	12
	abcd
	INSERT 0 2
INSERT INTO t (id) SELECT g FROM generate_series(20, 22) g ON CONFLICT DO NOTHING RETURNING id
	id:int4
	20
	21
	22
	INSERT 0 3
CREATE TABLE e (); INSERT INTO e DEFAULT VALUES; SELECT * FROM e
	CREATE TABLE
	INSERT 0 1
	
	
	SELECT 1
TABLE t ORDER BY id OFFSET 100
	id:int4 | c:bpchar(8) | v:varchar(8) | r:float4 | d:float8 | n:numeric | ts:timestamp | tz:timestamptz | dt:date | iv:interval | j:jsonb | a:_int4 | by:bytea | u:uuid | s:int2
	SELECT 0
SELECT t.id FROM ONLY public.t WHERE t.id BETWEEN SYMMETRIC 6 AND 2 LIMIT NULL
	id:int4
	2
	5
	6
	SELECT 3
SELECT 1 AS select, 2 year, 3 "a b"
	ERROR 42601
SELECT o.id, to_jsonb(x) -> 'id', x IS NULL, x IS NOT NULL, (x).id, y::text FROM t o LEFT JOIN t x ON x.id = o.id + 1 FULL JOIN (SELECT NULL::int a) y ON y.a = o.id
	id:int4 | ?column?:jsonb | ?column?:bool | ?column?:bool | id:int4 | y:text
	13 | NULL | t | f | NULL | NULL
	2 | NULL | t | f | NULL | NULL
	20 | 21 | f | f | 21 | NULL
	21 | 22 | f | f | 22 | NULL
	22 | NULL | t | f | NULL | NULL
	5 | 6 | f | f | 6 | NULL
	6 | NULL | t | f | NULL | NULL
	NULL | NULL | t | f | NULL | ()
	SELECT 8
SELECT o.id, count(x), count(y) FROM t o LEFT JOIN (t x JOIN t y ON y.id = x.id + 1) ON x.id = o.id GROUP BY o.id
	id:int4 | count:int8 | count:int8
	13 | 0 | 0
	2 | 0 | 0
	20 | 1 | 1
	21 | 1 | 1
	22 | 0 | 0
	5 | 1 | 1
	6 | 0 | 0
	SELECT 7
SELECT x::text, count(*) FROM t o LEFT JOIN (SELECT id FROM t WHERE id > 20) x USING (id) GROUP BY x
	x:text | count:int8
	(21) | 1
	(22) | 1
	NULL | 5
	SELECT 3
SELECT x.id, to_json(x) IS NULL FROM t o LEFT JOIN t x ON x.id = o.id + 1 GROUP BY x.id
	id:int4 | ?column?:bool
	21 | f
	22 | f
	6 | f
	NULL | t
	SELECT 4
SELECT (SELECT count(x)::text) FROM t o LEFT JOIN (SELECT 5 id) x USING (id)
	count:text
	1
	SELECT 1
SELECT (SELECT x::text) FROM t o LEFT JOIN (SELECT 5 id) x USING (id) WHERE x IS DISTINCT FROM NULL
	x:text
	(5)
	SELECT 1
SELECT upper(unnest(ARRAY['a', v])), count(*) FROM t GROUP BY upper(unnest(ARRAY['a', v]))
	upper:text | count:int8
	12 | 1
	A | 8
	ABCD | 1
	NULL | 4
	SELECT 4
