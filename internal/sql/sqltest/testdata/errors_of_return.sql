# The value of RETURN is converted after its block has been left, and that of RETURN NEXT at once.
CREATE TABLE t (n int)
	CREATE TABLE
CREATE FUNCTION total(n bigint) RETURNS int LANGUAGE plpgsql AS $$BEGIN INSERT INTO t VALUES (1); RETURN n; EXCEPTION WHEN others THEN RETURN -1; END$$
	CREATE FUNCTION
SELECT total(1)
	total:int4
	1
	SELECT 1
SELECT total(3000000000)
	ERROR 22003
CREATE DOMAIN positive int CHECK (value > 0)
	CREATE DOMAIN
CREATE FUNCTION checked(n int) RETURNS positive LANGUAGE plpgsql AS $$BEGIN RETURN 1 / n; EXCEPTION WHEN others THEN RETURN 7; END$$
	CREATE FUNCTION
SELECT checked(0)::int
	checked:int4
	7
	SELECT 1
SELECT checked(-1)::int
	ERROR 23514 positive_check
CREATE FUNCTION totals(n bigint) RETURNS SETOF int LANGUAGE plpgsql AS $$BEGIN RETURN NEXT n; EXCEPTION WHEN others THEN RETURN NEXT -1; END$$
	CREATE FUNCTION
SELECT totals(3000000000)
	totals:int4
	-1
	SELECT 1
SELECT count(*) FROM t
	count:int8
	1
	SELECT 1
