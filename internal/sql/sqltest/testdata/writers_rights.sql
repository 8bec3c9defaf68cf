# What a role that may write, and little else, is refused.
CREATE ROLE scribe
	CREATE ROLE
CREATE TABLE parted (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)
	CREATE TABLE
CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF parted FOR VALUES FROM (10) TO (20)
	CREATE TABLE
	CREATE TABLE
INSERT INTO parted VALUES (1, 0), (11, 0); GRANT INSERT, UPDATE, DELETE ON parted TO scribe
	INSERT 0 2
	GRANT
# A system column is read like any other: it needs SELECT.
SET ROLE scribe
	SET
	is_superuser = off
UPDATE parted SET v = 1
	UPDATE 2
UPDATE parted SET v = 2 RETURNING tableoid::regclass::text
	ERROR 42501
UPDATE parted SET v = 3 WHERE tableoid = 'high'::regclass
	ERROR 42501
DELETE FROM parted p WHERE p.tableoid = 0
	ERROR 42501
INSERT INTO parted VALUES (2, 0) RETURNING tableoid::regclass::text
	ERROR 42501
INSERT INTO parted VALUES (3, 0) ON CONFLICT DO NOTHING RETURNING xmax = 0
	ERROR 42501
RESET ROLE
	RESET
	is_superuser = on
# And it brings in the policies for SELECT.
GRANT SELECT ON parted TO scribe; ALTER TABLE parted ENABLE ROW LEVEL SECURITY
	GRANT
	ALTER TABLE
CREATE POLICY sees ON parted FOR SELECT USING (id < 10); CREATE POLICY changes ON parted FOR UPDATE USING (true); CREATE POLICY deletes ON parted FOR DELETE USING (true)
	CREATE POLICY
	CREATE POLICY
	CREATE POLICY
SET ROLE scribe
	SET
	is_superuser = off
UPDATE parted SET v = 4 RETURNING tableoid::regclass::text
	tableoid:text
	low
	UPDATE 1
DELETE FROM parted WHERE tableoid = 'high'::regclass
	DELETE 0
RESET ROLE
	RESET
	is_superuser = on
# An update needs EXECUTE on the functions that an index, a generated column or a domain applies to what it assigns.
CREATE FUNCTION secret(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n * 7; END'; REVOKE ALL ON FUNCTION secret FROM PUBLIC
	CREATE FUNCTION
	REVOKE
CREATE DOMAIN guarded AS int CHECK (secret(VALUE) > 0)
	CREATE DOMAIN
CREATE TABLE derived (id int PRIMARY KEY, plain int, a int, b int, c int, d int, e guarded, of_a int GENERATED ALWAYS AS (secret(a)) STORED, of_d int GENERATED ALWAYS AS (d + 1) STORED)
	CREATE TABLE
CREATE INDEX ON derived (secret(b)); CREATE INDEX ON derived (id) WHERE secret(c) > 0; CREATE INDEX ON derived (secret(of_d))
	CREATE INDEX
	CREATE INDEX
	CREATE INDEX
INSERT INTO derived VALUES (1, 1, 1, 1, 1, 1); GRANT ALL ON derived TO scribe
	INSERT 0 1
	GRANT
SET ROLE scribe
	SET
	is_superuser = off
UPDATE derived SET plain = 2 RETURNING of_a
	of_a:int4
	7
	UPDATE 1
UPDATE derived SET a = 2 RETURNING of_a
	ERROR 42501
UPDATE derived SET b = 2
	ERROR 42501
UPDATE derived SET c = 2
	ERROR 42501
UPDATE derived SET d = 2
	ERROR 42501
UPDATE derived SET e = 2
	ERROR 42501
MERGE INTO derived USING (SELECT 1) one ON true WHEN MATCHED THEN UPDATE SET a = 3
	ERROR 42501
RESET ROLE; GRANT EXECUTE ON FUNCTION secret TO scribe; SET ROLE scribe
	RESET
	GRANT
	SET
UPDATE derived SET a = 4, b = 4, c = 4, d = 4, e = 4 RETURNING of_a
	of_a:int4
	28
	UPDATE 1
RESET ROLE
	RESET
	is_superuser = on
# A view locks no more than its owner may, whoever asks.
CREATE VIEW window_on AS SELECT * FROM low; ALTER VIEW window_on OWNER TO scribe
	CREATE VIEW
	ALTER VIEW
BEGIN; LOCK TABLE window_on IN ACCESS SHARE MODE
	BEGIN
	ERROR 42501
ROLLBACK
	ROLLBACK
GRANT SELECT ON low TO scribe
	GRANT
BEGIN; LOCK TABLE window_on IN ACCESS SHARE MODE
	BEGIN
	LOCK TABLE
ROLLBACK
	ROLLBACK
# A foreign key's action does no more than the owner of the table that it changes may.
CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE entry (account int REFERENCES account ON DELETE CASCADE ON UPDATE CASCADE); CREATE TABLE note (account int REFERENCES account ON DELETE SET NULL)
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
INSERT INTO account VALUES (1), (2), (3); INSERT INTO entry VALUES (1), (2); INSERT INTO note VALUES (3)
	INSERT 0 3
	INSERT 0 2
	INSERT 0 1
ALTER TABLE entry OWNER TO scribe; ALTER TABLE note OWNER TO scribe; REVOKE UPDATE, DELETE ON entry FROM scribe
	ALTER TABLE
	ALTER TABLE
	REVOKE
DELETE FROM account WHERE id = 1
	ERROR 42501
UPDATE account SET id = 4 WHERE id = 1
	ERROR 42501
GRANT DELETE ON entry TO scribe
	GRANT
DELETE FROM account WHERE id = 1
	DELETE 1
UPDATE account SET id = 4 WHERE id = 2
	ERROR 42501
GRANT UPDATE ON entry TO scribe
	GRANT
UPDATE account SET id = 4 WHERE id = 2
	UPDATE 1
REVOKE UPDATE ON note FROM scribe
	REVOKE
DELETE FROM account WHERE id = 3
	ERROR 42501
GRANT UPDATE ON note TO scribe; REVOKE DELETE ON note FROM scribe
	GRANT
	REVOKE
DELETE FROM account WHERE id = 3
	DELETE 1
SELECT * FROM entry, note
	account:int4 | account:int4
	4 | NULL
	SELECT 1
DROP VIEW window_on; DROP TABLE entry, note, account, parted, derived; DROP DOMAIN guarded; DROP FUNCTION secret; DROP ROLE scribe
	DROP VIEW
	DROP TABLE
	DROP DOMAIN
	DROP FUNCTION
	DROP ROLE
