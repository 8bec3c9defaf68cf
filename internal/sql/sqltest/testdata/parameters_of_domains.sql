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
