# CHECK OPTION applies to the row that an upsert stores.
CREATE TABLE t (id int PRIMARY KEY, balance int)
	CREATE TABLE
INSERT INTO t VALUES (1, 10)
	INSERT 0 1
CREATE VIEW funded AS SELECT * FROM t WHERE balance > 0 WITH CHECK OPTION
	CREATE VIEW
INSERT INTO funded VALUES (1, -3) ON CONFLICT (id) DO UPDATE SET balance = funded.balance + excluded.balance RETURNING *
	id:int4 | balance:int4
	1 | 7
	INSERT 0 1
INSERT INTO funded VALUES (1, -30) ON CONFLICT (id) DO UPDATE SET balance = funded.balance + excluded.balance
	ERROR 44000
INSERT INTO funded VALUES (2, -3) ON CONFLICT (id) DO UPDATE SET balance = 1
	ERROR 44000
INSERT INTO funded VALUES (1, -3) ON CONFLICT DO NOTHING
	INSERT 0 0
INSERT INTO funded VALUES (3, 1), (2, -3) ON CONFLICT DO NOTHING
	ERROR 44000
INSERT INTO funded VALUES (2, -3)
	ERROR 44000

# MATCH FULL is checked when its key is.
CREATE TABLE parent (a int, b int, PRIMARY KEY (a, b))
	CREATE TABLE
CREATE TABLE child (a int, b int, FOREIGN KEY (a, b) REFERENCES parent MATCH FULL DEFERRABLE INITIALLY DEFERRED)
	CREATE TABLE
INSERT INTO parent VALUES (1, 2)
	INSERT 0 1
BEGIN; INSERT INTO child VALUES (1, NULL); UPDATE child SET b = 2; COMMIT
	BEGIN
	INSERT 0 1
	UPDATE 1
	COMMIT
BEGIN; INSERT INTO child VALUES (1, NULL)
	BEGIN
	INSERT 0 1
COMMIT
	ERROR 23503 child_a_b_fkey
BEGIN; SET CONSTRAINTS ALL IMMEDIATE
	BEGIN
	SET CONSTRAINTS
UPDATE child SET b = NULL
	ERROR 23503 child_a_b_fkey
ROLLBACK
	ROLLBACK
CREATE TABLE keyed (id int PRIMARY KEY, a int, b int, FOREIGN KEY (a, b) REFERENCES parent MATCH FULL INITIALLY DEFERRED)
	CREATE TABLE
BEGIN; INSERT INTO keyed VALUES (1, 1, NULL); UPDATE keyed SET id = 2
	BEGIN
	INSERT 0 1
	UPDATE 1
COMMIT
	ERROR 23503 keyed_a_b_fkey

# A composite whose fields are NULL is not itself NULL.
CREATE TYPE pair AS (a int, b int)
	CREATE TYPE
CREATE TABLE pairs (p pair, q pair)
	CREATE TABLE
INSERT INTO pairs VALUES (ROW(NULL, NULL), NULL), (ROW(1, NULL), ROW(1, 1))
	INSERT 0 2
ALTER TABLE pairs ALTER p SET NOT NULL
	ALTER TABLE
ALTER TABLE pairs ALTER q SET NOT NULL
	ERROR 23502
BEGIN; ALTER TABLE pairs ALTER p DROP NOT NULL; ALTER TABLE pairs ALTER p SET NOT NULL; COMMIT
	BEGIN
	ALTER TABLE
	ALTER TABLE
	COMMIT

# A rewrite does not check old rows against a NOT VALID constraint.
CREATE TABLE old (id int NOT NULL, amount int, fee int CHECK (fee < 5))
	CREATE TABLE
INSERT INTO old VALUES (1, -5, 0)
	INSERT 0 1
ALTER TABLE old ADD CHECK (amount >= 0) NOT VALID
	ALTER TABLE
ALTER TABLE old ALTER fee TYPE numeric
	ALTER TABLE
ALTER TABLE old ADD PRIMARY KEY (id)
	ALTER TABLE
ALTER TABLE old ALTER fee TYPE bigint USING 9
	ERROR 23514 old_fee_check
ALTER TABLE old ALTER fee TYPE bigint, ADD CHECK (amount > -1)
	ERROR 23514 old_amount_check1
INSERT INTO old VALUES (2, -1, 0)
	ERROR 23514 old_amount_check

# A function may be overloaded on a domain.
CREATE DOMAIN amount AS numeric
	CREATE DOMAIN
CREATE DOMAIN rate AS numeric
	CREATE DOMAIN
CREATE FUNCTION label(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'number'$$
	CREATE FUNCTION
CREATE FUNCTION label(amount) RETURNS text LANGUAGE sql AS $$SELECT 'amount'$$
	CREATE FUNCTION
CREATE FUNCTION abs(amount) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$
	CREATE FUNCTION
CREATE TABLE amounts AS SELECT 1::amount AS a
	SELECT 1
SELECT label(a), label(a + 1), label(1.5), label(1::rate), abs(a), abs(-1.5) FROM amounts
	label:text | label:text | label:text | label:text | abs:text | abs:numeric
	amount | number | number | number | mine | 1.5
	SELECT 1

CREATE TABLE days (day date PRIMARY KEY)
	CREATE TABLE
CREATE TABLE wrong (n int REFERENCES days)
	ERROR 42804
differs: CREATE TABLE closings (at timestamp REFERENCES days)
	ERROR 0A000
CREATE DOMAIN count AS int
	CREATE DOMAIN
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$
	CREATE FUNCTION
CREATE FUNCTION kind(count) RETURNS text LANGUAGE sql AS $$SELECT 'count'$$
	CREATE FUNCTION
SELECT kind(1), kind(1::count)
	kind:text | kind:text
	int | count
	SELECT 1
SELECT kind('1')
	ERROR 42725
SELECT kind(1::int2)
	ERROR 42725
DO $$DECLARE n count := 1; BEGIN PERFORM kind(n); END$$
	DO
# A parameter does not say whether it is of a domain.
differs: PREPARE counted(count) AS SELECT kind($1)
	ERROR 0A000
CREATE TYPE counts AS (n count)
	CREATE TYPE
SELECT kind((c).n) FROM (SELECT '(1)'::counts c) t
	kind:text
	count
	SELECT 1
