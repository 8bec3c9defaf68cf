# Values that are drawn under a change of a sequence, which is then rolled back, do not make it repeat itself.
CREATE SEQUENCE s MAXVALUE 20
	CREATE SEQUENCE
SELECT max(nextval('s')) FROM generate_series(1, 5)
	max:int8
	5
	SELECT 1
BEGIN; ALTER SEQUENCE s INCREMENT BY -1; SELECT nextval('s'), nextval('s'); SELECT last_value FROM s; ROLLBACK
	BEGIN
	ALTER SEQUENCE
	nextval:int8 | nextval:int8
	4 | 3
	SELECT 1
	last_value:int8
	3
	SELECT 1
	ROLLBACK
SELECT nextval('s')
	nextval:int8
	6
	SELECT 1
BEGIN; ALTER SEQUENCE s MAXVALUE 6 CYCLE; SELECT nextval('s'), nextval('s'); ROLLBACK
	BEGIN
	ALTER SEQUENCE
	nextval:int8 | nextval:int8
	1 | 2
	SELECT 1
	ROLLBACK
SELECT nextval('s')
	nextval:int8
	7
	SELECT 1
BEGIN; SAVEPOINT p; ALTER SEQUENCE s INCREMENT BY -1; SELECT nextval('s'); ROLLBACK TO p; SELECT nextval('s'); COMMIT
	BEGIN
	SAVEPOINT
	ALTER SEQUENCE
	nextval:int8
	6
	SELECT 1
	ROLLBACK
	nextval:int8
	8
	SELECT 1
	COMMIT
SELECT nextval('s')
	nextval:int8
	9
	SELECT 1

# If it commits, the sequence goes on from them.
BEGIN; ALTER SEQUENCE s INCREMENT BY -2; SELECT nextval('s'); SAVEPOINT p; SELECT nextval('s'); ROLLBACK TO p; COMMIT
	BEGIN
	ALTER SEQUENCE
	nextval:int8
	7
	SELECT 1
	SAVEPOINT
	nextval:int8
	5
	SELECT 1
	ROLLBACK
	COMMIT
SELECT nextval('s')
	nextval:int8
	3
	SELECT 1
BEGIN; ALTER SEQUENCE s INCREMENT BY 1; SELECT nextval('s'), setval('s', 10), nextval('s'); COMMIT
	BEGIN
	ALTER SEQUENCE
	nextval:int8 | setval:int8 | nextval:int8
	4 | 10 | 11
	SELECT 1
	COMMIT
SELECT nextval('s')
	nextval:int8
	12
	SELECT 1
