CREATE TABLE t (id int PRIMARY KEY, v int)
	CREATE TABLE
BEGIN
	BEGIN
INSERT INTO t VALUES (1, 1)
	INSERT 0 1
SAVEPOINT a
	SAVEPOINT
INSERT INTO t VALUES (2, 2)
	INSERT 0 1
SAVEPOINT b
	SAVEPOINT
INSERT INTO t VALUES (2, 2)
	ERROR 23505 t_pkey
SELECT 1
	ERROR 25P02
RELEASE b
	ERROR 25P02
ROLLBACK TO b
	ROLLBACK
SELECT id FROM t
	id:int4
	1
	2
	SELECT 2
ROLLBACK TO SAVEPOINT a
	ROLLBACK
ROLLBACK TO b
	ERROR 3B001
ROLLBACK TO a
	ROLLBACK
SAVEPOINT a; UPDATE t SET v = v + 5 WHERE id = 1; RELEASE a; ROLLBACK TO a
	SAVEPOINT
	UPDATE 1
	RELEASE
	ROLLBACK
COMMIT
	COMMIT
SELECT * FROM t
	id:int4 | v:int4
	1 | 1
	SELECT 1
SAVEPOINT a
	ERROR 25P01
BEGIN; SELECT 1/0
	BEGIN
	ERROR 22012
COMMIT
	ROLLBACK
START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY
	START TRANSACTION
SHOW transaction_read_only
	transaction_read_only:text
	on
	SHOW
INSERT INTO t VALUES (3, 3)
	ERROR 25006
ABORT
	ROLLBACK
BEGIN READ ONLY; SELECT * FROM t FOR UPDATE
	BEGIN
	ERROR 25006
END
	ROLLBACK
BEGIN READ ONLY; CREATE TABLE u (a int)
	BEGIN
	ERROR 25006
END
	ROLLBACK
BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SHOW transaction_isolation; COMMIT
	BEGIN
	SET
	transaction_isolation:text
	serializable
	SHOW
	COMMIT
SET default_transaction_read_only = on
	SET
	default_transaction_read_only = on
DELETE FROM t
	ERROR 25006
SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE
	SET
	default_transaction_read_only = off
BEGIN; INSERT INTO t VALUES (4, 4); COMMIT AND CHAIN; INSERT INTO t VALUES (5, 5); ROLLBACK
	BEGIN
	INSERT 0 1
	COMMIT
	INSERT 0 1
	ROLLBACK
INSERT INTO t VALUES (6, 6); INSERT INTO t VALUES (1, 1)
	INSERT 0 1
	ERROR 23505 t_pkey
INSERT INTO t VALUES (7, 7); COMMIT; INSERT INTO t VALUES (8, 8); SELECT 1/0
	INSERT 0 1
	COMMIT
	INSERT 0 1
	ERROR 22012
INSERT INTO t VALUES (9, 9); ROLLBACK
	INSERT 0 1
	ROLLBACK
SELECT id FROM t
	id:int4
	1
	4
	7
	SELECT 3
BEGIN; SELECT now() = transaction_timestamp(), now() = current_timestamp, clock_timestamp() >= now(); COMMIT
	BEGIN
	?column?:bool | ?column?:bool | ?column?:bool
	t | t | t
	SELECT 1
	COMMIT
BEGIN; LOCK TABLE t IN ACCESS SHARE MODE; COMMIT
	BEGIN
	LOCK TABLE
	COMMIT

# A migration happens entirely or not at all.
BEGIN; CREATE TABLE u (a int PRIMARY KEY); INSERT INTO u VALUES (1); ALTER TABLE t ADD w int DEFAULT 3; CREATE INDEX ON t (w)
	BEGIN
	CREATE TABLE
	INSERT 0 1
	ALTER TABLE
	CREATE INDEX
SELECT * FROM t JOIN u ON a = id WHERE w = 3
	id:int4 | v:int4 | w:int4 | a:int4
	1 | 1 | 3 | 1
	SELECT 1
ROLLBACK
	ROLLBACK
SELECT * FROM u
	ERROR 42P01
SELECT * FROM t
	id:int4 | v:int4
	1 | 1
	4 | 4
	7 | 7
	SELECT 3
BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; SELECT count(*) FROM t; TRUNCATE t; SELECT count(*) FROM t; ROLLBACK
	BEGIN
	SAVEPOINT
	DROP TABLE
	ROLLBACK
	count:int8
	3
	SELECT 1
	TRUNCATE TABLE
	count:int8
	0
	SELECT 1
	ROLLBACK
SELECT count(*) FROM t
	count:int8
	3
	SELECT 1

# Settings.
SET statement_timeout = 1500; SHOW statement_timeout
	SET
	statement_timeout:text
	1500ms
	SHOW
SET statement_timeout = '20ms'
	SET
SELECT pg_sleep(30)
	ERROR 57014
RESET statement_timeout; SHOW statement_timeout
	RESET
	statement_timeout:text
	0
	SHOW
SET statement_timeout = 'soon'
	ERROR 22023
SET nonsense = 1
	ERROR 42704
SHOW nonsense
	ERROR 42704
SET app.tenant = 'a'; SELECT current_setting('app.tenant'), current_setting('app.other', true)
	SET
	current_setting:text | current_setting:text
	a | NULL
	SELECT 1
BEGIN; SET LOCAL app.tenant = 'b'; SHOW app.tenant; COMMIT; SHOW app.tenant
	BEGIN
	SET
	app.tenant:text
	b
	SHOW
	COMMIT
	app.tenant:text
	a
	SHOW
BEGIN; SET app.tenant = 'c'; SAVEPOINT s; SELECT set_config('app.tenant', 'd', false); ROLLBACK TO s; SHOW app.tenant; ROLLBACK; SHOW app.tenant
	BEGIN
	SET
	SAVEPOINT
	set_config:text
	d
	SELECT 1
	ROLLBACK
	app.tenant:text
	c
	SHOW
	ROLLBACK
	app.tenant:text
	a
	SHOW
SET TIME ZONE 'America/New_York'
	SET
	TimeZone = America/New_York
SELECT timestamptz '2024-07-01 12:00Z', timestamp '2024-01-01'::timestamptz
	timestamptz:timestamptz | timestamptz:timestamptz
	2024-07-01 08:00:00-04 | 2024-01-01 00:00:00-05
	SELECT 1
SET TIME ZONE INTERVAL '-08:30' HOUR TO MINUTE
	SET
	TimeZone = <-08:30>+08:30
SET TIME ZONE 'Nowhere/Land'
	ERROR 22023
SET TIME ZONE 'UTC'
	SET
	TimeZone = UTC
SHOW search_path
	search_path:text
	"$user", public
	SHOW
SHOW standard_conforming_strings
	standard_conforming_strings:text
	on
	SHOW
differs: SHOW TRANSACTION ISOLATION LEVEL
	transaction_isolation:text
	serializable
	SHOW
SET client_min_messages TO warning; SET extra_float_digits = 3; SET DateStyle = 'ISO'; SET client_encoding = 'UTF8'; SET IntervalStyle = postgres
	SET
	SET
	SET
	SET
	SET
SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET check_function_bodies = false; SET xmloption = content; SET row_security = off
	SET
	SET
	SET
	SET
	SET
SET default_tablespace = ''; SET default_table_access_method = heap; SET synchronous_commit = on; SET work_mem = '4MB'; SET enable_seqscan = off
	SET
	SET
	SET
	SET
	SET
RESET ALL
	RESET
SELECT current_user, session_user, current_schema, current_schemas(true)
	current_user:name | session_user:name | current_schema:name | current_schemas:_name
	admin | admin | public | {pg_catalog,public}
	SELECT 1

# Prepared statements and cursors.
PREPARE p (int) AS SELECT v FROM t WHERE id = $1
	PREPARE
EXECUTE p (4)
	v:int4
	4
	SELECT 1
EXECUTE p ('7')
	v:int4
	7
	SELECT 1
EXECUTE p (1, 2)
	ERROR 42601
PREPARE p AS SELECT 1
	ERROR 42P05
PREPARE w AS UPDATE t SET v = $2 WHERE id = $1; EXECUTE w (4, 40)
	PREPARE
	UPDATE 1
DEALLOCATE p; EXECUTE p (1)
	DEALLOCATE
	ERROR 26000
DEALLOCATE ALL
	DEALLOCATE ALL
DECLARE c CURSOR FOR SELECT 1
	ERROR 25P01
BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id
	BEGIN
	DECLARE CURSOR
FETCH c
	id:int4
	1
	FETCH 1
INSERT INTO t VALUES (100, 0)
	INSERT 0 1
MOVE 1 IN c
	MOVE 1
FETCH FORWARD 5 FROM c
	id:int4
	7
	FETCH 1
FETCH ALL c
	id:int4
	FETCH 0
CLOSE c; FETCH c
	CLOSE CURSOR
	ERROR 34000
ROLLBACK
	ROLLBACK
DECLARE h NO SCROLL CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id
	DECLARE CURSOR
FETCH 2 h
	id:int4
	1
	4
	FETCH 2
CLOSE ALL
	CLOSE CURSOR ALL

# Advisory locks.
SELECT pg_advisory_lock(1), pg_try_advisory_lock(1), pg_try_advisory_lock(1, 2)
	pg_advisory_lock:2278 | pg_try_advisory_lock:bool | pg_try_advisory_lock:bool
	"" | t | t
	SELECT 1
SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1)
	pg_advisory_unlock:bool | pg_advisory_unlock:bool | pg_advisory_unlock:bool
	t | t | f
	SELECT 1
SELECT pg_advisory_xact_lock(5), pg_try_advisory_xact_lock(6)
	pg_advisory_xact_lock:2278 | pg_try_advisory_xact_lock:bool
	"" | t
	SELECT 1
SELECT pg_advisory_unlock_all()
	pg_advisory_unlock_all:2278
	""
	SELECT 1
