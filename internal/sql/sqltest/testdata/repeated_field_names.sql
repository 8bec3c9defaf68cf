# A name that two fields of a routine's record have means the first.
CREATE TABLE a (id int, b int); CREATE TABLE b (id int); INSERT INTO a VALUES (1, 2); INSERT INTO b VALUES (2)
	CREATE TABLE
	CREATE TABLE
	INSERT 0 1
	INSERT 0 1
CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE r record; BEGIN \
SELECT * INTO r FROM a JOIN b ON a.b = b.id; r.id := r.id + 10; RETURN concat(r.id, r); END$$
	CREATE FUNCTION
SELECT f()
	f:text
	11(11,2,2)
	SELECT 1

# A column and its cast to the same type without a modifier are two keys of grouping sets.
CREATE TABLE amounts (n numeric(3,1)); INSERT INTO amounts VALUES (1)
	CREATE TABLE
	INSERT 0 1
differs: SELECT n, n::numeric FROM amounts GROUP BY GROUPING SETS ((n), (n::numeric))
	ERROR 0A000
