# A literal default keeps its type when its column changes type, and is cast.
CREATE TYPE mood AS ENUM ('sad', 'ok')
	CREATE TYPE
CREATE TABLE a (id int, ts timestamp DEFAULT '2020-01-01 10:00', i bool DEFAULT 't', k int DEFAULT '007', v varchar(5) DEFAULT 'ok', m mood DEFAULT 'ok', l int[] DEFAULT '{01}', c char(3) DEFAULT 'ab', z text DEFAULT '0')
	CREATE TABLE
SET timezone = 'Asia/Tokyo'; ALTER TABLE a ALTER ts TYPE timestamptz; RESET timezone
	SET
	ALTER TABLE
	RESET
ALTER TABLE a ALTER i TYPE text, ALTER k TYPE text, ALTER v TYPE text, ALTER m TYPE text, ALTER l TYPE text[], ALTER c TYPE text
	ALTER TABLE
INSERT INTO a (id) VALUES (1) RETURNING *
	id:int4 | ts:timestamptz | i:text | k:text | v:text | m:text | l:_text | c:text | z:text
	1 | 2020-01-01 10:00:00+00 | true | 7 | ok | ok | {1} | ab | 0
	INSERT 0 1
ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'; INSERT INTO a (id) VALUES (2) RETURNING m
	ALTER TYPE
	m:text
	fine
	INSERT 0 1
ALTER TABLE a ALTER z TYPE int USING z::int
	ERROR 42804

# Generated names of constraints are unique in a schema, and a repeated key is left out.
CREATE TABLE old (id int CHECK (id > 0), p int UNIQUE, FOREIGN KEY (id) REFERENCES old (p)); ALTER TABLE old RENAME TO older
	CREATE TABLE
	ALTER TABLE
CREATE TABLE old (id int CHECK (id > 0), p int UNIQUE, FOREIGN KEY (id) REFERENCES old (p))
	CREATE TABLE
SELECT conname FROM pg_constraint WHERE conrelid = 'old'::regclass ORDER BY 1
	conname:name
	old_id_check1
	old_id_fkey1
	old_p_key1
	SELECT 3
CREATE TABLE u (b int UNIQUE, CONSTRAINT one_b UNIQUE (b), a int PRIMARY KEY, CONSTRAINT one_a UNIQUE (a), UNIQUE (b) DEFERRABLE)
	CREATE TABLE
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'u'::regclass ORDER BY 1
	conname:name | contype:char
	one_a | p
	one_b | u
	u_b_key | u
	SELECT 3

# SET ... = DEFAULT through a view takes the view's default, and INSERT the table's.
CREATE TABLE base (id int PRIMARY KEY, x int DEFAULT 5, y text DEFAULT 'y'); CREATE VIEW v AS SELECT id, x, y FROM base
	CREATE TABLE
	CREATE VIEW
INSERT INTO v VALUES (1, DEFAULT, DEFAULT), (2, DEFAULT, DEFAULT), (3, 1, 'q') RETURNING *
	id:int4 | x:int4 | y:text
	1 | 5 | y
	2 | 5 | y
	3 | 1 | q
	INSERT 0 3
UPDATE v SET y = DEFAULT WHERE id = 1 RETURNING *
	id:int4 | x:int4 | y:text
	1 | 5 | NULL
	UPDATE 1
UPDATE v SET (x, y) = (DEFAULT, 'b') WHERE id = 2 RETURNING *
	id:int4 | x:int4 | y:text
	2 | NULL | b
	UPDATE 1
INSERT INTO v VALUES (3) ON CONFLICT (id) DO UPDATE SET x = DEFAULT RETURNING *
	id:int4 | x:int4 | y:text
	3 | NULL | q
	INSERT 0 1

# CASCADE drops the parts of tables that use a function.
CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2'
	CREATE FUNCTION
CREATE FUNCTION stop() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
	CREATE FUNCTION
CREATE TABLE d (id int, n int DEFAULT twice(1) CHECK (twice(n) < 10), m int DEFAULT 3 CHECK (m > 0)) PARTITION BY LIST (id); CREATE TABLE d1 PARTITION OF d DEFAULT
	CREATE TABLE
	CREATE TABLE
CREATE INDEX ON d (twice(n)); CREATE UNIQUE INDEX ON d1 (id) WHERE twice(n) > 0; CREATE INDEX ON d (m)
	CREATE INDEX
	CREATE INDEX
	CREATE INDEX
CREATE TRIGGER s BEFORE INSERT ON d FOR EACH ROW WHEN (twice(new.n) > 50) EXECUTE FUNCTION stop()
	CREATE TRIGGER
CREATE DOMAIN small AS int CHECK (twice(VALUE) < 10)
	CREATE DOMAIN
DROP FUNCTION twice
	ERROR 2BP01
SET client_min_messages = warning; DROP FUNCTION twice CASCADE
	SET
	DROP FUNCTION
INSERT INTO d (id) VALUES (1) RETURNING *
	id:int4 | n:int4 | m:int4
	1 | NULL | 3
	INSERT 0 1
INSERT INTO d VALUES (1, 99::small), (1, 99) RETURNING *
	id:int4 | n:int4 | m:int4
	1 | 99 | 3
	1 | 99 | 3
	INSERT 0 2
INSERT INTO d VALUES (1, 1, 0)
	ERROR 23514 d_m_check
SELECT indexname FROM pg_indexes WHERE tablename IN ('d', 'd1') ORDER BY 1
	indexname:name
	d1_m_idx
	d_m_idx
	SELECT 2

# The literals of a body with RETURN or BEGIN ATOMIC are read once.
CREATE FUNCTION new_year() RETURNS timestamptz RETURN '2020-01-01'::timestamptz
	CREATE FUNCTION
CREATE FUNCTION is_late(at timestamptz, m mood) RETURNS bool BEGIN ATOMIC SELECT at > '2020-01-01' AND m = 'sad' FROM base LIMIT 1; END
	CREATE FUNCTION
CREATE FUNCTION made() RETURNS timestamptz RETURN 'now'::timestamptz
	CREATE FUNCTION
CREATE SEQUENCE counter; CREATE FUNCTION counted() RETURNS bigint RETURN nextval('counter')
	CREATE SEQUENCE
	CREATE FUNCTION
SET timezone = 'Asia/Tokyo'; SELECT new_year(), is_late('2020-01-01 05:00', 'sad'), made() = now()
	SET
	new_year:timestamptz | is_late:bool | ?column?:bool
	2020-01-01 09:00:00+09 | f | f
	SELECT 1
	TimeZone = Asia/Tokyo
SET search_path = ''; SELECT public.counted()
	SET
	counted:int8
	1
	SELECT 1
