# A foreign key may refer to a primary key that its table has from LIKE.
CREATE TABLE model (id int PRIMARY KEY, boss int)
	CREATE TABLE
CREATE TABLE staff (LIKE model INCLUDING ALL, FOREIGN KEY (boss) REFERENCES staff)
	CREATE TABLE
INSERT INTO staff VALUES (1, 2)
	ERROR 23503 staff_boss_fkey

# ON CONFLICT finds an index whose condition follows from its own, or else says that it cannot tell.
CREATE TABLE cards (number int, kind int)
	CREATE TABLE
CREATE UNIQUE INDEX ON cards (number) WHERE kind IS NOT NULL
	CREATE INDEX
INSERT INTO cards VALUES (1, 1), (1, 1) ON CONFLICT (number) WHERE kind = 1 DO NOTHING
	INSERT 0 1
CREATE UNIQUE INDEX ON cards (kind) WHERE number > 0
	CREATE INDEX
differs: INSERT INTO cards VALUES (7, 1) ON CONFLICT (kind) WHERE number > 5 DO NOTHING
	ERROR 0A000

# pg_typeof knows a domain.
CREATE DOMAIN amount AS int
	CREATE DOMAIN
SELECT pg_typeof(1::amount), pg_typeof(1::amount + 1)
	pg_typeof:2206 | pg_typeof:2206
	amount | integer
	SELECT 1

# A BEFORE trigger does not see a generated column's old value as the new one.
CREATE TABLE doubled (n int, twice int GENERATED ALWAYS AS (n * 2) STORED, seen int)
	CREATE TABLE
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN new.seen := new.twice; RETURN new; END$$
	CREATE FUNCTION
CREATE TRIGGER look BEFORE UPDATE ON doubled FOR EACH ROW EXECUTE FUNCTION look()
	CREATE TRIGGER
INSERT INTO doubled VALUES (1)
	INSERT 0 1
UPDATE doubled SET n = 2 RETURNING *
	n:int4 | twice:int4 | seen:int4
	2 | 4 | NULL
	UPDATE 1

# A new column would change the keys of an index on the whole row.
CREATE TABLE notes (id int)
	CREATE TABLE
CREATE FUNCTION spelled(notes) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text'
	CREATE FUNCTION
CREATE INDEX ON notes (spelled(notes))
	CREATE INDEX
differs: ALTER TABLE notes ADD more int
	ERROR 0A000

# PostgreSQL runs a function in SQL that returns a set only as far as a select list reads it. Here it runs at once.
CREATE TABLE paid (id int)
	CREATE TABLE
CREATE FUNCTION pay(i int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES (i) RETURNING id'
	CREATE FUNCTION
CREATE FUNCTION pay_each() RETURNS SETOF int LANGUAGE sql AS 'SELECT pay(i) FROM generate_series(1, 3) i'
	CREATE FUNCTION
CREATE FUNCTION pay_all() RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO paid VALUES (1), (2), (3) RETURNING id'
	CREATE FUNCTION
differs: SELECT pay_each() LIMIT 1
	ERROR 0A000
SELECT pay_each() LIMIT 3
	pay_each:int4
	1
	2
	3
	SELECT 3
SELECT * FROM pay_each() LIMIT 1
	pay_each:int4
	1
	SELECT 1
SELECT pay_all() LIMIT 1
	pay_all:int4
	1
	SELECT 1
SELECT count(*) FROM paid
	count:int8
	9
	SELECT 1

# pg_typeof says that a literal has no type, and LIKE copies the comments on indexes.
SELECT pg_typeof('x'), pg_typeof(NULL)
	pg_typeof:2206 | pg_typeof:2206
	unknown | unknown
	SELECT 1
CREATE INDEX model_boss ON model (boss)
	CREATE INDEX
COMMENT ON INDEX model_boss IS 'for reports'
	COMMENT
CREATE TABLE twin (LIKE model INCLUDING ALL)
	CREATE TABLE
SELECT obj_description('twin_boss_idx'::regclass)
	obj_description:text
	for reports
	SELECT 1
