# A schema that the search path puts before pg_catalog comes first, for functions and for types.
CREATE SCHEMA app
	CREATE SCHEMA
CREATE FUNCTION app.round(numeric, int) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT trunc($1, $2)'
	CREATE FUNCTION
CREATE FUNCTION app.now() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz '2020-01-01'$$
	CREATE FUNCTION
CREATE DOMAIN app.uuid AS text
	CREATE DOMAIN
SET search_path = app, pg_catalog
	SET
SELECT round(1.559, 2), round('1.559', 2), pg_catalog.round(1.559, 2), round(1.5), now(), 'x'::uuid
	round:numeric | round:numeric | round:numeric | round:numeric | now:timestamptz | uuid:text
	1.55 | 1.55 | 1.56 | 2 | 2020-01-01 00:00:00+00 | x
	SELECT 1
CREATE TABLE t (a numeric, b numeric GENERATED ALWAYS AS (round(a, 2)) STORED, c uuid DEFAULT 'y'::uuid)
	CREATE TABLE
CREATE VIEW v AS SELECT round(1.559, 2)
	CREATE VIEW
SET search_path = app
	SET
SELECT round(1.559, 2), now() > '2021-01-01'
	round:numeric | ?column?:bool
	1.56 | t
	SELECT 1
INSERT INTO t VALUES (1.559) RETURNING *
	a:numeric | b:numeric | c:text
	1.559 | 1.55 | y
	INSERT 0 1
SELECT * FROM v
	round:numeric
	1.55
	SELECT 1
SET search_path = pg_catalog, app
	SET
SELECT round(1.559, 2)
	round:numeric
	1.56
	SELECT 1
SELECT 'x'::uuid
	ERROR 22P02
