# The functions that ask about privileges, and what LOCK TABLE and LIKE need.
CREATE ROLE asker; CREATE ROLE maker; CREATE SCHEMA maker AUTHORIZATION maker
	CREATE ROLE
	CREATE ROLE
	CREATE SCHEMA
CREATE TABLE t (id int); CREATE SEQUENCE s; CREATE TABLE mine (id int); ALTER TABLE mine OWNER TO asker; GRANT SELECT ON t TO asker; GRANT INSERT ON t TO PUBLIC
	CREATE TABLE
	CREATE SEQUENCE
	CREATE TABLE
	ALTER TABLE
	GRANT
	GRANT
SELECT has_table_privilege('asker', 't', 'select'), has_table_privilege('asker', 't', 'SELECT WITH GRANT OPTION'), has_table_privilege('asker', 'mine', ' Delete with grant option, insert')
	has_table_privilege:bool | has_table_privilege:bool | has_table_privilege:bool
	t | f | t
	SELECT 1
SELECT has_table_privilege('asker', 'mine', 'select with grant option'), has_table_privilege('t', 'select with grant option')
	has_table_privilege:bool | has_table_privilege:bool
	t | t
	SELECT 1
SELECT has_table_privilege('public', 't', 'insert'), has_table_privilege('public', 't', 'select')
	has_table_privilege:bool | has_table_privilege:bool
	t | f
	SELECT 1
SELECT has_table_privilege('asker', 1::oid, 'select'), has_sequence_privilege('asker', 1::oid, 'usage'), has_function_privilege('asker', 4000000000::oid, 'execute'), has_any_column_privilege('asker', 1::oid, 'select')
	has_table_privilege:bool | has_sequence_privilege:bool | has_function_privilege:bool | has_any_column_privilege:bool
	NULL | NULL | NULL | NULL
	SELECT 1
SELECT has_table_privilege(4000000000::oid, 't', 'select'), has_table_privilege(4000000000::oid, 't', 'insert')
	has_table_privilege:bool | has_table_privilege:bool
	f | t
	SELECT 1
SELECT has_table_privilege('t', 'sel')
	ERROR 22023
SELECT has_table_privilege('t', 'usage')
	ERROR 22023
SELECT has_table_privilege('t', 'select,')
	ERROR 22023
SELECT has_any_column_privilege('t', 'delete')
	ERROR 22023
SELECT has_sequence_privilege('s', 'insert')
	ERROR 22023
SELECT has_sequence_privilege('t', 'select')
	ERROR 42809
SELECT has_schema_privilege('public', 'select')
	ERROR 22023
SELECT has_database_privilege(current_database(), 'temp'), has_database_privilege('asker', current_database(), 'CONNECT')
	has_database_privilege:bool | has_database_privilege:bool
	t | t
	SELECT 1
SELECT pg_has_role('asker', 'owner')
	ERROR 22023
SELECT pg_has_role('asker', 'maker', 'member'), pg_has_role('asker', 'asker', 'usage'), pg_has_role('asker', 'maker', 'member with admin option')
	pg_has_role:bool | pg_has_role:bool | pg_has_role:bool
	f | t | f
	SELECT 1
SELECT has_function_privilege('asker', oid, 'execute') FROM pg_proc WHERE proname = 'array_in'
	has_function_privilege:bool
	t
	SELECT 1
SELECT has_schema_privilege('asker', 99999::oid, 'usage'), has_schema_privilege('asker', 'pg_catalog', 'usage'), has_table_privilege('asker', 'pg_authid', 'select')
	has_schema_privilege:bool | has_schema_privilege:bool | has_table_privilege:bool
	NULL | t | f
	SELECT 1
SET ROLE maker
	SET
	is_superuser = off
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC
	ALTER DEFAULT PRIVILEGES
CREATE FUNCTION closed() RETURNS int LANGUAGE sql AS 'SELECT 1'
	CREATE FUNCTION
ALTER DEFAULT PRIVILEGES IN SCHEMA maker GRANT EXECUTE ON ROUTINES TO PUBLIC
	ALTER DEFAULT PRIVILEGES
CREATE FUNCTION opened() RETURNS int LANGUAGE sql AS 'SELECT 1'
	CREATE FUNCTION
SELECT has_function_privilege('asker', 'closed()', 'execute'), has_function_privilege('asker', 'opened()', 'execute')
	has_function_privilege:bool | has_function_privilege:bool
	f | t
	SELECT 1
ALTER DEFAULT PRIVILEGES FOR ROLE asker GRANT SELECT ON TABLES TO maker
	ERROR 42501
SELECT FROM pg_authid
	ERROR 42501
CREATE TABLE copied (LIKE t)
	ERROR 42501
ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO PUBLIC; ALTER DEFAULT PRIVILEGES IN SCHEMA maker REVOKE EXECUTE ON ROUTINES FROM PUBLIC
	ALTER DEFAULT PRIVILEGES
	ALTER DEFAULT PRIVILEGES
RESET ROLE
	RESET
	is_superuser = on
GRANT SELECT ON t TO maker GRANTED BY asker
	ERROR 0A000
CREATE VIEW lent AS SELECT * FROM t; CREATE VIEW invoked WITH (security_invoker) AS SELECT * FROM t; GRANT ALL ON lent, invoked TO asker
	CREATE VIEW
	CREATE VIEW
	GRANT
CREATE TABLE whole (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF whole DEFAULT; GRANT UPDATE ON whole TO asker
	CREATE TABLE
	CREATE TABLE
	GRANT
CREATE MATERIALIZED VIEW stored AS SELECT 1
	SELECT 1
BEGIN; LOCK stored
	BEGIN
	ERROR 42809
ROLLBACK; SET ROLE asker
	ROLLBACK
	SET
	is_superuser = off
BEGIN; LOCK lent, whole IN EXCLUSIVE MODE; LOCK invoked IN ACCESS SHARE MODE
	BEGIN
	LOCK TABLE
	LOCK TABLE
SELECT relation::regclass::text FROM pg_locks WHERE mode = 'ExclusiveLock' AND locktype = 'relation' AND pid = pg_backend_pid() ORDER BY 1
	relation:text
	lent
	part
	t
	whole
	SELECT 4
LOCK invoked
	ERROR 42501
ROLLBACK; RESET ROLE
	ROLLBACK
	RESET
	is_superuser = on
DROP VIEW lent, invoked; DROP TABLE t, mine, whole; DROP SCHEMA maker CASCADE; DROP ROLE asker, maker
	DROP VIEW
	DROP TABLE
	DROP SCHEMA
	DROP ROLE
