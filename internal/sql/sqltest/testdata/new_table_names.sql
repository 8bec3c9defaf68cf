# The names in CREATE TABLE mean what they did before there was the new table.
CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))
	CREATE TABLE
INSERT INTO accounts VALUES (1, 10), (2, 20)
	INSERT 0 2
CREATE SCHEMA archive
	CREATE SCHEMA
SET search_path = archive, public
	SET
CREATE TABLE accounts AS SELECT * FROM accounts
	SELECT 2
TABLE archive.accounts
	id:int4 | balance:int4
	1 | 10
	2 | 20
	SELECT 2
DROP TABLE archive.accounts
	DROP TABLE
SELECT id, (SELECT sum(balance) FROM accounts) AS total INTO accounts FROM accounts
	SELECT 2
TABLE archive.accounts
	id:int4 | total:int8
	1 | 30
	2 | 30
	SELECT 2
DROP TABLE archive.accounts
	DROP TABLE
CREATE MATERIALIZED VIEW accounts AS SELECT * FROM accounts
	SELECT 2
TABLE archive.accounts
	id:int4 | balance:int4
	1 | 10
	2 | 20
	SELECT 2
DROP MATERIALIZED VIEW archive.accounts
	DROP MATERIALIZED VIEW
CREATE TABLE accounts (LIKE accounts INCLUDING ALL)
	CREATE TABLE
INSERT INTO accounts VALUES (3, 30) RETURNING *
	id:int4 | balance:int4
	3 | 30
	INSERT 0 1
INSERT INTO accounts VALUES (3, 30)
	ERROR 23505 accounts_pkey
INSERT INTO accounts VALUES (4, -1)
	ERROR 23514 accounts_balance_check
DROP TABLE archive.accounts
	DROP TABLE
CREATE TABLE nothing (LIKE nothing)
	ERROR 42P01
CREATE TABLE public.days (day int) PARTITION BY RANGE (day)
	CREATE TABLE
CREATE TABLE days PARTITION OF days DEFAULT
	CREATE TABLE
CREATE TYPE public.mood AS ENUM ('glad')
	CREATE TYPE
CREATE TABLE mood (m mood)
	CREATE TABLE
INSERT INTO archive.mood VALUES ('glad') RETURNING *
	m:user-defined
	glad
	INSERT 0 1
RESET search_path
	RESET
CREATE TEMP TABLE accounts AS SELECT * FROM accounts
	SELECT 2
TABLE pg_temp.accounts
	id:int4 | balance:int4
	1 | 10
	2 | 20
	SELECT 2
DROP TABLE pg_temp.accounts
	DROP TABLE
DO $$DECLARE least_id int := 2; BEGIN CREATE TEMP TABLE accounts AS SELECT * FROM accounts WHERE id >= least_id; END$$
	DO
TABLE pg_temp.accounts
	id:int4 | balance:int4
	2 | 20
	SELECT 1
DROP TABLE pg_temp.accounts
	DROP TABLE
CREATE TABLE closed AS WITH gone AS (DELETE FROM accounts WHERE id = 1 RETURNING *) SELECT * FROM gone
	SELECT 1
TABLE closed
	id:int4 | balance:int4
	1 | 10
	SELECT 1
TABLE accounts
	id:int4 | balance:int4
	2 | 20
	SELECT 1

# A literal names what it named before the new table was there.
CREATE TABLE named (id int)
	CREATE TABLE
CREATE TEMP TABLE named AS SELECT 'named'::regclass = 'public.named'::regclass AS same
	SELECT 1
TABLE named
	same:bool
	t
	SELECT 1
