CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE, n int NOT NULL DEFAULT 7, c varchar(3))
	CREATE TABLE
INSERT INTO t VALUES (1, 'a', DEFAULT, 'x'), (2, NULL, 2, 'abc  '), (3, NULL, 3.6, NULL) RETURNING *
	id:int4 | u:text | n:int4 | c:varchar(7)
	1 | a | 7 | x
	2 | NULL | 2 | abc
	3 | NULL | 4 | NULL
	INSERT 0 3
INSERT INTO t (u, id) VALUES ('d', '4') RETURNING id * 2 AS twice, t.n
	twice:int4 | n:int4
	8 | 7
	INSERT 0 1
INSERT INTO t DEFAULT VALUES
	ERROR 23502
INSERT INTO t VALUES (1)
	ERROR 23505 t_pkey
INSERT INTO t VALUES (5, 'a')
	ERROR 23505 t_u_key
INSERT INTO t VALUES (5, 'e'), (6, 'e')
	ERROR 23505 t_u_key
INSERT INTO t VALUES (5), (5)
	ERROR 23505 t_pkey
INSERT INTO t VALUES (5, 'e', NULL)
	ERROR 23502
INSERT INTO t VALUES (5, 'e', 1, 'long')
	ERROR 22001
INSERT INTO t VALUES (5, 'e', 1, 'x', 0)
	ERROR 42601
INSERT INTO t (id, u) VALUES (5)
	ERROR 42601
INSERT INTO t (id, id) VALUES (5, 5)
	ERROR 42701
INSERT INTO t (nothing) VALUES (5)
	ERROR 42703
INSERT INTO t VALUES (true)
	ERROR 42804
INSERT INTO t VALUES (3000000000)
	ERROR 22003
INSERT INTO t SELECT id + 10, u || '!' FROM t
	INSERT 0 4
INSERT INTO t (id, c) SELECT 20, 5
	INSERT 0 1
SELECT * FROM t
	id:int4 | u:text | n:int4 | c:varchar(7)
	1 | a | 7 | x
	11 | a! | 7 | NULL
	12 | NULL | 7 | NULL
	13 | NULL | 7 | NULL
	14 | d! | 7 | NULL
	2 | NULL | 2 | abc
	20 | NULL | 7 | 5
	3 | NULL | 4 | NULL
	4 | d | 7 | NULL
	SELECT 9

# ON CONFLICT.
INSERT INTO t VALUES (1, NULL), (21, NULL), (21, NULL), (22, 'a') ON CONFLICT DO NOTHING RETURNING id
	id:int4
	21
	INSERT 0 1
INSERT INTO t VALUES (23, 'a') ON CONFLICT (id) DO NOTHING
	ERROR 23505 t_u_key
INSERT INTO t VALUES (23, 'a', 5) ON CONFLICT (u) DO UPDATE SET n = t.n + excluded.n RETURNING *
	id:int4 | u:text | n:int4 | c:varchar(7)
	1 | a | 12 | x
	INSERT 0 1
INSERT INTO t AS x VALUES (1), (24) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET n = 0 WHERE x.n > 100 RETURNING id
	id:int4
	24
	INSERT 0 1
INSERT INTO t VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET n = 0
	ERROR 21000
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET u = 'd'
	ERROR 23505 t_u_key
INSERT INTO t VALUES (1) ON CONFLICT (n) DO NOTHING
	ERROR 42P10
INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET n = 0
	ERROR 42601
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = n + 1
	ERROR 42702
INSERT INTO t VALUES (1, 'z', 1) ON CONFLICT (id) DO UPDATE SET (u, n) = (excluded.u, DEFAULT) RETURNING *
	id:int4 | u:text | n:int4 | c:varchar(7)
	1 | z | 7 | x
	INSERT 0 1

# UPDATE and DELETE.
DELETE FROM t WHERE id > 10
	DELETE 7
UPDATE t SET id = id + 100 WHERE id > 2 RETURNING id
	id:int4
	103
	104
	UPDATE 2
UPDATE t SET id = 1 WHERE id = 2
	ERROR 23505 t_pkey
UPDATE t SET u = 'd' WHERE id = 1
	ERROR 23505 t_u_key
UPDATE t SET n = id, id = n WHERE id = 1 RETURNING id, n
	id:int4 | n:int4
	7 | 1
	UPDATE 1
UPDATE t SET n = 1, n = 2
	ERROR 42601
UPDATE t SET nothing = 1
	ERROR 42703
UPDATE t SET n = NULL
	ERROR 23502
UPDATE t SET n = max(n)
	ERROR 42803
UPDATE t x SET n = (SELECT sum(n) FROM t WHERE id <= x.id)
	UPDATE 4
UPDATE t SET (n, c) = (SELECT 1, 'q') WHERE id = 2
	UPDATE 1
UPDATE t SET n = v.n FROM (VALUES (2, 20), (7, 70), (7, 70), (9, 90)) v (id, n) WHERE v.id = t.id RETURNING t.id, v.n
	id:int4 | n:int4
	2 | 20
	7 | 70
	UPDATE 2
DELETE FROM t USING (VALUES (103), (103)) v (id) WHERE v.id = t.id RETURNING *
	id:int4 | u:text | n:int4 | c:varchar(7) | id:int4
	103 | NULL | 7 | NULL | 103
	DELETE 1
DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
	id:int4
	2
	DELETE 1
SELECT * FROM t
	id:int4 | u:text | n:int4 | c:varchar(7)
	104 | d | 14 | NULL
	7 | z | 70 | x
	SELECT 2
SELECT id FROM t WHERE u = 'z'
	id:int4
	7
	SELECT 1

# Writes in WITH see the table as it was.
CREATE TABLE log (id int, note text)
	CREATE TABLE
WITH gone AS (DELETE FROM t WHERE id = 7 RETURNING id) INSERT INTO log SELECT id, 'gone' FROM gone
	INSERT 0 1
WITH unread AS (INSERT INTO log VALUES (1, 'a'), (1, 'a')) SELECT count(*) FROM log
	count:int8
	1
	SELECT 1
WITH more AS (UPDATE t SET n = n + 1 RETURNING n) SELECT more.n - t.n FROM more, t
	?column?:int4
	1
	SELECT 1
UPDATE log SET id = id + 1
	UPDATE 3
DELETE FROM log WHERE note = 'gone'
	DELETE 1
SELECT * FROM log
	id:int4 | note:text
	2 | a
	2 | a
	SELECT 2
MERGE INTO t USING (VALUES (104), (105)) v (id) ON v.id = t.id WHEN MATCHED THEN UPDATE SET n = 0 WHEN NOT MATCHED THEN INSERT (id) VALUES (v.id)
	MERGE 2
TRUNCATE t, log
	TRUNCATE TABLE
SELECT count(*) FROM t
	count:int8
	0
	SELECT 1
