# What a definition means does not change once it has been stored.

# Brackets are kept.
CREATE VIEW v4 AS SELECT 'a' AS l, NULL AS n, 1.50 x, interval '1' day i, -1 m, (-1)::text t, 2 - (3 - 1) p, (1+2)*3 q, NOT (true AND false) r, 'a''b\' s, (ARRAY[1,2])[1] a, 1 BETWEEN 0 AND 2 b, (1 = 1) IS TRUE c, - (-1) d, (1 IS NULL) IS NULL e, ('a' || 'b') COLLATE "C" f, (date '2020-01-01' + interval '1h') AT TIME ZONE 'UTC' g, (1+1)::text h, (true OR false) = false j, (NOT true) IS NULL k, (1 IN (1,2)) = true o, (2 BETWEEN 1 AND 3) IN (true) u, 2^(1+1) w, (true OR false)::int y, -(1+2) z, (true OR true) IS FALSE aa, (NULL::bool AND false) IS NULL ab, (1 IS DISTINCT FROM 2) = true ac, ('a' LIKE 'b') = false ad, (CASE WHEN true THEN 1 END)::text ae, (-2)^2 af
	CREATE VIEW
SELECT * FROM v4
	l:text | n:text | x:numeric | i:interval(589823) | m:int4 | t:text | p:int4 | q:int4 | r:bool | s:text | a:int4 | b:bool | c:bool | d:int4 | e:bool | f:text | g:timestamptz | h:text | j:bool | k:bool | o:bool | u:bool | w:float8 | y:int4 | z:int4 | aa:bool | ab:bool | ac:bool | ad:bool | ae:text | af:float8
	a | NULL | 1.50 | 1 day | -1 | -1 | 0 | 9 | t | a'b\ | 1 | t | t | 1 | f | ab | 2020-01-01 01:00:00+00 | 2 | f | f | t | t | 4 | 1 | -3 | f | f | t | t | 1 | 4
	SELECT 1
CREATE TABLE pr (a bool, b bool, x int, y int, CONSTRAINT c1 CHECK ((a OR b) IS NOT NULL), CONSTRAINT c2 CHECK ((x IS NULL) = (y IS NULL)), CONSTRAINT c3 CHECK ((x > 0) <> (y > 0)), CONSTRAINT c4 CHECK ((a AND b) IS NOT TRUE), CONSTRAINT c5 CHECK ((x IS NOT NULL)::int + (y IS NOT NULL)::int <> 1))
	CREATE TABLE
INSERT INTO pr VALUES (true, NULL, 1, -1)
	INSERT 0 1
INSERT INTO pr VALUES (false, true, NULL, NULL)
	INSERT 0 1
INSERT INTO pr VALUES (false, NULL, 1, -1)
	ERROR 23514 c1
INSERT INTO pr VALUES (false, false, 1, -1)
	INSERT 0 1
INSERT INTO pr VALUES (true, false, 1, 1)
	ERROR 23514 c3
INSERT INTO pr VALUES (true, true, 1, NULL)
	ERROR 23514 c2
CREATE TABLE pq (a bool, b bool, x int, g1 bool GENERATED ALWAYS AS ((a OR b) IS NULL) STORED, g2 bool GENERATED ALWAYS AS ((NOT a) IS NULL) STORED, g3 bool GENERATED ALWAYS AS ((a AND b) IN (false)) STORED, g4 bool GENERATED ALWAYS AS ((a OR b) IS DISTINCT FROM a) STORED, g5 bool GENERATED ALWAYS AS (a = (x IN (1,2))) STORED, g6 bool GENERATED ALWAYS AS (a IS DISTINCT FROM (b OR a)) STORED, g7 bool GENERATED ALWAYS AS ((a OR b) = ANY (ARRAY[false])) STORED, g8 bool GENERATED ALWAYS AS ((a OR b) BETWEEN false AND false) STORED)
	CREATE TABLE
INSERT INTO pq SELECT a, b, 1 FROM (VALUES (true),(false),(NULL)) p(a), (VALUES (true),(false),(NULL)) q(b) RETURNING *
	a:bool | b:bool | x:int4 | g1:bool | g2:bool | g3:bool | g4:bool | g5:bool | g6:bool | g7:bool | g8:bool
	NULL | NULL | 1 | t | t | NULL | f | NULL | f | NULL | NULL
	NULL | f | 1 | t | t | t | f | NULL | f | NULL | NULL
	NULL | t | 1 | f | t | NULL | t | NULL | t | f | f
	f | NULL | 1 | t | f | t | t | f | t | NULL | NULL
	f | f | 1 | f | f | t | f | f | f | t | t
	f | t | 1 | f | f | t | t | f | t | f | f
	t | NULL | 1 | f | f | NULL | f | t | f | f | f
	t | f | 1 | f | f | t | f | t | f | f | f
	t | t | 1 | f | f | f | f | t | f | f | f
	INSERT 0 9

# A time is read once, in the zone of whoever wrote it.
CREATE TABLE t (id int PRIMARY KEY, at timestamptz DEFAULT 'now', at2 timestamptz DEFAULT '2020-01-01 00:00')
	CREATE TABLE
SET TIME ZONE 'Asia/Tokyo'
	SET
	TimeZone = Asia/Tokyo
INSERT INTO t (id) VALUES (1)
	INSERT 0 1
INSERT INTO t (id) VALUES (2)
	INSERT 0 1
SELECT count(DISTINCT at), min(at2) FROM t
	count:int8 | min:timestamptz
	1 | 2020-01-01 09:00:00+09
	SELECT 1
RESET TIME ZONE
	RESET
	TimeZone = UTC
CREATE TABLE z (at timestamptz CHECK (at >= '2020-01-01 00:00'), k int)
	CREATE TABLE
CREATE UNIQUE INDEX ON z (k) WHERE at >= '2021-01-01 00:00'
	CREATE INDEX
INSERT INTO z VALUES ('2020-12-31 20:00+00', 1)
	INSERT 0 1
SET TIME ZONE 'Asia/Tokyo'
	SET
	TimeZone = Asia/Tokyo
INSERT INTO z VALUES ('2019-12-31 20:00+00', 2)
	ERROR 23514 z_at_check
INSERT INTO z VALUES ('2020-12-31 20:00+00', 1), ('2020-12-31 21:00+00', 1)
	INSERT 0 2
SELECT count(*) FROM z WHERE k = 1 AND at >= '2021-01-01 00:00'
	count:int8
	3
	SELECT 1
INSERT INTO z VALUES ('2022-01-01', 5), ('2022-01-02', 5) ON CONFLICT (k) WHERE at >= '2021-01-01 09:00' DO NOTHING
	INSERT 0 1
CREATE VIEW late AS SELECT count(*) FROM z WHERE at > '2021-01-01 05:30'
	CREATE VIEW
RESET TIME ZONE
	RESET
	TimeZone = UTC
SELECT * FROM late
	count:int8
	2
	SELECT 1

# Names are found by the search path of whoever wrote them, and follow renames.
CREATE SCHEMA app
	CREATE SCHEMA
CREATE TYPE app.kind AS ENUM ('x','y')
	CREATE TYPE
SET search_path = app, public
	SET
CREATE SEQUENCE app.sq
	CREATE SEQUENCE
CREATE TABLE public.w (k kind DEFAULT 'x'::kind, r text DEFAULT 'INV-' || nextval('sq'), CHECK (k <> 'y'::kind))
	CREATE TABLE
RESET search_path
	RESET
INSERT INTO w DEFAULT VALUES RETURNING *
	k:user-defined | r:text
	x | INV-1
	INSERT 0 1
CREATE VIEW wv AS SELECT 'x'::app.kind = k AS is_x, r FROM w WHERE k IN ('x', 'y')
	CREATE VIEW
ALTER TYPE app.kind RENAME VALUE 'x' TO 'xx'
	ALTER TYPE
ALTER TYPE app.kind RENAME TO kind_old
	ALTER TYPE
ALTER SEQUENCE app.sq RENAME TO sq2
	ALTER SEQUENCE
ALTER TYPE app.kind_old SET SCHEMA public
	ALTER TYPE
ALTER SCHEMA app RENAME TO app2; INSERT INTO w DEFAULT VALUES; SELECT * FROM wv
	ALTER SCHEMA
	INSERT 0 1
	is_x:bool | r:text
	t | INV-1
	t | INV-2
	SELECT 2
INSERT INTO w VALUES ('y')
	ERROR 23514 w_k_check
CREATE TYPE s1 AS ENUM ('new','done'); CREATE TABLE o (id int PRIMARY KEY, s s1 NOT NULL DEFAULT 'new'); INSERT INTO o VALUES (1,'done'); CREATE INDEX ON o (id) WHERE s = 'new'
	CREATE TYPE
	CREATE TABLE
	INSERT 0 1
	CREATE INDEX
ALTER TYPE s1 RENAME VALUE 'new' TO 'open'
	ALTER TYPE
INSERT INTO o VALUES (2) RETURNING s
	s:user-defined
	open
	INSERT 0 1
CREATE TYPE s2 AS ENUM ('new','done'); CREATE TABLE o2 (id int PRIMARY KEY, s s2 NOT NULL DEFAULT 'new'::s2); INSERT INTO o2 VALUES (1,'done')
	CREATE TYPE
	CREATE TABLE
	INSERT 0 1
BEGIN; ALTER TYPE s2 RENAME TO s2_old; CREATE TYPE s2 AS ENUM ('new','done','x'); ALTER TABLE o2 ALTER s DROP DEFAULT, ALTER s TYPE s2 USING s::text::s2, ALTER s SET DEFAULT 'x'; DROP TYPE s2_old; COMMIT
	BEGIN
	ALTER TYPE
	CREATE TYPE
	ALTER TABLE
	DROP TYPE
	COMMIT
CREATE VIEW ov AS SELECT * FROM o2; ALTER TABLE o2 ADD n int; ALTER TABLE o2 RENAME id TO oid2; ALTER TABLE o2 RENAME TO o3; SELECT * FROM ov
	CREATE VIEW
	ALTER TABLE
	ALTER TABLE
	ALTER TABLE
	id:int4 | s:user-defined
	1 | done
	SELECT 1
ALTER VIEW ov RENAME COLUMN s TO state
	ALTER VIEW
