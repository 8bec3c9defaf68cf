# A new partition obeys a CHECK that is NOT VALID in its parent, and copies of an index are named after all its columns.
CREATE TABLE p (a int, b int) PARTITION BY LIST (a); CREATE INDEX ON p (a) INCLUDE (b)
	CREATE TABLE
	CREATE INDEX
ALTER TABLE p ADD CHECK (b > 0) NOT VALID
	ALTER TABLE
CREATE TABLE p1 PARTITION OF p DEFAULT; CREATE TABLE alike (LIKE p INCLUDING ALL)
	CREATE TABLE
	CREATE TABLE
SELECT conrelid::regclass::text, convalidated FROM pg_constraint WHERE conname = 'p_b_check' AND conrelid <> 'alike'::regclass ORDER BY 1
	conrelid:text | convalidated:bool
	p | f
	p1 | t
	SELECT 2
SELECT indexname FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1
	indexname:name
	alike_a_b_idx
	p1_a_b_idx
	p_a_b_idx
	SELECT 3
ALTER TABLE p VALIDATE CONSTRAINT p_b_check
	ALTER TABLE
# A table stays temporary, or permanent, and a sequence stays beside the table that owns it.
CREATE TEMP TABLE scratch (a int)
	CREATE TABLE
ALTER TABLE scratch SET SCHEMA public
	ERROR 0A000
ALTER TABLE alike SET SCHEMA pg_temp
	ERROR 0A000
CREATE SCHEMA other; CREATE SEQUENCE other.s
	CREATE SCHEMA
	CREATE SEQUENCE
ALTER SEQUENCE other.s OWNED BY alike.a
	ERROR 55000
CREATE TABLE counted (id serial)
	CREATE TABLE
ALTER SEQUENCE counted_id_seq SET SCHEMA other
	ERROR 0A000
ALTER SEQUENCE counted_id_seq OWNED BY NONE; ALTER SEQUENCE counted_id_seq SET SCHEMA other
	ALTER SEQUENCE
	ALTER SEQUENCE
