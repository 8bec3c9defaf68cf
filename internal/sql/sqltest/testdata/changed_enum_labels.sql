# Prepared statements, variables and held cursors use an enum's labels as they now are.
CREATE TYPE tier AS ENUM ('basic', 'plus')
	CREATE TYPE
CREATE TYPE offer AS (t tier, n int)
	CREATE TYPE
CREATE TABLE customers (id int PRIMARY KEY, tier tier)
	CREATE TABLE
PREPARE add (int, tier) AS INSERT INTO customers VALUES ($1, $2)
	PREPARE
PREPARE show (tier[], offer) AS SELECT $1[1] = enum_first(NULL::tier), ($2).t = enum_first(NULL::tier)
	PREPARE
DECLARE held CURSOR WITH HOLD FOR SELECT 'basic'::tier AS t, ROW('plus'::tier, 1) AS r
	DECLARE CURSOR
ALTER TYPE tier RENAME VALUE 'basic' TO 'free'
	ALTER TYPE
ALTER TYPE tier RENAME VALUE 'plus' TO 'basic'
	ALTER TYPE
ALTER TYPE tier ADD VALUE 'gold'
	ALTER TYPE
EXECUTE add (1, 'basic')
	INSERT 0 1
EXECUTE add (2, 'gold')
	INSERT 0 1
EXECUTE show ('{basic}', '(free,1)')
	?column?:bool | ?column?:bool
	f | t
	SELECT 1
SELECT id, tier::text FROM customers ORDER BY id
	id:int4 | tier:text
	1 | basic
	2 | gold
	SELECT 2
FETCH ALL held
	t:user-defined | r:record
	free | (basic,1)
	FETCH 1
CREATE TABLE log (line text)
	CREATE TABLE
DO $$DECLARE t tier; a tier[]; o offer; r record; BEGIN \
  SELECT 'free'::tier AS x INTO r; \
  ALTER TYPE tier ADD VALUE 'platinum'; ALTER TYPE tier RENAME VALUE 'free' TO 'gratis'; COMMIT; \
  SELECT enum_last(NULL::tier) INTO t; a := ARRAY[t]; o := ROW(t, 1); \
  INSERT INTO log VALUES (t::text), (a::text), (o::text), (r::text); \
  t := 'gratis'::text; INSERT INTO log VALUES (t); END$$
	DO
SELECT * FROM log
	line:text
	(gratis)
	(platinum,1)
	gratis
	platinum
	{platinum}
	SELECT 5
