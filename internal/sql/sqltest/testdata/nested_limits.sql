# A reader that has had enough stops all that is below it, also when a LIMIT there ends on the same row.
CREATE TABLE accounts (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE entries (account int, n int, amount int, PRIMARY KEY (account, n))
	CREATE TABLE
INSERT INTO accounts SELECT generate_series(1, 5)
	INSERT 0 5
INSERT INTO entries SELECT id, 1, 10 * id FROM accounts
	INSERT 0 5
SELECT id, amount FROM accounts, LATERAL (SELECT amount FROM entries WHERE account = id ORDER BY n DESC LIMIT 1) e ORDER BY id LIMIT 2
	id:int4 | amount:int4
	1 | 10
	2 | 20
	SELECT 2
(SELECT id FROM accounts WHERE id = 1 LIMIT 1) UNION ALL (SELECT id FROM accounts WHERE id = 5) LIMIT 1
	id:int4
	1
	SELECT 1
SELECT EXISTS (SELECT FROM accounts, LATERAL (SELECT FROM entries WHERE account = id LIMIT 1) e)
	exists:bool
	t
	SELECT 1
SELECT (SELECT id FROM accounts, LATERAL (SELECT FROM entries WHERE account = id LIMIT 1) e ORDER BY id LIMIT 1)
	id:int4
	1
	SELECT 1
SELECT id FROM accounts a WHERE id = ANY ((SELECT a.id LIMIT 1) UNION ALL SELECT NULL)
	id:int4
	1
	2
	3
	4
	5
	SELECT 5
WITH RECURSIVE r (n) AS ((SELECT 1 LIMIT 1) UNION ALL SELECT n + 1 FROM r WHERE n < 9) SELECT n FROM r LIMIT 1
	n:int4
	1
	SELECT 1
SELECT min(id) FROM accounts, LATERAL (SELECT FROM entries WHERE account = id LIMIT 1) e
	min:int4
	1
	SELECT 1
DELETE FROM accounts WHERE id IN (SELECT id FROM accounts, LATERAL (SELECT FROM entries WHERE account = id LIMIT 1) e ORDER BY id LIMIT 2)
	DELETE 2
TABLE accounts
	id:int4
	3
	4
	5
	SELECT 3
