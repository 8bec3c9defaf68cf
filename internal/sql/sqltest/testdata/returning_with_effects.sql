# The rows of an addition's RETURNING are filled in after the commit, unless the statement does what cannot be undone.

CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL); CREATE SEQUENCE s
	CREATE TABLE
	CREATE SEQUENCE

INSERT INTO accounts VALUES (1, 10), (2, 10)
	INSERT 0 2

UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2) RETURNING balance, setval('s', 7)
	balance:int4 | setval:int8
	11 | 7
	11 | 7
	UPDATE 2

UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance, pg_try_advisory_lock(1); SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)
	balance:int4 | pg_try_advisory_lock:bool
	12 | t
	UPDATE 1
	pg_advisory_unlock:bool | pg_advisory_unlock:bool
	t | f
	SELECT 1

UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance, setval('s', 8); SELECT 1 / (id - 1) FROM accounts WHERE id = 1
	balance:int4 | setval:int8
	13 | 8
	UPDATE 1
	ERROR 22012

INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1 RETURNING balance, setval('s', 9); SELECT setval('s', 10)
	balance:int4 | setval:int8
	13 | 9
	INSERT 0 1
	setval:int8
	10
	SELECT 1

SELECT * FROM accounts ORDER BY id
	id:int4 | balance:int4
	1 | 13
	2 | 11
	SELECT 2
