# An update by key or an upsert tries every CHECK that a stored row may have come to fail.
SET app.tenant = 'a'
	SET
SET app.floor = '0'
	SET
SET app.open = 'yes'
	SET
CREATE FUNCTION allowed(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END'
	CREATE FUNCTION
CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text, \
  tenant text CONSTRAINT tenant CHECK (balance >= -1000 AND tenant = current_setting('app.tenant')), \
  opened timestamptz CONSTRAINT opened CHECK (opened::date = '2020-01-01'), \
  kind text CONSTRAINT kind CHECK (allowed(kind)), \
  CONSTRAINT floor CHECK (balance >= current_setting('app.floor')::int), \
  CONSTRAINT open CHECK (current_setting('app.open') = 'yes'))
	CREATE TABLE
SET TimeZone = 'UTC'
	SET
INSERT INTO accounts VALUES (1, 100, NULL, 'a', '2020-01-01 23:00Z', 'x'), (2, 100, NULL, NULL, NULL, NULL)
	INSERT 0 2
UPDATE accounts SET balance = balance + 1 WHERE id = 1
	UPDATE 1
UPDATE accounts SET balance = balance + 1 WHERE id = 1
	UPDATE 1

SET app.tenant = 'b'
	SET
UPDATE accounts SET balance = balance + 1 WHERE id = 1
	ERROR 23514 tenant
UPDATE accounts SET note = 'n' WHERE id = 1
	ERROR 23514 tenant
INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1
	ERROR 23514 tenant
UPDATE accounts SET balance = balance + 1 WHERE id = 2
	UPDATE 1
SET app.tenant = 'a'
	SET

SET TimeZone = 'Asia/Tokyo'
	SET
	TimeZone = Asia/Tokyo
UPDATE accounts SET balance = balance + 1 WHERE id = 1
	ERROR 23514 opened
SET TimeZone = 'UTC'
	SET
	TimeZone = UTC

# A deposit moves away from the bound, and may still be short of it.
SET app.floor = '500'
	SET
UPDATE accounts SET balance = balance + 1 WHERE id = 1
	ERROR 23514 floor
UPDATE accounts SET balance = balance + 400 WHERE id = 1
	UPDATE 1
SET app.floor = '0'
	SET

SET app.open = 'no'
	SET
UPDATE accounts SET balance = balance + 1 WHERE id = 1
	ERROR 23514 open
UPDATE accounts SET balance = balance + 1 WHERE id = 3
	UPDATE 0
SET app.open = 'yes'
	SET

CREATE OR REPLACE FUNCTION allowed(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN false; END'
	CREATE FUNCTION
UPDATE accounts SET balance = balance + 1 WHERE id = 1
	ERROR 23514 kind
SELECT id, balance, note FROM accounts
	id:int4 | balance:int4 | note:text
	1 | 502 | NULL
	2 | 101 | NULL
	SELECT 2

# A CHECK with an effect runs once for each row that is written.
CREATE SEQUENCE tries
	CREATE SEQUENCE
CREATE TABLE counted (id int PRIMARY KEY, n int CHECK (nextval('tries') > 0))
	CREATE TABLE
INSERT INTO counted VALUES (1, 0)
	INSERT 0 1
UPDATE counted SET n = n + 1 WHERE id = 1
	UPDATE 1
UPDATE counted SET n = n + 1 WHERE id = 2
	UPDATE 0
SELECT currval('tries')
	currval:int8
	2
	SELECT 1

# A domain's constraints hold only for the values that an update assigns, by key or not.
CREATE DOMAIN tenant AS text CHECK (VALUE = current_setting('app.tenant'))
	CREATE DOMAIN
CREATE DOMAIN amount AS int CHECK (VALUE >= current_setting('app.floor')::int)
	CREATE DOMAIN
CREATE TABLE cards (id int PRIMARY KEY, uses int, tenant tenant, balance amount, twice amount GENERATED ALWAYS AS (uses * 2) STORED, n int)
	CREATE TABLE
INSERT INTO cards VALUES (1, 0, 'a', 100, DEFAULT, 0)
	INSERT 0 1
SET app.tenant = 'b'
	SET
SET app.floor = '500'
	SET
UPDATE cards SET n = n + 1 WHERE id = 1
	UPDATE 1
UPDATE cards SET n = n + 1
	UPDATE 1
UPDATE cards SET balance = balance + 1 WHERE id = 1
	ERROR 23514 amount_check
UPDATE cards SET tenant = 'a' WHERE id = 1
	ERROR 23514 tenant_check
UPDATE cards SET uses = uses + 1 WHERE id = 1
	ERROR 23514 amount_check
SET app.floor = '0'
	SET
UPDATE cards SET balance = balance - 60 WHERE id = 1
	UPDATE 1
SELECT * FROM cards
	id:int4 | uses:int4 | tenant:text | balance:int4 | twice:int4 | n:int4
	1 | 0 | a | 40 | 0 | 2
	SELECT 1

# Nor does an update by key pass by a policy's WITH CHECK, or a view's.
CREATE TABLE pots (id int PRIMARY KEY, n int)
	CREATE TABLE
INSERT INTO pots VALUES (1, 0)
	INSERT 0 1
CREATE VIEW small WITH (check_option = local) AS SELECT * FROM pots WHERE n < 10
	CREATE VIEW
UPDATE small SET n = n + 10 WHERE id = 1
	ERROR 44000
INSERT INTO small VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = small.n + 10
	ERROR 44000
CREATE ROLE pot_filler
	CREATE ROLE
GRANT ALL ON pots TO pot_filler
	GRANT
ALTER TABLE pots ENABLE ROW LEVEL SECURITY
	ALTER TABLE
CREATE POLICY small ON pots USING (true) WITH CHECK (n < 10)
	CREATE POLICY
SET ROLE pot_filler
	SET
	is_superuser = off
UPDATE pots SET n = n + 10 WHERE id = 1
	ERROR 42501
INSERT INTO pots VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = pots.n + 10
	ERROR 42501
RESET ROLE
	RESET
	is_superuser = on
DROP TABLE pots CASCADE
	DROP TABLE
DROP ROLE pot_filler
	DROP ROLE

# The catalog can make a row fail a CHECK whose functions are all immutable.
CREATE DOMAIN modest AS int
	CREATE DOMAIN
CREATE TYPE hue AS ENUM ('red', 'blue')
	CREATE TYPE
CREATE TABLE jars (id int PRIMARY KEY, n int, size int CHECK (size::modest > 0), \
  hue hue CONSTRAINT red CHECK (hue::text = 'red'))
	CREATE TABLE
INSERT INTO jars VALUES (1, 0, 50, NULL), (2, 0, NULL, 'red'), (3, 0, 5, NULL)
	INSERT 0 3
ALTER DOMAIN modest ADD CONSTRAINT modest CHECK (VALUE < 10)
	ALTER DOMAIN
ALTER TYPE hue RENAME VALUE 'red' TO 'scarlet'
	ALTER TYPE
UPDATE jars SET n = n + 1 WHERE id = 1
	ERROR 23514 modest
UPDATE jars SET n = n + 1 WHERE id = 2
	ERROR 23514 red
UPDATE jars SET n = n + 1 WHERE id = 3
	UPDATE 1
DROP TABLE jars
	DROP TABLE
DROP DOMAIN modest
	DROP DOMAIN
DROP TYPE hue
	DROP TYPE
