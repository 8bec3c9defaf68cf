# We accept definitions that take an enum to or from text. Its labels must then keep their names.
CREATE TYPE e AS ENUM ('a'); CREATE TYPE other AS ENUM ('a'); CREATE TABLE t (e e, list e[], s text, CHECK (e::text <> 'x'))
	CREATE TYPE
	CREATE TYPE
	CREATE TABLE
differs: CREATE INDEX i ON t ((e::text)); ALTER TYPE other RENAME VALUE 'a' TO 'b'; ALTER TYPE e RENAME VALUE 'a' TO 'b'
	CREATE INDEX
	ALTER TYPE
	ERROR 0A000
differs: CREATE INDEX i ON t (s) WHERE s || e = 'aa'; ALTER TYPE other RENAME VALUE 'a' TO 'b'; ALTER TYPE e RENAME VALUE 'a' TO 'b'
	CREATE INDEX
	ALTER TYPE
	ERROR 0A000
differs: CREATE INDEX i ON t ((s::e)); ALTER TYPE other RENAME VALUE 'a' TO 'b'; ALTER TYPE e RENAME VALUE 'a' TO 'b'
	CREATE INDEX
	ALTER TYPE
	ERROR 0A000
differs: ALTER TABLE t ADD g text[] GENERATED ALWAYS AS (list::text[]) STORED; ALTER TYPE other RENAME VALUE 'a' TO 'b'; ALTER TYPE e RENAME VALUE 'a' TO 'b'
	ALTER TABLE
	ALTER TYPE
	ERROR 0A000
differs: ALTER TABLE t ADD g text GENERATED ALWAYS AS (e) STORED; ALTER TYPE other RENAME VALUE 'a' TO 'b'; ALTER TYPE e RENAME VALUE 'a' TO 'b'
	ALTER TABLE
	ALTER TYPE
	ERROR 0A000
differs: CREATE TABLE p (e e) PARTITION BY LIST ((e::varchar)); ALTER TYPE other RENAME VALUE 'a' TO 'b'; ALTER TYPE e RENAME VALUE 'a' TO 'b'
	CREATE TABLE
	ALTER TYPE
	ERROR 0A000
differs: CREATE INDEX i ON t (e) WHERE s = 'a'::e::text; ALTER TYPE e RENAME VALUE 'a' TO 'b'
	CREATE INDEX
	ERROR 0A000
# Other uses of the enum do not stand in the way.
CREATE INDEX ON t (e, (list || e)) WHERE e = 'a'; INSERT INTO t VALUES ('a'); ALTER TYPE e RENAME VALUE 'a' TO 'b'
	CREATE INDEX
	INSERT 0 1
	ALTER TYPE
SELECT e::text FROM t WHERE e = 'b'
	e:text
	b
	SELECT 1
