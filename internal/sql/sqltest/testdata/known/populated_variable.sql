# K9. A record that is populated from a routine's variable of a table's type is not checked against its domains.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE TABLE t (n positive)
	CREATE TABLE
INSERT INTO t VALUES (1)
	INSERT 0 1
CREATE FUNCTION f(r t) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN json_populate_record(r, '{"n": -1}')::text; END $$
	CREATE FUNCTION
SELECT f(t) FROM t
	ERROR 23514 positive_check
