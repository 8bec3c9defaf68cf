# Writing through views.
CREATE TABLE t (id serial PRIMARY KEY, gone int, kind text DEFAULT 'a', n int CHECK (n < 100)); INSERT INTO t (kind, n) VALUES ('a', 1), ('b', 2), ('a', 3)
	CREATE TABLE
	INSERT 0 3
CREATE VIEW v (amount, key, twice, seen) AS SELECT x.n, id, n * 2, (SELECT count(*) FROM t WHERE t.id < x.id) FROM t x WHERE kind = 'a' ORDER BY 1
	CREATE VIEW
CREATE VIEW w AS SELECT *, twice + 1 AS odd FROM v WHERE amount > 1; CREATE VIEW sums AS SELECT sum(n) FROM t; CREATE VIEW pairs AS SELECT t.id FROM t, t u
	CREATE VIEW
	CREATE VIEW
	CREATE VIEW
ALTER TABLE t RENAME n TO m; ALTER TABLE t DROP gone; ALTER TABLE t ADD later int DEFAULT 9
	ALTER TABLE
	ALTER TABLE
	ALTER TABLE
INSERT INTO v VALUES (7) RETURNING *
	amount:int4 | key:int4 | twice:int4 | seen:int8
	7 | 4 | 14 | 3
	INSERT 0 1
INSERT INTO w (key, amount) SELECT 10, 0 RETURNING odd, w.key
	odd:int4 | key:int4
	1 | 10
	INSERT 0 1
INSERT INTO v DEFAULT VALUES RETURNING key
	key:int4
	5
	INSERT 0 1
INSERT INTO v VALUES (1, 20, 2)
	ERROR 0A000
INSERT INTO v (kind) VALUES ('c')
	ERROR 42703
UPDATE v SET amount = twice + seen RETURNING *
	amount:int4 | key:int4 | twice:int4 | seen:int8
	17 | 4 | 34 | 3
	2 | 1 | 4 | 0
	5 | 10 | 10 | 5
	8 | 3 | 16 | 2
	NULL | 5 | NULL | 4
	UPDATE 5
UPDATE w x SET amount = amount + 1 WHERE key IN (1, 2, 3, 10) RETURNING x.odd
	odd:int4
	13
	19
	7
	UPDATE 3
UPDATE w SET amount = amount + 1 WHERE key = 2
	UPDATE 0
UPDATE w SET (key, amount) = (key + 100, u.id) FROM t u WHERE u.id = key AND odd > 20
	UPDATE 1
UPDATE v SET twice = 1
	ERROR 0A000
UPDATE v SET amount = 100
	ERROR 23514 t_n_check
DELETE FROM w WHERE odd < 8 RETURNING key
	key:int4
	1
	DELETE 1
DELETE FROM sums
	ERROR 55000
UPDATE pairs SET id = 1
	ERROR 55000
SELECT * FROM t
	id:int4 | kind:text | m:int4 | later:int4
	10 | a | 6 | 9
	104 | a | 4 | 9
	2 | b | 2 | 9
	3 | a | 9 | 9
	5 | a | NULL | 9
	SELECT 5
DELETE FROM v
	DELETE 4
SELECT * FROM t
	id:int4 | kind:text | m:int4 | later:int4
	2 | b | 2 | 9
	SELECT 1
