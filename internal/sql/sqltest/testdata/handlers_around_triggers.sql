# A duplicate key may come to light while the trigger for a later row is running. It is still the statement's error.
CREATE TABLE t (id int PRIMARY KEY, seen int)
	CREATE TABLE
INSERT INTO t VALUES (1)
	INSERT 0 1
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN new.seen := (SELECT count(*) FROM t); RETURN new; EXCEPTION WHEN others THEN RAISE 'the trigger caught it'; END$$
	CREATE FUNCTION
CREATE TRIGGER look BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION look()
	CREATE TRIGGER
CREATE FUNCTION attempt(a int, b int) RETURNS text LANGUAGE plpgsql AS $$BEGIN INSERT INTO t VALUES (a), (b); RETURN 'done'; EXCEPTION WHEN unique_violation THEN RETURN 'duplicate'; END$$
	CREATE FUNCTION
INSERT INTO t VALUES (1), (2)
	ERROR 23505 t_pkey
SELECT attempt(1, 2)
	attempt:text
	duplicate
	SELECT 1
BEGIN
	BEGIN
SELECT attempt(1, 2), attempt(2, 3), attempt(3, 4)
	attempt:text | attempt:text | attempt:text
	duplicate | done | duplicate
	SELECT 1
COMMIT
	COMMIT
SELECT * FROM t ORDER BY id
	id:int4 | seen:int4
	1 | NULL
	2 | 1
	3 | 2
	SELECT 3
