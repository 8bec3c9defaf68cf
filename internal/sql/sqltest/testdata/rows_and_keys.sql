# BETWEEN compares rows as < does: field by field, with NULL for what cannot be told.
CREATE TABLE t (id int PRIMARY KEY, n numeric, v varchar(5)); INSERT INTO t VALUES (1, 1.5, 'a'), (2, NULL, 'b'), (3, NULL, NULL)
	CREATE TABLE
	INSERT 0 3
SELECT id, (id, n) BETWEEN (1, 1) AND (3, 0), (id, n) NOT BETWEEN SYMMETRIC (2, 9) AND (1, '2') FROM t
	id:int4 | ?column?:bool | ?column?:bool
	1 | t | t
	2 | t | NULL
	3 | NULL | t
	SELECT 3
SELECT id FROM t WHERE (id, v) BETWEEN (1, 'b') AND (3, 'a')
	id:int4
	2
	SELECT 1

# A column and its cast are two keys of grouping sets.
SELECT v::text, count(*) FROM t GROUP BY ROLLUP (v)
	v:text | count:int8
	NULL | 1
	NULL | 3
	a | 1
	b | 1
	SELECT 4
differs: SELECT v::text, count(*) FROM t GROUP BY GROUPING SETS (v, v::text)
	ERROR 0A000

# A value is of its column's domain before a trigger sees it.
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE TABLE d (p positive, g positive GENERATED ALWAYS AS (p + 1) STORED)
	CREATE TABLE
CREATE FUNCTION mend() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.p := coalesce(abs(new.p), 1); RETURN new; END'
	CREATE FUNCTION
CREATE TRIGGER mend BEFORE INSERT OR UPDATE ON d FOR EACH ROW EXECUTE FUNCTION mend()
	CREATE TRIGGER
INSERT INTO d VALUES (-1)
	ERROR 23514 positive_check
INSERT INTO d DEFAULT VALUES
	ERROR 23502
INSERT INTO d VALUES (1) RETURNING *
	p:int4 | g:int4
	1 | 2
	INSERT 0 1
UPDATE d SET p = -3
	ERROR 23514 positive_check
UPDATE d SET p = 3 RETURNING *
	p:int4 | g:int4
	3 | 4
	UPDATE 1

# An error names its table's schema.
CREATE SCHEMA other; CREATE TABLE other.child (id int REFERENCES t); INSERT INTO other.child VALUES (1)
	CREATE SCHEMA
	CREATE TABLE
	INSERT 0 1
CREATE FUNCTION blamed(statement text) RETURNS text LANGUAGE plpgsql AS $$DECLARE s text; t text; BEGIN EXECUTE statement; \
EXCEPTION WHEN others THEN GET STACKED DIAGNOSTICS s = SCHEMA_NAME, t = TABLE_NAME; RETURN s || '.' || t; END$$
	CREATE FUNCTION
SELECT blamed('INSERT INTO t VALUES (1)'), blamed('DELETE FROM t'), blamed('INSERT INTO other.child VALUES (9)')
	blamed:text | blamed:text | blamed:text
	public.t | other.child | other.child
	SELECT 1
