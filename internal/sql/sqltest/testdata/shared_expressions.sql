# A subquery means the same whether an index serves it, is only tried for it, or does both.
CREATE TABLE accounts (id int PRIMARY KEY, iban text UNIQUE, balance numeric, state text)
	CREATE TABLE
INSERT INTO accounts VALUES (1, 'A', 10, 'open'), (2, 'B', 20, 'open'), (3, 'C', 30, 'open')
	INSERT 0 3
CREATE TABLE fraud (id int PRIMARY KEY, iban text, fee int)
	CREATE TABLE
INSERT INTO fraud VALUES (2, 'B', 5), (7, NULL, 6), (8, 'B', 7)
	INSERT 0 3
UPDATE accounts SET state = 'frozen' WHERE iban IN (SELECT iban FROM fraud)
	UPDATE 1
UPDATE accounts SET balance = balance * 2 WHERE iban = ANY (SELECT iban FROM fraud)
	UPDATE 1
UPDATE accounts SET balance = balance + 1 WHERE iban IN (SELECT iban FROM fraud)
	UPDATE 1
UPDATE accounts SET state = 'listed' WHERE iban IN (VALUES ('A'), ('Z'))
	UPDATE 1
UPDATE accounts SET state = 'taken' WHERE iban IN (SELECT iban FROM accounts WHERE state = 'open' FOR UPDATE SKIP LOCKED LIMIT 1)
	UPDATE 1
TABLE accounts
	id:int4 | iban:text | balance:numeric | state:text
	1 | A | 10 | listed
	2 | B | 41 | frozen
	3 | C | 30 | taken
	SELECT 3

# Each use of a column that a view computes has a subquery of its own.
CREATE VIEW marked AS SELECT id, balance, id IN (SELECT id FROM fraud) AS listed, \
  EXISTS (SELECT FROM fraud f WHERE f.id = a.id AND fee > 0) AS found, (SELECT fee FROM fraud f WHERE f.id = a.id) AS fee FROM accounts a
	CREATE VIEW
CREATE VIEW above AS SELECT *, NOT found AS clear FROM marked
	CREATE VIEW
UPDATE marked SET balance = CASE WHEN listed THEN 1 ELSE 100 END WHERE listed RETURNING *
	id:int4 | balance:numeric | listed:bool | found:bool | fee:int4
	2 | 1 | t | t | 5
	UPDATE 1
UPDATE marked SET balance = CASE WHEN found THEN 2 ELSE 100 END WHERE found RETURNING *
	id:int4 | balance:numeric | listed:bool | found:bool | fee:int4
	2 | 2 | t | t | 5
	UPDATE 1
UPDATE above SET balance = CASE WHEN found THEN 100 ELSE 3 END WHERE clear AND NOT found RETURNING *
	id:int4 | balance:numeric | listed:bool | found:bool | fee:int4 | clear:bool
	1 | 3 | f | f | NULL | t
	3 | 3 | f | f | NULL | t
	UPDATE 2
UPDATE above SET balance = fee + fee WHERE fee > 0 AND found AND found RETURNING *
	id:int4 | balance:numeric | listed:bool | found:bool | fee:int4 | clear:bool
	2 | 10 | t | t | 5 | f
	UPDATE 1
CREATE VIEW twice AS SELECT id, found FROM marked WHERE found
	CREATE VIEW
DELETE FROM twice WHERE found RETURNING *
	id:int4 | found:bool
	2 | t
	DELETE 1
TABLE accounts
	id:int4 | iban:text | balance:numeric | state:text
	1 | A | 3 | listed
	3 | C | 3 | taken
	SELECT 2
CREATE TABLE parts (id int PRIMARY KEY, fee int) PARTITION BY HASH (id)
	CREATE TABLE
CREATE TABLE parts0 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0)
	CREATE TABLE
CREATE TABLE parts1 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1)
	CREATE TABLE
INSERT INTO parts SELECT generate_series(1, 8), 0
	INSERT 0 8
CREATE VIEW marked_parts AS SELECT *, id IN (SELECT id FROM fraud) AS listed FROM parts
	CREATE VIEW
UPDATE marked_parts SET fee = CASE WHEN listed THEN 1 ELSE 100 END WHERE listed RETURNING *
	id:int4 | fee:int4 | listed:bool
	2 | 1 | t
	7 | 1 | t
	8 | 1 | t
	UPDATE 3
