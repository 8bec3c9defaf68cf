# A column that is named after a function or a type keeps its name when that is renamed.
CREATE FUNCTION g() RETURNS int RETURN 1; CREATE TYPE e AS ENUM ('a')
	CREATE FUNCTION
	CREATE TYPE
CREATE VIEW v AS SELECT to_jsonb(x) AS j, g FROM (SELECT g(), 'a'::e) x; CREATE VIEW w AS SELECT g, g.g AS h FROM g()
	CREATE VIEW
	CREATE VIEW
CREATE FUNCTION body() RETURNS jsonb RETURN (SELECT to_jsonb(x) FROM (SELECT g()) x)
	CREATE FUNCTION
ALTER FUNCTION g RENAME TO renamed; ALTER TYPE e RENAME TO e2
	ALTER FUNCTION
	ALTER TYPE
SELECT *, body() FROM v, w
	j:jsonb | g:int4 | g:int4 | h:int4 | body:jsonb
	{"e": "a", "g": 1} | 1 | 1 | 1 | {"g": 1}
	SELECT 1
# In a trigger's WHEN, a bare NEW is the row.
CREATE TABLE t (a int); INSERT INTO t VALUES (1)
	CREATE TABLE
	INSERT 0 1
CREATE FUNCTION doubles() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.a = new.a * 2; RETURN new; END $$
	CREATE FUNCTION
CREATE TRIGGER x BEFORE UPDATE ON t FOR EACH ROW WHEN (old IS DISTINCT FROM new) EXECUTE FUNCTION doubles()
	CREATE TRIGGER
ALTER TABLE t ADD "new" int; ALTER TABLE t RENAME "new" TO b
	ALTER TABLE
	ALTER TABLE
UPDATE t SET a = 2 RETURNING *
	a:int4 | b:int4
	4 | NULL
	UPDATE 1
# A column cannot take the name by which a CHECK means the whole row.
CREATE TABLE ck (a int, CHECK (ck IS NOT NULL))
	CREATE TABLE
differs: ALTER TABLE ck ADD ck int DEFAULT 1
	ERROR 0A000
differs: ALTER TABLE ck RENAME a TO ck
	ERROR 0A000
# A sequence goes with its column, and others may need it.
CREATE TABLE own (id serial, n int GENERATED ALWAYS AS IDENTITY); CREATE TABLE u (a int DEFAULT nextval('own_id_seq') + 1)
	CREATE TABLE
	CREATE TABLE
CREATE VIEW draws AS SELECT nextval('own_n_seq')
	CREATE VIEW
ALTER TABLE own DROP id
	ERROR 2BP01
ALTER TABLE own ALTER n DROP IDENTITY
	ERROR 2BP01
ALTER TABLE own DROP id CASCADE
	ALTER TABLE
INSERT INTO u DEFAULT VALUES RETURNING *
	a:int4
	NULL
	INSERT 0 1
# So does a temporary function with its session.
CREATE FUNCTION pg_temp.one() RETURNS int RETURN 1; CREATE TABLE d (a int DEFAULT pg_temp.one())
	CREATE FUNCTION
	CREATE TABLE
DISCARD TEMP
	DISCARD TEMP
INSERT INTO d DEFAULT VALUES RETURNING *
	a:int4
	NULL
	INSERT 0 1
