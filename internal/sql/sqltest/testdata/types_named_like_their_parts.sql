# The types in a definition are looked up before the new type exists.
CREATE TYPE tree AS (children tree[])
	ERROR 42704
CREATE TYPE tree AS (n int, child tree)
	ERROR 42704
CREATE DOMAIN loop AS loop
	ERROR 42704
CREATE DOMAIN amount AS numeric DEFAULT 3 CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE TYPE pair AS (a int, b int)
	CREATE TYPE
CREATE SCHEMA app
	CREATE SCHEMA
SET search_path = app, public
	SET
CREATE DOMAIN amount AS amount CHECK (VALUE < 100)
	CREATE DOMAIN
SELECT 5::amount
	amount:numeric
	5
	SELECT 1
SELECT 500::amount
	ERROR 23514 amount_check
SELECT (-5)::amount
	ERROR 23514 amount_check
CREATE TYPE pair AS (one pair, many pair[], c amount)
	CREATE TYPE
SELECT (('("(1,2)","{}",4)'::pair).one).b
	b:int4
	2
	SELECT 1
CREATE TABLE t (id int, a amount)
	CREATE TABLE
INSERT INTO t (id) VALUES (1) RETURNING a
	a:numeric
	3
	INSERT 0 1
