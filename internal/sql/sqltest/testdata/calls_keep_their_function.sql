# A stored call goes on calling the function that its statement chose, whatever else has that name, now or later.
CREATE SCHEMA app; CREATE SCHEMA billing
	CREATE SCHEMA
	CREATE SCHEMA
CREATE FUNCTION billing.fee(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 0.02'
	CREATE FUNCTION
CREATE FUNCTION public.fee(int) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT 0'
	CREATE FUNCTION
CREATE FUNCTION public.round(float8, int) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT trunc($1::numeric, $2)'
	CREATE FUNCTION
# A schema is needed if the bare name would choose another overload.
SET search_path = public, billing
	SET
CREATE VIEW fees AS SELECT billing.fee(100), public.round(1.239, 2)
	CREATE VIEW
CREATE MATERIALIZED VIEW kept_fees AS SELECT billing.fee(100)
	SELECT 1
TABLE fees
	fee:numeric | round:numeric
	2.00 | 1.23
	SELECT 1
TABLE kept_fees
	fee:numeric
	2.00
	SELECT 1
DO $$BEGIN EXECUTE 'CREATE VIEW fees_again AS ' || pg_get_viewdef('fees'); END$$
	DO
TABLE fees_again
	fee:numeric | round:numeric
	2.00 | 1.23
	SELECT 1
CREATE TABLE guarded AS SELECT 100 AS amount; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY
	SELECT 1
	ALTER TABLE
CREATE POLICY only_free ON guarded USING (billing.fee(amount) = 0)
	CREATE POLICY
ALTER POLICY only_free ON guarded TO PUBLIC
	ALTER POLICY
BEGIN; CREATE ROLE clerk; GRANT SELECT ON guarded TO clerk; SET LOCAL ROLE clerk; SELECT count(*) FROM guarded; ROLLBACK
	BEGIN
	CREATE ROLE
	GRANT
	SET
	count:int8
	0
	SELECT 1
	ROLLBACK
# A table's expressions see what their statement saw, and not the table's schema or public.
SET search_path = billing
	SET
CREATE DOMAIN app.dear AS int DEFAULT fee(5000) CHECK (fee(VALUE) > 1)
	CREATE DOMAIN
CREATE TABLE app.pay (amount int CHECK (fee(amount) < 100), flat numeric DEFAULT fee(500), d app.dear, \
fee numeric GENERATED ALWAYS AS (fee(amount)) STORED)
	CREATE TABLE
CREATE UNIQUE INDEX one_fee ON app.pay (fee(amount)) WHERE fee(amount) > 1
	CREATE INDEX
CREATE TABLE app.parted (amount int) PARTITION BY RANGE (fee(amount))
	CREATE TABLE
CREATE TABLE public.parted_dear PARTITION OF app.parted FOR VALUES FROM (1) TO (100)
	CREATE TABLE
CREATE FUNCTION app.mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.flat = -1; RETURN NEW; END'
	CREATE FUNCTION
CREATE TRIGGER mark BEFORE INSERT ON app.pay FOR EACH ROW WHEN (fee(NEW.amount) = 60) EXECUTE FUNCTION app.mark()
	CREATE TRIGGER
CREATE FUNCTION app.given(x numeric DEFAULT fee(500)) RETURNS numeric LANGUAGE sql AS 'SELECT x'
	CREATE FUNCTION
CREATE FUNCTION app.atomic(x int) RETURNS numeric RETURN fee(x)
	CREATE FUNCTION
CREATE TABLE public.copied (LIKE app.pay INCLUDING ALL)
	CREATE TABLE
RESET search_path
	RESET
INSERT INTO app.pay (amount) VALUES (1000), (3000); INSERT INTO copied (amount) VALUES (1000)
	INSERT 0 2
	INSERT 0 1
INSERT INTO app.pay (amount) VALUES (1000)
	ERROR 23505 one_fee
INSERT INTO app.pay (amount) VALUES (1000000)
	ERROR 23514 pay_amount_check
INSERT INTO app.parted VALUES (1000)
	INSERT 0 1
SELECT * FROM app.pay UNION ALL SELECT * FROM copied
	amount:int4 | flat:numeric | d:int4 | fee:numeric
	1000 | 10.00 | 100 | 20.00
	1000 | 10.00 | 100 | 20.00
	3000 | -1 | 100 | 60.00
	SELECT 3
SELECT app.given(), app.atomic(100)
	given:numeric | atomic:numeric
	10.00 | 2.00
	SELECT 1
CREATE TABLE billing.unseen (x numeric DEFAULT given())
	ERROR 42883
CREATE TABLE app.unseen (x numeric DEFAULT given())
	ERROR 42883
CREATE TABLE app.unseen (x int CHECK (x::dear > 0))
	ERROR 42704
# Later overloads, even of the same schema, change nothing.
CREATE FUNCTION billing.fee(int) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT -5'
	CREATE FUNCTION
CREATE FUNCTION app.fee(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT -6'
	CREATE FUNCTION
INSERT INTO app.pay (amount) VALUES (2000); INSERT INTO app.parted VALUES (2000); REFRESH MATERIALIZED VIEW kept_fees
	INSERT 0 1
	INSERT 0 1
	REFRESH MATERIALIZED VIEW
INSERT INTO app.pay (amount) VALUES (1000)
	ERROR 23505 one_fee
SELECT * FROM app.pay
	amount:int4 | flat:numeric | d:int4 | fee:numeric
	1000 | 10.00 | 100 | 20.00
	2000 | 10.00 | 100 | 40.00
	3000 | -1 | 100 | 60.00
	SELECT 3
SELECT app.given(), app.atomic(100), * FROM fees, kept_fees
	given:numeric | atomic:numeric | fee:numeric | round:numeric | fee:numeric
	10.00 | 2.00 | 2.00 | 1.23 | 2.00
	SELECT 1
# Nor do renames and moves that bring overloads together.
CREATE FUNCTION other(bigint) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'bigint'$$
	CREATE FUNCTION
CREATE FUNCTION one(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'int'$$
	CREATE FUNCTION
CREATE TABLE named (a int, b text DEFAULT other(1), c text GENERATED ALWAYS AS (other(a)) STORED)
	CREATE TABLE
CREATE VIEW names AS SELECT other(a), count(*) FROM named GROUP BY other(a)
	CREATE VIEW
CREATE FUNCTION calls_other() RETURNS text RETURN other(1)
	CREATE FUNCTION
ALTER FUNCTION one RENAME TO other
	ALTER FUNCTION
ALTER FUNCTION other(bigint) RENAME TO another
	ALTER FUNCTION
ALTER FUNCTION billing.fee(numeric) SET SCHEMA public
	ALTER FUNCTION
ALTER TABLE app.pay SET SCHEMA billing; ALTER SCHEMA billing RENAME TO invoicing
	ALTER TABLE
	ALTER SCHEMA
INSERT INTO named (a) VALUES (1) RETURNING *, calls_other()
	a:int4 | b:text | c:text | calls_other:text
	1 | bigint | bigint | bigint
	INSERT 0 1
TABLE names
	other:text | count:int8
	bigint | 1
	SELECT 1
INSERT INTO invoicing.pay (amount) VALUES (4000) RETURNING *, app.given(), app.atomic(100)
	amount:int4 | flat:numeric | d:int4 | fee:numeric | given:numeric | atomic:numeric
	4000 | 10.00 | 100 | 80.00 | 10.00 | 2.00
	INSERT 0 1
# Nor does a default that lets a function take more calls.
CREATE FUNCTION wide(bigint) RETURNS text LANGUAGE sql AS $$SELECT 'one'$$
	CREATE FUNCTION
CREATE FUNCTION wide(int, int) RETURNS text LANGUAGE sql AS $$SELECT 'two'$$
	CREATE FUNCTION
CREATE VIEW widths AS SELECT wide(1)
	CREATE VIEW
CREATE OR REPLACE FUNCTION wide(int, int DEFAULT 0) RETURNS text LANGUAGE sql AS $$SELECT 'two'$$
	CREATE FUNCTION
SELECT wide(1), * FROM widths
	wide:text | wide:text
	two | one
	SELECT 1
# Named and variadic arguments, literals, and the user's types are cast too.
CREATE TYPE app.mood AS ENUM ('ok'); CREATE DOMAIN word AS varchar
	CREATE TYPE
	CREATE DOMAIN
CREATE FUNCTION k(m app.mood, w bpchar DEFAULT '') RETURNS text LANGUAGE sql AS $$SELECT 'mood ' || w$$
	CREATE FUNCTION
CREATE FUNCTION many(VARIADIC numeric[]) RETURNS text LANGUAGE sql AS $$SELECT 'numeric'$$
	CREATE FUNCTION
CREATE FUNCTION dom(word) RETURNS text LANGUAGE sql AS $$SELECT 'word'$$
	CREATE FUNCTION
CREATE VIEW kinds AS SELECT k(w => 'abc', m => 'ok'), many(1, 2), dom('x') BETWEEN 'w' AND 'x' AS d
	CREATE VIEW
CREATE FUNCTION k(m text, w text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$
	CREATE FUNCTION
CREATE FUNCTION many(int, int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$
	CREATE FUNCTION
CREATE FUNCTION dom(text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$
	CREATE FUNCTION
TABLE kinds
	k:text | many:text | d:bool
	mood abc | numeric | t
	SELECT 1
# No cast can choose a polymorphic function over an exact one.
CREATE FUNCTION poly(anyelement) RETURNS text LANGUAGE sql AS $$SELECT 'any'$$; CREATE VIEW polys AS SELECT poly(1)
	CREATE FUNCTION
	CREATE VIEW
differs: CREATE FUNCTION poly(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$
	ERROR 0A000
# A built-in function keeps its calls too: from the table's schema, from a caller's path, and from a later overload.
CREATE FUNCTION app.lower(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'same'$$
	CREATE FUNCTION
CREATE TABLE app.users (email varchar(50), big text GENERATED ALWAYS AS (upper(email)) STORED)
	CREATE TABLE
CREATE UNIQUE INDEX ON app.users (lower(email))
	CREATE INDEX
CREATE FUNCTION folded(x varchar) RETURNS text RETURN lower(x)
	CREATE FUNCTION
CREATE VIEW emails AS SELECT lower(email), upper(email) FROM app.users
	CREATE VIEW
CREATE FUNCTION public.upper(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'SAME'$$
	CREATE FUNCTION
SET search_path = app, public
	SET
INSERT INTO app.users VALUES ('A@x'), ('B@x') RETURNING big, folded(email)
	big:text | folded:text
	A@X | a@x
	B@X | b@x
	INSERT 0 2
DO $$BEGIN EXECUTE 'CREATE VIEW emails_again AS ' || pg_get_viewdef('emails'); END$$
	DO
DO $$BEGIN EXECUTE pg_get_functiondef('folded'::regproc); END$$
	DO
SELECT *, folded('C') FROM emails_again
	lower:text | upper:text | folded:text
	a@x | A@X | c
	b@x | B@X | c
	SELECT 2
RESET search_path
	RESET
CREATE FUNCTION app.nextval(text) RETURNS bigint LANGUAGE sql AS 'SELECT -1'; CREATE SEQUENCE s
	CREATE FUNCTION
	CREATE SEQUENCE
CREATE TABLE drawn (n bigint DEFAULT app.nextval('s')); INSERT INTO drawn DEFAULT VALUES RETURNING n
	CREATE TABLE
	n:int8
	-1
	INSERT 0 1
# Nor does a column's new type let such a function in, or choose another overload for an argument that was cast.
CREATE FUNCTION width(bigint) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 8'
	CREATE FUNCTION
CREATE FUNCTION width(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'
	CREATE FUNCTION
CREATE TABLE app.retyped (email text, n int CHECK (width(n) = 8)); CREATE UNIQUE INDEX ON app.retyped (lower(email))
	CREATE TABLE
	CREATE INDEX
ALTER TABLE app.retyped ALTER email TYPE varchar, ALTER n TYPE text
	ALTER TABLE
INSERT INTO app.retyped VALUES ('a', 1), ('b', 2)
	INSERT 0 2
# A drop does not pass a call on to another overload.
CREATE FUNCTION two(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1'
	CREATE FUNCTION
CREATE FUNCTION two(bigint) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'
	CREATE FUNCTION
CREATE TABLE twos (a int DEFAULT two(1) CHECK (two(a) = 1)); CREATE INDEX ON twos (two(a))
	CREATE TABLE
	CREATE INDEX
CREATE VIEW of_two AS SELECT two(1)
	CREATE VIEW
DROP FUNCTION two(int)
	ERROR 2BP01
DROP FUNCTION two(int) CASCADE
	DROP FUNCTION
INSERT INTO twos DEFAULT VALUES RETURNING a, to_regclass('of_two') IS NULL, to_regclass('twos_two_idx') IS NULL
	a:int4 | ?column?:bool | ?column?:bool
	NULL | t | t
	INSERT 0 1
# A temporary type hides no type from a definition.
CREATE DOMAIN small AS int CHECK (VALUE < 10)
	CREATE DOMAIN
CREATE TABLE smalls (a int CHECK (a::small > 0)); CREATE VIEW a_small AS SELECT 5::small::int
	CREATE TABLE
	CREATE VIEW
CREATE TEMP TABLE small (x text)
	CREATE TABLE
INSERT INTO smalls VALUES (50)
	ERROR 23514 small_check
TABLE a_small
	int4:int4
	5
	SELECT 1
# Literals keep the values that they had under the settings of their statement.
CREATE TYPE dated AS (d date, n int); CREATE TABLE day (d date, at timestamptz)
	CREATE TYPE
	CREATE TABLE
SET DateStyle = 'ISO, DMY'
	SET
	DateStyle = ISO, DMY
SET TimeZone = 'Asia/Tokyo'
	SET
	TimeZone = Asia/Tokyo
CREATE TABLE literals (a date DEFAULT '1/2/2020', b dated DEFAULT ROW('1/2/2020', 1), c dated DEFAULT '(1/2/2020,1)', \
d timestamptz[] DEFAULT '{1/2/2020}', e date[] DEFAULT ARRAY['1/2/2020']::date[], f date DEFAULT coalesce('1/2/2020', now()))
	CREATE TABLE
CREATE VIEW literal_rows AS SELECT '(1/2/2020,1/2/2020)'::day::text AS a, ROW('1/2/2020', '1/2/2020')::day::text AS b, \
ARRAY[ROW('1/2/2020', 1)]::dated[] AS c, date '1/2/2020' AS d, 'app'::regnamespace AS e, 'app.mood'::regtype AS f, \
(SELECT max(x) FROM (SELECT '1/2/2020' UNION SELECT date '2019-01-01') u(x)) AS g, \
(SELECT max(x) FROM (VALUES ('1/2/2020'), (date '2019-01-01')) v(x)) AS h, \
'1/2/2020' IN (date '2020-02-01', NULL) AS i, '1/2/2020' BETWEEN date '2020-02-01' AND date '2020-02-02' AS j, \
date '2020-02-01' = ANY ('{1/2/2020}') AS k, ('1/2/2020', 1) = (date '2020-02-01', 1) AS l, \
nullif('1/2/2020', date '2020-02-01') AS m, '1/2/2020' IN (SELECT date '2020-02-01') AS n, \
CASE date '2020-02-01' WHEN '1/2/2020' THEN 1 END AS o, '1/2/2020' IS DISTINCT FROM date '2020-02-01' AS p, \
('1/2/2020' COLLATE "C")::date AS q, (ROW('1/2/2020', 1)::dated).d AS r, 'app.users'::regclass AS s
	CREATE VIEW
CREATE FUNCTION literal_body(x date DEFAULT '1/2/2020') RETURNS text BEGIN ATOMIC \
INSERT INTO day VALUES ('1/2/2020', '1/2/2020'); INSERT INTO day SELECT '1/2/2020', '1/2/2020'; \
UPDATE day SET (d, at) = ('1/2/2020', '1/2/2020') WHERE d = x; SELECT x::text; END
	CREATE FUNCTION
SET DateStyle = 'ISO, MDY'
	SET
	DateStyle = ISO, MDY
SET TimeZone = 'UTC'; ALTER SCHEMA app RENAME TO application
	SET
	ALTER SCHEMA
	TimeZone = UTC
INSERT INTO literals DEFAULT VALUES RETURNING *
	a:date | b:user-defined | c:user-defined | d:_timestamptz | e:_date | f:date
	2020-02-01 | (2020-02-01,1) | (2020-02-01,1) | {"2020-01-31 15:00:00+00"} | {2020-02-01} | 2020-01-31
	INSERT 0 1
TABLE literal_rows
	a:text | b:text | c:user-defined | d:date | e:4089 | f:2206 | g:date | h:date | i:bool | j:bool | k:bool | l:bool | m:date | n:bool | o:int4 | p:bool | q:date | r:date | s:2205
	(2020-02-01,"2020-01-31 15:00:00+00") | (2020-02-01,"2020-01-31 15:00:00+00") | {"(2020-02-01,1)"} | 2020-02-01 | application | application.mood | 2020-02-01 | 2020-02-01 | t | t | t | t | NULL | t | 1 | f | 2020-02-01 | 2020-02-01 | application.users
	SELECT 1
SELECT literal_body()
	literal_body:text
	2020-02-01
	SELECT 1
TABLE day
	d:date | at:timestamptz
	2020-02-01 | 2020-01-31 15:00:00+00
	2020-02-01 | 2020-01-31 15:00:00+00
	SELECT 2
