# Every type, stored and read back, and as a key.
CREATE TABLE t (a smallint, b integer, c bigint, d numeric(7,3), e real, f double precision, g boolean, h text, i varchar(4), j char(3), \
  k bytea, l uuid, m date, n timestamp(3), o timestamptz, p interval, q json, r jsonb, s int[], u text[], v time)
	CREATE TABLE
INSERT INTO t VALUES (-32768, 2147483647, -9223372036854775808, 1234.5678, 1.1, 1e-300, 'yes', 'é''s', 'abcd', 'a', '\x00ff', \
  'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '2024-02-29', '2024-01-02 03:04:05.6789', '2024-06-01T00:00:00+02', '1 year 14 mons 3 days 04:05:06.5', \
  '{"b": 1,  "a": 2}', '{"b": 1,  "a": 2.50}', '{1,NULL}', ARRAY['a b', '', 'NULL'], '23:59:59.5')
	INSERT 0 1
INSERT INTO t DEFAULT VALUES
	INSERT 0 1
TABLE t
	a:int2 | b:int4 | c:int8 | d:numeric(458759) | e:float4 | f:float8 | g:bool | h:text | i:varchar(8) | j:bpchar(7) | k:bytea | l:uuid | m:date | n:timestamp(3) | o:timestamptz | p:interval | q:json | r:jsonb | s:_int4 | u:_text | v:time
	-32768 | 2147483647 | -9223372036854775808 | 1234.568 | 1.1 | 1e-300 | t | é's | abcd | "a  " | \x00ff | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11 | 2024-02-29 | 2024-01-02 03:04:05.679 | 2024-05-31 22:00:00+00 | 2 years 2 mons 3 days 04:05:06.5 | {"b": 1,  "a": 2} | {"a": 2.50, "b": 1} | {1,NULL} | {"a b","","NULL"} | 23:59:59.5
	NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL
	SELECT 2
SELECT pg_typeof(a + a), pg_typeof(a + b), pg_typeof(b * d), pg_typeof(e + d), pg_typeof(i || j), pg_typeof(m + 1), pg_typeof(m + p), pg_typeof(o - o) FROM t WHERE g
	ERROR 22003
SELECT sum(a), sum(b), sum(c), sum(d), sum(e), avg(b), avg(f), sum(p), max(i), min(j), max(s) FROM t
	sum:int8 | sum:int8 | sum:numeric | sum:numeric | sum:float4 | avg:numeric | avg:float8 | sum:interval | max:text | min:bpchar | max:_int4
	-32768 | 2147483647 | -9223372036854775808 | 1234.568 | 1.1 | 2147483647.00000000 | 1e-300 | 2 years 2 mons 3 days 04:05:06.5 | abcd | "a  " | {1,NULL}
	SELECT 1
SELECT j = 'a', length(j), j || '|', r ->> 'a', q -> 'b', r @> '{"b": 1}', 1 = ANY (s), encode(k, 'hex') FROM t WHERE g
	?column?:bool | length:int4 | ?column?:text | ?column?:text | ?column?:json | ?column?:bool | ?column?:bool | encode:text
	t | 1 | a| | 2.50 | 1 | t | t | 00ff
	SELECT 1
UPDATE t SET s[2] = 5, r = r || '{"c": null}' WHERE g RETURNING s, r
	s:_int4 | r:jsonb
	{1,5} | {"a": 2.50, "b": 1, "c": null}
	UPDATE 1
UPDATE t SET a = a - 1
	ERROR 22003
UPDATE t SET d = d * 10
	ERROR 22003
UPDATE t SET i = i || 'e'
	ERROR 22001
UPDATE t SET m = '2023-02-29'
	ERROR 22008
UPDATE t SET l = 'nope'
	ERROR 22P02
UPDATE t SET r = '{'
	ERROR 22P02
UPDATE t SET h = 5, b = 2.5, o = date '2024-01-01' WHERE g RETURNING h, b, o
	h:text | b:int4 | o:timestamptz
	5 | 3 | 2024-01-01 00:00:00+00
	UPDATE 1
UPDATE t SET b = h
	ERROR 42804
SELECT DISTINCT q FROM t
	ERROR 42883
CREATE TABLE nums (k numeric PRIMARY KEY); INSERT INTO nums VALUES (0), (-1.50), (1e20), (0.001), ('NaN'), (-100), (10), (9.99)
	CREATE TABLE
	INSERT 0 8
SELECT k FROM nums ORDER BY k DESC
	k:numeric
	NaN
	100000000000000000000
	10
	9.99
	0.001
	0
	-1.50
	-100
	SELECT 8
SELECT k FROM nums WHERE k > -1.5 AND k <= 10 ORDER BY k
	k:numeric
	0
	0.001
	9.99
	10
	SELECT 4
CREATE TABLE floats (k float8 PRIMARY KEY); INSERT INTO floats VALUES ('-0'), ('NaN'), ('-Infinity'), (1.5), (-2)
	CREATE TABLE
	INSERT 0 5
INSERT INTO floats VALUES (0)
	ERROR 23505 floats_pkey
SELECT k FROM floats WHERE k >= 0 ORDER BY k
	k:float8
	-0
	1.5
	NaN
	SELECT 3
CREATE TABLE texts (k text, c char(2), PRIMARY KEY (k, c)); INSERT INTO texts VALUES ('', 'b'), ('a', 'a'), ('a', 'ab'), ('ab', ''), ('B', 'a'), ('é', 'a')
	CREATE TABLE
	INSERT 0 6
SELECT * FROM texts ORDER BY k, c
	k:text | c:bpchar(6)
	"" | "b "
	B | "a "
	a | "a "
	a | ab
	ab | "  "
	é | "a "
	SELECT 6
SELECT * FROM texts WHERE k = 'a' AND c = 'a  '
	k:text | c:bpchar(6)
	a | "a "
	SELECT 1
SELECT k FROM texts WHERE k LIKE 'a%'
	k:text
	a
	a
	ab
	SELECT 3
CREATE TABLE times (k timestamptz PRIMARY KEY, i interval UNIQUE); INSERT INTO times VALUES ('1999-12-31 23:00Z', '1 day'), ('2024-01-01 12:00Z', '1 hour'), ('infinity', NULL)
	CREATE TABLE
	INSERT 0 3
INSERT INTO times VALUES ('2000-01-01', '24 hours')
	ERROR 23505 times_i_key
SELECT k FROM times WHERE k > date '2024-01-01'
	k:timestamptz
	2024-01-01 12:00:00+00
	infinity
	SELECT 2
SELECT k FROM times WHERE k < now() - interval '1 day' ORDER BY k DESC
	k:timestamptz
	2024-01-01 12:00:00+00
	1999-12-31 23:00:00+00
	SELECT 2
CREATE TABLE ints (k smallint PRIMARY KEY); INSERT INTO ints VALUES (-1), (0), (1), (32767)
	CREATE TABLE
	INSERT 0 4
SELECT k FROM ints WHERE k < 100000 AND k > -0.5
	k:int2
	0
	1
	32767
	SELECT 3
SELECT k FROM ints WHERE k = 0.5 OR k = 1.0 OR k = 65536
	k:int2
	1
	SELECT 1
SELECT k FROM ints WHERE k > 32767
	k:int2
	SELECT 0
SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY k DESC) AS p, mode() WITHIN GROUP (ORDER BY k % 2) AS m FROM generate_series(1, 7) k
	p:float8 | m:int4
	5.5 | 1
	SELECT 1
