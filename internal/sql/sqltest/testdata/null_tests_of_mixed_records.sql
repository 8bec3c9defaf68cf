# PG4. IS NULL and IS NOT NULL look at the fields that each record really has.
SELECT r::text, r IS NULL, r IS NOT NULL FROM (VALUES (ROW(1)), (ROW(1, 2)), (ROW(1, NULL::int)), (ROW(NULL::int)), (NULL)) v (r)
	r:text | ?column?:bool | ?column?:bool
	() | t | f
	(1) | f | t
	(1,) | f | f
	(1,2) | f | t
	NULL | t | f
	SELECT 5
SELECT r IS NOT NULL, count(*) FROM (VALUES (ROW(1)), (ROW(1, 2))) v (r) GROUP BY r IS NOT NULL
	?column?:bool | count:int8
	t | 2
	SELECT 1
CREATE TABLE bare (); INSERT INTO bare DEFAULT VALUES
	CREATE TABLE
	INSERT 0 1
SELECT bare IS NULL, bare IS NOT NULL FROM bare
	?column?:bool | ?column?:bool
	t | t
	SELECT 1
SELECT bare IS NULL, bare IS NOT NULL FROM (SELECT) one LEFT JOIN bare ON false
	?column?:bool | ?column?:bool
	t | f
	SELECT 1
