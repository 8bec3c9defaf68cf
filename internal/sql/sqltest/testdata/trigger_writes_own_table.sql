# A BEFORE trigger writes its own table. Each row's todo is what its trigger runs, and skip has it return NULL.
# The settings have PostgreSQL come to rows in the order of their keys.
SET enable_seqscan = off; SET enable_bitmapscan = off
	SET
	SET
CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, n int DEFAULT 0 CHECK (n >= 0), up int REFERENCES t, todo text, skip bool)
	CREATE TABLE
CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE r record; BEGIN IF tg_op = 'DELETE' THEN r = old; ELSE r = new; END IF; IF r.todo IS NOT NULL THEN EXECUTE r.todo; END IF; IF r.skip THEN RETURN NULL; END IF; RETURN r; END$$
	CREATE FUNCTION
CREATE FUNCTION undone(q text) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM count(*) FROM t; EXECUTE q; RAISE 'undo'; EXCEPTION WHEN raise_exception OR unique_violation THEN NULL; END$$
	CREATE FUNCTION
CREATE TRIGGER act BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION act()
	CREATE TRIGGER
CREATE TABLE notes (id int REFERENCES t)
	CREATE TABLE
INSERT INTO t (id, u) VALUES (1, 1), (2, 2), (3, 3)
	INSERT 0 3
# The row itself, one that is still to come, and one that is done.
UPDATE t SET todo = 'UPDATE t SET n = 5 WHERE id = 1' WHERE id = 1
	ERROR 27000
UPDATE t SET todo = 'DELETE FROM t WHERE id = 1' WHERE id = 1
	ERROR 27000
UPDATE t SET n = -1, todo = 'UPDATE t SET n = 5 WHERE id = 1' WHERE id = 1
	ERROR 23514 t_n_check
UPDATE t SET skip = true, todo = 'UPDATE t SET n = 5 WHERE id = 1' WHERE id = 1
	UPDATE 0
UPDATE t SET todo = 'UPDATE t SET n = n WHERE id = ' || id + 1
	ERROR 27000
UPDATE t SET skip = true, todo = 'DELETE FROM t WHERE id = ' || id + 1 WHERE id IN (1, 2)
	ERROR 27000
UPDATE t SET u = u + 10, todo = 'UPDATE t SET u = u + 10 WHERE id = ' || id - 1 WHERE id > 0 RETURNING id, u
	id:int4 | u:int4
	1 | 11
	2 | 12
	3 | 13
	UPDATE 3
SELECT id, u, n FROM t WHERE u > 0 ORDER BY u
	id:int4 | u:int4 | n:int4
	3 | 13 | 0
	1 | 21 | 5
	2 | 22 | 0
	SELECT 3
UPDATE t SET u = t.id, todo = 'UPDATE t SET n = n + 1 WHERE id = ' || t.id - 1 FROM (VALUES (1), (2), (3), (1)) v (id) WHERE v.id = t.id
	UPDATE 3
# The statement takes a key that the trigger has freed.
UPDATE t SET id = id + 1, todo = 'UPDATE t SET id = 12 WHERE u = 2' WHERE id < 3
	ERROR 27000
UPDATE t SET id = id + 1, todo = 'UPDATE t SET id = 12 WHERE u = 2' WHERE id IN (1, 2)
	ERROR 27000
UPDATE t SET u = 2, todo = 'UPDATE t SET u = 4 WHERE u = 2' WHERE id = 1
	UPDATE 1
UPDATE t SET u = 9, todo = 'UPDATE t SET u = 9 WHERE id = 2' WHERE id = 1
	ERROR 23505 t_u_key
# The statement does not see new rows, and a reference to its row is no change.
UPDATE t SET n = n + 1, todo = format('INSERT INTO t (id, up) VALUES (%s + 3, %1$s); INSERT INTO notes VALUES (%1$s)', id)
	UPDATE 3
SELECT id, u, n, up FROM t ORDER BY id
	id:int4 | u:int4 | n:int4 | up:int4
	1 | 2 | 7 | NULL
	2 | 4 | 2 | NULL
	3 | 3 | 1 | NULL
	4 | NULL | 0 | 1
	5 | NULL | 0 | 2
	6 | NULL | 0 | 3
	SELECT 6
UPDATE t SET up = 6, todo = 'DELETE FROM t WHERE id = 6' WHERE id = 1
	ERROR 23503 t_up_fkey
UPDATE t SET up = 7, todo = 'INSERT INTO t (id) VALUES (7)' WHERE id = 1
	UPDATE 1
UPDATE t SET id = 60, todo = 'UPDATE t SET up = 6 WHERE id = 5' WHERE id = 6
	ERROR 23503 t_up_fkey
UPDATE t SET up = CASE id WHEN 4 THEN 99 END, todo = CASE id WHEN 5 THEN 'UPDATE t SET id = 40 WHERE id = 4' END WHERE id IN (4, 5)
	ERROR 23503 t_up_fkey
# A write that is rolled back does not count, and takes none of the statement's with it.
UPDATE t SET u = id + 20, todo = $$SELECT undone('UPDATE t SET n = 99')$$
	UPDATE 7
UPDATE t SET u = id + 30, todo = $$SELECT undone('UPDATE t SET u = 1')$$
	UPDATE 7
UPDATE t SET todo = CASE id WHEN 2 THEN $$SELECT undone('UPDATE t SET n = 99'); UPDATE t SET n = 1 WHERE id = 3$$ END WHERE id > 0
	ERROR 27000
SELECT id, u, n, up FROM t WHERE u > 0 ORDER BY u
	id:int4 | u:int4 | n:int4 | up:int4
	1 | 31 | 7 | 7
	2 | 32 | 2 | NULL
	3 | 33 | 1 | NULL
	4 | 34 | 0 | 1
	5 | 35 | 0 | 2
	6 | 36 | 0 | 3
	7 | 37 | 0 | NULL
	SELECT 7
# ON CONFLICT.
INSERT INTO t (id, todo) VALUES (8, 'INSERT INTO t (id, n) VALUES (8, 8)') ON CONFLICT DO NOTHING
	INSERT 0 0
INSERT INTO t (id, todo) VALUES (9, 'INSERT INTO t (id) VALUES (9)') ON CONFLICT (id) DO UPDATE SET n = 1
	ERROR 21000
INSERT INTO t (id, u, todo) VALUES (9, 31, 'UPDATE t SET n = 2 WHERE id = 1') ON CONFLICT (u) DO UPDATE SET n = 1 WHERE false
	ERROR 21000
INSERT INTO t (id, todo) VALUES (8, 'DELETE FROM t WHERE id = 8') ON CONFLICT (id) DO UPDATE SET n = 1
	INSERT 0 1
INSERT INTO t (id) VALUES (8) ON CONFLICT (id) DO UPDATE SET todo = 'UPDATE t SET n = 3 WHERE id = 8'
	ERROR 27000
INSERT INTO t (id) VALUES (8) ON CONFLICT (id) DO UPDATE SET n = t.n + 1, todo = 'UPDATE t SET n = 3 WHERE id = 7'
	INSERT 0 1
INSERT INTO t (id, u, todo) VALUES (9, 9, NULL), (10, 9, 'UPDATE t SET u = 10 WHERE id = 9'), (9, 11, 'DELETE FROM t WHERE id = 9') ON CONFLICT DO NOTHING
	INSERT 0 3
INSERT INTO t (id, u, todo) VALUES (20, 9, NULL), (21, 9, 'INSERT INTO t (id, u) VALUES (22, 9)') ON CONFLICT (u) DO UPDATE SET u = 12, todo = NULL
	ERROR 21000
SELECT id, u, n FROM t WHERE id > 6 ORDER BY id
	id:int4 | u:int4 | n:int4
	7 | 37 | 3
	8 | NULL | 1
	9 | 11 | 0
	10 | 9 | 0
	SELECT 4
# MERGE.
MERGE INTO t USING (VALUES (9), (10)) v (id) ON t.id = v.id WHEN MATCHED THEN UPDATE SET todo = 'DELETE FROM t WHERE id = ' || v.id + 1
	ERROR 27000
MERGE INTO t USING (VALUES (11)) v (id) ON t.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, todo) VALUES (11, 'INSERT INTO t (id) VALUES (11)')
	ERROR 23505 t_pkey
MERGE INTO t USING (VALUES (10), (11)) v (id) ON t.id = v.id WHEN MATCHED THEN UPDATE SET u = 11, todo = 'DELETE FROM t WHERE id = 9' WHEN NOT MATCHED THEN INSERT (id, u, todo) VALUES (11, 11, 'UPDATE t SET u = 12 WHERE u = 11')
	MERGE 2
SELECT id, u FROM t WHERE u < 30 ORDER BY u
	id:int4 | u:int4
	11 | 11
	10 | 12
	SELECT 2
# DELETE. Row 8 has its trigger update row 7, and row 10 has it delete row 9.
DELETE FROM t WHERE id = 8 RETURNING id
	id:int4
	8
	DELETE 1
UPDATE t SET id = 9 WHERE id = 10
	UPDATE 1
DELETE FROM t WHERE id = 9
	ERROR 27000
UPDATE t SET id = 8, todo = 'DELETE FROM t WHERE id = 12' WHERE id = 9
	UPDATE 1
INSERT INTO t (id) VALUES (12)
	INSERT 0 1
DELETE FROM t WHERE id IN (8, 12)
	ERROR 27000
# Partitions, with rows that move.
CREATE TABLE p (id int PRIMARY KEY, n int DEFAULT 0, todo text, skip bool) PARTITION BY RANGE (id)
	CREATE TABLE
CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10); CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10) TO (20); CREATE INDEX ON p (n)
	CREATE TABLE
	CREATE TABLE
	CREATE INDEX
INSERT INTO p (id) VALUES (1), (2), (11)
	INSERT 0 3
CREATE TRIGGER act BEFORE INSERT OR UPDATE OR DELETE ON p FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION act()
	CREATE TRIGGER
UPDATE p SET todo = CASE id WHEN 1 THEN 'UPDATE p2 SET n = 1' END
	ERROR 27000
UPDATE p SET todo = CASE id WHEN 1 THEN 'UPDATE p SET id = 12 WHERE id = 2' END
	ERROR 27000
UPDATE p SET id = 13, todo = 'UPDATE p SET n = 1 WHERE id = 1' WHERE id = 1
	ERROR 27000
UPDATE p1 SET todo = 'UPDATE p SET id = 13 WHERE id = 1' WHERE id = 1
	ERROR 27000
UPDATE p SET n = 1, todo = CASE id WHEN 11 THEN 'UPDATE p SET n = n + 1 WHERE id < 10' END
	UPDATE 3
UPDATE p SET id = id + 2, todo = CASE id WHEN 2 THEN 'INSERT INTO p (id) VALUES (3)' END WHERE id < 10
	ERROR 23505 p1_pkey
UPDATE p SET id = 13, todo = 'UPDATE p SET n = n + 1 WHERE id IN (2, 11)' WHERE id = 1
	UPDATE 1
SELECT id, n FROM p WHERE n >= 0 ORDER BY n, id
	id:int4 | n:int4
	13 | 2
	11 | 3
	2 | 4
	SELECT 3
# Additions that commute fire no trigger. The statement locks these rows in several batches.
CREATE TABLE a (id int PRIMARY KEY, balance int DEFAULT 0, todo text, skip bool)
	CREATE TABLE
INSERT INTO a (id) SELECT generate_series(1, 5000)
	INSERT 0 5000
CREATE TRIGGER act BEFORE UPDATE OF todo ON a FOR EACH ROW WHEN (new.todo IS NOT NULL) EXECUTE FUNCTION act()
	CREATE TRIGGER
UPDATE a SET todo = 'UPDATE a SET balance = balance + 0 WHERE id = 1' WHERE id = 1
	ERROR 27000
UPDATE a SET balance = balance - 1, todo = 'UPDATE a SET balance = balance + 5 WHERE id = ' || id - 1 WHERE id IN (2, 3)
	UPDATE 2
UPDATE a SET todo = CASE id WHEN 1 THEN 'UPDATE a SET balance = balance + 1 WHERE id = 5000' END FROM generate_series(1, 5001) g WHERE id = g AND balance = 0
	UPDATE 4997
UPDATE a SET todo = CASE id WHEN 1 THEN 'DELETE FROM a WHERE id = 4999' END FROM generate_series(1, 5001) g WHERE id = g
	ERROR 27000
UPDATE a SET todo = CASE id WHEN 4 THEN 'UPDATE a SET balance = balance + 1 WHERE id = 5000' END FROM generate_series(1, 5001) g WHERE id = g AND balance = 0
	ERROR 27000
UPDATE a SET todo = CASE id WHEN 1 THEN 'UPDATE a SET balance = balance + 1 WHERE id = 5000; INSERT INTO a VALUES (5001, 1)' END FROM generate_series(1, 5001) g WHERE id = g AND balance > 0
	UPDATE 2
SELECT id, balance FROM a WHERE balance <> 0 ORDER BY id
	id:int4 | balance:int4
	1 | 5
	2 | 4
	3 | -1
	5000 | 1
	5001 | 1
	SELECT 5
# A soft delete, also in a WITH query.
CREATE TABLE users (id int, deleted bool DEFAULT false); CREATE INDEX ON users (deleted); INSERT INTO users VALUES (1), (2), (3)
	CREATE TABLE
	CREATE INDEX
	INSERT 0 3
CREATE FUNCTION soft() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE users SET deleted = true WHERE id = old.id; RETURN NULL; END$$
	CREATE FUNCTION
CREATE TRIGGER soft BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION soft()
	CREATE TRIGGER
WITH d AS (DELETE FROM users WHERE id < 3 RETURNING id) SELECT count(*) FROM d
	count:int8
	0
	SELECT 1
SELECT id FROM users WHERE deleted ORDER BY id
	id:int4
	1
	2
	SELECT 2
# A cascade.
CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1), (2), (3)
	CREATE TABLE
	INSERT 0 3
CREATE TABLE cards (owner int REFERENCES owners ON DELETE CASCADE, n int, todo text, skip bool)
	CREATE TABLE
INSERT INTO cards SELECT id, 0, 'UPDATE cards SET n = n + 1 WHERE owner <> ' || id FROM owners
	INSERT 0 3
CREATE TRIGGER act BEFORE DELETE ON cards FOR EACH ROW EXECUTE FUNCTION act()
	CREATE TRIGGER
DELETE FROM owners WHERE id = 1
	DELETE 1
SELECT owner, n FROM cards ORDER BY owner
	owner:int4 | n:int4
	2 | 1
	3 | 1
	SELECT 2
# These are still refused.
differs: DELETE FROM owners
	ERROR 0A000
differs: WITH d AS (DELETE FROM users WHERE id = 3) UPDATE users SET id = 4 WHERE id = 1
	ERROR 0A000
differs: UPDATE a SET todo = 'DELETE FROM a WHERE id = 9' WHERE id = 1 RETURNING (SELECT count(*) FROM a)
	ERROR 0A000
