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
