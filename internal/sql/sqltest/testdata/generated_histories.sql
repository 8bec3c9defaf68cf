# Made by "oracle -histories -seed 2 -n 300 generate".
DEALLOCATE ALL
	DEALLOCATE ALL
DROP SCHEMA public CASCADE
	DROP SCHEMA
CREATE SCHEMA public
	CREATE SCHEMA
CREATE TABLE log (what text)
	CREATE TABLE
CREATE TABLE totals (b int PRIMARY KEY, n numeric NOT NULL)
	CREATE TABLE
INSERT INTO totals SELECT generate_series(0, 3), 0.00
	INSERT 0 4
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (concat_ws(' ', tg_name, tg_table_name, tg_op, old, new)); RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION edit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF tg_op <> 'DELETE' THEN new.n := coalesce(new.n, 0) + 1; RETURN new; END IF; RETURN old; END$$
	CREATE FUNCTION
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF coalesce(new.b, old.b) = 3 THEN RETURN NULL; END IF; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF new.s = 'B' OR old.s = 'abc' THEN RAISE 'vetoed'; END IF; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE totals SET n = n + coalesce(new.n, 0) WHERE b = new.b; UPDATE totals SET n = n - coalesce(old.n, 0) WHERE b = old.b; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION attempt() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN BEGIN INSERT INTO log VALUES ('tried ' || new::text); UPDATE totals SET n = n + 1 / (new.b - 1) WHERE b = 0; EXCEPTION WHEN division_by_zero THEN INSERT INTO log VALUES ('caught'); END; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION changed() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log SELECT concat_ws(' ', tg_name, tg_op, r) FROM changed r; RETURN NULL; END$$
	CREATE FUNCTION
CREATE FUNCTION redirect() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF tg_op = 'DELETE' THEN DELETE FROM t2 WHERE id = old.id; RETURN old; END IF; INSERT INTO log VALUES (concat_ws(' ', tg_op, old, new)); RETURN new; END$$
	CREATE FUNCTION
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t0 VALUES (0, 0, 0, 0.00, 'é'::text, false, NULL), (1, NULL, 1, 1.00, ' a '::text, true, NULL), (2, 2, 2,  -0.50, 'B'::text, true, NULL), (3, NULL, 3, 2.50, '10'::text, NULL::boolean, NULL), (4, 4, 0, 7.75, 'a'::text, true, NULL), (5, NULL, 1, 3.00, 'B'::text, true, NULL), (6, 6, 2,  -1.25, 'ab'::text, true, NULL), (7, 7, 3,  -0.50, NULL::text, true, NULL)
	INSERT 0 8
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (b, id), UNIQUE (id))
	CREATE TABLE
INSERT INTO t1 VALUES (0, NULL, 0, 0.00, 'abc'::text, true, NULL), (1, 0, 1, 2.50, NULL::text, true, NULL), (2, NULL, 2, 7.75, 'B'::text, NULL::boolean, NULL), (3, 3, 3, 1.00, ' a '::text, true, NULL), (4, 2, 0, 2.50, 'b%'::text, false, NULL), (5, 2, 1, 0.00, NULL::text, NULL::boolean, NULL), (6, 3, 2, 1.00, 'ab'::text, true, NULL), (7, 3, 3, 3.00, ''::text, NULL::boolean, NULL)
	INSERT 0 8
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t2 VALUES (0, 0, 0, 7.75, 'ab'::text, false, NULL), (1, 0, 1,  -0.50, NULL::text, false, NULL), (2, 2, 2, 1.00, 'a'::text, NULL::boolean, NULL), (3, 3, 3,  -1.25, '10'::text, NULL::boolean, NULL), (4, 4, 0,  -0.50, 'abc'::text, false, NULL), (5, NULL, 1,  -1.25, ''::text, false, NULL), (6, 3, 2,  -1.25, 'b%'::text, true, NULL), (7, 7, 3, 10.10, '10'::text, true, NULL)
	INSERT 0 8
CREATE VIEW v0 AS SELECT r1.id, r1.a, r1.b, r1.n, r1.s, (SELECT r4.f AS c0 FROM t0 r4 WHERE r4.a = r1.id ORDER BY r4.id LIMIT 1) AS f, date_trunc('month', r1.d::timestamp)::date AS d FROM t0 r1 WHERE (r1.s IN (VALUES ('abc'::text), ('B'::text)))
	CREATE VIEW
CREATE VIEW v1 AS SELECT r6.id, r6.a, r6.b, r6.n, r6.s, (r6.d IN (SELECT r7.d AS c0 FROM t0 r7 WHERE r7.f < false AND r7.f AND r7.f ORDER BY r7.id DESC LIMIT 1)) AS f, (r6.d + interval '1 month')::date AS d FROM t0 r6
	CREATE VIEW
CREATE VIEW v2 AS SELECT r9.id, r9.a, r9.b, r9.n, r9.s, (r9.id = ANY (VALUES (3), ( -1))) AS f, (r9.d + ((NULL::int) % 40)::int) AS d FROM v1 r9 WHERE (r9.id = ANY (SELECT r18.id AS c0 FROM t2 r18 JOIN LATERAL (SELECT r20.n AS c0, r20.f AS c1, (' a '::text) AS c2 FROM v1 r20 LEFT JOIN LATERAL (SELECT r22.n AS c0, ('b%'::text) AS c1 FROM t0 r22 WHERE r22.b = r20.id ORDER BY r22.id DESC LIMIT 1 OFFSET 1) r21 ON true ORDER BY r20.id LIMIT 1) r19 ON true ORDER BY r18.id LIMIT 1))
	CREATE VIEW
CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t0 STABLE LANGUAGE sql AS 'SELECT * FROM t0 WHERE id >= k ORDER BY id LIMIT 2'
	CREATE FUNCTION
CREATE VIEW instead AS TABLE t1
	CREATE VIEW
CREATE TRIGGER redirect INSTEAD OF INSERT OR UPDATE OR DELETE ON instead FOR EACH ROW EXECUTE FUNCTION redirect()
	CREATE TRIGGER
CREATE VIEW checked AS SELECT * FROM t2 WHERE b < 3 WITH CHECK OPTION
	CREATE VIEW
ALTER TABLE t0 ADD CONSTRAINT t0_k FOREIGN KEY (a) REFERENCES t0 (id) ON DELETE SET NULL ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED
	ALTER TABLE
ALTER TABLE t0 ADD CONSTRAINT t0_c CHECK (length(s) < 4) NOT VALID
	ALTER TABLE
CREATE TRIGGER "A2" BEFORE INSERT ON t1 FOR EACH ROW EXECUTE FUNCTION total()
	CREATE TRIGGER
ALTER TABLE t2 ADD CONSTRAINT t2_u UNIQUE (s, b) INITIALLY DEFERRED
	ERROR 23505 t2_u
ALTER TABLE t1 ADD CONSTRAINT t1_k FOREIGN KEY (a) REFERENCES t0 (id) ON DELETE SET DEFAULT ON UPDATE SET DEFAULT DEFERRABLE NOT VALID
	ALTER TABLE
CREATE TRIGGER "g1" AFTER UPDATE ON t1 REFERENCING NEW TABLE changed EXECUTE FUNCTION changed()
	CREATE TRIGGER
CREATE TRIGGER "A1" BEFORE DELETE ON t2 FOR EACH ROW EXECUTE FUNCTION veto()
	CREATE TRIGGER
CREATE TRIGGER "A0" AFTER UPDATE ON t1 REFERENCING NEW TABLE changed EXECUTE FUNCTION changed()
	CREATE TRIGGER
ALTER TABLE t0 ADD CONSTRAINT t0_u UNIQUE (d)
	ALTER TABLE
CREATE INDEX ON t2 (n)
	CREATE INDEX
ALTER TABLE t1 ADD CONSTRAINT t1_k FOREIGN KEY (a) REFERENCES t0 (id) ON DELETE NO ACTION ON UPDATE RESTRICT NOT VALID
	ERROR 42710
CREATE TRIGGER "g2" AFTER DELETE ON t1 REFERENCING OLD TABLE changed EXECUTE FUNCTION changed()
	CREATE TRIGGER
BEGIN
	BEGIN
SET CONSTRAINTS ALL IMMEDIATE
	SET CONSTRAINTS
SAVEPOINT t
	SAVEPOINT
UPDATE checked AS m SET n = m.n + x.n FROM t1 x WHERE m.a = 6 AND x.id = m.a
	UPDATE 0
SAVEPOINT t
	SAVEPOINT
ROLLBACK TO t
	ROLLBACK
SAVEPOINT t
	SAVEPOINT
UPDATE t1 AS m SET id = 7 WHERE m.id = 4
	ERROR 23505 t1_id_key
CREATE TRIGGER "g0" BEFORE UPDATE ON t0 FOR EACH ROW EXECUTE FUNCTION note()
	ERROR 25P02
ROLLBACK TO t
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
PREPARE p (int) AS SELECT id, a FROM t0 WHERE id >= $1
	PREPARE
INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (4, 2, 3, 3.00, '10'::text, true, date '2030-01-15') ON CONFLICT (id) DO UPDATE SET d = date '2024-03-01' RETURNING m.id, m.a, m.n
	id:int4 | a:int8 | n:numeric(524294)
	4 | 4 | 7.75
	INSERT 0 1
ROLLBACK TO s
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,0,2.50,b%,f,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
ROLLBACK
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,0,2.50,b%,f,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
DELETE FROM t1 AS m WHERE m.id IN (8, 4); UPDATE t0 AS m SET id = m.id, a = m.a WHERE m.id IN (6, 6) RETURNING m.id, m.a, m.n; MERGE INTO t1 m USING (VALUES (8, NULL::int, 0,  -0.50, NULL::text, NULL::boolean, date '1999-12-31')) x (id, a, b, n, s, f, d) ON m.id = x.id WHEN MATCHED THEN UPDATE SET id = m.id, a = m.a
	DELETE 1
	id:int4 | a:int8 | n:numeric(524294)
	6 | 6 | -1.25
	UPDATE 1
	MERGE 0
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
BEGIN
	BEGIN
DELETE FROM t2 AS m WHERE m.id = 7 AND m.n >= 1 RETURNING m.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	7 | 7 | 3 | 10.10 | 10 | t | NULL
	DELETE 1
DELETE FROM t0 AS m WHERE m.id = 5 AND m.n >= 1 RETURNING m.n
	n:numeric(524294)
	3.00
	DELETE 1
SAVEPOINT s
	SAVEPOINT
UPDATE t0 AS m SET a = 10 WHERE m.id = 1 RETURNING m.n
	n:numeric(524294)
	1.00
	UPDATE 1
SAVEPOINT s
	SAVEPOINT
ROLLBACK TO s
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
ALTER TABLE t1 ENABLE TRIGGER USER
	ALTER TABLE
EXECUTE p (7)
	id:int4 | a:int8
	7 | 7
	SELECT 1
ROLLBACK TO s
	ROLLBACK
EXECUTE p (4)
	id:int4 | a:int8
	4 | 4
	6 | 6
	7 | 7
	SELECT 3
SAVEPOINT t
	SAVEPOINT
DELETE FROM t0 AS m WHERE m.id = 9
	DELETE 0
SELECT DISTINCT (NULL::text) AS c0, r3.s AS c1, r3.a AS c2 FROM t1 r3 WHERE CASE WHEN ((false) BETWEEN r3.f AND r3.f) THEN (r3.f AND r3.f) ELSE ((' a '::text) ILIKE '_b%') END AND (NOT (r3.a > ( -0.50)))
	c0:text | c1:text | c2:int8
	SELECT 0
ROLLBACK TO t
	ROLLBACK
SAVEPOINT t
	SAVEPOINT
EXECUTE r (1)
	ERROR 26000
SAVEPOINT t
	ERROR 25P02
ROLLBACK TO t
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,10,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 26
ROLLBACK
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
BEGIN
	BEGIN
SAVEPOINT s
	SAVEPOINT
UPDATE t1 AS m SET s = 'abc'::text WHERE m.id IN (6, 4)
	UPDATE 1
SAVEPOINT s
	SAVEPOINT
ROLLBACK TO s
	ROLLBACK
SELECT DISTINCT (r3.n IN ((NULL::numeric), r3.n)) AS c0, r3.s AS c1 FROM t0 r3 ORDER BY 2, 1 LIMIT 1
	c0:bool | c1:text
	t | " a "
	SELECT 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (6,3,2,1.00,abc,t,)
	log | g1 UPDATE (6,3,2,1.00,abc,t,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,abc,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 30
ROLLBACK
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (2, NULL::int, 0, 10.10, '10'::text, NULL::boolean, NULL::date) ON CONFLICT (id) DO NOTHING RETURNING m.n
	n:numeric(524294)
	INSERT 0 0
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
CREATE CONSTRAINT TRIGGER "g2" AFTER INSERT OR UPDATE OR DELETE ON t0 DEFERRABLE FOR EACH ROW EXECUTE FUNCTION total()
	CREATE TRIGGER
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,3,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
UPDATE t2 AS m SET d = date '2024-03-01' WHERE m.a = 10; INSERT INTO instead AS m (id, a, b, n, s, f, d) VALUES (6, 1, 1, 0.00, ' a '::text, false, date '2024-03-01'); UPDATE t1 AS m SET a = m.a + 1 WHERE m.id = 7
	UPDATE 0
	INSERT 0 1
	UPDATE 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (6,3,2,-1.25,b%,t,)
	t2 | (7,7,3,10.10,10,t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
UPDATE checked AS m SET id = 10 WHERE m.id = 6; DELETE FROM t2 AS m WHERE m.id < 20 AND (NULL::numeric = m.n) RETURNING m.id, m.a, m.n; INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (9, 7, 1, 3.00, 'B'::text, false, NULL::date), (2, NULL::int, 0,  -1.25, '10'::text, false, NULL::date) ON CONFLICT (id) DO NOTHING
	UPDATE 1
	id:int4 | a:int8 | n:numeric(524294)
	DELETE 0
	INSERT 0 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25,ab,t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (7,7,3,10.10,10,t,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
WITH w AS (UPDATE t0 m SET d = date '2024-02-29' WHERE m.id = 10 AND m.n >= 1 RETURNING *) INSERT INTO t2 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id; UPDATE t0 AS m SET s = ' a '::text WHERE m.a = 6; UPDATE t2 AS m SET d = NULL::date WHERE m.id = 9
	INSERT 0 0
	UPDATE 1
	UPDATE 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (7,7,3,10.10,10,t,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
BEGIN
	BEGIN
WITH w AS (UPDATE t1 m SET n = m.n + 1, f = true WHERE m.id = 4 RETURNING *) INSERT INTO t2 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id ON CONFLICT DO NOTHING
	INSERT 0 0
PREPARE r (int) AS DELETE FROM t0 AS m WHERE m.id = 2
	PREPARE
PREPARE p (int) AS SELECT id, a FROM t1 WHERE id >= $1
	ERROR 42P05
DECLARE k SCROLL CURSOR FOR SELECT id, a, n FROM t1 ORDER BY id
	ERROR 25P02
FETCH 2 k
	ERROR 25P02
INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (2, NULL::int, 1, 0.00, 'B'::text, true, NULL::date)
	ERROR 25P02
FETCH ALL k
	ERROR 25P02
CLOSE k
	ERROR 25P02
WITH w AS (DELETE FROM t2 m WHERE m.id = 9 RETURNING *) INSERT INTO t0 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id
	ERROR 25P02
SAVEPOINT s
	ERROR 25P02
WITH w AS (DELETE FROM t1 m WHERE m.a = 7 RETURNING *) INSERT INTO t2 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id ON CONFLICT DO NOTHING
	ERROR 25P02
DO $$DECLARE v int := 7; r record; BEGIN BEGIN BEGIN INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (2, NULL::int, 3, 0.00, NULL::text, false, NULL::date) ON CONFLICT DO NOTHING; IF v > 3 THEN RAISE 'no'; END IF; DELETE FROM t2 AS m WHERE m.id < 20 AND (greatest(m.f, (false)) AND (m.f AND m.f) AND m.s = m.s OR (m.s, m.s) = ('é'::text, ' a '::text)); GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); EXCEPTION WHEN others THEN INSERT INTO log VALUES ('handled'); END; BEGIN UPDATE t2 AS m SET n = m.n + x.n FROM t0 x WHERE m.id IN (v, v) AND x.id = m.a; IF v > 3 THEN RAISE 'no'; END IF; MERGE INTO t0 m USING (VALUES (v, v, 1, 7.75, '10'::text, false, date '2030-01-15')) x (id, a, b, n, s, f, d) ON m.id = x.id WHEN MATCHED THEN UPDATE SET s = 'B'::text WHEN NOT MATCHED THEN INSERT (id, a, b, n, s, f, d) VALUES (x.*); EXCEPTION WHEN others THEN INSERT INTO log VALUES ('handled'); END; EXCEPTION WHEN others THEN INSERT INTO log VALUES ('handled'); END; END$$
	ERROR 25P02
ROLLBACK TO s
	ERROR 3B001
SET CONSTRAINTS ALL DEFERRED
	ERROR 25P02
DELETE FROM instead AS m WHERE m.id = 6
	ERROR 25P02
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
COMMIT
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (7,7,3,10.10,10,t,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
UPDATE t0 AS m SET n = m.n + 1.25 WHERE m.id = 10 RETURNING m.id, m.a, m.n
	id:int4 | a:int8 | n:numeric(524294)
	UPDATE 0
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (7,7,3,10.10,10,t,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
BEGIN
	BEGIN
PREPARE q (int) AS SELECT id, a FROM t1 WHERE id >= $1
	PREPARE
INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (2, NULL::int, 0, 3.00, ' a '::text, true, date '2024-02-29'), (1, 10, 3, 3.00, NULL::text, true, NULL::date) ON CONFLICT DO NOTHING
	INSERT 0 0
SAVEPOINT s
	SAVEPOINT
DROP TRIGGER IF EXISTS "g0" ON t2
	DROP TRIGGER
SAVEPOINT s
	SAVEPOINT
DEALLOCATE ALL
	DEALLOCATE ALL
DROP SCHEMA public CASCADE
	DROP SCHEMA
CREATE SCHEMA public
	CREATE SCHEMA
CREATE TABLE log (what text)
	CREATE TABLE
CREATE TABLE totals (b int PRIMARY KEY, n numeric NOT NULL)
	CREATE TABLE
INSERT INTO totals SELECT generate_series(0, 3), 0.00
	INSERT 0 4
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (concat_ws(' ', tg_name, tg_table_name, tg_op, old, new)); RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION edit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF tg_op <> 'DELETE' THEN new.n := coalesce(new.n, 0) + 1; RETURN new; END IF; RETURN old; END$$
	CREATE FUNCTION
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF coalesce(new.b, old.b) = 3 THEN RETURN NULL; END IF; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF new.s = 'B' OR old.s = 'abc' THEN RAISE 'vetoed'; END IF; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE totals SET n = n + coalesce(new.n, 0) WHERE b = new.b; UPDATE totals SET n = n - coalesce(old.n, 0) WHERE b = old.b; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION attempt() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN BEGIN INSERT INTO log VALUES ('tried ' || new::text); UPDATE totals SET n = n + 1 / (new.b - 1) WHERE b = 0; EXCEPTION WHEN division_by_zero THEN INSERT INTO log VALUES ('caught'); END; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION changed() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log SELECT concat_ws(' ', tg_name, tg_op, r) FROM changed r; RETURN NULL; END$$
	CREATE FUNCTION
CREATE FUNCTION redirect() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF tg_op = 'DELETE' THEN DELETE FROM t2 WHERE id = old.id; RETURN old; END IF; INSERT INTO log VALUES (concat_ws(' ', tg_op, old, new)); RETURN new; END$$
	CREATE FUNCTION
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (b, id), UNIQUE (id))
	CREATE TABLE
INSERT INTO t0 VALUES (0, 0, 0, 7.75, 'é'::text, false, NULL), (1, NULL, 1, 0.00, 'a'::text, false, NULL), (2, 1, 2, 2.50, 'ab'::text, NULL::boolean, NULL), (3, 3, 3, 0.00, '10'::text, true, NULL), (4, 2, 0, 1.00, 'ab'::text, false, NULL), (5, NULL, 1, 0.00, 'ab'::text, true, NULL), (6, NULL, 2, 2.50, 'b%'::text, true, NULL), (7, 3, 3, 2.50, ' a '::text, true, NULL)
	INSERT 0 8
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t1 VALUES (0, NULL, 0, 2.50, 'b%'::text, true, NULL), (1, 0, 1, 7.75, 'abc'::text, false, NULL), (2, 1, 2, 2.50, 'b%'::text, true, NULL), (3, NULL, 3, 3.00, 'abc'::text, false, NULL), (4, 4, 0, 1.00, 'é'::text, false, NULL), (5, 2, 1, 7.75, 'ab'::text, false, NULL), (6, 3, 2,  -0.50, '10'::text, false, NULL), (7, 7, 3, 10.10, ''::text, true, NULL)
	INSERT 0 8
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t2 VALUES (0, 0, 0,  -0.50, NULL::text, false, NULL), (1, 0, 1, 10.10, 'b%'::text, false, NULL), (2, NULL, 2, 7.75, ' a '::text, true, NULL), (3, 1, 3, 3.00, 'é'::text, true, NULL), (4, 2, 0,  -0.50, '10'::text, true, NULL), (5, NULL, 1,  -0.50, ''::text, false, NULL), (6, 3, 2, 3.00, 'b%'::text, true, NULL), (7, 7, 3, 0.00, 'abc'::text, true, NULL)
	INSERT 0 8
CREATE VIEW v0 AS SELECT r1.id, r1.a, r1.b, r1.n, r1.s, (r1.n NOT IN (SELECT r2.n AS c0 FROM t0 r2 LEFT JOIN LATERAL (SELECT r4.s AS c0, (1.00) AS c1, r4.f AS c2 FROM t2 r4 WHERE r4.b = r2.id ORDER BY r4.id DESC LIMIT 2) r3 ON true ORDER BY r2.id LIMIT 1)) AS f, date_trunc('month', r1.d::timestamp)::date AS d FROM t0 r1 WHERE r1.b < 7
	CREATE VIEW
CREATE VIEW v1 AS SELECT r8.id, r8.a, r8.b, r8.n, r8.s, ((''::text) IS DISTINCT FROM r8.s) AS f, date_trunc('month', (date '2024-02-28')::timestamp)::date AS d FROM t2 r8
	CREATE VIEW
CREATE VIEW v2 AS SELECT r11.id, r11.a, r11.b, r11.n, r11.s, (EXISTS (SELECT r16.s AS c0 FROM v0 r14 FULL JOIN t1 r15 ON r14.n = r15.n AND (r14.id = NULL::int) RIGHT JOIN t1 r16 ON r15.n = r16.n AND (r16.f OR r16.d IN (date '2030-01-15', NULL::date, date '2030-01-15')) WHERE (r15.n, r14.n) = (1.00,  -1.25))) AS f, date_trunc('month', r11.d::timestamp)::date AS d FROM t1 r11
	CREATE VIEW
CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t0 STABLE LANGUAGE plpgsql AS 'DECLARE r t0; BEGIN FOR r IN SELECT * FROM t0 WHERE b = k LOOP RETURN NEXT r; END LOOP; END'
	CREATE FUNCTION
CREATE VIEW instead AS TABLE t1
	CREATE VIEW
CREATE TRIGGER redirect INSTEAD OF INSERT OR UPDATE OR DELETE ON instead FOR EACH ROW EXECUTE FUNCTION redirect()
	CREATE TRIGGER
CREATE VIEW checked AS SELECT * FROM t2 WHERE b < 3
	CREATE VIEW
ALTER TABLE t1 ADD CONSTRAINT t1_k FOREIGN KEY (a) REFERENCES t0 (id) ON DELETE SET DEFAULT ON UPDATE NO ACTION
	ALTER TABLE
CREATE CONSTRAINT TRIGGER "g1" AFTER INSERT ON t0 FOR EACH ROW EXECUTE FUNCTION total()
	CREATE TRIGGER
CREATE INDEX ON t1 (abs(a))
	CREATE INDEX
CREATE TRIGGER "g1" BEFORE INSERT ON t2 FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE CONSTRAINT TRIGGER "A0" AFTER UPDATE ON t1 FOR EACH ROW EXECUTE FUNCTION total()
	CREATE TRIGGER
ALTER TABLE t2 ADD CONSTRAINT t2_u UNIQUE (a, b) DEFERRABLE
	ALTER TABLE
ALTER TABLE t2 ADD CONSTRAINT t2_k FOREIGN KEY (a) REFERENCES t1 (id) ON DELETE SET NULL ON UPDATE SET DEFAULT DEFERRABLE NOT VALID
	ALTER TABLE
CREATE TRIGGER "A2" AFTER UPDATE OF n, a ON t0 FOR EACH ROW WHEN (new.f) EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER "g2" BEFORE INSERT ON t2 FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER "g2" AFTER INSERT OR UPDATE ON t1 FOR EACH ROW EXECUTE FUNCTION edit()
	CREATE TRIGGER
CREATE INDEX ON t1 (a)
	CREATE INDEX
ALTER TABLE t1 ADD CONSTRAINT t1_k FOREIGN KEY (a) REFERENCES t0 (id) ON DELETE NO ACTION ON UPDATE CASCADE DEFERRABLE
	ERROR 42710
DO $$DECLARE v int := 10; r record; BEGIN FOR r IN SELECT id FROM t0 WHERE b = 1 ORDER BY id LOOP v := r.id; UPDATE t0 AS m SET id = m.id + 20 WHERE m.id = v; IF v > 3 THEN RAISE 'no'; END IF; END LOOP; INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (v, v, 1, 7.75, ' a '::text, false, NULL::date), (v, v, 3,  -0.50, '10'::text, NULL::boolean, NULL::date), (5, NULL::int, 3, 2.50, ''::text, false, NULL::date) ON CONFLICT (d) DO UPDATE SET a = excluded.a; GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); MERGE INTO t2 m USING (VALUES (4, 4, 2,  -0.50, ''::text, false, NULL::date), (2, v, 2, 0.00, ' a '::text, false, date '2024-03-01')) x (id, a, b, n, s, f, d) ON m.id = x.id WHEN MATCHED AND x.f THEN DO NOTHING WHEN MATCHED THEN UPDATE SET n = m.n + 1, f = true WHEN NOT MATCHED THEN INSERT (id, a, b, n, s, f, d) VALUES (x.*); IF v > 3 THEN RAISE 'no'; END IF; END$$
	ERROR 25P02
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
UPDATE t2 AS m SET a = m.a + 1 WHERE m.id = 2
	ERROR 25P02
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
BEGIN
	ERROR 25P02
SAVEPOINT t
	ERROR 25P02
PREPARE r (int) AS INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES ($1, NULL::int, 2, NULL::numeric, 'é'::text, false, NULL::date)
	ERROR 25P02
EXECUTE r (7)
	ERROR 25P02
ROLLBACK TO t
	ERROR 3B001
UPDATE t1 AS m SET n = m.n + x.n FROM t0 x WHERE m.id = 8 AND m.n >= 1 AND x.id = m.a RETURNING m.*
	ERROR 25P02
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
COMMIT
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (7,7,3,10.10,10,t,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
BEGIN
	BEGIN
DECLARE k SCROLL CURSOR FOR SELECT id, a, n FROM t0 ORDER BY id
	DECLARE CURSOR
FETCH 2 k
	id:int4 | a:int8 | n:numeric(524294)
	0 | 0 | 0.00
	1 | NULL | 1.00
	FETCH 2
UPDATE checked AS m SET id = m.id, a = m.a WHERE m.a = 4
	UPDATE 1
FETCH ALL k
	id:int4 | a:int8 | n:numeric(524294)
	2 | 2 | -0.50
	3 | NULL | 2.50
	4 | 4 | 7.75
	5 | NULL | 3.00
	6 | 6 | -1.25
	7 | 7 | -0.50
	FETCH 6
CLOSE k
	CLOSE CURSOR
SAVEPOINT s
	SAVEPOINT
WITH w AS (DELETE FROM t1 m WHERE m.id < 20 AND (8 = m.id) RETURNING *) INSERT INTO t2 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id ON CONFLICT DO NOTHING RETURNING m.id, m.a, m.n
	id:int4 | a:int8 | n:numeric(524294)
	INSERT 0 0
EXECUTE r (2)
	ERROR 26000
ROLLBACK TO s
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
UPDATE instead AS m SET d = date '2030-01-15' WHERE m.id < 20 AND ((m.s NOT BETWEEN m.s AND m.s)) RETURNING m.id, m.a, m.n
	id:int4 | a:int8 | n:numeric(524294)
	UPDATE 0
SAVEPOINT s
	SAVEPOINT
ROLLBACK TO s
	ROLLBACK
SAVEPOINT t
	SAVEPOINT
INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES (10, 9, 2, 3.00, NULL::text, false, NULL::date), (2, 7, 3, NULL::numeric, 'a'::text, false, date '2024-03-01') ON CONFLICT DO NOTHING
	ERROR 23503 t1_k
SAVEPOINT t
	ERROR 25P02
ROLLBACK TO t
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (4, 2, 2, 3.00, 'b%'::text, false, NULL::date) ON CONFLICT (id) DO NOTHING RETURNING m.n
	n:numeric(524294)
	INSERT 0 0
SAVEPOINT s
	SAVEPOINT
ROLLBACK TO s
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
EXECUTE p (5)
	ERROR 26000
SAVEPOINT s
	ERROR 25P02
ROLLBACK TO s
	ROLLBACK
EXECUTE r (1)
	ERROR 26000
SAVEPOINT t
	ERROR 25P02
WITH RECURSIVE w AS ((SELECT (2)::bigint AS c0 FROM t0 r3 WHERE r3.a = 3 ORDER BY r3.id LIMIT 2) UNION ALL SELECT c0 + 3 FROM w WHERE c0 < 9) SELECT (''::text) AS c0, abs((6)) AS c1 FROM w ORDER BY 2, 1 LIMIT 1
	ERROR 25P02
SAVEPOINT t
	ERROR 25P02
ROLLBACK TO t
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (7,7,3,10.10,10,t,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
COMMIT
	COMMIT
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (1,0,1,-0.50,,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (3,3,3,-1.25,10,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (5,,1,-1.25,"",f,)
	t2 | (7,7,3,10.10,10,t,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
BEGIN
	BEGIN
SAVEPOINT t
	SAVEPOINT
DELETE FROM instead AS m WHERE m.id < 20 AND (m.a <>  -2) RETURNING m.id, m.a, m.n
	id:int4 | a:int8 | n:numeric(524294)
	1 | 0 | 2.50
	3 | 3 | 1.00
	5 | 2 | 0.00
	6 | 3 | 1.00
	7 | 4 | 3.00
	DELETE 5
SAVEPOINT t
	SAVEPOINT
ROLLBACK TO t
	ROLLBACK
SET CONSTRAINTS ALL DEFERRED
	SET CONSTRAINTS
SAVEPOINT t
	SAVEPOINT
INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (2, NULL::int, 0, 7.75, '10'::text, false, NULL::date) ON CONFLICT DO NOTHING
	INSERT 0 0
SAVEPOINT t
	SAVEPOINT
ROLLBACK TO t
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
COMMIT
	COMMIT
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (5,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 28
UPDATE t2 AS m SET a = 3 WHERE m.a = 10; SELECT r2.c5 AS c0, (SELECT max(r3.s) FROM t0 r3 WHERE r3.d IN (date '2024-02-28', date '2024-02-28', date '2030-01-15')) AS c1, strpos(r2.c4, r2.c4) AS c2 FROM (SELECT DISTINCT ON (r1.n) r1.id AS c0, r1.a AS c1, r1.b AS c2, r1.n AS c3, r1.s AS c4, r1.f AS c5, r1.d AS c6 FROM v1 r1 WHERE NOT r1.f ORDER BY r1.n DESC, r1.id LIMIT 3) r2 WHERE (r2.c0 IN (VALUES (5), (6))) AND (NOT r2.c5); UPDATE t1 AS m SET id = 4 WHERE m.id = 5
	UPDATE 0
	c0:bool | c1:text | c2:int4
	f | NULL | 1
	SELECT 1
	UPDATE 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 30
EXECUTE r (8)
	ERROR 26000
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 30
INSERT INTO instead AS m (id, a, b, n, s, f, d) VALUES (10, 10, 0, 3.00, '10'::text, true, NULL::date)
	INSERT 0 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
BEGIN
	BEGIN
SAVEPOINT t
	SAVEPOINT
DELETE FROM instead AS m WHERE m.a = 5 RETURNING m.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	DELETE 0
UPDATE t2 AS m SET n = m.n + x.n FROM t2 x WHERE m.id = 6 AND x.id = m.a
	UPDATE 0
ROLLBACK TO t
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
SELECT DISTINCT (r2.c0 + (r1.id % 40)::int) AS c0 FROM rows_of(0) r1 CROSS JOIN ((SELECT r3.d AS c0, r3.n AS c1 FROM t0 r3 ORDER BY 2, 1 DESC NULLS LAST LIMIT 4 OFFSET 2) EXCEPT (SELECT r4.d AS c0, (10.10) AS c1 FROM t0 r4 LEFT JOIN t2 r5 ON r4.a = r5.b JOIN LATERAL (SELECT (true) AS c0, r7.id AS c1 FROM t0 r7 WHERE r5.f ORDER BY r7.id LIMIT 1) r6 ON true)) r2
	c0:date
	NULL
	SELECT 1
SAVEPOINT s
	SAVEPOINT
ROLLBACK TO s
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
COMMIT
	COMMIT
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
ALTER TABLE t1 ALTER CONSTRAINT t1_k DEFERRABLE INITIALLY DEFERRED
	ALTER TABLE
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
EXECUTE p (1)
	ERROR 26000
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
BEGIN
	BEGIN
SAVEPOINT s
	SAVEPOINT
PREPARE p (int) AS SELECT id, a FROM t2 WHERE id >= $1
	PREPARE
SAVEPOINT s
	SAVEPOINT
ROLLBACK TO s
	ROLLBACK
SET CONSTRAINTS ALL DEFERRED
	SET CONSTRAINTS
DEALLOCATE ALL
	DEALLOCATE ALL
DROP SCHEMA public CASCADE
	DROP SCHEMA
CREATE SCHEMA public
	CREATE SCHEMA
CREATE TABLE log (what text)
	CREATE TABLE
CREATE TABLE totals (b int PRIMARY KEY, n numeric NOT NULL)
	CREATE TABLE
INSERT INTO totals SELECT generate_series(0, 3), 0.00
	INSERT 0 4
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (concat_ws(' ', tg_name, tg_table_name, tg_op, old, new)); RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION edit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF tg_op <> 'DELETE' THEN new.n := coalesce(new.n, 0) + 1; RETURN new; END IF; RETURN old; END$$
	CREATE FUNCTION
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF coalesce(new.b, old.b) = 3 THEN RETURN NULL; END IF; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF new.s = 'B' OR old.s = 'abc' THEN RAISE 'vetoed'; END IF; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE totals SET n = n + coalesce(new.n, 0) WHERE b = new.b; UPDATE totals SET n = n - coalesce(old.n, 0) WHERE b = old.b; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION attempt() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN BEGIN INSERT INTO log VALUES ('tried ' || new::text); UPDATE totals SET n = n + 1 / (new.b - 1) WHERE b = 0; EXCEPTION WHEN division_by_zero THEN INSERT INTO log VALUES ('caught'); END; RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE FUNCTION changed() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log SELECT concat_ws(' ', tg_name, tg_op, r) FROM changed r; RETURN NULL; END$$
	CREATE FUNCTION
CREATE FUNCTION redirect() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF tg_op = 'DELETE' THEN DELETE FROM t2 WHERE id = old.id; RETURN old; END IF; INSERT INTO log VALUES (concat_ws(' ', tg_op, old, new)); RETURN new; END$$
	CREATE FUNCTION
CREATE TABLE t0 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id)) PARTITION BY RANGE (id)
	CREATE TABLE
CREATE TABLE t0_0 PARTITION OF t0 FOR VALUES FROM (0) TO (4)
	CREATE TABLE
CREATE TABLE t0_1 PARTITION OF t0 FOR VALUES FROM (4) TO (9)
	CREATE TABLE
CREATE TABLE t0_2 PARTITION OF t0 DEFAULT
	CREATE TABLE
INSERT INTO t0 VALUES (0, 0, 0, 7.75, 'b%'::text, false, NULL), (1, 1, 1,  -1.25, 'a'::text, false, NULL), (2, NULL, 2,  -0.50, '10'::text, false, NULL), (3, 3, 3,  -1.25, 'b%'::text, true, NULL), (4, 2, 0, 2.50, 'a'::text, false, NULL), (5, 5, 1,  -0.50, ''::text, true, NULL), (6, NULL, 2, 2.50, 'ab'::text, false, NULL), (7, 3, 3, 0.00, 'a'::text, false, NULL)
	INSERT 0 8
CREATE TABLE t1 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, PRIMARY KEY (id))
	CREATE TABLE
INSERT INTO t1 VALUES (0, 0, 0, 1.00, ''::text, true, NULL), (1, 0, 1,  -1.25, '10'::text, true, NULL), (2, 1, 2, 0.00, NULL::text, false, NULL), (3, NULL, 3, 2.50, 'a'::text, true, NULL), (4, 2, 0,  -1.25, ' a '::text, false, NULL), (5, NULL, 1, 0.00, NULL::text, false, NULL), (6, 3, 2, 1.00, 'abc'::text, true, NULL), (7, 7, 3, 7.75, 'b%'::text, false, NULL)
	INSERT 0 8
CREATE TABLE t2 (id int NOT NULL, a bigint, b smallint NOT NULL, n numeric(8,2), s text, f boolean, d date, UNIQUE (id))
	CREATE TABLE
INSERT INTO t2 VALUES (0, NULL, 0,  -0.50, NULL::text, false, NULL), (1, NULL, 1, 2.50, 'é'::text, true, NULL), (2, 1, 2, 1.00, 'é'::text, true, NULL), (3, NULL, 3, 3.00, '10'::text, true, NULL), (4, NULL, 0, 0.00, 'é'::text, true, NULL), (5, 5, 1,  -1.25, 'ab'::text, true, NULL), (6, NULL, 2, 7.75, 'abc'::text, false, NULL), (7, 7, 3, 7.75, ''::text, true, NULL)
	INSERT 0 8
CREATE VIEW v0 AS SELECT r1.id, r1.a, r1.b, r1.n, r1.s, (r1.n IN (SELECT r2.n AS c0 FROM t0 r2 WHERE r2.a BETWEEN 9 AND 6 ORDER BY r2.id DESC LIMIT 1)) AS f, r1.d AS d FROM t0 r1 WHERE r1.id IS NULL
	CREATE VIEW
CREATE VIEW v1 AS SELECT r4.id, r4.a, r4.b, r4.n, r4.s, r4.f AS f, r4.d AS d FROM t0 r4
	CREATE VIEW
CREATE VIEW v2 AS SELECT r9.id, r9.a, r9.b, r9.n, r9.s, (NOT EXISTS (SELECT 1 FROM t1 r11 WHERE r9.s IS NULL AND r9.id = ANY (ARRAY[4, 3]))) AS f, date_trunc('month', r9.d::timestamp)::date AS d FROM v0 r9
	CREATE VIEW
CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t0 STABLE LANGUAGE sql AS 'SELECT * FROM t0 WHERE id >= k ORDER BY id LIMIT 2'
	CREATE FUNCTION
CREATE VIEW instead AS TABLE t1
	CREATE VIEW
CREATE TRIGGER redirect INSTEAD OF INSERT OR UPDATE OR DELETE ON instead FOR EACH ROW EXECUTE FUNCTION redirect()
	CREATE TRIGGER
CREATE VIEW checked AS SELECT * FROM t2 WHERE b < 3
	CREATE VIEW
CREATE TRIGGER "A1" AFTER DELETE ON t1 FOR EACH ROW EXECUTE FUNCTION total()
	CREATE TRIGGER
CREATE INDEX ON t1 (b) WHERE a > 2
	CREATE INDEX
CREATE TRIGGER "g1" BEFORE INSERT ON t0 FOR EACH ROW WHEN (new.f) EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE CONSTRAINT TRIGGER "g2" AFTER DELETE ON t1 FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER "A2" AFTER INSERT OR UPDATE ON t2 FOR EACH ROW WHEN (new.f) EXECUTE FUNCTION edit()
	CREATE TRIGGER
CREATE TRIGGER "A0" AFTER INSERT OR UPDATE ON t1 FOR EACH ROW WHEN (new.f) EXECUTE FUNCTION skip()
	CREATE TRIGGER
CREATE CONSTRAINT TRIGGER "A0" AFTER INSERT ON t0 DEFERRABLE FOR EACH ROW EXECUTE FUNCTION total()
	CREATE TRIGGER
CREATE TRIGGER "g0" BEFORE DELETE ON t1 FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
ALTER TABLE t0 ADD CONSTRAINT t0_k FOREIGN KEY (a) REFERENCES t0 (id) ON DELETE SET DEFAULT ON UPDATE CASCADE
	ALTER TABLE
CREATE INDEX ON t2 (s) WHERE a IS NOT NULL
	CREATE INDEX
ALTER TABLE t1 ADD CONSTRAINT t1_u UNIQUE (d)
	ALTER TABLE
ALTER TABLE t2 ADD CONSTRAINT t2_k FOREIGN KEY (a) REFERENCES t1 (id) ON DELETE NO ACTION ON UPDATE SET DEFAULT NOT VALID
	ALTER TABLE
INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (8, 7, 1,  -0.50, ' a '::text, true, date '1999-12-31'); UPDATE instead AS m SET id = 0 WHERE m.id = 2 RETURNING m.*; UPDATE t1 AS m SET n = m.n + x.n FROM t2 x WHERE m.a = 10 AND x.id = m.a
	INSERT 0 1
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	0 | 1 | 2 | 0.00 | NULL | f | NULL
	UPDATE 1
	UPDATE 0
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | UPDATE (2,1,2,0.00,,f,) (0,1,2,0.00,,f,)
	log | g1 t0_1 INSERT (8,7,1,-0.50," a ",t,1999-12-31)
	t0 | (0,0,0,7.75,b%,f,)
	t0 | (1,1,1,-1.25,a,f,)
	t0 | (2,,2,-0.50,10,f,)
	t0 | (3,3,3,-1.25,b%,t,)
	t0 | (4,2,0,2.50,a,f,)
	t0 | (5,5,1,-0.50,"",t,)
	t0 | (6,,2,2.50,ab,f,)
	t0 | (7,3,3,0.00,a,f,)
	t0 | (8,7,1,-0.50," a ",t,1999-12-31)
	t1 | (0,0,0,1.00,"",t,)
	t1 | (1,0,1,-1.25,10,t,)
	t1 | (2,1,2,0.00,,f,)
	t1 | (3,,3,2.50,a,t,)
	t1 | (4,2,0,-1.25," a ",f,)
	t1 | (5,,1,0.00,,f,)
	t1 | (6,3,2,1.00,abc,t,)
	t1 | (7,7,3,7.75,b%,f,)
	t2 | (0,,0,-0.50,,f,)
	t2 | (1,,1,2.50,é,t,)
	t2 | (2,1,2,1.00,é,t,)
	t2 | (3,,3,3.00,10,t,)
	t2 | (4,,0,0.00,é,t,)
	t2 | (5,5,1,-1.25,ab,t,)
	t2 | (6,,2,7.75,abc,f,)
	t2 | (7,7,3,7.75,"",t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
UPDATE t1 AS m SET s = 'b%'::text WHERE m.a = 3; DELETE FROM t2 AS m WHERE m.a = 5; INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES (9, 10, 1, 0.00, 'é'::text, false, NULL::date) ON CONFLICT (id) DO UPDATE SET s = ''::text
	UPDATE 1
	DELETE 1
	INSERT 0 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | UPDATE (2,1,2,0.00,,f,) (0,1,2,0.00,,f,)
	log | g1 t0_1 INSERT (8,7,1,-0.50," a ",t,1999-12-31)
	t0 | (0,0,0,7.75,b%,f,)
	t0 | (1,1,1,-1.25,a,f,)
	t0 | (2,,2,-0.50,10,f,)
	t0 | (3,3,3,-1.25,b%,t,)
	t0 | (4,2,0,2.50,a,f,)
	t0 | (5,5,1,-0.50,"",t,)
	t0 | (6,,2,2.50,ab,f,)
	t0 | (7,3,3,0.00,a,f,)
	t0 | (8,7,1,-0.50," a ",t,1999-12-31)
	t1 | (0,0,0,1.00,"",t,)
	t1 | (1,0,1,-1.25,10,t,)
	t1 | (2,1,2,0.00,,f,)
	t1 | (3,,3,2.50,a,t,)
	t1 | (4,2,0,-1.25," a ",f,)
	t1 | (5,,1,0.00,,f,)
	t1 | (6,3,2,1.00,b%,t,)
	t1 | (7,7,3,7.75,b%,f,)
	t1 | (9,10,1,0.00,é,f,)
	t2 | (0,,0,-0.50,,f,)
	t2 | (1,,1,2.50,é,t,)
	t2 | (2,1,2,1.00,é,t,)
	t2 | (3,,3,3.00,10,t,)
	t2 | (4,,0,0.00,é,t,)
	t2 | (6,,2,7.75,abc,f,)
	t2 | (7,7,3,7.75,"",t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
PREPARE p (int) AS SELECT id, a FROM t0 WHERE id >= $1
	PREPARE
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | UPDATE (2,1,2,0.00,,f,) (0,1,2,0.00,,f,)
	log | g1 t0_1 INSERT (8,7,1,-0.50," a ",t,1999-12-31)
	t0 | (0,0,0,7.75,b%,f,)
	t0 | (1,1,1,-1.25,a,f,)
	t0 | (2,,2,-0.50,10,f,)
	t0 | (3,3,3,-1.25,b%,t,)
	t0 | (4,2,0,2.50,a,f,)
	t0 | (5,5,1,-0.50,"",t,)
	t0 | (6,,2,2.50,ab,f,)
	t0 | (7,3,3,0.00,a,f,)
	t0 | (8,7,1,-0.50," a ",t,1999-12-31)
	t1 | (0,0,0,1.00,"",t,)
	t1 | (1,0,1,-1.25,10,t,)
	t1 | (2,1,2,0.00,,f,)
	t1 | (3,,3,2.50,a,t,)
	t1 | (4,2,0,-1.25," a ",f,)
	t1 | (5,,1,0.00,,f,)
	t1 | (6,3,2,1.00,b%,t,)
	t1 | (7,7,3,7.75,b%,f,)
	t1 | (9,10,1,0.00,é,f,)
	t2 | (0,,0,-0.50,,f,)
	t2 | (1,,1,2.50,é,t,)
	t2 | (2,1,2,1.00,é,t,)
	t2 | (3,,3,3.00,10,t,)
	t2 | (4,,0,0.00,é,t,)
	t2 | (6,,2,7.75,abc,f,)
	t2 | (7,7,3,7.75,"",t,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
DELETE FROM t2 AS m WHERE m.id < 20 AND (m.f)
	DELETE 5
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | UPDATE (2,1,2,0.00,,f,) (0,1,2,0.00,,f,)
	log | g1 t0_1 INSERT (8,7,1,-0.50," a ",t,1999-12-31)
	t0 | (0,0,0,7.75,b%,f,)
	t0 | (1,1,1,-1.25,a,f,)
	t0 | (2,,2,-0.50,10,f,)
	t0 | (3,3,3,-1.25,b%,t,)
	t0 | (4,2,0,2.50,a,f,)
	t0 | (5,5,1,-0.50,"",t,)
	t0 | (6,,2,2.50,ab,f,)
	t0 | (7,3,3,0.00,a,f,)
	t0 | (8,7,1,-0.50," a ",t,1999-12-31)
	t1 | (0,0,0,1.00,"",t,)
	t1 | (1,0,1,-1.25,10,t,)
	t1 | (2,1,2,0.00,,f,)
	t1 | (3,,3,2.50,a,t,)
	t1 | (4,2,0,-1.25," a ",f,)
	t1 | (5,,1,0.00,,f,)
	t1 | (6,3,2,1.00,b%,t,)
	t1 | (7,7,3,7.75,b%,f,)
	t1 | (9,10,1,0.00,é,f,)
	t2 | (0,,0,-0.50,,f,)
	t2 | (6,,2,7.75,abc,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 26
UPDATE t0 AS m SET n = m.n + 1.25 WHERE m.id = 2; EXECUTE p (5); UPDATE t1 AS m SET n = m.n + x.n FROM t2 x WHERE m.id < 20 AND ((m.a = ANY (SELECT r1.id AS c0 FROM t0 r1 WHERE r1.s IN ('10'::text, 'abc'::text, ' a '::text) AND r1.b <> 9 OR r1.s = r1.s ORDER BY r1.id LIMIT 1))) AND x.id = m.a
	UPDATE 1
	id:int4 | a:int8
	5 | 5
	6 | NULL
	7 | 3
	8 | 7
	SELECT 4
	UPDATE 2
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | UPDATE (2,1,2,0.00,,f,) (0,1,2,0.00,,f,)
	log | g1 t0_1 INSERT (8,7,1,-0.50," a ",t,1999-12-31)
	t0 | (0,0,0,7.75,b%,f,)
	t0 | (1,1,1,-1.25,a,f,)
	t0 | (2,,2,0.75,10,f,)
	t0 | (3,3,3,-1.25,b%,t,)
	t0 | (4,2,0,2.50,a,f,)
	t0 | (5,5,1,-0.50,"",t,)
	t0 | (6,,2,2.50,ab,f,)
	t0 | (7,3,3,0.00,a,f,)
	t0 | (8,7,1,-0.50," a ",t,1999-12-31)
	t1 | (0,0,0,0.50,"",t,)
	t1 | (1,0,1,-1.75,10,t,)
	t1 | (2,1,2,0.00,,f,)
	t1 | (3,,3,2.50,a,t,)
	t1 | (4,2,0,-1.25," a ",f,)
	t1 | (5,,1,0.00,,f,)
	t1 | (6,3,2,1.00,b%,t,)
	t1 | (7,7,3,7.75,b%,f,)
	t1 | (9,10,1,0.00,é,f,)
	t2 | (0,,0,-0.50,,f,)
	t2 | (6,,2,7.75,abc,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 26
DO $$DECLARE v int := 2; r record; BEGIN INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (v, v, 3,  -1.25, '10'::text, false, NULL::date); END$$
	ERROR 23505 t0_0_pkey
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES (6, NULL::int, 3, 7.75, 'b%'::text, true, date '2024-03-01')
	ERROR 25P02
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
PREPARE r (int) AS INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES ($1, NULL::int, 2, 1.00, 'ab'::text, true, NULL::date)
	ERROR 25P02
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
EXECUTE r (3)
	ERROR 25P02
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	ERROR 25P02
BEGIN
	ERROR 25P02
SAVEPOINT s
	ERROR 25P02
UPDATE checked AS m SET a = 3 WHERE m.id = 9 AND m.n >= 1 RETURNING m.id, m.a, m.n
	ERROR 25P02
SAVEPOINT s
	ERROR 25P02
ROLLBACK TO s
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
DO $$DECLARE v int := 4; r record; BEGIN BEGIN DELETE FROM t2 AS m WHERE m.id = v; IF v > 3 THEN RAISE 'no'; END IF; INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (10, 3, 3, NULL::numeric, 'abc'::text, true, date '2024-02-28'), (8, v, 2, 1.00, 'é'::text, true, date '2024-03-01') ON CONFLICT (id) DO UPDATE SET s = 'B'::text WHERE m.id < 20 AND (m.a = m.a OR (m.f IS NULL)); GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); EXCEPTION WHEN others THEN INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (v, NULL::int, 2,  -0.50, ''::text, true, NULL::date); GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); END; FOR r IN SELECT id FROM t0 WHERE b = 1 ORDER BY id LOOP v := r.id; DELETE FROM t1 AS m WHERE m.id = 9; IF v > 3 THEN RAISE 'no'; END IF; END LOOP; END$$
	ERROR 23505 t2_pkey
UPDATE t2 AS m SET n = m.n + 1, f = true WHERE m.id IN (9, 10)
	ERROR 25P02
ROLLBACK TO s
	ROLLBACK
DECLARE k SCROLL CURSOR FOR SELECT id, a, n FROM t0 ORDER BY id
	DECLARE CURSOR
FETCH 2 k
	id:int4 | a:int8 | n:numeric(524294)
	0 | 0 | 0.00
	1 | NULL | 1.00
	FETCH 2
UPDATE t2 AS m SET a = 4 WHERE m.id < 20 AND ((m.s ILIKE '_b%'))
	UPDATE 2
FETCH ALL k
	id:int4 | a:int8 | n:numeric(524294)
	2 | 2 | -0.50
	3 | NULL | 2.50
	4 | 4 | 7.75
	5 | NULL | 3.00
	6 | 6 | -1.25
	7 | 7 | -0.50
	FETCH 6
CLOSE k
	CLOSE CURSOR
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,4,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
ROLLBACK
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 31
DO $$DECLARE v int := 0; r record; BEGIN BEGIN UPDATE t2 AS m SET n = m.n + x.n FROM t1 x WHERE m.id < 20 AND ((m.b IN (SELECT r1.a AS c0 FROM t1 r1 ORDER BY r1.id)) AND (m.s IS NULL) AND (m.id IN (SELECT r2.id AS c0 FROM v2 r2 WHERE r2.id IN (4, 7, 6) ORDER BY r2.id DESC LIMIT 4))) AND x.id = m.a; IF v > 3 THEN RAISE 'no'; END IF; DELETE FROM checked AS m WHERE m.id < 20 AND ((m.id IN (VALUES (8), (3))) OR m.a BETWEEN 8 AND 8); IF v > 3 THEN RAISE 'no'; END IF; FOR r IN SELECT id FROM t2 WHERE b = 1 ORDER BY id LOOP v := r.id; UPDATE instead AS m SET a = v WHERE m.id = v; IF v > 3 THEN RAISE 'no'; END IF; END LOOP; EXCEPTION WHEN others THEN BEGIN DELETE FROM instead AS m WHERE m.id < 20 AND (m.n IN (1.00, NULL::numeric, 1.00)); IF v > 3 THEN RAISE 'no'; END IF; WITH w AS (UPDATE t2 m SET id = m.id, a = m.a WHERE m.id = v RETURNING *) INSERT INTO t1 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id; GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); EXCEPTION WHEN others THEN DELETE FROM t0 AS m WHERE m.id = v AND m.n >= 1; GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); END; END; END$$
	DO
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (10, 3, 3, 0.00, ''::text, true, date '2024-02-29') ON CONFLICT (id) DO UPDATE SET n = m.n - 1 WHERE m.id = 6; DO $$DECLARE v int := 0; r record; BEGIN BEGIN UPDATE t0 AS m SET n = m.n + x.n FROM t1 x WHERE m.id = v AND x.id = m.a; GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); DELETE FROM t1 AS m WHERE m.id IN (v, v); IF v > 3 THEN RAISE 'no'; END IF; EXCEPTION WHEN others THEN INSERT INTO log VALUES ('handled'); END; WITH w AS (DELETE FROM t1 m WHERE m.id < 20 AND ((m.s > m.s)) RETURNING *) INSERT INTO t2 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id; IF v > 3 THEN RAISE 'no'; END IF; INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (5, NULL::int, 2,  -1.25, ' a '::text, false, NULL::date) ON CONFLICT (d) DO UPDATE SET a = excluded.a; IF v > 3 THEN RAISE 'no'; END IF; END$$; UPDATE t1 AS m SET n = m.n + x.n FROM t0 x WHERE m.id = 9 AND x.id = m.a
	INSERT 0 0
	ERROR 23505 t0_pkey
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
BEGIN
	BEGIN
SAVEPOINT t
	SAVEPOINT
INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES (2, 10, 2, NULL::numeric, '10'::text, false, date '2024-02-29') RETURNING m.n
	ERROR 23505 t1_pkey
SAVEPOINT t
	ERROR 25P02
ROLLBACK TO t
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
EXECUTE q (0)
	ERROR 26000
SAVEPOINT s
	ERROR 25P02
ROLLBACK TO s
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
DO $$DECLARE v int := 0; r record; BEGIN BEGIN BEGIN UPDATE t0 AS m SET s = ''::text WHERE m.id = 3; WITH w AS (DELETE FROM t1 m WHERE m.id < 20 AND ((m.s, m.s) >= (NULL::text, 'abc'::text) AND m.a IN (6, 4,  -2)) RETURNING *) INSERT INTO t2 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id ON CONFLICT DO NOTHING; IF v > 3 THEN RAISE 'no'; END IF; EXCEPTION WHEN others THEN UPDATE checked AS m SET s = 'B'::text WHERE m.id = 5; IF v > 3 THEN RAISE 'no'; END IF; END; UPDATE t2 AS m SET id = m.id + 20 WHERE m.id = v; UPDATE t0 AS m SET n = m.n + 1, f = true WHERE m.id < 20 AND ((m.id IN (SELECT r9.a AS c0 FROM t0 r9 WHERE r9.a = 0 ORDER BY r9.id DESC LIMIT 4))); GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); EXCEPTION WHEN others THEN INSERT INTO log VALUES ('handled'); END; END$$
	DO
UPDATE t2 AS m SET a = m.a + 1 WHERE m.id < 20 AND (NOT m.f OR m.n IN (10.10, 2.50, 3.00) AND m.s = ANY (ARRAY['10'::text, '10'::text]))
	UPDATE 2
ROLLBACK TO s
	ROLLBACK
SAVEPOINT t
	SAVEPOINT
EXECUTE p (6)
	id:int4 | a:int8
	6 | 6
	7 | 7
	SELECT 2
UPDATE t1 AS m SET n = m.n + x.n FROM t2 x WHERE m.id = 0 AND x.id = m.a
	UPDATE 0
ROLLBACK TO t
	ROLLBACK
UPDATE t2 AS m SET d = date '2024-02-28' WHERE m.id = 5 AND m.n >= 1
	UPDATE 0
SAVEPOINT t
	SAVEPOINT
INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES (6, 7, 2, NULL::numeric, 'ab'::text, false, NULL::date) RETURNING m.id, m.a, m.n
	ERROR 23505 t1_pkey
DO $$DECLARE v int := 6; r record; BEGIN FOR r IN SELECT id FROM t1 WHERE b = 1 ORDER BY id LOOP v := r.id; BEGIN INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (9, NULL::int, 0, 0.00, ' a '::text, false, NULL::date); GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); INSERT INTO instead AS m (id, a, b, n, s, f, d) VALUES (v, NULL::int, 2, 3.00, 'abc'::text, true, date '2030-01-15'); EXCEPTION WHEN others THEN INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (v, NULL::int, 3, NULL::numeric, 'a'::text, false, NULL::date), (v, v, 0, 10.10, ' a '::text, false, date '1999-12-31'), (9, 3, 0,  -0.50, '10'::text, NULL::boolean, NULL::date) ON CONFLICT DO NOTHING; IF v > 3 THEN RAISE 'no'; END IF; END; END LOOP; END$$
	ERROR 25P02
ROLLBACK TO t
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
ROLLBACK
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
INSERT INTO checked AS m (id, a, b, n, s, f, d) VALUES (4, 6, 2,  -0.50, 'B'::text, false, NULL::date), (7, 2, 1, NULL::numeric, 'B'::text, true, date '2030-01-15'), (8, 1, 1, 7.75, 'a'::text, true, NULL::date); DO $$DECLARE v int := 4; r record; BEGIN FOR r IN SELECT id FROM t0 WHERE b = 0 ORDER BY id LOOP v := r.id; UPDATE t2 AS m SET n = m.n + 1.25 WHERE m.a = v; GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); WITH w AS (DELETE FROM t1 m WHERE m.id = 6 RETURNING *) INSERT INTO t0 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id ON CONFLICT DO NOTHING; END LOOP; END$$; INSERT INTO t1 AS m (id, a, b, n, s, f, d) VALUES (0, NULL::int, 0, 10.10, ''::text, true, date '2030-01-15'), (6, 5, 0, 0.00, 'abc'::text, false, date '2024-02-28') ON CONFLICT (id) DO UPDATE SET n = m.n + excluded.n
	ERROR 23505 t2_pkey
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,2,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,4,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,3,2,-1.25,b%,t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 32
WITH w AS (UPDATE t1 m SET a = m.a + 1 WHERE m.id IN (7, 4) RETURNING *) INSERT INTO t2 AS m (id, a, b, n, s, f, d) SELECT id + 2, a, b, n, s, f, d FROM w ORDER BY id ON CONFLICT DO NOTHING; DELETE FROM t2 AS m WHERE m.id < 20 AND (m.f AND (m.n IN (m.n, (7.75)))); MERGE INTO t2 m USING (VALUES (10, 7, 2, NULL::numeric, ' a '::text, true, NULL::date)) x (id, a, b, n, s, f, d) ON m.id = x.id WHEN MATCHED AND m.f THEN DELETE WHEN MATCHED THEN UPDATE SET d = date '1999-12-31' WHEN NOT MATCHED THEN INSERT (id, a, b, n, s, f, d) VALUES (x.*)
	INSERT 0 1
	DELETE 1
	MERGE 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (4,3,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | A0 UPDATE (7,5,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (4,3,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g1 UPDATE (7,5,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,3,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,5,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,7,2,," a ",t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (6,3,1,0.00,,,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 37
INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (5, 4, 3, 1.00, '10'::text, false, NULL::date); EXECUTE p (8); INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (6, 6, 0, 7.75, 'a'::text, NULL::boolean, NULL::date), (8, 10, 0, 0.00, 'B'::text, true, date '2030-01-15'), (7, 8, 0, 1.00, 'b%'::text, true, NULL::date) ON CONFLICT DO NOTHING
	INSERT 0 1
	id:int4 | a:int8
	SELECT 0
	ERROR 23503 t0_k
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (4,3,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | A0 UPDATE (7,5,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (4,3,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g1 UPDATE (7,5,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,3,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,5,3,3.00,"",,)
	t2 | (0,0,0,7.75,ab,f,)
	t2 | (10,7,2,," a ",t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (6,3,1,0.00,,,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 37
BEGIN
	BEGIN
DO $$DECLARE v int := 5; r record; BEGIN BEGIN BEGIN INSERT INTO t0 AS m (id, a, b, n, s, f, d) VALUES (v, v, 2,  -0.50, 'b%'::text, false, date '2030-01-15'), (v, v, 1, 0.00, 'b%'::text, false, NULL::date) ON CONFLICT (id) DO UPDATE SET n = m.n + excluded.n; GET DIAGNOSTICS v = ROW_COUNT; INSERT INTO log VALUES (concat('count ', v, found)); UPDATE t1 AS m SET n = m.n - 1 WHERE m.id IN (2, v); IF v > 3 THEN RAISE 'no'; END IF; EXCEPTION WHEN others THEN MERGE INTO t0 m USING (VALUES (2, NULL::int, 2, 3.00, 'ab'::text, true, NULL::date), (v, NULL::int, 0, 10.10, 'a'::text, false, date '2024-03-01'), (v, NULL::int, 2,  -1.25, '10'::text, false, NULL::date)) x (id, a, b, n, s, f, d) ON m.id = x.id WHEN MATCHED AND m.f THEN DELETE WHEN MATCHED THEN UPDATE SET a = DEFAULT WHEN NOT MATCHED THEN INSERT (id, a, b, n, s, f, d) VALUES (x.*); END; FOR r IN SELECT id FROM t1 WHERE b = 0 ORDER BY id LOOP v := r.id; UPDATE instead AS m SET n = m.n + x.n FROM t1 x WHERE m.id = v AND x.id = m.a; END LOOP; EXCEPTION WHEN others THEN BEGIN UPDATE checked AS m SET n = m.n + x.n FROM t1 x WHERE m.id IN (1, 7) AND x.id = m.a; DELETE FROM instead AS m WHERE m.id < 20 AND (m.f); EXCEPTION WHEN others THEN UPDATE instead AS m SET n = m.n + x.n FROM t2 x WHERE m.id = 4 AND m.n >= 1 AND x.id = m.a; END; END; END$$
	DO
SAVEPOINT s
	SAVEPOINT
(SELECT DISTINCT (r2.n)::int AS c0, r2.b AS c1 FROM rows_of(8) r2 RIGHT JOIN v2 r3 ON r2.b = r3.b) INTERSECT ALL (SELECT length(r6.c1) AS c0, r6.c0 AS c1 FROM (SELECT r4.a AS c0, r5.s AS c1, r5.d AS c2, GROUPING(r4.a, r5.d) AS c3, max(r4.id) AS c4, round(avg(r5.n), 2) AS c5, max(('é'::text)) AS c6, string_agg(''::text, ',' ORDER BY '10'::text) AS c7 FROM v2 r4 JOIN t1 r5 ON r4.s = r5.s GROUP BY r4.a, ROLLUP ((r5.s, r5.d))) r6 WHERE r6.c4 IN ( -2, 0, 5) AND r6.c0 = ANY (ARRAY[7, 4]) AND (r6.c5 IS NOT NULL)) ORDER BY 1, 2 LIMIT 4 OFFSET 2
	c0:int4 | c1:int8
	SELECT 0
SAVEPOINT s
	SAVEPOINT
ROLLBACK TO s
	ROLLBACK
SAVEPOINT s
	SAVEPOINT
UPDATE t2 AS m SET id = m.id + 20 WHERE m.id = 1 RETURNING m.*
	id:int4 | a:int8 | b:int2 | n:numeric(524294) | s:text | f:bool | d:date
	UPDATE 0
EXECUTE r (10)
	ERROR 26000
ROLLBACK TO s
	ROLLBACK
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (4,3,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | A0 UPDATE (7,5,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (4,3,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g1 UPDATE (7,5,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,3,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,5,3,3.00,"",,)
	t2 | (10,7,2,," a ",t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 35
COMMIT
	COMMIT
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (4,3,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | A0 UPDATE (7,5,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (4,3,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g1 UPDATE (7,5,3,3.00,"",,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (3,3,3,1.00," a ",t,)
	t1 | (4,3,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,5,3,3.00,"",,)
	t2 | (10,7,2,," a ",t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 35
DELETE FROM t1 AS m WHERE m.id = 3 AND m.n >= 1 RETURNING m.n
	n:numeric(524294)
	1.00
	DELETE 1
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (4,3,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | A0 UPDATE (7,5,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (4,3,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g1 UPDATE (7,5,3,3.00,"",,)
	log | g2 DELETE (3,3,3,1.00," a ",t,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (4,3,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,5,3,3.00,"",,)
	t2 | (10,7,2,," a ",t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 35
INSERT INTO t2 AS m (id, a, b, n, s, f, d) VALUES (2, NULL::int, 0, 1.00, 'a'::text, false, date '2024-03-01'), (0, NULL::int, 3,  -0.50, NULL::text, false, date '2024-03-01'), (0, 2, 3, 3.00, '10'::text, false, NULL::date); PREPARE q (int) AS UPDATE t0 AS m SET n = m.n + x.n FROM t1 x WHERE m.id = 5 AND x.id = m.a; UPDATE t2 AS m SET n = m.n + x.n FROM t1 x WHERE m.id IN (4, 8) AND x.id = m.a
	ERROR 23505 t2_pkey
SELECT 't0', t::text FROM t0 t UNION ALL SELECT 't1', t::text FROM t1 t UNION ALL SELECT 't2', t::text FROM t2 t UNION ALL SELECT 'log', what FROM log UNION ALL SELECT 'totals', t::text FROM totals t
	?column?:text | t:text
	log | A0 UPDATE (4,2,1,0.00,,,)
	log | A0 UPDATE (4,3,1,0.00,,,)
	log | A0 UPDATE (7,4,3,3.00,"",,)
	log | A0 UPDATE (7,5,3,3.00,"",,)
	log | INSERT (10,10,0,3.00,10,t,)
	log | INSERT (6,1,1,0.00," a ",f,2024-03-01)
	log | count 0f
	log | g1 UPDATE (4,2,1,0.00,,,)
	log | g1 UPDATE (4,3,1,0.00,,,)
	log | g1 UPDATE (7,4,3,3.00,"",,)
	log | g1 UPDATE (7,5,3,3.00,"",,)
	log | g2 DELETE (3,3,3,1.00," a ",t,)
	log | g2 DELETE (4,2,0,2.50,b%,f,)
	t0 | (0,0,0,0.00,é,f,)
	t0 | (1,,1,1.00," a ",t,)
	t0 | (2,2,2,-0.50,B,t,)
	t0 | (3,,3,2.50,10,,)
	t0 | (4,4,0,7.75,a,t,)
	t0 | (5,,1,3.00,B,t,)
	t0 | (6,6,2,-1.25," a ",t,)
	t0 | (7,7,3,-0.50,,t,)
	t1 | (0,,0,0.00,abc,t,)
	t1 | (1,0,1,2.50,,t,)
	t1 | (2,,2,7.75,B,,)
	t1 | (4,3,1,0.00,,,)
	t1 | (6,3,2,1.00,ab,t,)
	t1 | (7,5,3,3.00,"",,)
	t2 | (10,7,2,," a ",t,)
	t2 | (2,2,2,1.00,a,,)
	t2 | (4,4,0,-0.50,abc,f,)
	t2 | (9,7,1,3.00,B,f,)
	totals | (0,0.00)
	totals | (1,0.00)
	totals | (2,0.00)
	totals | (3,0.00)
	SELECT 35
BEGIN
	BEGIN
