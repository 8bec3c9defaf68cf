# In a function in SQL, a table's whole row comes before a parameter of the same name, as its columns do.
CREATE TABLE t AS SELECT 1 AS a, 2 AS b
	SELECT 1
CREATE FUNCTION whole(t int) RETURNS text LANGUAGE sql AS 'SELECT concat(t, whole.t, $1, (SELECT t::text)) FROM t'
	CREATE FUNCTION
SELECT whole(7)
	whole:text
	(1,2)77(1,2)
	SELECT 1
CREATE FUNCTION aliased(t int) RETURNS text LANGUAGE sql AS 'SELECT concat(t, u) FROM t u'
	CREATE FUNCTION
SELECT aliased(7)
	aliased:text
	7(1,2)
	SELECT 1
CREATE FUNCTION added(t int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (t) RETURNING a'
	CREATE FUNCTION
SELECT added(7)
	added:int4
	7
	SELECT 1
CREATE FUNCTION added_twice(t int) RETURNS int LANGUAGE sql AS 'INSERT INTO t SELECT t, t RETURNING b'
	CREATE FUNCTION
SELECT added_twice(8)
	added_twice:int4
	8
	SELECT 1
