# PREPARE may declare a parameter of a composite type.
CREATE TYPE sum AS (amount int, currency text)
	CREATE TYPE
CREATE TABLE prices (id int PRIMARY KEY, price sum)
	CREATE TABLE
PREPARE add (sum) AS INSERT INTO prices VALUES (1, $1) RETURNING price
	PREPARE
EXECUTE add ('(5,EUR)')
	price:user-defined
	(5,EUR)
	INSERT 0 1
PREPARE parts (sum[], prices) AS SELECT ($1[1]).currency, ($2).id
	PREPARE
EXECUTE parts (ARRAY[ROW(1, 'USD')::sum], ROW(7, ROW(1, 'a')))
	currency:text | id:int4
	USD | 7
	SELECT 1
