# A new column of a row type must not take over a name that a view finds further out, nor widen a row that it takes apart.
CREATE TABLE r (a int); INSERT INTO r VALUES (1); CREATE TABLE o (c int); INSERT INTO o VALUES (7)
	CREATE TABLE
	INSERT 0 1
	CREATE TABLE
	INSERT 0 1
CREATE FUNCTION one() RETURNS r LANGUAGE sql AS 'SELECT * FROM r'
	CREATE FUNCTION
CREATE VIEW v AS SELECT (SELECT c FROM unnest(ARRAY[one()])) FROM o
	CREATE VIEW
differs: ALTER TABLE r ADD c int DEFAULT 99
	ERROR 0A000
differs: ALTER TABLE r RENAME a TO c
	ERROR 0A000
ALTER TABLE r ADD b int
	ALTER TABLE
SELECT * FROM v
	c:int4
	7
	SELECT 1
DROP VIEW v; CREATE VIEW v AS SELECT to_jsonb(x) FROM (SELECT (one()).*) x
	DROP VIEW
	CREATE VIEW
differs: ALTER TABLE r ADD d int
	ERROR 0A000
SELECT * FROM v
	to_jsonb:jsonb
	{"a": 1, "b": null}
	SELECT 1
# Other views do not stand in the way.
DROP VIEW v; CREATE VIEW v AS SELECT (SELECT c FROM one()), x.* FROM o, (SELECT * FROM r JOIN r s USING (a)) x (a, b, e)
	DROP VIEW
	CREATE VIEW
ALTER TABLE r ADD c int DEFAULT 99
	ALTER TABLE
ALTER TABLE r RENAME b TO f
	ALTER TABLE
SELECT * FROM v
	c:int4 | a:int4 | b:int4 | e:int4
	7 | 1 | NULL | NULL
	SELECT 1
# A view gains columns when it is replaced.
CREATE VIEW low AS SELECT a FROM r; CREATE VIEW high AS SELECT (SELECT c FROM unnest(ARRAY[low])), low.* FROM low, o
	CREATE VIEW
	CREATE VIEW
differs: CREATE OR REPLACE VIEW low AS SELECT a, c FROM r
	ERROR 0A000
CREATE OR REPLACE VIEW low AS SELECT a, f FROM r
	CREATE VIEW
SELECT * FROM high
	c:int4 | a:int4
	7 | 1
	SELECT 1
