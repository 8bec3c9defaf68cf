# SL5. A parameter that is cast to a domain has that type, so its value must fit. A cast cuts any other value.
CREATE DOMAIN currency AS char(3); CREATE DOMAIN code AS varchar(3); CREATE DOMAIN cents AS numeric(4, 2)
	CREATE DOMAIN
	CREATE DOMAIN
	CREATE DOMAIN
PREPARE inferred AS SELECT $1::currency, $2::code, $3::cents
	PREPARE
EXECUTE inferred('EUR ', 'abc', 1.239)
	currency:bpchar(7) | code:varchar(7) | cents:numeric(262150)
	EUR | abc | 1.24
	SELECT 1
EXECUTE inferred('EURO', 'abc', 1)
	ERROR 22001
EXECUTE inferred('EUR', 'abcd', 1)
	ERROR 22001
PREPARE declared (text) AS SELECT $1::currency, $2::varchar(3)
	PREPARE
EXECUTE declared('EURO', 'abcd')
	currency:bpchar(7) | varchar:varchar(7)
	EUR | abc
	SELECT 1
SELECT 'EURO'::currency, 'abcd'::code
	currency:bpchar(7) | code:varchar(7)
	EUR | abc
	SELECT 1
# TV5. So it is for any other cast, and for all of the parameter's uses.
CREATE DOMAIN minutes AS interval minute; CREATE TYPE amount AS (n int, c currency); CREATE TYPE nested AS (a amount, k code)
	CREATE DOMAIN
	CREATE TYPE
	CREATE TYPE
CREATE TABLE fees (id int PRIMARY KEY, fee cents, wait minutes, a amount)
	CREATE TABLE
CREATE FUNCTION spell(c cents) RETURNS text LANGUAGE sql AS 'SELECT c::text'
	CREATE FUNCTION
PREPARE as_call AS SELECT currency($1)::text
	PREPARE
EXECUTE as_call('EUR ')
	currency:text
	EUR
	SELECT 1
EXECUTE as_call('EURO')
	ERROR 22001
PREPARE in_row AS SELECT ROW(1, $1)::amount::text, (ARRAY[ROW(2, $2)]::amount[])::text, ROW(ROW(3, $3), $4)::nested::text
	PREPARE
EXECUTE in_row('EUR', 'USD', 'CHF', 'abc')
	row:text | array:text | row:text
	(1,EUR) | {"(2,USD)"} | ("(3,CHF)",abc)
	SELECT 1
EXECUTE in_row('EURO', 'USD', 'CHF', 'abc')
	ERROR 22001
EXECUTE in_row('EUR', 'USDX', 'CHF', 'abc')
	ERROR 22001
EXECUTE in_row('EUR', 'USD', 'CHFX', 'abc')
	ERROR 22001
EXECUTE in_row('EUR', 'USD', 'CHF', 'abcd')
	ERROR 22001
PREPARE as_text AS SELECT ROW(1, $1::text)::amount::text, ROW(ROW(3, $2::text), 'a')::nested::text
	PREPARE
EXECUTE as_text('EURO', 'EURO')
	row:text | row:text
	(1,EUR) | ("(3,EUR)",a)
	SELECT 1
SELECT currency('EURO')::text, ROW(1, 'EURO')::amount::text, ROW(ROW(3, 'EURO'), 'abcd')::nested::text
	currency:text | row:text | row:text
	EUR | (1,EUR) | ("(3,EUR)",abc)
	SELECT 1
PREPARE unused AS SELECT CASE WHEN false THEN $1::currency END::text
	PREPARE
EXECUTE unused('EURO')
	ERROR 22001
PREPARE twice AS SELECT $1::cents::text, $1::text, spell($2), $2::text
	PREPARE
EXECUTE twice(1.239, 2.345)
	text:text | text:text | spell:text | text:text
	1.24 | 1.24 | 2.35 | 2.35
	SELECT 1
PREPARE charge AS INSERT INTO fees VALUES (1, $1, $2, ROW(1, $3)::amount) RETURNING fee::text, $1::text, wait::text, a::text
	PREPARE
EXECUTE charge(1.239, '5', 'EURO')
	ERROR 22001
EXECUTE charge(1.239, '5', 'EUR')
	fee:text | text:text | wait:text | a:text
	1.24 | 1.24 | 00:05:00 | (1,EUR)
	INSERT 0 1
PREPARE selected AS INSERT INTO fees (id, wait) SELECT 2, $1 RETURNING wait::text
	PREPARE
EXECUTE selected('5')
	wait:text
	00:05:00
	INSERT 0 1
CREATE FUNCTION spell_wait(m minutes) RETURNS text LANGUAGE sql AS 'SELECT m::text'
	CREATE FUNCTION
SELECT spell_wait('5')
	spell_wait:text
	00:05:00
	SELECT 1
# UA1. The first use decides, in the order in which PostgreSQL analyses the clauses.
PREPARE order0 AS UPDATE fees SET fee = $1 WHERE id = 1 RETURNING (fee - $1)::text
	PREPARE
EXECUTE order0(1.239)
	text:text
	0.001
	UPDATE 1
PREPARE order1 AS UPDATE fees SET fee = $1 WHERE id = 1 RETURNING $1::cents::text AS a, (fee - $1)::text
	PREPARE
EXECUTE order1(1.239)
	a:text | text:text
	1.24 | 0.00
	UPDATE 1
PREPARE order2 AS UPDATE fees SET fee = $1 WHERE id = 1 RETURNING (fee - $1)::text AS a, $1::cents::text
	PREPARE
EXECUTE order2(1.239)
	a:text | text:text
	0.001 | 1.24
	UPDATE 1
PREPARE order3 AS UPDATE fees SET fee = $1 + 0.0 WHERE id = 1 RETURNING spell($1), ($1 + 0.0)::text
	PREPARE
EXECUTE order3(1.239)
	spell:text | text:text
	1.24 | 1.24
	UPDATE 1
PREPARE order4 AS UPDATE fees SET fee = $1 WHERE id = 1 AND $1::cents > 0 RETURNING (fee - $1)::text
	PREPARE
EXECUTE order4(1.239)
	text:text
	0.00
	UPDATE 1
PREPARE order5 AS UPDATE fees SET fee = $1::cents WHERE id = 1 RETURNING (SELECT fee - $1)::text
	PREPARE
EXECUTE order5(1.239)
	?column?:text
	0.001
	UPDATE 1
PREPARE order6 AS WITH u AS (UPDATE fees SET fee = $1 WHERE id = 1 RETURNING fee - $1 AS d) SELECT d::text, $1::text AS p FROM u
	PREPARE
EXECUTE order6(1.239)
	d:text | p:text
	0.001 | 1.239
	SELECT 1
PREPARE order7 AS WITH u AS (UPDATE fees SET fee = $1 WHERE id = 1 RETURNING fee) SELECT (fee - $1)::text FROM u
	PREPARE
EXECUTE order7(1.239)
	text:text
	0.00
	SELECT 1
PREPARE order8 AS WITH w AS (SELECT $1 + 0.0 AS p) UPDATE fees SET fee = $1 FROM w WHERE id = 1 RETURNING p::text
	PREPARE
EXECUTE order8(1.239)
	p:text
	1.239
	UPDATE 1
CREATE VIEW shown_fees AS SELECT id, fee FROM fees; CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
	CREATE VIEW
	CREATE FUNCTION
CREATE TRIGGER keep INSTEAD OF UPDATE ON shown_fees FOR EACH ROW EXECUTE FUNCTION keep()
	CREATE TRIGGER
PREPARE order9 AS UPDATE shown_fees SET fee = $1 WHERE id = 1 RETURNING (fee - $1)::text
	PREPARE
EXECUTE order9(1.239)
	text:text
	0.001
	UPDATE 1
PREPARE order10 AS INSERT INTO fees (id, fee) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET fee = $1 WHERE $1 > 1.2395 RETURNING (fee - $1)::text
	PREPARE
EXECUTE order10(1.239)
	text:text
	0.00
	INSERT 0 1
PREPARE order11 AS INSERT INTO fees (id, fee) VALUES (3, $1) ON CONFLICT (id) DO UPDATE SET fee = $1 RETURNING (fee - $1)::text
	PREPARE
EXECUTE order11(1.239)
	text:text
	0.00
	INSERT 0 1
PREPARE order12 AS INSERT INTO fees (id, fee) SELECT 4, $1::cents WHERE $1 > 1.2395 RETURNING (fee - $1)::text
	PREPARE
EXECUTE order12(1.239)
	text:text
	0.00
	INSERT 0 1
PREPARE order13 AS MERGE INTO fees USING (SELECT 1 AS k) s ON id = k WHEN MATCHED AND $1 < 1.2395 THEN UPDATE SET fee = $1
	PREPARE
EXECUTE order13(1.239)
	MERGE 1
PREPARE order14 AS MERGE INTO fees USING (SELECT 1 AS k) s ON id = k WHEN NOT MATCHED THEN INSERT (id, fee) VALUES (k, $1) WHEN MATCHED AND $1 < 1.2395 THEN UPDATE SET fee = 0
	PREPARE
EXECUTE order14(1.239)
	MERGE 0
PREPARE order15 AS SELECT $1::cents::text WHERE $1 > 1.2395
	PREPARE
EXECUTE order15(1.239)
	text:text
	1.24
	SELECT 1
PREPARE order16 AS SELECT ($1 + 0.0)::text WHERE $1::cents > 0
	PREPARE
EXECUTE order16(1.239)
	text:text
	1.239
	SELECT 1
PREPARE order17 AS SELECT count(*) FROM fees GROUP BY id > $1::cents - 9 HAVING $1 < 1.2395
	PREPARE
EXECUTE order17(1.239)
	count:int8
	4
	SELECT 1
PREPARE order18 AS SELECT count(*) FROM fees GROUP BY id > $1 - 9.0 HAVING $1::cents > 0 AND $1 < 1.2395
	PREPARE
EXECUTE order18(1.239)
	count:int8
	SELECT 0
PREPARE order19 AS SELECT count(*) FROM fees GROUP BY 1 / ($1 - 1.24) ORDER BY min($1::cents)
	PREPARE
EXECUTE order19(1.239)
	ERROR 22012
PREPARE order20 AS DELETE FROM fees WHERE id = 4 AND $1::cents > 0 RETURNING (fee - $1)::text
	PREPARE
EXECUTE order20(1.239)
	text:text
	0.00
	DELETE 1
CREATE TYPE pause AS (length minutes, fee cents)
	CREATE TYPE
CREATE TABLE pauses (one pause, many pause[])
	CREATE TABLE
INSERT INTO pauses VALUES (NULL, NULL)
	INSERT 0 1
PREPARE field1 AS UPDATE pauses SET one.length = $1, many[1].length = $2 RETURNING one::text, many::text
	PREPARE
EXECUTE field1('5', '6')
	one:text | many:text
	(00:05:00,) | {"(00:06:00,)"}
	UPDATE 1
PREPARE field2 AS INSERT INTO pauses (one.length, one.fee) VALUES ($1, $2) RETURNING one::text
	PREPARE
EXECUTE field2('7', 1.239)
	one:text
	(00:07:00,1.24)
	INSERT 0 1
