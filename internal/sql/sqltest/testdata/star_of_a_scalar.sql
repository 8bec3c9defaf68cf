# PG1. The whole row of a function that returns a scalar is that scalar.
SELECT count(c.*), jsonb_agg(c.*) FROM unnest('{EUR,NULL,USD}'::text[]) c
	count:int8 | jsonb_agg:jsonb
	2 | ["EUR", null, "USD"]
	SELECT 1
SELECT 'no. ' || g.*::text, g.* = 2 FROM generate_series(1, 2) g
	?column?:text | ?column?:bool
	no. 1 | f
	no. 2 | t
	SELECT 2
CREATE FUNCTION one(OUT n int) LANGUAGE sql AS 'SELECT 1'
	CREATE FUNCTION
SELECT to_json(o.*), ROW(o.*)::text, o.* FROM one() o
	to_json:json | row:text | n:int4
	1 | (1) | 1
	SELECT 1
SELECT to_json(g.*) FROM generate_series(7, 7) WITH ORDINALITY g
	to_json:json
	{"g":7,"ordinality":1}
	SELECT 1
CREATE VIEW counted AS SELECT count(c.*) FROM unnest('{1,NULL}'::int[]) c
	CREATE VIEW
TABLE counted
	count:int8
	1
	SELECT 1
