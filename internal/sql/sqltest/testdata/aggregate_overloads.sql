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
