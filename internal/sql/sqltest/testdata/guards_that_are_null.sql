# A condition that is NULL for a row keeps the later ones from it, as one that is false does.
CREATE TABLE facts (id int PRIMARY KEY, kind text, value text)
	CREATE TABLE
INSERT INTO facts VALUES (1, 'number', '7'), (2, 'word', 'seven'), (3, NULL, 'unknown')
	INSERT 0 3
CREATE TABLE wanted (id int PRIMARY KEY, kind text)
	CREATE TABLE
INSERT INTO wanted VALUES (1, 'number'), (2, 'number'), (3, 'number')
	INSERT 0 3
CREATE VIEW numbers AS SELECT * FROM facts WHERE kind = 'number'
	CREATE VIEW
SELECT id FROM facts WHERE lower(kind) = 'number' AND value::int > 5
	id:int4
	1
	SELECT 1
SELECT id FROM numbers WHERE id = 3 AND value::int > 5
	id:int4
	SELECT 0
SELECT w.id FROM wanted w JOIN numbers n ON n.id = w.id AND n.value::int > 5
	id:int4
	1
	SELECT 1
SELECT w.id, n.value FROM wanted w LEFT JOIN numbers n ON n.id = w.id AND n.value::int > w.id ORDER BY 1
	id:int4 | value:text
	1 | 7
	2 | NULL
	3 | NULL
	SELECT 3
SELECT count(*) FROM wanted w FULL JOIN facts f ON f.id = w.id AND f.kind <= w.kind AND f.value::int > w.id
	count:int8
	5
	SELECT 1
INSERT INTO facts VALUES (3) ON CONFLICT (id) DO UPDATE SET value = '0' WHERE facts.kind = 'number' AND facts.value::int > 5
	INSERT 0 0
MERGE INTO facts f USING wanted w ON f.id = w.id WHEN MATCHED AND f.kind = 'number' AND f.value::int > 9 THEN DELETE
	MERGE 0
CREATE INDEX ON facts (id) WHERE kind = 'number' AND value::int > 5
	CREATE INDEX
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'
	CREATE FUNCTION
CREATE TRIGGER large BEFORE INSERT ON facts FOR EACH ROW WHEN (new.kind = 'number' AND new.value::int > 5) EXECUTE FUNCTION keep()
	CREATE TRIGGER
INSERT INTO facts VALUES (4, NULL, 'unknown')
	INSERT 0 1
# As a value, AND must go on, since a later term may make it false.
SELECT kind = 'number' AND id < 3 FROM facts ORDER BY id
	?column?:bool
	t
	f
	f
	f
	SELECT 4
