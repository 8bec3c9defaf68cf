# A subquery may run a WITH query that writes the very row which is being updated. Only one of the two then writes it.
CREATE TABLE t (id int PRIMARY KEY, v int, w int, n int DEFAULT 0); CREATE INDEX ON t (w)
	CREATE TABLE
	CREATE INDEX
INSERT INTO t SELECT g, g, g FROM generate_series(1, 6) g
	INSERT 0 6
WITH d AS (DELETE FROM t WHERE id = 1 RETURNING v) UPDATE t SET v = (SELECT v + 1 FROM d) WHERE id = 1 RETURNING *
	id:int4 | v:int4 | w:int4 | n:int4
	UPDATE 0
WITH d AS (UPDATE t SET w = 20 WHERE id = 2 RETURNING v) UPDATE t SET w = (SELECT v + 1 FROM d) WHERE v = 2
	UPDATE 0
WITH d AS (UPDATE t SET n = n + 1 WHERE id = 3 RETURNING 5 x) UPDATE t SET n = n + (SELECT x FROM d) WHERE id = 3
	UPDATE 0
WITH d AS (DELETE FROM t WHERE id = 4 RETURNING v) INSERT INTO t VALUES (4) ON CONFLICT (id) DO UPDATE SET v = (TABLE d)
	INSERT 0 0
WITH d AS (DELETE FROM t WHERE id = 5 RETURNING v) MERGE INTO t USING (SELECT 5 k) s ON id = k WHEN MATCHED THEN UPDATE SET v = (TABLE d)
	ERROR 21000
SELECT * FROM t ORDER BY id
	id:int4 | v:int4 | w:int4 | n:int4
	2 | 2 | 20 | 0
	3 | 3 | 3 | 1
	5 | 5 | 5 | 0
	6 | 6 | 6 | 0
	SELECT 4
SELECT * FROM t WHERE w IN (1, 2, 3, 4, 5, 20) ORDER BY id
	id:int4 | v:int4 | w:int4 | n:int4
	2 | 2 | 20 | 0
	3 | 3 | 3 | 1
	5 | 5 | 5 | 0
	SELECT 3
# Additions to several rows are made together, and RETURNING comes after them. The manual leaves open which write wins.
CREATE TABLE sums (id int PRIMARY KEY, n int); INSERT INTO sums SELECT g, 0 FROM generate_series(1, 5) g
	CREATE TABLE
	INSERT 0 5
WITH d AS (UPDATE sums SET n = n + 1 WHERE id = 2 RETURNING 1), e AS (UPDATE sums SET n = n + 1 WHERE id IN (1, 2) RETURNING (TABLE d)) SELECT
	
	
	SELECT 1
differs: WITH d AS (UPDATE sums SET n = n + 1 WHERE id = 4 RETURNING 1) INSERT INTO sums VALUES (3), (4) ON CONFLICT (id) DO UPDATE SET n = sums.n + 1 RETURNING (TABLE d) AS d
	d:int4
	NULL
	NULL
	INSERT 0 2
differs: SELECT * FROM sums ORDER BY id
	id:int4 | n:int4
	1 | 1
	2 | 1
	3 | 1
	4 | 1
	5 | 0
	SELECT 5
differs: WITH d AS (UPDATE sums SET n = n + 1 WHERE id = 5 RETURNING 1) INSERT INTO sums VALUES (5) ON CONFLICT (id) DO UPDATE SET n = sums.n + (TABLE d)
	ERROR 21000
