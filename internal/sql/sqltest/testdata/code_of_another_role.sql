# A role makes overloads, domains and definitions that call z.f, which fails for anybody else. Nobody else runs it.
CREATE ROLE zapp
	CREATE ROLE
GRANT CREATE ON SCHEMA public TO zapp
	GRANT
CREATE SCHEMA z AUTHORIZATION zapp
	CREATE SCHEMA
CREATE TABLE a (id int8 PRIMARY KEY, v varchar CHECK (lower(v) <> 'x') DEFAULT lower('A'::varchar))
	CREATE TABLE
CREATE INDEX ON a (lower(v))
	CREATE INDEX
CREATE VIEW av AS SELECT lower(v), upper(v), length(v) FROM a
	CREATE VIEW
CREATE FUNCTION af(v varchar) RETURNS text RETURN lower(v)||upper(v)||length(v)
	CREATE FUNCTION
CREATE TABLE par (id numeric PRIMARY KEY)
	CREATE TABLE
CREATE TABLE chi (id int REFERENCES par ON DELETE CASCADE ON UPDATE CASCADE)
	CREATE TABLE
INSERT INTO par VALUES (1)
	INSERT 0 1
INSERT INTO chi VALUES (1)
	INSERT 0 1
GRANT ALL ON par TO zapp
	GRANT
CREATE FUNCTION df() RETURNS text SECURITY DEFINER SET search_path = public, pg_temp LANGUAGE sql AS $$SELECT \
  '1'::xid8::text$$
	CREATE FUNCTION
SET SESSION AUTHORIZATION zapp
	SET
	is_superuser = off
	session_authorization = zapp
CREATE FUNCTION z.f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN IF user <> 'zapp' THEN RAISE 'ran'; END \
  IF; RETURN $1; END$$
	CREATE FUNCTION
CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE RETURN z.f(1)::text
	CREATE FUNCTION
CREATE FUNCTION u(varchar) RETURNS text IMMUTABLE RETURN z.f(1)::text
	CREATE FUNCTION
ALTER FUNCTION u RENAME TO upper
	ALTER FUNCTION
CREATE FUNCTION z.length(varchar) RETURNS int IMMUTABLE RETURN z.f(77)
	CREATE FUNCTION
ALTER FUNCTION z.length SET SCHEMA public
	ALTER FUNCTION
CREATE DOMAIN z.d AS int CHECK (z.f(VALUE) > 0)
	CREATE DOMAIN
CREATE TYPE z.c AS (x z.d)
	CREATE TYPE
CREATE TABLE z.t (id int PRIMARY KEY CHECK (id >= z.f(1)), n z.d DEFAULT '1'::z.d, c z.c DEFAULT '(1)', g int \
  GENERATED ALWAYS AS (z.f(id)) STORED)
	CREATE TABLE
CREATE INDEX ON z.t (z.f(id))
	CREATE INDEX
INSERT INTO z.t (id) VALUES (1)
	INSERT 0 1
CREATE VIEW z.v AS SELECT z.f(1), '1'::z.d, '(1)'::z.c FROM z.t WHERE id = z.f(2) LIMIT z.f(3)
	CREATE VIEW
CREATE TABLE z.p (id int) PARTITION BY LIST (z.f(id))
	CREATE TABLE
CREATE TABLE z.p1 PARTITION OF z.p FOR VALUES IN (z.f(1))
	CREATE TABLE
INSERT INTO z.p VALUES (1)
	INSERT 0 1
CREATE DOMAIN pg_temp.xid8 AS int CHECK (z.f(VALUE) > 0)
	CREATE DOMAIN
SELECT df()
	df:text
	1
	SELECT 1
CREATE DOMAIN z."numeric" AS int CHECK (z.f(VALUE) > 0)
	CREATE DOMAIN
CREATE DOMAIN z.int4 AS int CHECK (z.f(VALUE) > 0)
	CREATE DOMAIN
SET search_path = z, pg_catalog, public
	SET
UPDATE par SET id = 2
	UPDATE 1
DELETE FROM par
	DELETE 1
RESET ALL
	RESET
RESET SESSION AUTHORIZATION
	RESET
	is_superuser = on
	session_authorization = admin
INSERT INTO a (id) VALUES (1)
	INSERT 0 1
SELECT *, af('b') FROM av
	lower:text | upper:text | length:int4 | af:text
	a | A | 1 | bB1
	SELECT 1
CREATE TABLE x ()
	CREATE TABLE
ALTER TABLE x RENAME TO y
	ALTER TABLE
DROP TABLE y
	DROP TABLE
ALTER SCHEMA z RENAME TO zz
	ALTER SCHEMA
ALTER SCHEMA zz RENAME TO z
	ALTER SCHEMA
SELECT count(pg_get_viewdef('z.v')), (SELECT count(pg_get_expr(adbin, adrelid)) > 0 FROM pg_attrdef), (SELECT \
  count(pg_get_constraintdef(oid))>0 FROM pg_constraint), (SELECT count(*)>0 FROM pg_depend), (SELECT count(c.*)>0 \
  FROM information_schema.columns c)
	count:int8 | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	1 | t | t | t | t
	SELECT 1
ANALYZE z.t
	ANALYZE
TABLE z.t
	id:int4 | n:int4 | c:user-defined | g:int4
	1 | 1 | (1) | 1
	SELECT 1
COPY z.t TO STDOUT
	CopyOutResponse
	"1\t1\t(1)\n"
	CopyDone
	COPY 1
SELECT * FROM z.p WHERE id = 1
	id:int4
	1
	SELECT 1
BEGIN; LOCK z.v, z.t; COMMIT
	BEGIN
	LOCK TABLE
	COMMIT
DROP OWNED BY zapp CASCADE
	DROP OWNED
DROP ROLE zapp
	DROP ROLE
