# A view's column has the default of its domain, which comes before the table's.
CREATE DOMAIN code AS text DEFAULT 'domain'; CREATE DOMAIN plain AS text
	CREATE DOMAIN
	CREATE DOMAIN
CREATE TABLE t (id int, a code DEFAULT 'table', b code DEFAULT 'table', c plain DEFAULT 'table')
	CREATE TABLE
CREATE VIEW v AS SELECT id, a, c FROM t; CREATE VIEW w AS SELECT id FROM v
	CREATE VIEW
	CREATE VIEW
INSERT INTO v (id) VALUES (1); INSERT INTO v VALUES (2, DEFAULT, DEFAULT), (3, 'x', 'x'); INSERT INTO w SELECT 4
	INSERT 0 1
	INSERT 0 2
	INSERT 0 1
INSERT INTO t (id) VALUES (5)
	INSERT 0 1
SELECT * FROM t ORDER BY id
	id:int4 | a:text | b:text | c:text
	1 | domain | table | table
	2 | domain | table | table
	3 | x | table | x
	4 | domain | table | table
	5 | table | table | table
	SELECT 5
# A domain takes its base's default once, when it is made.
CREATE DOMAIN base AS int; CREATE DOMAIN early AS base; CREATE DOMAIN earlier AS early
	CREATE DOMAIN
	CREATE DOMAIN
	CREATE DOMAIN
ALTER DOMAIN base SET DEFAULT 5
	ALTER DOMAIN
CREATE DOMAIN late AS base; CREATE DOMAIN dropped AS base; ALTER DOMAIN dropped DROP DEFAULT
	CREATE DOMAIN
	CREATE DOMAIN
	ALTER DOMAIN
CREATE SEQUENCE s; CREATE DOMAIN drawn AS int DEFAULT nextval('s'); CREATE DOMAIN also_drawn AS drawn
	CREATE SEQUENCE
	CREATE DOMAIN
	CREATE DOMAIN
ALTER DOMAIN base SET DEFAULT 6; ALTER DOMAIN drawn DROP DEFAULT
	ALTER DOMAIN
	ALTER DOMAIN
CREATE TABLE u (a base, b early, c earlier, d late, e dropped, f drawn, g also_drawn)
	CREATE TABLE
INSERT INTO u DEFAULT VALUES RETURNING *
	a:int4 | b:int4 | c:int4 | d:int4 | e:int4 | f:int4 | g:int4
	6 | NULL | NULL | 5 | NULL | NULL | 1
	INSERT 0 1
