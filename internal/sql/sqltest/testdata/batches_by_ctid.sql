# Migrations update and delete rows in batches, which they name by ctid.
CREATE TABLE k (id int PRIMARY KEY, v int, w text); CREATE INDEX ON k (v); CREATE TABLE bag (v int); INSERT INTO k SELECT i, i % 3 FROM generate_series(1, 20) i; INSERT INTO bag SELECT i % 4 FROM generate_series(1, 20) i
	CREATE TABLE
	CREATE INDEX
	CREATE TABLE
	INSERT 0 20
	INSERT 0 20
CREATE TABLE parted (id int, v int) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF parted FOR VALUES IN (1); INSERT INTO parted SELECT 1, i FROM generate_series(1, 5) i
	CREATE TABLE
	CREATE TABLE
	INSERT 0 5
UPDATE k SET w = 'a' WHERE ctid IN (SELECT ctid FROM k WHERE v = 1 ORDER BY id LIMIT 3)
	UPDATE 3
WITH batch AS (SELECT ctid FROM k WHERE w IS NULL ORDER BY id LIMIT 4 FOR UPDATE) UPDATE k AS b SET w = 'b', v = v + 1 FROM batch WHERE b.ctid = batch.ctid RETURNING b.id
	id:int4
	2
	3
	5
	6
	UPDATE 4
DELETE FROM k WHERE ctid = ANY (ARRAY(SELECT ctid FROM k WHERE w IS NULL ORDER BY id DESC LIMIT 2 FOR UPDATE SKIP LOCKED))
	DELETE 2
WITH gone AS (DELETE FROM k WHERE ctid = (SELECT ctid FROM k WHERE id = 9) RETURNING id) SELECT * FROM gone
	id:int4
	9
	SELECT 1
UPDATE k SET v = v + 1 WHERE id = 8 AND ctid IN (SELECT ctid FROM k WHERE v = 2)
	UPDATE 1
UPDATE k SET id = id + 100 WHERE ctid IN (SELECT ctid FROM k WHERE v = 0)
	UPDATE 3
SELECT * FROM k
	id:int4 | v:int4 | w:text
	1 | 1 | a
	10 | 1 | NULL
	11 | 2 | NULL
	112 | 0 | NULL
	115 | 0 | NULL
	118 | 0 | NULL
	13 | 1 | NULL
	14 | 2 | NULL
	16 | 1 | NULL
	17 | 2 | NULL
	2 | 3 | b
	3 | 1 | b
	4 | 1 | a
	5 | 3 | b
	6 | 1 | b
	7 | 1 | a
	8 | 3 | NULL
	SELECT 17
DELETE FROM bag a USING bag b WHERE a.v = b.v AND a.ctid > b.ctid
	DELETE 16
SELECT * FROM bag
	v:int4
	0
	1
	2
	3
	SELECT 4
DELETE FROM parted WHERE ctid IN (SELECT ctid FROM parted WHERE v > 3)
	DELETE 2
SELECT * FROM parted
	id:int4 | v:int4
	1 | 1
	1 | 2
	1 | 3
	SELECT 3
DO $$ DECLARE n bigint; BEGIN LOOP WITH batch AS (SELECT ctid FROM k WHERE w IS NULL LIMIT 2 FOR UPDATE) UPDATE k AS b SET w = 'c' FROM batch WHERE b.ctid = batch.ctid; GET DIAGNOSTICS n = ROW_COUNT; COMMIT; EXIT WHEN n = 0; END LOOP; END $$
	DO
SELECT w, count(*) FROM k GROUP BY w
	w:text | count:int8
	a | 3
	b | 4
	c | 10
	SELECT 3
CREATE VIEW shown AS SELECT v FROM k
	CREATE VIEW
differs: DELETE FROM shown WHERE ctid IN (SELECT ctid FROM k)
	ERROR 0A000
differs: SELECT ctid FROM k
	ERROR 0A000
differs: DELETE FROM k WHERE ctid < '(5,0)'
	ERROR 0A000
differs: DELETE FROM k WHERE ctid::text = '(0,1)'
	ERROR 0A000
differs: DELETE FROM k RETURNING ctid
	ERROR 0A000
differs: DELETE FROM k WHERE (ctid, v) > ('(0,5)', 0)
	ERROR 0A000
differs: DELETE FROM k WHERE ctid IN (SELECT c FROM (SELECT ctid AS c FROM k) s WHERE c > '(0,5)')
	ERROR 0A000
differs: UPDATE k SET w = ctid
	ERROR 0A000
differs: UPDATE k SET w = concat(ctid)
	ERROR 0A000
differs: WITH gone AS (DELETE FROM bag WHERE false) SELECT ctid FROM k
	ERROR 0A000
differs: DELETE FROM k WHERE ctid NOT IN (SELECT min(ctid) FROM k GROUP BY v)
	ERROR 0A000
differs: DELETE FROM k WHERE ctid IN (SELECT ctid FROM pg_class)
	ERROR 0A000
differs: WITH b (c) AS (SELECT ctid FROM k) DELETE FROM k WHERE ctid IN (SELECT c FROM b WHERE c < '(0,5)')
	ERROR 0A000
differs: DELETE FROM k WHERE (SELECT k.ctid) > '(0,5)'
	ERROR 0A000
differs: DELETE FROM k WHERE ctid IN (SELECT ctid FROM k WHERE id = 1 UNION SELECT '(0,5)')
	ERROR 0A000
differs: DELETE FROM k WHERE ctid = ANY ('{"(0,5)"}')
	ERROR 0A000
differs: UPDATE k SET w = (SELECT array_agg(ctid) FROM k)
	ERROR 0A000
differs: UPDATE k SET w = to_json(s) FROM (SELECT ctid FROM k WHERE id = 1) s
	ERROR 0A000
differs: UPDATE k SET v = 0 FROM (SELECT ctid FROM k) s WHERE k.ctid = s.ctid RETURNING s.*
	ERROR 0A000
# The ranges, which can do most groupings themselves, would send no key with a group.
UPDATE k SET w = 'd' WHERE ctid IN (SELECT ctid FROM k WHERE w = 'a' GROUP BY ctid)
	UPDATE 3
WITH b (c) AS (SELECT unnest((array_agg(ctid ORDER BY id))[2:]) FROM k GROUP BY w) DELETE FROM k USING b WHERE (ctid, 1) = (c, 1)
	DELETE 14
SELECT id FROM k
	id:int4
	1
	2
	8
	SELECT 3
CREATE SEQUENCE numbers
	CREATE SEQUENCE
differs: DELETE FROM k WHERE ctid IN (SELECT ctid FROM numbers)
	ERROR 0A000
