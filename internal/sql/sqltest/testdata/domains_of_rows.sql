# A row keeps the domains of its fields, wherever it comes from, and so do variables and polymorphic parameters.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE DOMAIN given AS int NOT NULL
	CREATE DOMAIN
CREATE TABLE t (n positive, m int); INSERT INTO t VALUES (1, 1)
	CREATE TABLE
	INSERT 0 1
CREATE TABLE u (n int, m int); INSERT INTO u VALUES (1, 1)
	CREATE TABLE
	INSERT 0 1
CREATE TYPE pair AS (n positive, g given)
	CREATE TYPE
CREATE VIEW v AS SELECT * FROM t
	CREATE VIEW
SELECT json_populate_record(s, '{"n": -1}') FROM (SELECT * FROM t) s
	ERROR 23514 positive_check
SELECT json_populate_record(s, '{"n": 2}')::text FROM (SELECT * FROM t) s
	json_populate_record:text
	(2,1)
	SELECT 1
SELECT jsonb_populate_record(v, '{"n": -1}') FROM v
	ERROR 23514 positive_check
SELECT * FROM json_populate_record(NULL::v, '{"n": -1}')
	ERROR 23514 positive_check
SELECT * FROM json_populate_recordset(NULL::v, '[{"n": 1}, {"n": -1}]')
	ERROR 23514 positive_check
SELECT json_populate_recordset(s, '[{"n": -1}]') FROM (SELECT * FROM t) s
	ERROR 23514 positive_check
SELECT json_populate_record(s, '{"t": {"n": -1}}') FROM (SELECT t FROM t) s
	ERROR 23514 positive_check
SELECT json_populate_record(ROW(1::positive), '{"f1": -1}')
	ERROR 23514 positive_check
WITH w AS (SELECT t AS r FROM t) SELECT json_populate_record(r, '{"n": -1}') FROM w
	ERROR 23514 positive_check
SELECT (-1, 1)::v
	ERROR 23514 positive_check
SELECT pg_typeof(t), pg_typeof(v), pg_typeof(s), pg_typeof((s).n), pg_typeof((ROW(1, 1)::pair).g) FROM t, v, (SELECT * FROM t) s
	pg_typeof:2206 | pg_typeof:2206 | pg_typeof:2206 | pg_typeof:2206 | pg_typeof:2206
	t | v | record | positive | given
	SELECT 1
SELECT pg_typeof(r), pg_typeof((r).n), pg_typeof(NULL::t) FROM (SELECT x AS r FROM t x) s
	pg_typeof:2206 | pg_typeof:2206 | pg_typeof:2206
	t | positive | t
	SELECT 1
SELECT column_name::text, domain_name::text FROM information_schema.columns WHERE table_name = 'v'
	column_name:text | domain_name:text
	m | NULL
	n | positive
	SELECT 2

CREATE FUNCTION populate(r t) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN json_populate_record(r, '{"n": -1}')::text; END $$
	CREATE FUNCTION
SELECT populate(t) FROM t
	ERROR 23514 positive_check
DO $$ DECLARE r t; BEGIN r.n := -1; END $$
	ERROR 23514 positive_check
DO $$ DECLARE r t%ROWTYPE; BEGIN SELECT -1, 1 INTO r; END $$
	ERROR 23514 positive_check
DO $$ DECLARE r t; BEGIN SELECT -1 INTO r.n; END $$
	ERROR 23514 positive_check
DO $$ DECLARE r t; BEGIN r := '(-1,1)'; END $$
	ERROR 23514 positive_check
DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM t; r.n := -1; END $$
	ERROR 23514 positive_check
DO $$ DECLARE r pair; BEGIN r.n := 1; r.g := 2; END $$
	DO
DO $$ DECLARE r pair; BEGIN r := ROW(1, NULL); END $$
	ERROR 23502
DO $$ DECLARE r pair[]; BEGIN r := '{"(-1,1)"}'; END $$
	ERROR 23514 positive_check
DO $$ DECLARE r pair[]; BEGIN r[1] := ROW(-1, 1); END $$
	ERROR 23514 positive_check
CREATE FUNCTION bad_row() RETURNS t LANGUAGE sql AS 'SELECT -1, 1'
	CREATE FUNCTION
SELECT bad_row()
	ERROR 23514 positive_check
CREATE FUNCTION bad_outputs(OUT n positive, OUT m int) LANGUAGE sql AS 'SELECT -1, 1'
	CREATE FUNCTION
SELECT * FROM bad_outputs()
	ERROR 23514 positive_check
CREATE FUNCTION bad_table() RETURNS TABLE (n positive, m int) LANGUAGE sql AS 'SELECT -1, 1'
	CREATE FUNCTION
SELECT * FROM bad_table()
	ERROR 23514 positive_check
CREATE FUNCTION first_of(r t) RETURNS int LANGUAGE sql AS 'SELECT r.n'
	CREATE FUNCTION
SELECT first_of(ROW(-1, 1))
	ERROR 23514 positive_check
SELECT first_of('(-1,1)')
	ERROR 23514 positive_check
CREATE FUNCTION types_of(p positive, r t) RETURNS text LANGUAGE plpgsql AS $$ DECLARE x t.n%TYPE := 1; BEGIN RETURN concat_ws(' ', pg_typeof(p), pg_typeof($1), pg_typeof(r), pg_typeof(r.n), pg_typeof(x), pg_typeof(p + 1)); END $$
	CREATE FUNCTION
SELECT types_of(1, t) FROM t
	types_of:text
	positive positive t positive positive integer
	SELECT 1

CREATE FUNCTION type_of(anyelement) RETURNS text LANGUAGE sql AS 'SELECT pg_typeof($1)::text'
	CREATE FUNCTION
SELECT type_of(1::positive), type_of(1), type_of(t), type_of(n) FROM t
	type_of:text | type_of:text | type_of:text | type_of:text
	positive | integer | t | positive
	SELECT 1
CREATE FUNCTION less(a anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN a - 5; END'
	CREATE FUNCTION
SELECT less(1), less(6::positive), pg_typeof(less(6::positive))
	less:int4 | less:int4 | pg_typeof:2206
	-4 | 1 | positive
	SELECT 1
SELECT less(1::positive)
	ERROR 23514 positive_check
CREATE FUNCTION either(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT $1'
	CREATE FUNCTION
SELECT pg_typeof(either(n, n)), pg_typeof(either(n, m)), pg_typeof(either(n, '1')) FROM t
	pg_typeof:2206 | pg_typeof:2206 | pg_typeof:2206
	positive | integer | positive
	SELECT 1
CREATE FUNCTION second(anyelement, anyelement) RETURNS text LANGUAGE sql AS 'SELECT $2::text'
	CREATE FUNCTION
SELECT second(n, '-1') FROM t
	ERROR 23514 positive_check
SELECT less(m), count(*) FROM t GROUP BY less(m)
	less:int4 | count:int8
	-4 | 1
	SELECT 1

# Routines that are overloaded on domains, and on the types of tables.
CREATE FUNCTION kind(positive) RETURNS text LANGUAGE sql AS $$SELECT 'positive'$$; CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$
	CREATE FUNCTION
	CREATE FUNCTION
CREATE FUNCTION kind(t) RETURNS text LANGUAGE sql AS $$SELECT 't'$$; CREATE FUNCTION kind(u) RETURNS text LANGUAGE sql AS $$SELECT 'u'$$
	CREATE FUNCTION
	CREATE FUNCTION
CREATE FUNCTION kinds(p positive, i int, r t) RETURNS text LANGUAGE sql AS 'SELECT concat(kind(p), kind(i), kind(r.n), kind(r.m), kind(r))'
	CREATE FUNCTION
SELECT kinds(1, 1, t), kind(t), kind(u) FROM t, u
	kinds:text | kind:text | kind:text
	positiveintpositiveintt | t | u
	SELECT 1
SELECT first_of(u) FROM u
	ERROR 42883
CREATE FUNCTION is_missing(given) RETURNS bool LANGUAGE sql AS 'SELECT $1 IS NULL'
	CREATE FUNCTION
SELECT is_missing(g) FROM t LEFT JOIN (SELECT 1::given AS g) s ON false
	is_missing:bool
	t
	SELECT 1

# A view's triggers get only values that its columns' domains allow, and a materialized view holds only those.
CREATE FUNCTION accept() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'
	CREATE FUNCTION
CREATE TRIGGER accept INSTEAD OF INSERT OR UPDATE ON v FOR EACH ROW EXECUTE FUNCTION accept()
	CREATE TRIGGER
INSERT INTO v VALUES (-1, 1)
	ERROR 23514 positive_check
UPDATE v SET n = -1
	ERROR 23514 positive_check
UPDATE v SET m = -1
	UPDATE 1
CREATE MATERIALIZED VIEW kept AS SELECT 100::positive AS n
	SELECT 1
DO $$ BEGIN ALTER DOMAIN positive ADD CHECK (VALUE < 100); RAISE 'added'; EXCEPTION WHEN check_violation THEN END $$
	DO
CREATE MATERIALIZED VIEW missing AS SELECT g FROM t LEFT JOIN (SELECT 1::given AS g) s ON false
	SELECT 1
REFRESH MATERIALIZED VIEW missing
	REFRESH MATERIALIZED VIEW
SELECT * FROM missing
	g:int4
	NULL
	SELECT 1
