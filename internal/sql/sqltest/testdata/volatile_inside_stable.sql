# A volatile function sees what the statement has written so far, also if a STABLE one calls it, which does not.
CREATE TABLE t (id int PRIMARY KEY, n int)
	CREATE TABLE
CREATE FUNCTION latest() RETURNS int LANGUAGE plpgsql VOLATILE AS $$BEGIN RETURN (SELECT coalesce(sum(n), 1) FROM t); END$$
	CREATE FUNCTION
CREATE FUNCTION wrapped() RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN RETURN latest(); END$$
	CREATE FUNCTION
CREATE FUNCTION both_views() RETURNS text LANGUAGE plpgsql STABLE AS $$DECLARE n int := latest(); BEGIN RETURN n || ' ' || (SELECT sum(t.n) FROM t); END$$
	CREATE FUNCTION
CREATE FUNCTION at_once() RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN RETURN (SELECT max(latest()) + sum(n) FROM t); END$$
	CREATE FUNCTION
INSERT INTO t VALUES (1, wrapped()), (2, wrapped()), (3, wrapped()) RETURNING *
	id:int4 | n:int4
	1 | 1
	2 | 1
	3 | 2
	INSERT 0 3
UPDATE t SET n = 10 WHERE id = 1 RETURNING both_views()
	both_views:text
	13 4
	UPDATE 1
UPDATE t SET n = at_once() WHERE id = 2 RETURNING n
	n:int4
	26
	UPDATE 1
