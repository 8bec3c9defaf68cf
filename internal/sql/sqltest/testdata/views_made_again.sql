# The definition of a view, as pg_dump takes it, makes the same view after its table has changed.
CREATE TABLE t AS SELECT 1 AS a, 2 AS b
	SELECT 1
CREATE VIEW in_row AS SELECT ROW(t.*)::text AS x, ROW(t.*) = ROW(1, 2) AS same FROM t
	CREATE VIEW
CREATE VIEW in_values AS SELECT (SELECT z::text FROM (VALUES (t.*)) z) AS x FROM t
	CREATE VIEW
CREATE VIEW in_brackets AS SELECT z::text AS x FROM (SELECT (t).* FROM t) z
	CREATE VIEW
CREATE VIEW with_schema AS SELECT public.t.a, (SELECT max(public.t.b) FROM public.t) AS x FROM public.t
	CREATE VIEW
CREATE VIEW hidden AS SELECT (SELECT public.t.a FROM (SELECT 9 AS a) t) AS x FROM public.t
	CREATE VIEW
CREATE FUNCTION again(name text) RETURNS SETOF text LANGUAGE plpgsql AS $$BEGIN RETURN QUERY EXECUTE format('SELECT v::text FROM (%s) v', rtrim(pg_get_viewdef(name::regclass), ';')); END$$
	CREATE FUNCTION
SELECT again('hidden')
	again:text
	(1)
	SELECT 1
ALTER TABLE t ADD c int DEFAULT 7
	ALTER TABLE
SELECT again('in_row'), again('in_values'), again('in_brackets')
	again:text | again:text | again:text
	("(1,2)",t) | ("(1,2)") | ("(1,2)")
	SELECT 1
ALTER TABLE t RENAME b TO k
	ALTER TABLE
ALTER TABLE t RENAME TO u
	ALTER TABLE
SELECT again('in_row'), again('in_values'), again('in_brackets')
	again:text | again:text | again:text
	("(1,2)",t) | ("(1,2)") | ("(1,2)")
	SELECT 1
SELECT again('with_schema')
	again:text
	(1,2)
	SELECT 1
# A query of WITH does not take the place of a table with its name.
CREATE VIEW beside_with AS WITH u AS (SELECT 9 AS a) SELECT public.u.a FROM public.u
	CREATE VIEW
SELECT again('beside_with')
	again:text
	(1)
	SELECT 1
