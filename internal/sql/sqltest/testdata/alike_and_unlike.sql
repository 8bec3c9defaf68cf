# A call is not the same as one whose argument has been widened.
CREATE TABLE t (id int PRIMARY KEY, b int); INSERT INTO t VALUES (1, -1); CREATE INDEX ON t (to_hex(b))
	CREATE TABLE
	INSERT 0 1
	CREATE INDEX
SELECT max(to_hex(b)), max(to_hex(b::bigint)), array_agg(pg_typeof(b)), array_agg(pg_typeof(b::bigint)) FROM t
	max:text | max:text | array_agg:2211 | array_agg:2211
	ffffffff | ffffffffffffffff | {integer} | {bigint}
	SELECT 1
SELECT id FROM t WHERE to_hex(b::bigint) = 'ffffffffffffffff'
	id:int4
	1
	SELECT 1
# Two items of a select list each make their own volatile call. Calls inside items are shared.
CREATE SEQUENCE s; CREATE FUNCTION draws() RETURNS SETOF bigint LANGUAGE sql AS $$ SELECT nextval('s') $$
	CREATE SEQUENCE
	CREATE FUNCTION
SELECT draws(), draws()
	draws:int8 | draws:int8
	1 | 2
	SELECT 1
SELECT draws() + 0, draws() + 0
	?column?:int8 | ?column?:int8
	3 | 3
	SELECT 1
SELECT draws() ORDER BY draws()
	draws:int8
	4
	SELECT 1
# A bare tableoid is that of the one table in the nearest FROM that is not inside a join.
CREATE TABLE u (id int); INSERT INTO u VALUES (1)
	CREATE TABLE
	INSERT 0 1
SELECT (SELECT tableoid::regclass FROM u, (SELECT) x), (SELECT tableoid::regclass FROM u JOIN (SELECT) x ON true) FROM t
	tableoid:2205 | tableoid:2205
	u | t
	SELECT 1
SELECT tableoid FROM t, u
	ERROR 42702
