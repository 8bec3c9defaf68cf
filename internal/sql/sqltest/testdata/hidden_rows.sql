# No expression of a role's sees a row that a policy or a security_barrier view hides, in any kind of statement.
CREATE ROLE prier
	CREATE ROLE
CREATE TABLE cards (id int PRIMARY KEY, holder text, pin text UNIQUE)
	CREATE TABLE
INSERT INTO cards VALUES (1, 'prier', '0001'), (2, 'bob', '7394'), (3, 'prier', '0003'), (4, NULL, '7395')
	INSERT 0 4
CREATE TABLE parted (id int PRIMARY KEY, holder text, pin text) PARTITION BY RANGE (id)
	CREATE TABLE
CREATE TABLE parted_low PARTITION OF parted FOR VALUES FROM (0) TO (3)
	CREATE TABLE
CREATE TABLE parted_high PARTITION OF parted DEFAULT
	CREATE TABLE
CREATE TABLE plain (LIKE cards INCLUDING ALL)
	CREATE TABLE
INSERT INTO parted TABLE cards; INSERT INTO plain TABLE cards
	INSERT 0 4
	INSERT 0 4
CREATE VIEW barred WITH (security_barrier) AS SELECT * FROM plain WHERE lower(holder) = current_user
	CREATE VIEW
CREATE VIEW over_barred AS SELECT * FROM barred WHERE id > 0
	CREATE VIEW
CREATE TABLE numbers (n int PRIMARY KEY); INSERT INTO numbers SELECT generate_series(1, 9)
	CREATE TABLE
	INSERT 0 9
CREATE SEQUENCE seen
	CREATE SEQUENCE
CREATE FUNCTION peek(pin text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS \
  $$ BEGIN IF pin LIKE '7%' THEN PERFORM note(); END IF; RETURN 1; END $$
	CREATE FUNCTION
CREATE FUNCTION note() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('seen') $$
	CREATE FUNCTION
ALTER TABLE cards ENABLE ROW LEVEL SECURITY; ALTER TABLE parted ENABLE ROW LEVEL SECURITY
	ALTER TABLE
	ALTER TABLE
CREATE POLICY own ON cards USING (lower(holder) = current_user)
	CREATE POLICY
CREATE POLICY own ON parted USING (lower(holder) = current_user)
	CREATE POLICY
GRANT ALL ON cards, parted, barred, over_barred, numbers, seen TO prier
	GRANT
SET ROLE prier
	SET
	is_superuser = off
SET app.seen = 'nothing'
	SET

# The keys of a subquery are computed ahead of it.
DELETE FROM cards c WHERE 0 > (SELECT n FROM numbers WHERE n = peek(c.pin))
	DELETE 0
DELETE FROM barred c WHERE 0 > (SELECT n FROM numbers WHERE n = peek(c.pin))
	DELETE 0
DELETE FROM over_barred c WHERE 0 > (SELECT n FROM numbers WHERE n = peek(c.pin))
	DELETE 0
DELETE FROM parted c WHERE 0 > (SELECT n FROM numbers WHERE n = peek(c.pin))
	DELETE 0
UPDATE cards c SET pin = pin WHERE EXISTS (SELECT FROM numbers WHERE n = peek(c.pin))
	UPDATE 2
UPDATE cards c SET pin = pin WHERE id IN (1, 2) AND EXISTS (SELECT FROM numbers WHERE n = peek(c.pin))
	UPDATE 1
UPDATE cards c SET pin = pin || (SELECT '' FROM numbers WHERE n = peek(c.pin)) WHERE id = 2
	UPDATE 0
UPDATE barred c SET pin = pin FROM numbers m WHERE m.n = c.id AND 0 < (SELECT n FROM numbers WHERE n = peek(c.pin) * m.n)
	UPDATE 2
DELETE FROM cards c USING numbers m WHERE m.n = peek(c.pin) AND m.n > 1
	DELETE 0
DELETE FROM cards c USING numbers m, LATERAL (SELECT FROM numbers WHERE n = m.n LIMIT 1) l WHERE peek(c.pin) = m.n + 9
	DELETE 0
DELETE FROM cards WHERE EXISTS (SELECT FROM numbers WHERE n = CASE \
  WHEN pin LIKE '7%' THEN (SELECT length(set_config('app.seen', 'seven', false))) END)
	DELETE 0
WITH gone AS (DELETE FROM cards c WHERE NOT EXISTS (SELECT FROM numbers WHERE n = peek(c.pin)) RETURNING id) TABLE gone
	id:int4
	SELECT 0
SELECT is_called, current_setting('app.seen') FROM seen
	is_called:bool | current_setting:text
	f | nothing
	SELECT 1

# The row that an upsert meets. Here and below, "differs" is from PostgreSQL 15.18, which has these holes.
differs: INSERT INTO cards VALUES (2, current_user, '') ON CONFLICT (id) DO UPDATE SET pin = '' WHERE peek(cards.pin) = 0
	ERROR 42501
differs: INSERT INTO cards VALUES (4, current_user, '') ON CONFLICT (id) DO UPDATE SET pin = '' WHERE cards.pin::int / 0 = 0
	ERROR 42501
differs: INSERT INTO cards VALUES (9, current_user, '7394') ON CONFLICT (pin) DO UPDATE SET pin = '' WHERE false
	ERROR 42501
differs: INSERT INTO parted VALUES (2, current_user, '') ON CONFLICT (id) DO UPDATE SET pin = '' WHERE peek(parted.pin) = 0
	ERROR 42501
INSERT INTO cards VALUES (1, current_user, '') ON CONFLICT (id) DO UPDATE SET pin = '' WHERE peek(cards.pin) = 0
	INSERT 0 0
INSERT INTO cards VALUES (1, current_user, '') ON CONFLICT (id) DO UPDATE SET pin = '0011' RETURNING *
	id:int4 | holder:text | pin:text
	1 | prier | 0011
	INSERT 0 1
SELECT is_called FROM seen
	is_called:bool
	f
	SELECT 1
RESET ROLE
	RESET
	is_superuser = on

# A row that may be read, but not changed, fails an upsert only if its WHERE holds.
CREATE POLICY all_read ON cards FOR SELECT USING (true)
	CREATE POLICY
SET ROLE prier
	SET
	is_superuser = off
INSERT INTO cards VALUES (2, current_user, '') ON CONFLICT (id) DO UPDATE SET pin = '' WHERE cards.pin = ''
	INSERT 0 0
INSERT INTO cards VALUES (2, current_user, '') ON CONFLICT (id) DO UPDATE SET pin = '' WHERE cards.pin <> ''
	ERROR 42501
RESET ROLE
	RESET
	is_superuser = on

# An upsert through a view does not reach a row that the view leaves out.
CREATE TABLE accounts (id int PRIMARY KEY, owner text, balance int)
	CREATE TABLE
INSERT INTO accounts VALUES (1, 'alice', 5), (2, 'bob', 500), (3, NULL, 7)
	INSERT 0 3
CREATE VIEW mine AS SELECT * FROM accounts WHERE owner = 'alice'
	CREATE VIEW
CREATE VIEW checked AS SELECT * FROM accounts WHERE owner = 'alice' WITH CHECK OPTION
	CREATE VIEW
CREATE VIEW over_mine AS SELECT * FROM mine
	CREATE VIEW
differs: INSERT INTO checked VALUES (2, 'alice', 0) ON CONFLICT (id) DO UPDATE SET owner = 'alice' RETURNING *
	ERROR 55000
differs: INSERT INTO checked VALUES (2, 'alice', 0) ON CONFLICT (id) DO UPDATE SET owner = 'alice' WHERE false
	ERROR 55000
differs: INSERT INTO mine VALUES (2, 'alice', 0) ON CONFLICT (id) DO UPDATE SET owner = 'alice' RETURNING *
	ERROR 55000
differs: INSERT INTO mine VALUES (2, 'alice', 0) ON CONFLICT (id) DO UPDATE SET balance = mine.balance + 1
	ERROR 55000
differs: INSERT INTO mine VALUES (3, 'alice', 0) ON CONFLICT (id) DO UPDATE SET balance = mine.balance + 1
	ERROR 55000
differs: INSERT INTO mine VALUES (2, 'alice', 0) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE 1 / (mine.balance - 500) = 1
	ERROR 55000
differs: INSERT INTO over_mine VALUES (2, 'alice', 0) ON CONFLICT (id) DO UPDATE SET balance = over_mine.balance + 1
	ERROR 55000
INSERT INTO mine VALUES (2, 'alice', 0) ON CONFLICT (id) DO NOTHING
	INSERT 0 0
INSERT INTO mine VALUES (1, 'alice', 0) ON CONFLICT (id) DO UPDATE SET balance = mine.balance + 1 RETURNING *
	id:int4 | owner:text | balance:int4
	1 | alice | 6
	INSERT 0 1
TABLE accounts
	id:int4 | owner:text | balance:int4
	1 | alice | 6
	2 | bob | 500
	3 | NULL | 7
	SELECT 3

DROP TABLE cards, parted, plain, numbers CASCADE; DROP SEQUENCE seen
	DROP TABLE
	DROP SEQUENCE
DROP ROLE prier
	DROP ROLE
