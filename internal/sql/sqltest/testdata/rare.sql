# Rare forms that once gave another answer than PostgreSQL's, without an error.
# Subscripts of jsonb.
SELECT ('[1, 2]'::jsonb)['1'], ('7'::jsonb)[0], ('{"1": 5}'::jsonb)[1], ('[1, 2]'::jsonb)[-1], ('[[1]]'::jsonb)['0'][0], ('[1]'::jsonb)[NULL], ('{"": 1}'::jsonb)[NULL]
	jsonb:jsonb | jsonb:jsonb | jsonb:jsonb | jsonb:jsonb | jsonb:jsonb | jsonb:jsonb | jsonb:jsonb
	2 | NULL | 5 | 2 | 1 | NULL | NULL
	SELECT 1
SELECT ('[1]'::jsonb)[0.5]
	ERROR 42804
CREATE TABLE docs (d jsonb); INSERT INTO docs VALUES ('[{"a": 1, "b": 2}]'); UPDATE docs SET d['0']['a'] = '5' RETURNING d
	CREATE TABLE
	INSERT 0 1
	d:jsonb
	[{"a": 5, "b": 2}]
	UPDATE 1
# Dates and times.
SELECT to_date('2026 11 25', 'YYYYzMMzDD'), to_date('2026  11 25', 'YYYY"--"MM"x"DD'), to_date('2026x11x25', 'YYYYzMMzDD'), to_date('  2026/11/25', 'YYYY MM DD'), to_date('2026ab11', 'FXYYYY--MM')
	to_date:date | to_date:date | to_date:date | to_date:date | to_date:date
	2026-11-25 | 2026-11-25 | 2026-11-25 | 2026-11-25 | 2026-11-01
	SELECT 1
SELECT to_timestamp('2026-03-04 10:00 30', 'YYYY-MM-DD HH24:MI TZM'), to_timestamp('2000 -10', 'YYYY TZH'), to_timestamp('2000 -10', 'YYYY  TZH'), to_timestamp('2000-10', 'YYYYTZH'), to_timestamp('2000-10', 'YYYY-TZH')
	to_timestamp:timestamptz | to_timestamp:timestamptz | to_timestamp:timestamptz | to_timestamp:timestamptz | to_timestamp:timestamptz
	2026-03-04 09:30:00+00 | 2000-01-01 10:00:00+00 | 1999-12-31 14:00:00+00 | 2000-01-01 10:00:00+00 | 1999-12-31 14:00:00+00
	SELECT 1
SELECT '2012-06-01 12:00 MSK'::timestamptz, '2009-06-01 12:00 MSK'::timestamptz, '2026-06-01 12:00 msk'::timestamptz, '1975-06-01 12:00 SGT'::timestamptz, '2026-06-01 12:00 SGT'::timestamptz
	timestamptz:timestamptz | timestamptz:timestamptz | timestamptz:timestamptz | timestamptz:timestamptz | timestamptz:timestamptz
	2012-06-01 08:00:00+00 | 2009-06-01 09:00:00+00 | 2026-06-01 09:00:00+00 | 1975-06-01 04:30:00+00 | 2026-06-01 04:00:00+00
	SELECT 1
SELECT t::timestamp AT TIME ZONE 'MSK', t::timestamptz AT TIME ZONE 'MSK' FROM unnest('{2011-03-26 22:59, 2011-03-26 23:00, 2011-03-27 03:30, 2014-10-25 21:59, 2014-10-25 22:00, 2014-10-26 01:30}'::text[]) t
	timezone:timestamptz | timezone:timestamp
	2011-03-26 19:59:00+00 | 2011-03-27 01:59:00
	2011-03-26 20:00:00+00 | 2011-03-27 03:00:00
	2011-03-26 23:30:00+00 | 2011-03-27 07:30:00
	2014-10-25 17:59:00+00 | 2014-10-26 01:59:00
	2014-10-25 18:00:00+00 | 2014-10-26 01:00:00
	2014-10-25 22:30:00+00 | 2014-10-26 04:30:00
	SELECT 6
SELECT interval '4 5:06' minute to second, interval '5:06' minute to second, interval '5:06' minute, interval '5:06' hour to second, '5:06'::interval minute to second, interval '-5:06:07' minute to second
	interval:interval(402718719) | interval:interval(402718719) | interval:interval(134283263) | interval:interval(469827583) | interval:interval(402718719) | interval:interval(402718719)
	4 days 00:05:06 | 00:05:06 | 05:06:00 | 05:06:00 | 00:05:06 | -05:06:07
	SELECT 1
# Grouping sets with two names for one column.
differs: SELECT g AS a, g AS b FROM generate_series(1, 1) g GROUP BY a, ROLLUP (b)
	ERROR 0A000
SELECT g AS a, g AS b FROM generate_series(1, 1) g GROUP BY ROLLUP (g)
	a:int4 | b:int4
	1 | 1
	NULL | NULL
	SELECT 2
# DISTINCT ON with a set-returning function.
SELECT DISTINCT ON (a) a, generate_series(1, 3) FROM (VALUES (1), (1), (2)) t (a) ORDER BY a
	a:int4 | generate_series:int4
	1 | 1
	1 | 2
	1 | 3
	2 | 1
	2 | 2
	2 | 3
	SELECT 6
SELECT DISTINCT ON (a) a, generate_series(1, b) FROM (VALUES (1, 3), (1, 2), (2, 4)) t (a, b) ORDER BY a, b LIMIT 3
	a:int4 | generate_series:int4
	1 | 1
	1 | 2
	2 | 1
	SELECT 3
SELECT DISTINCT ON (a) a, generate_series(1, 3) g FROM (VALUES (1), (1), (2)) t (a) ORDER BY a, g DESC
	a:int4 | g:int4
	1 | 3
	2 | 3
	SELECT 2
SELECT DISTINCT ON (a) a, generate_series(1, 3) FROM (VALUES (1)) t (a)
	a:int4 | generate_series:int4
	1 | 1
	SELECT 1
SELECT DISTINCT a, generate_series(1, 2) / 3 FROM (VALUES (1), (1)) t (a) ORDER BY a
	a:int4 | ?column?:int4
	1 | 0
	SELECT 1
# Patterns.
SELECT substring('xmny' SIMILAR 'x*#"%#"y*' ESCAPE '#'), substring('a1b22' SIMILAR '%#"[0-9]+#"%' ESCAPE '#'), substring('a-b-c-d' SIMILAR '%-%-#"%#"' ESCAPE '#'), substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#')
	substring:text | substring:text | substring:text | substring:text
	xmny | 1 | c-d | oob
	SELECT 1
SELECT regexp_matches('aab', '^(a*){1,1}?(.*)$')
	regexp_matches:_text
	{"",aab}
	SELECT 1
SELECT regexp_match('abcbc', 'a*.*?c'), regexp_match('x12;3;', '(.*?)(\d+);'), regexp_match('abc012xyz', '(.*?)(\d+)(.*)$'), regexp_match('<a><b>', '<(.*?)>'), 'abc012' ~ '(.*?)(\d+)(.*)', 'aab' SIMILAR TO 'a*?b'
	regexp_match:_text | regexp_match:_text | regexp_match:_text | regexp_match:_text | ?column?:bool | ?column?:bool
	{abcbc} | {x,12} | {abc,012,xyz} | {a} | t | t
	SELECT 1
# Numbers at the edge.
SELECT round(((1 - 2e-1000) ^ 1.1e1003) * 1e960), round((1 + 1e-400) ^ 1e400, 20)
	round:numeric | round:numeric
	35657 | 2.71828182845904523536
	SELECT 1
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING), count(*) OVER (ORDER BY x::float8 RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING) FROM (VALUES (1::numeric), ('inf'), ('-inf'), ('NaN'), (NULL)) t (x)
	x:numeric | count:int8 | count:int8 | count:int8
	-Infinity | 3 | 3 | 3
	1 | 3 | 1 | 1
	Infinity | 3 | 1 | 1
	NULL | 1 | 1 | 1
	NaN | 1 | 1 | 1
	SELECT 5
SELECT count(*) OVER (ORDER BY 1.0 RANGE 'NaN' PRECEDING)
	ERROR 22013
# Rows.
SELECT row() IS NULL, row() IS NOT NULL, ARRAY[]::int[] IS NULL
	?column?:bool | ?column?:bool | ?column?:bool
	t | t | f
	SELECT 1
# READ ONLY ends with its savepoint.
BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; SHOW transaction_read_only; ROLLBACK
	BEGIN
	SAVEPOINT
	SET
	RELEASE
	transaction_read_only:text
	off
	SHOW
	ROLLBACK
BEGIN READ ONLY; SAVEPOINT s; RELEASE s; SHOW transaction_read_only; ROLLBACK
	BEGIN
	SAVEPOINT
	RELEASE
	transaction_read_only:text
	on
	SHOW
	ROLLBACK
# A temporary function hides nothing, and the search path says where temporary tables come.
CREATE FUNCTION public.who() RETURNS text LANGUAGE sql AS $$SELECT 'public'$$; CREATE FUNCTION pg_temp.who() RETURNS text LANGUAGE sql AS $$SELECT 'temp'$$
	CREATE FUNCTION
	CREATE FUNCTION
SELECT who(), pg_temp.who()
	who:text | who:text
	public | temp
	SELECT 1
CREATE TABLE place AS SELECT 'public' AS w; CREATE TEMP TABLE place AS SELECT 'temp' AS w; TABLE place
	SELECT 1
	SELECT 1
	w:text
	temp
	SELECT 1
SET search_path = public, pg_temp; TABLE place
	SET
	w:text
	public
	SELECT 1
SET search_path = pg_temp, public; CREATE TABLE fleeting (); SELECT who(), w FROM place; TABLE pg_temp.fleeting
	SET
	CREATE TABLE
	who:text | w:text
	public | temp
	SELECT 1
	
	SELECT 0
RESET search_path
	RESET
# A cursor FOR UPDATE leaves out what its transaction has changed since it was opened.
CREATE TABLE r (id int PRIMARY KEY, a int); INSERT INTO r SELECT g, 1 FROM generate_series(1, 5) g
	CREATE TABLE
	INSERT 0 5
BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT * FROM r FOR UPDATE; UPDATE r SET a = 2; FETCH ALL FROM c; ROLLBACK
	BEGIN
	DECLARE CURSOR
	UPDATE 5
	id:int4 | a:int4
	FETCH 0
	ROLLBACK
BEGIN
	BEGIN
DECLARE c CURSOR FOR SELECT a, (SELECT count(*) FROM r i WHERE i.id < r.id) FROM r ORDER BY id FOR UPDATE; DECLARE shared CURSOR FOR SELECT id FROM r FOR SHARE
	DECLARE CURSOR
	DECLARE CURSOR
FETCH c; UPDATE r SET a = a + 1 WHERE id = 1; FETCH c
	a:int4 | count:int8
	1 | 0
	FETCH 1
	UPDATE 1
	a:int4 | count:int8
	1 | 1
	FETCH 1
DELETE FROM r WHERE id = 3; SAVEPOINT s; UPDATE r SET a = 7 WHERE id = 4; ROLLBACK TO s; FETCH ALL FROM c; FETCH c; FETCH ALL FROM shared
	DELETE 1
	SAVEPOINT
	UPDATE 1
	ROLLBACK
	a:int4 | count:int8
	1 | 3
	1 | 4
	FETCH 2
	a:int4 | count:int8
	FETCH 0
	id:int4
	2
	4
	5
	FETCH 3
ROLLBACK
	ROLLBACK
DECLARE c CURSOR WITH HOLD FOR TABLE r FOR UPDATE
	ERROR 0A000
# Settings of PL/pgSQL that would be ignored.
differs: SET plpgsql.extra_errors = 'too_many_rows'
	ERROR 0A000
differs: SET plpgsql.check_asserts = off
	ERROR 0A000
differs: SET plpgsql.variable_conflict = use_column
	ERROR 0A000
SET plpgsql.extra_errors = 'none'
	SET
# A custom setting is empty, and not unknown, once it has been undone.
BEGIN; SET LOCAL app.x = '1'; SET app.y = '1'; ROLLBACK; SELECT current_setting('app.x'), current_setting('app.y', true), current_setting('app.z', true)
	BEGIN
	SET
	SET
	ROLLBACK
	current_setting:text | current_setting:text | current_setting:text
	"" | "" | NULL
	SELECT 1
# More of cursors, frames, dates, numbers and patterns.
BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT * FROM (SELECT id FROM r FOR UPDATE) s; UPDATE r SET a = 9 WHERE id > 1; FETCH ALL c; ROLLBACK
	BEGIN
	DECLARE CURSOR
	UPDATE 4
	id:int4
	1
	FETCH 1
	ROLLBACK
DECLARE c CURSOR WITH HOLD FOR WITH w AS (DELETE FROM r RETURNING 1) TABLE w
	ERROR 0A000
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN '2 hours' PRECEDING AND '2 hours' FOLLOWING) FROM (VALUES ('01:00'::time), ('23:00'), ('12:00')) v (x)
	x:time | count:int8
	01:00:00 | 1
	12:00:00 | 1
	23:00:00 | 1
	SELECT 3
SELECT x, count(*) OVER (ORDER BY x RANGE 0.1 PRECEDING) FROM (VALUES (0.1::real), (0.2), (0.3)) v (x)
	x:float4 | count:int8
	0.1 | 1
	0.2 | 1
	0.3 | 1
	SELECT 3
SELECT to_date('2026 5 Tue', 'IYYY IW Dy'), to_date('2026 5 Sun', 'IYYY IW Dy'), (exp(1e-400) - 1) * 1e400 = 1, (1 + 1e-400) ^ 2.5 > 1, 2 ^ 1e-400 > 1
	to_date:date | to_date:date | ?column?:bool | ?column?:bool | ?column?:bool
	2026-01-27 | 2026-02-01 | t | t | t
	SELECT 1
SELECT regexp_replace('ab cab ab1', '\mab\M', '-', 'g'), regexp_replace('ab cd', '\m(\w+)\M', '<\1>', 'g'), 'a 12' ~ '\m[0-9]{2}\M'
	regexp_replace:text | regexp_replace:text | ?column?:bool
	- cab ab1 | <ab> <cd> | t
	SELECT 1
differs: SELECT regexp_replace('ab cd', '\m', '|', 'g')
	ERROR 0A000
differs: SELECT 'café' ~ 'caf\y'
	ERROR 0A000
UPDATE docs SET d['3'] = '5' RETURNING d
	d:jsonb
	[{"a": 5, "b": 2}, null, null, 5]
	UPDATE 1
# A later query of WITH RECURSIVE hides a table of its name, which must not be read instead.
differs: WITH RECURSIVE early AS (SELECT count(*) FROM pg_am), pg_am AS (SELECT 1) TABLE early
	ERROR 0A000
CREATE TYPE altered AS (a int)
	CREATE TYPE
differs: ALTER TYPE altered ADD ATTRIBUTE b int
	ERROR 0A000
