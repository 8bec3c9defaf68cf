# information_schema shows a role only what it has some right to, and small statements check privileges too.
CREATE ROLE looker; CREATE ROLE lookers; GRANT lookers TO looker; CREATE ROLE unrelated
	CREATE ROLE
	CREATE ROLE
	GRANT ROLE
	CREATE ROLE
CREATE TABLE hidden (id int PRIMARY KEY CHECK (id > 0)); GRANT SELECT ON hidden TO unrelated
	CREATE TABLE
	GRANT
CREATE TABLE readable (id int PRIMARY KEY REFERENCES hidden); GRANT SELECT ON readable TO PUBLIC
	CREATE TABLE
	GRANT
CREATE TABLE deletable (id int PRIMARY KEY REFERENCES hidden); GRANT DELETE ON deletable TO lookers
	CREATE TABLE
	GRANT
CREATE TABLE owned (id int PRIMARY KEY REFERENCES hidden CHECK (id > 1)); ALTER TABLE owned OWNER TO lookers; GRANT UPDATE ON owned TO unrelated
	CREATE TABLE
	ALTER TABLE
	GRANT
CREATE VIEW hidden_view AS SELECT 1 AS n; CREATE VIEW readable_view AS SELECT 2 AS n; GRANT SELECT ON readable_view TO looker
	CREATE VIEW
	CREATE VIEW
	GRANT
CREATE SEQUENCE hidden_seq; CREATE SEQUENCE updatable_seq; GRANT UPDATE ON updatable_seq TO looker
	CREATE SEQUENCE
	CREATE SEQUENCE
	GRANT
CREATE FUNCTION hidden_f(n int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE ALL ON FUNCTION hidden_f FROM PUBLIC
	CREATE FUNCTION
	REVOKE
CREATE FUNCTION callable_f(m int DEFAULT 2) RETURNS bigint LANGUAGE sql SECURITY DEFINER AS $$ SELECT nextval('hidden_seq') $$
	CREATE FUNCTION
CREATE FUNCTION tg() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'
	CREATE FUNCTION
CREATE TRIGGER a BEFORE INSERT ON readable FOR EACH ROW EXECUTE FUNCTION tg(); CREATE TRIGGER b BEFORE INSERT ON deletable FOR EACH ROW WHEN (new.id > 0) EXECUTE FUNCTION tg()
	CREATE TRIGGER
	CREATE TRIGGER
SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public'
	count:int8
	6
	SELECT 1
SET ROLE looker
	SET
	is_superuser = off
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1
	table_name:name
	deletable
	owned
	readable
	readable_view
	SELECT 4
SELECT table_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1
	table_name:name
	owned
	readable
	readable_view
	SELECT 3
SELECT table_name, view_definition FROM information_schema.views WHERE table_schema = 'public'
	table_name:name | view_definition:varchar
	readable_view | NULL
	SELECT 1
SELECT sequence_name FROM information_schema.sequences
	sequence_name:name
	updatable_seq
	SELECT 1
SELECT constraint_name FROM information_schema.table_constraints WHERE table_schema = 'public' AND constraint_name NOT LIKE '%null' ORDER BY 1
	constraint_name:name
	deletable_id_fkey
	deletable_pkey
	owned_id_check
	owned_id_fkey
	owned_pkey
	SELECT 5
SELECT constraint_name FROM information_schema.check_constraints WHERE constraint_schema = 'public' AND constraint_name NOT LIKE '%null'
	constraint_name:name
	owned_id_check
	SELECT 1
SELECT constraint_name FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 1
	constraint_name:name
	owned_id_fkey
	owned_pkey
	readable_id_fkey
	readable_pkey
	SELECT 4
SELECT constraint_name FROM information_schema.constraint_column_usage WHERE table_schema = 'public' ORDER BY 1
	constraint_name:name
	owned_id_check
	owned_pkey
	SELECT 2
SELECT constraint_name FROM information_schema.referential_constraints ORDER BY 1
	constraint_name:name
	deletable_id_fkey
	owned_id_fkey
	SELECT 2
SELECT routine_name, routine_definition FROM information_schema.routines WHERE routine_schema = 'public' ORDER BY 1
	routine_name:name | routine_definition:varchar
	callable_f | NULL
	tg | NULL
	SELECT 2
SELECT parameter_name, parameter_default FROM information_schema.parameters WHERE specific_schema = 'public'
	parameter_name:name | parameter_default:varchar
	m | NULL
	SELECT 1
SELECT trigger_name, action_condition FROM information_schema.triggers
	trigger_name:name | action_condition:varchar
	b | NULL
	SELECT 1
SELECT table_name, grantee, count(*) FROM information_schema.table_privileges WHERE table_schema = 'public' GROUP BY 1, 2 ORDER BY 1, 2
	table_name:name | grantee:name | count:int8
	deletable | lookers | 1
	owned | lookers | 7
	owned | unrelated | 1
	readable | PUBLIC | 1
	readable_view | looker | 1
	SELECT 5
SELECT table_name, grantee, count(*) FROM information_schema.role_table_grants WHERE table_schema = 'public' GROUP BY 1, 2 ORDER BY 1, 2
	table_name:name | grantee:name | count:int8
	deletable | lookers | 1
	owned | lookers | 7
	owned | unrelated | 1
	readable_view | looker | 1
	SELECT 4
SELECT callable_f()
	callable_f:int8
	1
	SELECT 1
SELECT lastval()
	ERROR 42501
SELECT nextval('updatable_seq')
	nextval:int8
	1
	SELECT 1
SELECT currval('updatable_seq')
	ERROR 42501
SELECT pg_sequence_last_value('updatable_seq')
	ERROR 42501
CHECKPOINT
	ERROR 42501
BEGIN; LOCK readable IN ACCESS SHARE MODE; LOCK deletable IN ROW SHARE MODE; LOCK deletable IN ROW EXCLUSIVE MODE; LOCK deletable; ROLLBACK
	BEGIN
	LOCK TABLE
	LOCK TABLE
	LOCK TABLE
	LOCK TABLE
	ROLLBACK
BEGIN; LOCK hidden IN ACCESS SHARE MODE
	BEGIN
	ERROR 42501
ROLLBACK; BEGIN; LOCK readable IN ROW EXCLUSIVE MODE
	ROLLBACK
	BEGIN
	ERROR 42501
ROLLBACK; RESET ROLE
	ROLLBACK
	RESET
	is_superuser = on
SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public'
	count:int8
	6
	SELECT 1
DROP TABLE hidden, readable, deletable, owned; DROP VIEW readable_view; DROP SEQUENCE updatable_seq; DROP ROLE looker, lookers, unrelated
	DROP TABLE
	DROP VIEW
	DROP SEQUENCE
	DROP ROLE
