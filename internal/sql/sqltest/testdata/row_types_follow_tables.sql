# PG2. A parameter of a table's row type is read by the columns that the table has now.
CREATE TABLE fee (id int PRIMARY KEY, code int, amount int, due date)
	CREATE TABLE
CREATE FUNCTION keep(f fee) RETURNS void LANGUAGE sql AS 'INSERT INTO fee VALUES (f.*)'
	CREATE FUNCTION
PREPARE keep AS SELECT keep($1)
	PREPARE
EXECUTE keep('(1,5,300,2025-03-04)')
	keep:2278
	NULL
	SELECT 1
ALTER TABLE fee ALTER amount TYPE numeric, ALTER due TYPE timestamp
	ALTER TABLE
EXECUTE keep('(2,5,300.5,2025-03-04)')
	keep:2278
	NULL
	SELECT 1
ALTER TABLE fee DROP code
	ALTER TABLE
EXECUTE keep('(3,5,300,2025-03-04)')
	ERROR 22007
EXECUTE keep('(3,300,2025-03-04)')
	keep:2278
	NULL
	SELECT 1
ALTER TABLE fee ADD note text
	ALTER TABLE
EXECUTE keep('(4,300,2025-03-04,late)')
	keep:2278
	NULL
	SELECT 1
SELECT * FROM fee ORDER BY id
	id:int4 | amount:numeric | due:timestamp | note:text
	1 | 300 | 2025-03-04 00:00:00 | NULL
	2 | 300.5 | 2025-03-04 00:00:00 | NULL
	3 | 300 | 2025-03-04 00:00:00 | NULL
	4 | 300 | 2025-03-04 00:00:00 | late
	SELECT 4
# PG3. So is a variable.
CREATE TABLE rate (id int PRIMARY KEY, junk int, cents int, units int); INSERT INTO rate VALUES (1, 8, 250, 4)
	CREATE TABLE
	INSERT 0 1
DO $$ DECLARE r rate%ROWTYPE; BEGIN ALTER TABLE rate DROP junk; FOR r IN SELECT * FROM rate LOOP UPDATE rate SET cents = r.cents + 1; END LOOP; END $$
	DO
DO $$ DECLARE r rate; BEGIN ALTER TABLE rate ALTER cents TYPE numeric(8, 2) USING cents / 100.0; SELECT * INTO r FROM rate; UPDATE rate SET cents = r.cents + 1; END $$
	DO
DO $$ DECLARE r rate; BEGIN ALTER TABLE rate ADD extra int DEFAULT 6; EXECUTE 'SELECT * FROM rate' INTO r; r.id := 2; r.extra := r.extra + 1; INSERT INTO rate VALUES (r.*); END $$
	DO
SELECT * FROM rate ORDER BY id
	id:int4 | cents:numeric(524294) | units:int4 | extra:int4
	1 | 3.51 | 4 | 6
	2 | 3.51 | 4 | 7
	SELECT 2
