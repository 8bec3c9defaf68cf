# An extension is recorded, and definitions name its functions with its schema, since pg_dump needs both.
CREATE SCHEMA ext; CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION pgcrypto WITH SCHEMA ext
	CREATE SCHEMA
	CREATE EXTENSION
	CREATE EXTENSION
CREATE VIEW installed AS SELECT extname, extnamespace::regnamespace, extversion, oid > 16383 AS dumped FROM pg_extension
	CREATE VIEW
TABLE installed
	extname:name | extnamespace:4089 | extversion:text | dumped:bool
	pgcrypto | ext | 1.3 | t
	plpgsql | pg_catalog | 1.0 | f
	uuid-ossp | public | 1.1 | t
	SELECT 3
SELECT name, installed_version FROM pg_available_extensions WHERE name IN ('pgcrypto', 'pg_stat_statements')
	name:name | installed_version:text
	pg_stat_statements | NULL
	pgcrypto | 1.3
	SELECT 2
CREATE EXTENSION pgcrypto
	ERROR 42710
CREATE EXTENSION IF NOT EXISTS pgcrypto
	CREATE EXTENSION
COMMENT ON EXTENSION pgcrypto IS 'hashes'; SELECT obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname = 'pgcrypto'
	COMMENT
	obj_description:text
	hashes
	SELECT 1
COMMENT ON EXTENSION absent IS ''
	ERROR 42704
CREATE TABLE pay (id uuid DEFAULT uuid_generate_v4(), note text, kind text, CHECK (ext.digest(note, kind) IS NOT NULL))
	CREATE TABLE
CREATE VIEW hashed AS SELECT ext.digest(note, kind) FROM pay
	CREATE VIEW
CREATE FUNCTION new_id() RETURNS uuid RETURN public.uuid_generate_v4()
	CREATE FUNCTION
CREATE FUNCTION given(id uuid DEFAULT uuid_generate_v4()) RETURNS uuid LANGUAGE sql AS 'SELECT id'
	CREATE FUNCTION
CREATE FUNCTION ext.digest(int) RETURNS int LANGUAGE sql AS 'SELECT 1'
	CREATE FUNCTION
CREATE VIEW spelled AS SELECT (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef), \
(SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'pay_check'), pg_get_function_arguments('given'::regproc), \
substring(pg_get_viewdef('hashed'::regclass) FROM '[a-z.]*digest') AS view, \
substring(pg_get_function_sqlbody('new_id'::regproc) FROM '[a-z.]*uuid_generate_v4') AS body
	CREATE VIEW
TABLE spelled
	pg_get_expr:text | pg_get_constraintdef:text | pg_get_function_arguments:text | view:text | body:text
	uuid_generate_v4() | CHECK ((ext.digest(note, kind) IS NOT NULL)) | id uuid DEFAULT uuid_generate_v4() | ext.digest | uuid_generate_v4
	SELECT 1
SET search_path = ''; TABLE public.spelled; RESET search_path
	SET
	pg_get_expr:text | pg_get_constraintdef:text | pg_get_function_arguments:text | view:text | body:text
	public.uuid_generate_v4() | CHECK ((ext.digest(note, kind) IS NOT NULL)) | id uuid DEFAULT public.uuid_generate_v4() | ext.digest | public.uuid_generate_v4
	SELECT 1
	RESET
ALTER SCHEMA ext RENAME TO extensions; ALTER EXTENSION "uuid-ossp" SET SCHEMA extensions
	ALTER SCHEMA
	ALTER EXTENSION
TABLE spelled
	pg_get_expr:text | pg_get_constraintdef:text | pg_get_function_arguments:text | view:text | body:text
	extensions.uuid_generate_v4() | CHECK ((extensions.digest(note, kind) IS NOT NULL)) | id uuid DEFAULT extensions.uuid_generate_v4() | extensions.digest | extensions.uuid_generate_v4
	SELECT 1
INSERT INTO pay (note, kind) VALUES ('a', 'md5'); SELECT *, extensions.digest('a', 'md5'), extensions.digest(1) FROM hashed
	INSERT 0 1
	digest:bytea | digest:bytea | digest:int4
	\x0cc175b9c0f1b6a831c399e269772661 | \x0cc175b9c0f1b6a831c399e269772661 | 1
	SELECT 1
DROP VIEW spelled
	DROP VIEW
# What calls its functions depends on it, and it depends on its schema.
DROP EXTENSION pgcrypto
	ERROR 2BP01
DROP EXTENSION "uuid-ossp"
	ERROR 2BP01
DROP EXTENSION "uuid-ossp" CASCADE
	DROP EXTENSION
SELECT (SELECT count(*) FROM pg_attrdef), to_regproc('new_id'), to_regproc('given'), to_regclass('hashed')
	count:int8 | to_regproc:24 | to_regproc:24 | to_regclass:2205
	0 | NULL | NULL | hashed
	SELECT 1
DROP FUNCTION extensions.digest(int); DROP SCHEMA extensions
	DROP FUNCTION
	ERROR 2BP01
DROP SCHEMA extensions CASCADE
	DROP SCHEMA
SELECT to_regclass('hashed'), (SELECT count(*) FROM pg_constraint WHERE conname = 'pay_check'), * FROM installed
	to_regclass:2205 | count:int8 | extname:name | extnamespace:4089 | extversion:text | dumped:bool
	NULL | 0 | plpgsql | pg_catalog | 1.0 | f
	SELECT 1
DROP EXTENSION pgcrypto
	ERROR 42704
DROP EXTENSION IF EXISTS pgcrypto
	DROP EXTENSION
BEGIN; CREATE EXTENSION pgcrypto; ROLLBACK; CREATE EXTENSION pg_stat_statements; DROP EXTENSION pg_stat_statements
	BEGIN
	CREATE EXTENSION
	ROLLBACK
	CREATE EXTENSION
	DROP EXTENSION
TABLE installed
	extname:name | extnamespace:4089 | extversion:text | dumped:bool
	plpgsql | pg_catalog | 1.0 | f
	SELECT 1
# PostgreSQL cannot make the view of this one in pg_catalog.
CREATE EXTENSION pg_stat_statements; CREATE VIEW statements AS SELECT query FROM public.pg_stat_statements
	CREATE EXTENSION
	CREATE VIEW
SET search_path = ''; SELECT pg_get_viewdef('public.statements'::regclass) ~ 'public.pg_stat' AS named, * FROM public.installed
	SET
	named:bool | extname:name | extnamespace:4089 | extversion:text | dumped:bool
	t | pg_stat_statements | public | 1.10 | t
	t | plpgsql | pg_catalog | 1.0 | f
	SELECT 2
RESET search_path; DROP VIEW statements; DROP EXTENSION pg_stat_statements
	RESET
	DROP VIEW
	DROP EXTENSION
# The functions are built in. A definition that calls one has its extension listed, as a dump needs.
differs: ALTER TABLE pay ALTER id SET DEFAULT uuid_generate_v4(); SELECT extname FROM pg_extension WHERE oid > 16383
	ALTER TABLE
	extname:name
	uuid-ossp
	SELECT 1
differs: DROP EXTENSION "uuid-ossp"
	ERROR 2BP01
