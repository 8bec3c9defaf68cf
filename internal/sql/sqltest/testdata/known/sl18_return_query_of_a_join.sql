# The rows that RETURN QUERY has added from a join stay, if a later error is caught.
CREATE TABLE t (i int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)
	CREATE TABLE
	INSERT 0 3
CREATE FUNCTION partial() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 6 / (3 - i) FROM t a JOIN t b USING (i); EXCEPTION WHEN division_by_zero THEN RETURN NEXT -1; END'
	CREATE FUNCTION
SELECT array_agg(r) FROM partial() r
	array_agg:_int4
	{3,6,-1}
	SELECT 1
