# An infinity is spelled out if its pattern has room.
SELECT to_char(x, '9'), to_char(x, 'MI9999999999.99'), to_char(x, 'FM9999999999.99'), to_char(x, '0000000000') FROM unnest('{inf,-inf}'::numeric[]) x
	to_char:text | to_char:text | to_char:text | to_char:text
	" #" | "   Infinity" | Infinity | " 00Infinity"
	-# | -  Infinity | -Infinity | -00Infinity
	SELECT 2
SELECT to_char(x, '9'), to_char(x, 'MI9999999999.99'), to_char(x, '99999999') FROM unnest('{inf,-inf}'::float8[]) x
	to_char:text | to_char:text | to_char:text
	" #" | "   Infinity" | " Infinity"
	-# | -  Infinity | -Infinity
	SELECT 2

# DEFERRABLE changes nothing, but is shown.
BEGIN DEFERRABLE; SHOW transaction_deferrable; COMMIT
	BEGIN
	transaction_deferrable:text
	on
	SHOW
	COMMIT
SHOW transaction_deferrable
	transaction_deferrable:text
	off
	SHOW
BEGIN; SET TRANSACTION READ ONLY, DEFERRABLE; SHOW transaction_deferrable; ROLLBACK
	BEGIN
	SET
	transaction_deferrable:text
	on
	SHOW
	ROLLBACK
SET SESSION CHARACTERISTICS AS TRANSACTION DEFERRABLE; SHOW default_transaction_deferrable
	SET
	default_transaction_deferrable:text
	on
	SHOW
