# A cursor goes with the block that opened it, if an exception rolls that back.
CREATE TABLE t (id int PRIMARY KEY)
	CREATE TABLE
INSERT INTO t VALUES (6)
	INSERT 0 1
CREATE FUNCTION laps() RETURNS text LANGUAGE plpgsql AS $$DECLARE c CURSOR FOR SELECT id FROM t; x int; said text := ''; BEGIN \
  FOR i IN 0..2 LOOP BEGIN OPEN c; FETCH c INTO x; said := said || ' ' || x / i; CLOSE c; \
  EXCEPTION WHEN OTHERS THEN said := said || ' ' || SQLSTATE; END; END LOOP; RETURN trim(said); END$$
	CREATE FUNCTION
SELECT laps()
	laps:text
	22012 6 3
	SELECT 1
DO $$DECLARE c refcursor; x int; BEGIN BEGIN OPEN c FOR TABLE t; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END; FETCH c INTO x; END$$
	ERROR 34000
DO $$DECLARE c refcursor; x int; BEGIN OPEN c FOR TABLE t; BEGIN RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END; FETCH c INTO x; END$$
	DO

# READ ONLY ends with such a block in any case.
BEGIN
	BEGIN
DO $$BEGIN BEGIN SET TRANSACTION READ ONLY; EXCEPTION WHEN OTHERS THEN END; END$$
	DO
SHOW transaction_read_only
	transaction_read_only:text
	off
	SHOW
ROLLBACK
	ROLLBACK

# A function's SET clause undoes a SET LOCAL in its body, but not a plain SET.
CREATE FUNCTION move(locally bool) RETURNS text LANGUAGE sql SET timezone = 'Europe/Rome' AS $$SELECT set_config('timezone', 'Asia/Tokyo', locally)$$
	CREATE FUNCTION
BEGIN
	BEGIN
SELECT move(true), current_setting('timezone')
	move:text | current_setting:text
	Asia/Tokyo | UTC
	SELECT 1
SELECT move(false), current_setting('timezone')
	move:text | current_setting:text
	Asia/Tokyo | Asia/Tokyo
	SELECT 1
	TimeZone = Asia/Tokyo
ROLLBACK
	ROLLBACK
	TimeZone = UTC
