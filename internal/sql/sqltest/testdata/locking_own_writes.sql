# A locking clause skips a row that its own statement has already deleted or updated.
CREATE TABLE t (id int PRIMARY KEY, v int DEFAULT 0); INSERT INTO t VALUES (7), (8), (9), (10)
	CREATE TABLE
	INSERT 0 4
WITH gone AS (DELETE FROM t WHERE id = 7 RETURNING id) SELECT id FROM gone WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE)
	id:int4
	SELECT 0
WITH moved AS (UPDATE t SET v = v + 1 WHERE id = 8 RETURNING id) SELECT id, (SELECT t.id FROM t WHERE t.id >= moved.id ORDER BY 1 LIMIT 1 FOR UPDATE) FROM moved
	id:int4 | id:int4
	8 | 9
	SELECT 1
WITH moved AS (UPDATE t SET v = v + 1 WHERE id = 8 RETURNING id) SELECT id, (SELECT v FROM t WHERE t.id = moved.id FOR SHARE) FROM moved
	id:int4 | v:int4
	8 | NULL
	SELECT 1
WITH moved AS (UPDATE t SET v = 5 WHERE id = 9 RETURNING id) SELECT id, (SELECT v FROM t WHERE t.id = moved.id FOR UPDATE SKIP LOCKED) FROM moved
	id:int4 | v:int4
	9 | NULL
	SELECT 1
# A row that is locked first is written afterwards.
WITH next AS (SELECT id FROM t ORDER BY id LIMIT 2 FOR UPDATE) UPDATE t SET v = 50 FROM next WHERE t.id = next.id RETURNING t.*
	id:int4 | v:int4
	8 | 50
	9 | 50
	UPDATE 2
WITH gone AS (DELETE FROM t WHERE id = 10) SELECT id FROM t ORDER BY id FOR UPDATE
	id:int4
	8
	9
	10
	SELECT 3
DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED) RETURNING id
	id:int4
	8
	9
	DELETE 2
CREATE TABLE u (id int PRIMARY KEY, name text UNIQUE, v int); INSERT INTO u VALUES (1, 'a', 0)
	CREATE TABLE
	INSERT 0 1
WITH moved AS (UPDATE u SET v = 5 RETURNING *) SELECT (SELECT v FROM u WHERE u.id = moved.id FOR UPDATE), (SELECT v FROM u WHERE u.name = moved.name FOR UPDATE) FROM moved
	v:int4 | v:int4
	NULL | NULL
	SELECT 1
