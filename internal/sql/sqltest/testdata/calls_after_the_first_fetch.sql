# A call that is made early, and that PostgreSQL makes for each row, fails any fetch that a write has overtaken.
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE TABLE log (n int)
	CREATE TABLE
	INSERT 0 2
	CREATE TABLE
CREATE FUNCTION logged() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM log'
	CREATE FUNCTION
BEGIN; DECLARE k CURSOR FOR SELECT id, logged() FROM t UNION ALL SELECT 9, logged(); FETCH k; INSERT INTO log VALUES (1)
	BEGIN
	DECLARE CURSOR
	id:int4 | logged:int8
	1 | 0
	FETCH 1
	INSERT 0 1
differs: FETCH k
	ERROR 0A000
ROLLBACK
	ROLLBACK
BEGIN; DO $$DECLARE k refcursor := 'k'; BEGIN OPEN k FOR SELECT logged(), (SELECT max(id) FROM t u WHERE u.id < logged()) FROM t; END$$; FETCH k; INSERT INTO log VALUES (1)
	BEGIN
	DO
	logged:int8 | max:int4
	0 | NULL
	FETCH 1
	INSERT 0 1
differs: FETCH k
	ERROR 0A000
ROLLBACK
	ROLLBACK

# Not after the last row, nor if PostgreSQL makes all the calls at the first fetch.
BEGIN; DECLARE k CURSOR FOR SELECT id, logged() FROM t FOR UPDATE; FETCH 2 k; INSERT INTO log VALUES (1); FETCH k; ROLLBACK
	BEGIN
	DECLARE CURSOR
	id:int4 | logged:int8
	1 | 0
	2 | 0
	FETCH 2
	INSERT 0 1
	id:int4 | logged:int8
	FETCH 0
	ROLLBACK
BEGIN; DECLARE k CURSOR FOR SELECT id FROM t ORDER BY id + logged(); FETCH k; INSERT INTO log VALUES (1); FETCH k; ROLLBACK
	BEGIN
	DECLARE CURSOR
	id:int4
	1
	FETCH 1
	INSERT 0 1
	id:int4
	2
	FETCH 1
	ROLLBACK
BEGIN; DECLARE k CURSOR FOR SELECT * FROM logged(), t; FETCH k; INSERT INTO log VALUES (1); FETCH k; ROLLBACK
	BEGIN
	DECLARE CURSOR
	logged:int8 | id:int4
	0 | 1
	FETCH 1
	INSERT 0 1
	logged:int8 | id:int4
	0 | 2
	FETCH 1
	ROLLBACK
BEGIN; DECLARE k CURSOR FOR SELECT id, logged() FROM t LIMIT 5; FETCH k; INSERT INTO log VALUES (1); FETCH k; ROLLBACK
	BEGIN
	DECLARE CURSOR
	id:int4 | logged:int8
	1 | 0
	FETCH 1
	INSERT 0 1
	id:int4 | logged:int8
	2 | 1
	FETCH 1
	ROLLBACK
