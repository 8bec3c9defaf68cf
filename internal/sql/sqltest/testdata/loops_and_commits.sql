# The first COMMIT in a loop finishes the loop's query.
CREATE TABLE done (id int); CREATE TABLE due (id int PRIMARY KEY); INSERT INTO due VALUES (1), (2), (3)
	CREATE TABLE
	CREATE TABLE
	INSERT 0 3
DO $$DECLARE n int; BEGIN FOR n IN SELECT 1 / (x - 9) FROM generate_series(1, 9) x LOOP INSERT INTO done VALUES (n); COMMIT; END LOOP; END$$
	ERROR 22012
DO $$DECLARE n int; BEGIN FOR n IN SELECT 1 / (id - 3) FROM due ORDER BY id LOOP INSERT INTO done VALUES (n); COMMIT; END LOOP; END$$
	ERROR 22012
SELECT count(*) FROM done
	count:int8
	0
	SELECT 1
CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO done VALUES (n) RETURNING n'
	CREATE FUNCTION
DO $$DECLARE n int; BEGIN FOR n IN SELECT pay(id) FROM due ORDER BY id LOOP IF n = 1 THEN ROLLBACK; END IF; END LOOP; END$$
	DO
SELECT count(*) FROM done
	count:int8
	0
	SELECT 1
CREATE PROCEDURE save() LANGUAGE plpgsql AS 'BEGIN COMMIT; END'
	CREATE PROCEDURE
DO $$DECLARE n int; BEGIN FOR n IN SELECT pay(id) FROM due ORDER BY id LOOP CALL save(); EXIT; END LOOP; END$$
	DO
SELECT count(*) FROM done
	count:int8
	3
	SELECT 1
DO $$DECLARE n int; BEGIN FOR n IN DELETE FROM due RETURNING id LOOP ROLLBACK; END LOOP; END$$
	ERROR 55000

# It begins another transaction, and not another statement.
DO $$DECLARE s timestamptz := statement_timestamp(); BEGIN PERFORM pg_sleep(0.002); COMMIT; ASSERT statement_timestamp() = s AND now() > s; END$$
	DO

# A NULL in a set of rows is a row of NULLs.
CREATE FUNCTION blanks() RETURNS SETOF due LANGUAGE plpgsql AS 'DECLARE r due; BEGIN RETURN NEXT r; END'
	CREATE FUNCTION
SELECT blanks()::text
	blanks:text
	()
	SELECT 1
