# The rows that RETURN QUERY has added before an error stay, if the error is caught.
CREATE TABLE t (i int PRIMARY KEY)
	CREATE TABLE
INSERT INTO t VALUES (1), (2), (3)
	INSERT 0 3
CREATE FUNCTION partial() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 6 / (3 - i) FROM generate_series(1, 3) i; EXCEPTION WHEN division_by_zero THEN RETURN NEXT found::int; END'
	CREATE FUNCTION
SELECT * FROM partial()
	partial:int4
	0
	3
	6
	SELECT 3
CREATE FUNCTION failing() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 6 / (3 - i) FROM t; END'
	CREATE FUNCTION
SELECT * FROM failing() LIMIT 1
	ERROR 22012
CREATE FUNCTION ratio(i int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 6 / (3 - i); END'
	CREATE FUNCTION
CREATE FUNCTION rows_of(q text) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY EXECUTE q; EXCEPTION WHEN division_by_zero OR unique_violation THEN RETURN NEXT -1; END'
	CREATE FUNCTION
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - i) FROM t') r
	array_agg:_int4
	{3,6,-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT ratio(i) FROM t') r
	array_agg:_int4
	{3,6,-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT i FROM t WHERE 6 / (3 - i) > 3') r
	array_agg:_int4
	{2,-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - i) FROM t OFFSET 1 LIMIT 5') r
	array_agg:_int4
	{6,-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - i) FROM t ORDER BY i') r
	array_agg:_int4
	{3,6,-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - i) FROM t ORDER BY 1') r
	array_agg:_int4
	{-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT DISTINCT 6 / (3 - i) FROM t') r
	array_agg:_int4
	{-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - i) FROM t GROUP BY 1') r
	array_agg:_int4
	{-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - i) FROM t UNION SELECT 1') r
	array_agg:_int4
	{-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - i) FROM (VALUES (1), (2), (3)) v (i)') r
	array_agg:_int4
	{3,6,-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT 6 / (3 - unnest(ARRAY[1, 2, 3]))') r
	array_agg:_int4
	{3,6,-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('VALUES (1), (1 / 0)') r
	array_agg:_int4
	{-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT CASE WHEN i < 3 THEN i ELSE 1 / 0 END FROM t') r
	array_agg:_int4
	{-1}
	SELECT 1
SELECT array_agg(r) FROM rows_of('SELECT * FROM failing()') r
	array_agg:_int4
	{-1}
	SELECT 1
