# A query runs only as far as it is read.
CREATE TABLE due (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE paid (id int)
	CREATE TABLE
INSERT INTO due SELECT generate_series(1, 100)
	INSERT 0 100
CREATE FUNCTION pay(i int) RETURNS int LANGUAGE plpgsql AS $$BEGIN INSERT INTO paid VALUES (i); RETURN i; END$$
	CREATE FUNCTION
CREATE FUNCTION payments() RETURNS bigint LANGUAGE sql AS 'WITH gone AS (DELETE FROM paid RETURNING 1) SELECT count(*) FROM gone'
	CREATE FUNCTION

# SELECT INTO takes one row, or two if it is STRICT, and so does a function in SQL that returns one value.
DO $$DECLARE n int; BEGIN SELECT pay(id) INTO n FROM due ORDER BY id; GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 1; END$$
	DO
SELECT payments()
	payments:int8
	1
	SELECT 1
DO $$DECLARE n int; BEGIN SELECT 1 / (3 - id) INTO STRICT n FROM due ORDER BY id; END$$
	ERROR P0003
DO $$DECLARE n int; BEGIN n := 1 / (3 - id) FROM due ORDER BY id; END$$
	ERROR 22012
DO $$DECLARE n int; BEGIN WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE 1 / (9 - i) >= 0) SELECT i INTO n FROM r; END$$
	DO
CREATE FUNCTION pay_next() RETURNS int LANGUAGE sql AS 'SELECT pay(id) FROM due ORDER BY id'
	CREATE FUNCTION
SELECT pay_next()
	pay_next:int4
	1
	SELECT 1
SELECT payments()
	payments:int8
	1
	SELECT 1

# EXECUTE, PERFORM and a statement that writes run to their ends.
DO $$DECLARE n int; BEGIN EXECUTE 'SELECT pay(id) FROM due' INTO n; PERFORM pay(id) FROM due; END$$
	DO
SELECT payments()
	payments:int8
	200
	SELECT 1
DO $$DECLARE n int; BEGIN WITH made AS (INSERT INTO paid TABLE due) SELECT id INTO n FROM due; END$$
	DO
SELECT payments()
	payments:int8
	100
	SELECT 1
CREATE FUNCTION pay_all() RETURNS int LANGUAGE sql AS 'INSERT INTO paid TABLE due RETURNING 1'
	CREATE FUNCTION
SELECT pay_all()
	pay_all:int4
	1
	SELECT 1
SELECT payments()
	payments:int8
	100
	SELECT 1

# A WITH query gives its rows as its readers ask for them.
WITH p AS (SELECT pay(id) FROM due ORDER BY id) SELECT * FROM p LIMIT 1
	pay:int4
	1
	SELECT 1
SELECT payments()
	payments:int8
	1
	SELECT 1
WITH p AS (SELECT pay(id) FROM due ORDER BY id) (TABLE p LIMIT 1) UNION ALL (TABLE p LIMIT 3) UNION ALL (TABLE p LIMIT 2)
	pay:int4
	1
	1
	1
	2
	2
	3
	SELECT 6
SELECT payments()
	payments:int8
	3
	SELECT 1
WITH p AS (SELECT pay(id) FROM due ORDER BY id) SELECT a.pay, (SELECT sum(pay) FROM (TABLE p LIMIT a.pay + 1) b) FROM p a LIMIT 2
	pay:int4 | sum:int8
	1 | 3
	2 | 6
	SELECT 2
SELECT payments()
	payments:int8
	3
	SELECT 1
SELECT n, (WITH p AS (SELECT pay(i) FROM generate_series(n, 9) i) SELECT pay FROM p LIMIT 1) FROM generate_series(1, 3) n
	n:int4 | pay:int4
	1 | 1
	2 | 2
	3 | 3
	SELECT 3
SELECT payments()
	payments:int8
	3
	SELECT 1
WITH p AS (SELECT pay(1 / (3 - id)) FROM due ORDER BY id) SELECT count(*) FROM p
	ERROR 22012
WITH RECURSIVE tries (n, code) AS (SELECT 1, random() UNION ALL SELECT n + 1, random() FROM tries WHERE 1 / (9 - n) >= 0) SELECT n FROM tries LIMIT 2
	n:int4
	1
	2
	SELECT 2
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE 1 / (9 - n) >= 0), s AS (TABLE r) (TABLE s LIMIT 2) UNION ALL (TABLE s LIMIT 1)
	n:int4
	1
	1
	2
	SELECT 3

# A FOR loop reads one row at a time in a DO block, and 10 and then 50 in a function.
DO $$DECLARE r record; BEGIN FOR r IN SELECT id, pay(id) FROM due ORDER BY id LOOP EXIT WHEN r.pay = 2 AND r.id = 2; END LOOP; END$$
	DO
SELECT payments()
	payments:int8
	2
	SELECT 1
CREATE FUNCTION pay_until(last int) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; step int := 0; BEGIN \
  FOR n IN SELECT pay(id + step) FROM due ORDER BY id LOOP step := 1000; IF n = last THEN RETURN n; END IF; END LOOP; RETURN n; END$$
	CREATE FUNCTION
SELECT pay_until(1), payments(), pay_until(11), payments(), pay_until(0), payments()
	pay_until:int4 | payments:int8 | pay_until:int4 | payments:int8 | pay_until:int4 | payments:int8
	1 | 10 | 11 | 60 | 100 | 100
	SELECT 1
DO $$DECLARE n int; BEGIN FOR n IN EXECUTE 'SELECT pay($1) FROM due' USING 7 LOOP EXIT; END LOOP; END$$
	DO
SELECT payments()
	payments:int8
	1
	SELECT 1
DO $$DECLARE r record; BEGIN FOR r IN SELECT * FROM due, LATERAL pay(id) WHERE id < 0 LOOP EXIT; END LOOP; ASSERT NOT found; END$$
	DO

# If more than its select list and its WHERE write, the query runs at once, and its reader must then take all its rows.
differs: DO $$DECLARE r record; BEGIN FOR r IN SELECT id FROM due WHERE pay(id) > 0 LIMIT 50 LOOP EXIT; END LOOP; END$$
	ERROR 0A000
differs: DO $$DECLARE c refcursor; n int; BEGIN OPEN c FOR SELECT id FROM due WHERE pay(id) > 0 LIMIT 50; FETCH c INTO n; CLOSE c; END$$
	ERROR 0A000
differs: DO $$DECLARE c refcursor; n int; BEGIN OPEN c FOR SELECT id FROM due WHERE pay(id) > 0 LIMIT 50; FETCH c INTO n; END$$
	ERROR 0A000
DO $$DECLARE r record; c CURSOR FOR SELECT pay(id) FROM due; BEGIN FOR r IN SELECT id FROM due WHERE pay(id) > 0 LOOP END LOOP; FOR r IN c LOOP END LOOP; END$$
	DO
SELECT payments()
	payments:int8
	200
	SELECT 1

# A cursor draws from a sequence as it is fetched.
CREATE SEQUENCE s
	CREATE SEQUENCE
BEGIN
	BEGIN
DECLARE k CURSOR FOR SELECT id, nextval('s') FROM due WHERE id < 4 ORDER BY id
	DECLARE CURSOR
SELECT nextval('s')
	nextval:int8
	1
	SELECT 1
FETCH k
	id:int4 | nextval:int8
	1 | 2
	FETCH 1
DELETE FROM due
	DELETE 100
SELECT nextval('s')
	nextval:int8
	3
	SELECT 1
FETCH ALL k
	id:int4 | nextval:int8
	2 | 4
	3 | 5
	FETCH 2
ROLLBACK
	ROLLBACK

# ROW_COUNT is that of CREATE TABLE AS too.
CREATE FUNCTION copied() RETURNS text LANGUAGE plpgsql AS $$DECLARE a int; b int; c int; BEGIN \
  CREATE TABLE batch AS SELECT generate_series(1, 3) id; GET DIAGNOSTICS a = ROW_COUNT; \
  EXECUTE 'CREATE TABLE second AS TABLE due'; GET DIAGNOSTICS b = ROW_COUNT; \
  DROP TABLE batch; GET DIAGNOSTICS c = ROW_COUNT; RETURN concat_ws(' ', a, b, c, found); END$$
	CREATE FUNCTION
SELECT copied()
	copied:text
	3 100 0 f
	SELECT 1

# Neither an error nor the lack of an end shows in rows that nobody reads.
DO $$DECLARE x record; BEGIN FOR x IN WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c) TABLE c LOOP EXIT WHEN x.n = 3; END LOOP; END$$
	DO
DO $$DECLARE x record; BEGIN FOR x IN SELECT 10 / (90 - g) FROM generate_series(1, 99) g LOOP EXIT; END LOOP; END$$
	DO
DO $$DECLARE x record; BEGIN FOR x IN SELECT 10 / (90 - g) FROM generate_series(1, 99) g LOOP END LOOP; END$$
	ERROR 22012
DO $$DECLARE x record; BEGIN FOR x IN SELECT 10 / (90 - id) FROM due ORDER BY id LOOP EXIT; END LOOP; END$$
	DO
DO $$DECLARE x record; BEGIN FOR x IN SELECT 10 / (90 - id) FROM due ORDER BY id LOOP END LOOP; END$$
	ERROR 22012
DO $$DECLARE x record; BEGIN FOR x IN SELECT 10 / (1 - id) FROM due WHERE id = 1 LOOP END LOOP; END$$
	ERROR 22012
DO $$DECLARE x int := 5; BEGIN FOR x IN SELECT generate_series(1, 0) LOOP END LOOP; ASSERT x IS NULL AND NOT found; END$$
	DO
WITH c AS MATERIALIZED (SELECT 10 / (5 - g) AS x FROM generate_series(1, 9) g) SELECT * FROM c LIMIT 2
	x:int4
	2
	3
	SELECT 2
WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE 1 / (9 - n) >= 0) SELECT n, row_number() OVER () FROM c LIMIT 3
	n:int4 | row_number:int8
	1 | 1
	2 | 2
	3 | 3
	SELECT 3
