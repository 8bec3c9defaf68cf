# A view keeps its meaning when what it rests on changes, or else the change fails.
# The rows of a function.
CREATE TABLE u (spare int, a int, b int); INSERT INTO u VALUES (0, 1, 2); CREATE FUNCTION us() RETURNS SETOF u LANGUAGE sql AS 'SELECT * FROM u'
	CREATE TABLE
	INSERT 0 1
	CREATE FUNCTION
CREATE VIEW named AS SELECT y, z, n FROM us() WITH ORDINALITY f (x, y, z, n); ALTER TABLE u DROP spare; TABLE named
	CREATE VIEW
	ALTER TABLE
	y:int4 | z:int4 | n:int8
	1 | 2 | 1
	SELECT 1
CREATE VIEW uv AS SELECT * FROM us() WITH ORDINALITY; CREATE VIEW whole AS SELECT row_to_json(u)::text AS t, (SELECT row_to_json(f)::text FROM us() f) AS f FROM u
	CREATE VIEW
	CREATE VIEW
ALTER TABLE u ADD c int DEFAULT 3; TABLE uv; TABLE named; TABLE whole
	ALTER TABLE
	a:int4 | b:int4 | ordinality:int8
	1 | 2 | 1
	SELECT 1
	y:int4 | z:int4 | n:int8
	1 | 2 | 1
	SELECT 1
	t:text | f:text
	{"a":1,"b":2,"c":3} | {"a":1,"b":2,"c":3}
	SELECT 1
ALTER TABLE u DROP a
	ERROR 2BP01
ALTER TABLE u ALTER a TYPE text
	ERROR 0A000
ALTER TABLE u RENAME a TO first; ALTER FUNCTION us RENAME TO all_of_u; TABLE uv; TABLE whole
	ALTER TABLE
	ALTER FUNCTION
	a:int4 | b:int4 | ordinality:int8
	1 | 2 | 1
	SELECT 1
	t:text | f:text
	{"first":1,"b":2,"c":3} | {"first":1,"b":2,"c":3}
	SELECT 1
ALTER TABLE u DROP c; TABLE whole
	ALTER TABLE
	t:text | f:text
	{"first":1,"b":2} | {"first":1,"b":2}
	SELECT 1
ALTER TABLE u DROP first CASCADE; TABLE whole
	ALTER TABLE
	t:text | f:text
	{"b":2} | {"b":2}
	SELECT 1
TABLE uv
	ERROR 42P01
# Fields of a table's row type, outside FROM.
CREATE VIEW field AS SELECT (all_of_u()).b; CREATE VIEW fields AS SELECT (all_of_u()).*
	CREATE VIEW
	CREATE VIEW
ALTER TABLE u DROP b
	ERROR 2BP01
differs: ALTER TABLE u ADD d int
	ERROR 0A000
differs: ALTER TABLE u RENAME b TO e
	ERROR 0A000
ALTER TABLE u ALTER b TYPE text
	ERROR 0A000
# Grouping by a primary key.
CREATE TABLE g (id int PRIMARY KEY, name text); CREATE VIEW gv AS SELECT id, name FROM g GROUP BY id; CREATE VIEW ids AS SELECT id FROM g GROUP BY id; CREATE VIEW above AS TABLE gv
	CREATE TABLE
	CREATE VIEW
	CREATE VIEW
	CREATE VIEW
ALTER TABLE g DROP CONSTRAINT g_pkey
	ERROR 2BP01
TABLE gv
	id:int4 | name:text
	SELECT 0
ALTER TABLE g DROP CONSTRAINT g_pkey CASCADE; TABLE ids
	ALTER TABLE
	id:int4
	SELECT 0
TABLE above
	ERROR 42P01
# A new column neither joins in nor captures a name.
CREATE TABLE l (id int, x int); CREATE TABLE r (id int, y int); INSERT INTO l VALUES (1, 2); INSERT INTO r VALUES (1, 3)
	CREATE TABLE
	CREATE TABLE
	INSERT 0 1
	INSERT 0 1
CREATE VIEW joined AS SELECT *, (SELECT x FROM r) AS outer_x FROM l NATURAL JOIN r; ALTER TABLE r ADD x int DEFAULT 9; TABLE joined
	CREATE VIEW
	ALTER TABLE
	id:int4 | x:int4 | y:int4 | outer_x:int4
	1 | 2 | 3 | 2
	SELECT 1
# A whole row has the names of its type, whatever the aliases.
SELECT row_to_json(t), to_jsonb(t.*), (t).p, (t).* FROM l t (p)
	row_to_json:json | to_jsonb:jsonb | p:int4 | p:int4 | x:int4
	{"id":1,"x":2} | {"x": 2, "id": 1} | 1 | 1 | 2
	SELECT 1
SELECT row_to_json(t) FROM (TABLE l) t (p)
	row_to_json:json
	{"p":1,"x":2}
	SELECT 1
SELECT row_to_json(t) FROM joined t (p)
	row_to_json:json
	{"id":1,"x":2,"y":3,"outer_x":2}
	SELECT 1
SELECT row_to_json(t) FROM all_of_u() t (p)
	row_to_json:json
	{"b":2}
	SELECT 1
SELECT row_to_json(t) FROM l LEFT JOIN r t (p) ON true
	row_to_json:json
	{"id":1,"y":3,"x":9}
	SELECT 1
# The defaults of parameters follow renames too, and keep what they need from being dropped.
CREATE SEQUENCE counter; CREATE TYPE mood AS ENUM ('a'); CREATE FUNCTION one(bigint) RETURNS int LANGUAGE sql AS 'SELECT 1'
	CREATE SEQUENCE
	CREATE TYPE
	CREATE FUNCTION
CREATE FUNCTION shown(n int DEFAULT one(1), s bigint DEFAULT nextval('counter'), m mood DEFAULT 'a') RETURNS text LANGUAGE sql AS 'SELECT concat(n, s, m)'
	CREATE FUNCTION
ALTER FUNCTION one RENAME TO uno; CREATE FUNCTION one(bigint) RETURNS int LANGUAGE sql AS 'SELECT 2'; ALTER SEQUENCE counter RENAME TO numbers; ALTER TYPE mood RENAME VALUE 'a' TO 'b'; SELECT shown()
	ALTER FUNCTION
	CREATE FUNCTION
	ALTER SEQUENCE
	ALTER TYPE
	shown:text
	11b
	SELECT 1
DROP SEQUENCE numbers
	ERROR 2BP01
DROP FUNCTION uno
	ERROR 2BP01
CREATE FUNCTION uno(int) RETURNS int LANGUAGE sql AS 'SELECT 3'
	CREATE FUNCTION
DROP FUNCTION uno(bigint) CASCADE; SELECT count(*) FROM pg_proc WHERE proname = 'shown'
	DROP FUNCTION
	count:int8
	0
	SELECT 1
# A CHECK of the whole row does not go with a column that it does not name.
CREATE TABLE w (a int, b int); CREATE FUNCTION valid(r w) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT r.a > 0'; ALTER TABLE w ADD CHECK (valid(w))
	CREATE TABLE
	CREATE FUNCTION
	ALTER TABLE
differs: ALTER TABLE w DROP b
	ERROR 0A000
INSERT INTO w VALUES (0)
	ERROR 23514 w_check
# Nothing permanent rests on a temporary table.
CREATE TEMP TABLE scratch (id int PRIMARY KEY); CREATE VIEW of_scratch AS TABLE scratch; SELECT relpersistence FROM pg_class WHERE relname = 'of_scratch'
	CREATE TABLE
	CREATE VIEW
	relpersistence:char
	t
	SELECT 1
CREATE VIEW public.lasting AS TABLE scratch
	ERROR 42P16
CREATE TABLE lasting (id int REFERENCES scratch)
	ERROR 42P16
COMMENT ON COLUMN ids.id IS 'kept'; CREATE OR REPLACE VIEW ids AS SELECT id FROM g; SELECT col_description('ids'::regclass, 1)
	COMMENT
	CREATE VIEW
	col_description:text
	kept
	SELECT 1
