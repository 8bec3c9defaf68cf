# What a SECURITY DEFINER routine lends its caller, and what it does not.
CREATE ROLE lender; CREATE ROLE borrower; CREATE ROLE borrowers; GRANT borrowers TO borrower
	CREATE ROLE
	CREATE ROLE
	CREATE ROLE
	GRANT ROLE
CREATE TABLE vault (id int PRIMARY KEY, holder text); INSERT INTO vault VALUES (1, 'borrower'), (2, 'lender'), (3, 'admin'), (4, 'borrower')
	CREATE TABLE
	INSERT 0 4
ALTER TABLE vault ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON vault USING (holder || '' = current_user || left(holder, 0))
	ALTER TABLE
	CREATE POLICY
CREATE TABLE visits (n int); GRANT ALL ON vault, visits TO borrower
	CREATE TABLE
	GRANT
CREATE TABLE prizes (n int)
	CREATE TABLE
CREATE FUNCTION visit() RETURNS void LANGUAGE sql SECURITY DEFINER SET app.who = 'definer' AS 'INSERT INTO visits VALUES (1)'
	CREATE FUNCTION
CREATE FUNCTION visit_as_caller() RETURNS void LANGUAGE sql SET app.who = 'routine' AS 'INSERT INTO visits VALUES (1)'
	CREATE FUNCTION
CREATE FUNCTION who(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_user || current_setting('app.who'); END $$
	CREATE FUNCTION
CREATE FUNCTION award() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN GRANT SELECT ON prizes TO SESSION_USER; END $$
	CREATE FUNCTION
CREATE FUNCTION adopt() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN ALTER TABLE visits OWNER TO SESSION_USER; END $$
	CREATE FUNCTION
CREATE FUNCTION limit_me() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN ALTER ROLE SESSION_USER CONNECTION LIMIT 7; END $$
	CREATE FUNCTION
CREATE FUNCTION drop_me() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN DROP ROLE borrower; END $$
	CREATE FUNCTION
SET SESSION AUTHORIZATION borrower
	SET
	is_superuser = off
	session_authorization = borrower
SET app.who = 'client'
	SET

# The rest of a cursor is computed with its reader's role and settings, whatever makes it run to its end.
BEGIN
	BEGIN
DECLARE c CURSOR FOR SELECT id, who(id) FROM vault
	DECLARE CURSOR
SELECT visit()
	visit:2278
	NULL
	SELECT 1
FETCH ALL c
	id:int4 | who:text
	1 | borrowerclient
	4 | borrowerclient
	FETCH 2
DECLARE d CURSOR FOR SELECT who(n) FROM generate_series(1, 3) n
	DECLARE CURSOR
SELECT visit_as_caller()
	visit_as_caller:2278
	NULL
	SELECT 1
FETCH ALL d
	who:text
	borrowerclient
	borrowerclient
	borrowerclient
	FETCH 3
COMMIT
	COMMIT

# SESSION_USER is not the routine's owner, nor what SET ROLE has named.
SELECT award()
	award:2278
	""
	SELECT 1
TABLE prizes
	n:int4
	SELECT 0
SELECT limit_me()
	limit_me:2278
	""
	SELECT 1
SELECT rolname FROM pg_roles WHERE rolconnlimit = 7
	rolname:name
	borrower
	SELECT 1
SELECT adopt()
	adopt:2278
	""
	SELECT 1
SELECT relowner::regrole FROM pg_class WHERE relname = 'visits'
	relowner:4096
	borrower
	SELECT 1
SELECT drop_me()
	ERROR 55006
SET ROLE borrowers
	SET
ALTER ROLE SESSION_USER PASSWORD 'mine'
	ERROR 42501
RESET ROLE
	RESET
ALTER ROLE SESSION_USER PASSWORD 'mine'
	ALTER ROLE

# A name or a value is folded as ASCII, so that no other spelling gets round a check.
SELECT set_config('sessİon_replication_role', 'replica', false)
	ERROR 42704
differs: SELECT set_config('session_replication_role', 'replİca', false)
	ERROR 22023
SELECT set_config('SESSION_replication_role', 'REPLICA', false)
	ERROR 42501
SHOW session_replication_role
	session_replication_role:text
	origin
	SHOW
RESET SESSION AUTHORIZATION
	RESET
	is_superuser = on
	session_authorization = admin

BEGIN
	BEGIN
SET ROLE borrower
	SET
	is_superuser = off
DECLARE c CURSOR FOR SELECT id, who(id) FROM vault
	DECLARE CURSOR
RESET ROLE
	RESET
	is_superuser = on
INSERT INTO visits VALUES (2)
	INSERT 0 1
SET ROLE borrower
	SET
	is_superuser = off
FETCH ALL c
	id:int4 | who:text
	1 | borrowerclient
	4 | borrowerclient
	FETCH 2
ROLLBACK
	ROLLBACK
	is_superuser = on

DROP TABLE vault, visits, prizes
	DROP TABLE
DROP ROLE lender, borrower, borrowers
	DROP ROLE
