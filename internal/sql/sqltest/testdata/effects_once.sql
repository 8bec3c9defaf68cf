# What has an effect is evaluated once for each row that comes to it, and for no other.
CREATE TABLE accounts (id int PRIMARY KEY, balance int, state text, receipt bigint, details jsonb, list int[])
	CREATE TABLE
INSERT INTO accounts VALUES (1, 10, 'frozen', 0), (2, NULL, 'open', 0), (3, 10, 'open', 0), (4, 10, 'open', 0)
	INSERT 0 4
CREATE SEQUENCE s
	CREATE SEQUENCE
UPDATE accounts SET balance = balance + 1, receipt = nextval('s') WHERE id = 1 AND state = 'open'
	UPDATE 0
UPDATE accounts SET balance = balance + nextval('s') WHERE id = 9
	UPDATE 0
UPDATE accounts SET balance = balance + (SELECT nextval('s')) WHERE id = 9
	UPDATE 0
UPDATE accounts SET balance = balance + 1, receipt = nextval('s') WHERE id = 2
	UPDATE 1
INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1, receipt = nextval('s') WHERE accounts.state = 'open'
	INSERT 0 0
SELECT nextval('s')
	nextval:int8
	2
	SELECT 1

# So is a condition, also when the rows are named by key.
SELECT setval('s', 1, false)
	setval:int8
	1
	SELECT 1
UPDATE accounts SET receipt = 1 WHERE id IN (1, 2, 3, 4) AND nextval('s') <= 2
	UPDATE 2
UPDATE accounts SET balance = balance + 1 WHERE id = 9 AND nextval('s') > 0
	UPDATE 0
UPDATE accounts SET balance = balance + 1 WHERE id = 3 AND nextval('s') < 0
	UPDATE 0
UPDATE accounts SET balance = balance + 1 WHERE id = 1 AND nextval('s') > 0 AND state = 'open'
	UPDATE 0
SELECT nextval('s')
	nextval:int8
	6
	SELECT 1

# So is a subquery that sets several columns, and an assignment to a part of a column.
SELECT setval('s', 1, false)
	setval:int8
	1
	SELECT 1
UPDATE accounts SET (receipt, balance) = (SELECT n, n FROM (SELECT nextval('s') + id - id AS n) x) WHERE id = 3 RETURNING receipt, balance
	receipt:int8 | balance:int4
	1 | 1
	UPDATE 1
INSERT INTO accounts VALUES (3) ON CONFLICT (id) DO UPDATE SET (balance, receipt) = (SELECT nextval('s'), currval('s') + accounts.id) RETURNING balance, receipt
	balance:int4 | receipt:int8
	2 | 5
	INSERT 0 1
MERGE INTO accounts a USING (VALUES (3)) v (id) ON a.id = v.id WHEN MATCHED THEN UPDATE SET (balance, receipt) = (SELECT nextval('s'), v.id)
	MERGE 1
UPDATE accounts SET details['a'] = to_jsonb(nextval('s')), details['b']['c'] = '1', list[1] = nextval('s'), list[2] = 0 WHERE id = 3 RETURNING details, list
	details:jsonb | list:_int4
	{"a": 4, "b": {"c": 1}} | {5,0}
	UPDATE 1
INSERT INTO accounts (id, details['a'], details['b']['c']) VALUES (5, to_jsonb(nextval('s')), '1') RETURNING details
	details:jsonb
	{"a": 6, "b": {"c": 1}}
	INSERT 0 1
SELECT nextval('s')
	nextval:int8
	7
	SELECT 1

# The rows that OFFSET skips are computed too.
SELECT nextval('s') FROM generate_series(1, 5) LIMIT 1 OFFSET 2
	nextval:int8
	10
	SELECT 1

# Aggregates are taken for one only if they must give the same.
CREATE TABLE t (id int PRIMARY KEY, ok boolean)
	CREATE TABLE
INSERT INTO t VALUES (1, true)
	INSERT 0 1
SELECT json_agg(ok), json_agg(ok::int), max(concat(ok)), max(concat(ok::int)), json_agg(ROW(ok)), json_agg(ROW(ok::int)) FROM t
	json_agg:json | json_agg:json | max:text | max:text | json_agg:json | json_agg:json
	[true] | [1] | t | 1 | [{"f1":true}] | [{"f1":1}]
	SELECT 1
SELECT sum(nextval('s')), sum(nextval('s')) FROM t
	sum:numeric | sum:numeric
	11 | 12
	SELECT 1
SELECT DISTINCT sum(nextval('s')) FROM t ORDER BY sum(nextval('s'))
	sum:numeric
	13
	SELECT 1
SELECT nextval('s')
	nextval:int8
	14
	SELECT 1
CREATE SCHEMA other
	CREATE SCHEMA
CREATE AGGREGATE pick (text) (SFUNC = ltrim, STYPE = text, INITCOND = 'aba')
	CREATE AGGREGATE
CREATE AGGREGATE other.pick (text) (SFUNC = rtrim, STYPE = text, INITCOND = 'aba')
	CREATE AGGREGATE
SELECT pick('a'), other.pick('a')
	pick:text | pick:text
	ba | ab
	SELECT 1

# A constant or a parameter that is a key of ROLLUP is NULL only as that key.
CREATE TABLE entries (id int PRIMARY KEY, currency text, amount int)
	CREATE TABLE
INSERT INTO entries VALUES (1, 'USD', 5), (2, 'EUR', 7)
	INSERT 0 2
SELECT 0 AS fee, currency, sum(amount) > 0, 0 AS zero FROM entries GROUP BY ROLLUP (fee, currency) HAVING count(*) > 0
	fee:int4 | currency:text | ?column?:bool | zero:int4
	0 | EUR | t | 0
	0 | NULL | t | 0
	0 | USD | t | 0
	NULL | NULL | t | 0
	SELECT 4
CREATE FUNCTION report(c text) RETURNS TABLE (currency text, id int, total bigint) LANGUAGE sql \
  AS 'SELECT c, id, sum(amount + length(c)) FROM entries WHERE currency = c GROUP BY ROLLUP (c, id)'
	CREATE FUNCTION
SELECT * FROM report('USD')
	currency:text | id:int4 | total:int8
	NULL | NULL | 8
	USD | 1 | 8
	USD | NULL | 8
	SELECT 3

# An aggregate sorts by the very values that it takes.
SELECT setval('s', 1, false)
	setval:int8
	1
	SELECT 1
SELECT array_agg(DISTINCT -nextval('s') % 3), array_agg(-nextval('s') % 5 ORDER BY -nextval('s') % 5) FROM generate_series(1, 4)
	array_agg:_int8 | array_agg:_int8
	{-2,-1,0} | {-4,-3,-2,-1}
	SELECT 1
SELECT nextval('s')
	nextval:int8
	9
	SELECT 1

# A subquery is computed for all its rows before they are sorted, and a set-returning function after.
SELECT setval('s', 1, false)
	setval:int8
	1
	SELECT 1
SELECT * FROM (SELECT id, nextval('s') FROM entries) e ORDER BY id DESC LIMIT 1
	id:int4 | nextval:int8
	2 | 2
	SELECT 1
SELECT min(id) FROM (SELECT id, nextval('s') FROM entries) e
	min:int4
	1
	SELECT 1
SELECT generate_series(nextval('s'), 99) FROM entries ORDER BY id LIMIT 1
	generate_series:int8
	5
	SELECT 1
SELECT nextval('s')
	nextval:int8
	6
	SELECT 1

# Look-ups are not batched if that would compute rows that a LIMIT does not need.
SELECT setval('s', 1, false)
	setval:int8
	1
	SELECT 1
SELECT n FROM (SELECT nextval('s') - 1 AS n FROM generate_series(1, 20)) x, LATERAL (SELECT FROM entries WHERE id = n OFFSET 0) e LIMIT 1
	n:int8
	1
	SELECT 1
SELECT nextval('s')
	nextval:int8
	3
	SELECT 1
