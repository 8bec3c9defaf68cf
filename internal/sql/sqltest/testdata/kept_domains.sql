# A domain's constraints go with its values into CREATE TABLE AS, and hold for parameters.
CREATE DOMAIN amount AS int CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE TABLE accounts (id int, balance amount)
	CREATE TABLE
INSERT INTO accounts VALUES (1, 5)
	INSERT 0 1
CREATE VIEW shown AS SELECT * FROM accounts
	CREATE VIEW
CREATE FUNCTION fee() RETURNS amount LANGUAGE sql AS 'SELECT 1::amount'
	CREATE FUNCTION
CREATE TABLE copied AS WITH w AS (TABLE shown) SELECT balance AS plain, 2::amount AS made, fee(), (SELECT balance FROM accounts) AS sub, \
  coalesce(balance, fee()) AS either, CASE WHEN id = 1 THEN balance ELSE fee() END AS chosen, \
  balance::int AS base, fee()::int AS base_fee, balance + 0 AS sum, coalesce(balance, 0) AS mixed, CASE WHEN id = 1 THEN balance END AS open FROM w
	SELECT 1
SELECT attname, atttypid::regtype FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum > 0
	attname:name | atttypid:2206
	base | integer
	base_fee | integer
	chosen | amount
	either | amount
	fee | amount
	made | amount
	mixed | integer
	open | integer
	plain | amount
	sub | amount
	sum | integer
	SELECT 11
INSERT INTO copied (plain) VALUES (-5)
	ERROR 23514 amount_check
INSERT INTO copied (base) VALUES (-5)
	INSERT 0 1
CREATE TABLE united AS SELECT balance AS a, balance AS b FROM accounts UNION ALL SELECT balance, -1 FROM accounts
	SELECT 2
INSERT INTO united VALUES (-1, 1)
	ERROR 23514 amount_check
CREATE TABLE joined AS SELECT balance FROM accounts a JOIN accounts b USING (balance)
	SELECT 1
INSERT INTO joined VALUES (-1)
	ERROR 23514 amount_check
CREATE DOMAIN required AS int NOT NULL
	CREATE DOMAIN
CREATE TABLE needs (n required)
	CREATE TABLE
CREATE TABLE outer_side AS SELECT n FROM accounts LEFT JOIN needs ON true
	SELECT 1
TABLE outer_side
	n:int4
	NULL
	SELECT 1

PREPARE debit (amount) AS UPDATE accounts SET id = id - $1
	PREPARE
EXECUTE debit (-5)
	ERROR 23514 amount_check
EXECUTE debit (1)
	UPDATE 1
wire: Bind "" "debit" -5 | Execute "" 0 | Sync
	ERROR 23514 amount_check
	ready I

CREATE TYPE fields AS (sum int)
	CREATE TYPE
CREATE DOMAIN payment AS fields CHECK ((VALUE).sum > 0)
	CREATE DOMAIN
SELECT json_populate_record(NULL::payment, '{"sum": -5}')::text
	ERROR 23514 payment_check
SELECT jsonb_populate_record(NULL::payment, '{"sum": 5}')::text
	jsonb_populate_record:text
	(5)
	SELECT 1
SELECT json_populate_recordset(NULL::payment, '[{"sum": 5}]')::text
	json_populate_recordset:text
	(5)
	SELECT 1
SELECT json_populate_recordset(NULL::payment, '[{"sum": 5}, {"sum": -5}]')::text
	ERROR 23514 payment_check

# The row type of a table has its columns' domains, and a window function that picks a row's value keeps that.
CREATE DOMAIN above AS int CHECK (VALUE > 0); CREATE DOMAIN given AS int NOT NULL
	CREATE DOMAIN
	CREATE DOMAIN
CREATE TABLE gauges (p above, g given); INSERT INTO gauges VALUES (1, 1)
	CREATE TABLE
	INSERT 0 1
SELECT '(-1,1)'::gauges
	ERROR 23514 above_check
SELECT row(-1, 1)::gauges
	ERROR 23514 above_check
SELECT row(1, 1)::gauges, NULL::gauges, (g::gauges).p FROM gauges g
	ERROR 42846
SELECT json_populate_record(NULL::gauges, '{"p": -1, "g": 1}')
	ERROR 23514 above_check
SELECT * FROM json_populate_record(NULL::gauges, '{"p": -1, "g": 1}')
	ERROR 23514 above_check
SELECT * FROM json_populate_record(NULL::gauges, '{"p": 2, "g": 1}')
	p:int4 | g:int4
	2 | 1
	SELECT 1
SELECT (jsonb_populate_recordset(NULL::gauges, '[{"p": -1, "g": 1}]')).p
	ERROR 23514 above_check
SELECT * FROM jsonb_populate_recordset(NULL::gauges, '[{"p": 2, "g": 1}]')
	p:int4 | g:int4
	2 | 1
	SELECT 1
INSERT INTO gauges SELECT * FROM jsonb_populate_recordset(NULL::gauges, '[{"p": -1, "g": 1}]')
	ERROR 23514 above_check
CREATE TABLE lagged AS SELECT lag(p) OVER () AS l, lead(p, 1, 0) OVER () AS m FROM gauges
	SELECT 1
INSERT INTO lagged VALUES (1, -1)
	INSERT 0 1
INSERT INTO lagged VALUES (-1, 1)
	ERROR 23514 above_check
SELECT * FROM jsonb_populate_recordset(NULL::gauges, '[{"p": 1, "g": 1}, {"p": -1, "g": 1}]')
	ERROR 23514 above_check
SELECT count(*) FROM jsonb_populate_recordset(NULL::gauges, '[{"p": 1}]')
	ERROR 23502
SELECT * FROM json_populate_recordset(NULL::payment, '[{"sum": 5}]') WITH ORDINALITY
	sum:int4 | ordinality:int8
	5 | 1
	SELECT 1
SELECT * FROM json_populate_recordset(NULL::payment, '[{"sum": -5}]')
	ERROR 23514 payment_check
SELECT n, r.p FROM generate_series(1, 2) n LEFT JOIN jsonb_populate_recordset(NULL::gauges, format('[{"p": %s, "g": 1}]', n)::jsonb) r ON r.p > 1 ORDER BY n
	n:int4 | p:int4
	1 | NULL
	2 | 2
	SELECT 2
SELECT * FROM ROWS FROM (jsonb_populate_recordset(NULL::gauges, '[{"p": 1, "g": 1}]'), generate_series(1, 2))
	p:int4 | g:int4 | generate_series:int4
	1 | 1 | 1
	NULL | NULL | 2
	SELECT 2
