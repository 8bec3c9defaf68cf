# An aggregate takes the overload for its own composite type, even if another was made first, as in a dump.
CREATE TYPE other AS (total int)
	CREATE TYPE
CREATE TYPE running AS (total int)
	CREATE TYPE
CREATE FUNCTION step(r other, v int) RETURNS other AS 'SELECT r' LANGUAGE sql
	CREATE FUNCTION
CREATE FUNCTION step(r running, v int) RETURNS running AS 'SELECT r.total + v' LANGUAGE sql
	CREATE FUNCTION
CREATE FUNCTION finish(r other) RETURNS int AS 'SELECT -1' LANGUAGE sql
	CREATE FUNCTION
CREATE AGGREGATE tally(int) (sfunc = step, stype = running, initcond = '(0)', finalfunc = finish)
	ERROR 42883
CREATE FUNCTION finish(r running) RETURNS int AS 'SELECT r.total' LANGUAGE sql
	CREATE FUNCTION
CREATE AGGREGATE tally(int) (sfunc = step, stype = running, initcond = '(0)', finalfunc = finish)
	CREATE AGGREGATE
SELECT tally(i) FROM generate_series(1, 4) i
	tally:int4
	10
	SELECT 1
CREATE DOMAIN amount AS int
	CREATE DOMAIN
CREATE FUNCTION add(s int, v int) RETURNS int AS 'SELECT s + v' LANGUAGE sql
	CREATE FUNCTION
CREATE FUNCTION add(s int, v amount) RETURNS int AS 'SELECT s + 100 * v' LANGUAGE sql
	CREATE FUNCTION
CREATE AGGREGATE in_cents(amount) (sfunc = add, stype = int, initcond = '0')
	CREATE AGGREGATE
SELECT in_cents(i::amount) FROM generate_series(1, 4) i
	in_cents:int4
	1000
	SELECT 1
# A built-in function comes before one of the user's, unless the path or the name says otherwise.
CREATE FUNCTION gcd(int, int) RETURNS int LANGUAGE sql AS 'SELECT 99'
	CREATE FUNCTION
CREATE AGGREGATE built_in(int) (sfunc = gcd, stype = int, initcond = 0)
	CREATE AGGREGATE
CREATE AGGREGATE qualified(int) (sfunc = public.gcd, stype = int, initcond = 0)
	CREATE AGGREGATE
SET search_path = public, pg_catalog; CREATE AGGREGATE earlier(int) (sfunc = gcd, stype = int, initcond = 0); RESET search_path
	SET
	CREATE AGGREGATE
	RESET
SELECT built_in(g), qualified(g), earlier(g) FROM generate_series(1, 3) g
	built_in:int4 | qualified:int4 | earlier:int4
	1 | 99 | 99
	SELECT 1
