# A partition is ruled out by evaluating a key on trial. An error of something that writes must not be put aside then.
CREATE TABLE p (id int, v int) PARTITION BY RANGE (id); CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (9); CREATE TABLE p2 PARTITION OF p DEFAULT
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
CREATE TABLE paid (id int PRIMARY KEY, n int CHECK (n < 5)); INSERT INTO paid VALUES (1, 0)
	CREATE TABLE
	INSERT 0 1
CREATE FUNCTION half() RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE paid SET n = n + 1; RETURN 1 / 0; END $$
	CREATE FUNCTION
SELECT * FROM p WHERE id = (SELECT half())
	ERROR 22012
CREATE FUNCTION halves() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN UPDATE paid SET n = n + 1; RAISE 'no'; END $$
	CREATE FUNCTION
SELECT * FROM p WHERE id = (SELECT * FROM halves())
	ERROR P0001
TABLE paid
	id:int4 | n:int4
	1 | 0
	SELECT 1
# The second try would skip the rows that the first has written.
WITH w AS (UPDATE paid SET n = n + 1 RETURNING 1 / (n - n) AS k) SELECT * FROM p WHERE id = (TABLE w)
	ERROR 22012
WITH w AS (DELETE FROM paid RETURNING 1 / (n - n) AS k) UPDATE p SET v = 1 WHERE id = (TABLE w)
	ERROR 22012
TABLE paid
	id:int4 | n:int4
	1 | 0
	SELECT 1
# An amount is evaluated on trial too.
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)
	CREATE TABLE
	INSERT 0 1
WITH w AS (DELETE FROM paid RETURNING 1 / (n - n) AS k) UPDATE accounts SET balance = balance + coalesce((TABLE w), 7) WHERE id = 1
	ERROR 22012
SELECT * FROM paid, accounts
	id:int4 | n:int4 | id:int4 | balance:int4
	1 | 0 | 1 | 0
	SELECT 1
# A handler gets over it.
DO $$ BEGIN BEGIN PERFORM half(); EXCEPTION WHEN division_by_zero THEN NULL; END; UPDATE paid SET n = n + 2; END $$
	DO
TABLE paid
	id:int4 | n:int4
	1 | 2
	SELECT 1
