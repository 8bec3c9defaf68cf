# SKIP LOCKED sees what the statement around it has written.
CREATE TABLE lots (id int PRIMARY KEY, quantity int)
	CREATE TABLE
INSERT INTO lots VALUES (1, 10)
	INSERT 0 1
CREATE TABLE seen (op text, id int, quantity int)
	CREATE TABLE
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN \
  INSERT INTO seen SELECT tg_op, * FROM (SELECT * FROM lots FOR UPDATE SKIP LOCKED) l; RETURN NULL; END$$
	CREATE FUNCTION
CREATE TRIGGER look AFTER INSERT OR UPDATE ON lots FOR EACH ROW EXECUTE FUNCTION look()
	CREATE TRIGGER
INSERT INTO lots VALUES (2, 10)
	INSERT 0 1
UPDATE lots SET quantity = quantity - 3 WHERE id = 1
	UPDATE 1
TABLE seen
	op:text | id:int4 | quantity:int4
	INSERT | 1 | 10
	INSERT | 2 | 10
	UPDATE | 1 | 7
	UPDATE | 2 | 10
	SELECT 4
CREATE TABLE jobs (id int PRIMARY KEY)
	CREATE TABLE
CREATE FUNCTION waiting() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) j'
	CREATE FUNCTION
INSERT INTO jobs VALUES (1), (2) RETURNING waiting()
	waiting:int8
	1
	2
	INSERT 0 2

# A STABLE function does not, whereas a volatile one does.
CREATE TABLE accounts (id int PRIMARY KEY, balance int, owner text UNIQUE)
	CREATE TABLE
INSERT INTO accounts VALUES (1, 30, 'a'), (2, 0, 'b')
	INSERT 0 2
CREATE FUNCTION balance_of(i int) RETURNS int LANGUAGE sql STABLE AS 'SELECT balance FROM accounts WHERE id = i'
	CREATE FUNCTION
CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql STABLE AS $$BEGIN RETURN (SELECT sum(balance) + balance_of(2) FROM accounts); END$$
	CREATE FUNCTION
CREATE FUNCTION id_of(o text) RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM accounts WHERE owner = o'
	CREATE FUNCTION
CREATE FUNCTION deposit(i int, x int) RETURNS void LANGUAGE sql AS 'UPDATE accounts SET balance = balance + x WHERE id = i'
	CREATE FUNCTION
CREATE FUNCTION latest(i int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN balance_of(i); END$$
	CREATE FUNCTION
CREATE FUNCTION rename(i int, o text) RETURNS void LANGUAGE sql AS 'UPDATE accounts SET owner = o WHERE id = i'
	CREATE FUNCTION
SELECT deposit(1, 5), balance_of(1), total(), latest(1) FROM generate_series(1, 3)
	deposit:2278 | balance_of:int4 | total:int8 | latest:int4
	NULL | 30 | 30 | 35
	NULL | 30 | 30 | 40
	NULL | 30 | 30 | 45
	SELECT 3
BEGIN
	BEGIN
SELECT deposit(2, 1)
	deposit:2278
	NULL
	SELECT 1
SELECT deposit(2, 5), balance_of(2), rename(2, 'c'), id_of('b'), id_of('c')
	deposit:2278 | balance_of:int4 | rename:2278 | id_of:int4 | id_of:int4
	NULL | 1 | NULL | 2 | NULL
	SELECT 1
SELECT balance_of(2), id_of('c')
	balance_of:int4 | id_of:int4
	6 | 2
	SELECT 1
COMMIT
	COMMIT
SELECT deposit(id_of('a'), 1) FROM generate_series(1, 3)
	deposit:2278
	NULL
	NULL
	NULL
	SELECT 3
INSERT INTO accounts SELECT n, 1 FROM generate_series(3, 4) n RETURNING latest(3), balance_of(3)
	latest:int4 | balance_of:int4
	1 | NULL
	1 | NULL
	INSERT 0 2
TABLE accounts
	id:int4 | balance:int4 | owner:text
	1 | 48 | a
	2 | 6 | c
	3 | 1 | NULL
	4 | 1 | NULL
	SELECT 4

# Nor does a portal that was bound before the write.
BEGIN
	BEGIN
wire: Parse "" "SELECT balance FROM accounts WHERE id = 1" | Bind "before" "" | Sync
	ParseComplete
	BindComplete
	ready T
wire: Parse "" "SELECT balance_of(1)" | Bind "calls" "" | Sync
	ParseComplete
	BindComplete
	ready T
wire: Parse "" "SELECT balance_of(1) / 0" | Bind "fails" "" | Sync
	ParseComplete
	BindComplete
	ready T
UPDATE accounts SET balance = 0
	UPDATE 4
wire: Execute "before" 0 | Execute "calls" 0 | Execute "fails" 0 | Sync
	48
	SELECT 1
	48
	SELECT 1
	ERROR 22012
	ready E
ROLLBACK
	ROLLBACK

# A cursor FOR UPDATE leaves out a row that has been updated since, if only to the same values.
CREATE TABLE entries (account int REFERENCES accounts)
	CREATE TABLE
BEGIN
	BEGIN
DECLARE k CURSOR FOR SELECT id FROM accounts ORDER BY id FOR UPDATE
	DECLARE CURSOR
UPDATE accounts SET balance = balance WHERE id = 1
	UPDATE 1
INSERT INTO entries VALUES (2)
	INSERT 0 1
SAVEPOINT s
	SAVEPOINT
UPDATE accounts SET balance = balance WHERE id = 3
	UPDATE 1
ROLLBACK TO s
	ROLLBACK
UPDATE accounts SET balance = balance + 0 WHERE id = 4
	UPDATE 1
FETCH ALL k
	id:int4
	2
	3
	FETCH 2
ROLLBACK
	ROLLBACK
