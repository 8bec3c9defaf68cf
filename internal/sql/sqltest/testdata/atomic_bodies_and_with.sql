# A table that shares its name with a WITH query is bound at once too, wherever that query does not hide it.
CREATE TABLE t (n int)
	CREATE TABLE
INSERT INTO t VALUES (1)
	INSERT 0 1
CREATE FUNCTION inside() RETURNS bigint LANGUAGE sql BEGIN ATOMIC WITH t AS (SELECT n + 10 AS n FROM t) SELECT sum(n) FROM t; END
	CREATE FUNCTION
CREATE FUNCTION beside() RETURNS bigint LANGUAGE sql RETURN (WITH t AS (SELECT 100 AS n) SELECT n FROM t) + (SELECT sum(n) FROM t)
	CREATE FUNCTION
CREATE FUNCTION earlier() RETURNS bigint LANGUAGE sql RETURN (WITH a AS (TABLE t), t AS (SELECT 100 AS n), b AS (TABLE t) SELECT sum(a.n + b.n) FROM a, b)
	CREATE FUNCTION
CREATE FUNCTION counts() RETURNS bigint LANGUAGE sql RETURN (WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t WHERE n < 3) SELECT sum(n) FROM t)
	CREATE FUNCTION
CREATE PROCEDURE writes() LANGUAGE sql BEGIN ATOMIC WITH t AS (SELECT 2 AS n) INSERT INTO t SELECT n FROM t; END
	CREATE PROCEDURE
ALTER TABLE t RENAME TO former
	ALTER TABLE
CREATE TABLE t AS SELECT 5000 AS n
	SELECT 1
CALL writes()
	CALL
SELECT inside(), beside(), earlier(), counts()
	inside:int8 | beside:int8 | earlier:int8 | counts:int8
	23 | 103 | 203 | 6
	SELECT 1
TABLE former
	n:int4
	1
	2
	SELECT 2
