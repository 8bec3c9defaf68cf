# No place that holds an expression lets a role call a routine on which it has no EXECUTE, or read past a policy.
CREATE ROLE stranger; CREATE ROLE lapsed; CREATE SCHEMA open; GRANT ALL ON SCHEMA open TO PUBLIC
	CREATE ROLE
	CREATE ROLE
	CREATE SCHEMA
	GRANT
CREATE FUNCTION closed(int) RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
	CREATE FUNCTION
CREATE FUNCTION plain(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
	CREATE FUNCTION
CREATE FUNCTION step(int, int) RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN $1 + $2; END'
	CREATE FUNCTION
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(NEW, OLD); END'
	CREATE FUNCTION
CREATE FUNCTION choose() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.v = 7; RETURN NEW; END'
	CREATE FUNCTION
CREATE DOMAIN theirs AS int CHECK (closed(VALUE) > 0)
	CREATE DOMAIN
CREATE TABLE kept (id int, v int, d theirs); CREATE INDEX ON kept (closed(v)); INSERT INTO kept VALUES (1, 1, 1), (2, 2, 2)
	CREATE TABLE
	CREATE INDEX
	INSERT 0 2
CREATE TRIGGER pass BEFORE UPDATE ON kept FOR EACH ROW EXECUTE FUNCTION pass()
	CREATE TRIGGER
CREATE TABLE parted (v int) PARTITION BY LIST (closed(v)); CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1)
	CREATE TABLE
	CREATE TABLE
	INSERT 0 1
GRANT ALL ON kept, parted TO stranger
	GRANT
CREATE AGGREGATE admins(int) (SFUNC = step, STYPE = int, INITCOND = '0', FINALFUNC = closed)
	CREATE AGGREGATE
SET ROLE lapsed
	SET
	is_superuser = off
CREATE AGGREGATE open.stepping(int) (SFUNC = step, STYPE = int, INITCOND = '0')
	CREATE AGGREGATE
CREATE FUNCTION open.add(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2'
	CREATE FUNCTION
CREATE AGGREGATE open.ending(int) (SFUNC = open.add, STYPE = int, INITCOND = '0', FINALFUNC = closed)
	CREATE AGGREGATE
SET ROLE stranger; SET search_path = open, public
	SET
	SET
CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 9)
	CREATE TABLE
	INSERT 0 9
CREATE DOMAIN own AS int CHECK (closed(VALUE) > 0)
	CREATE DOMAIN
CREATE TABLE by_default (id int DEFAULT closed(9) REFERENCES parent ON DELETE SET DEFAULT); INSERT INTO by_default VALUES (1)
	CREATE TABLE
	INSERT 0 1
CREATE TABLE by_when (id int REFERENCES parent ON DELETE CASCADE); INSERT INTO by_when VALUES (2)
	CREATE TABLE
	INSERT 0 1
CREATE TRIGGER t BEFORE DELETE ON by_when FOR EACH ROW WHEN (closed(OLD.id) > 0) EXECUTE FUNCTION pass()
	CREATE TRIGGER
CREATE TABLE by_check (id int CHECK (closed(id) > 0) REFERENCES parent ON DELETE SET NULL); INSERT INTO by_check VALUES (3)
	CREATE TABLE
	INSERT 0 1
CREATE TABLE by_domain (id own REFERENCES parent ON UPDATE CASCADE); INSERT INTO by_domain VALUES (4)
	CREATE TABLE
	INSERT 0 1
CREATE TABLE by_index (id int, v int REFERENCES parent ON UPDATE CASCADE); CREATE INDEX ON by_index (closed(v)); INSERT INTO by_index VALUES (0, 5)
	CREATE TABLE
	CREATE INDEX
	INSERT 0 1
CREATE TABLE by_column (id int, v int REFERENCES parent ON UPDATE CASCADE, g int GENERATED ALWAYS AS (closed(v)) STORED); INSERT INTO by_column VALUES (0, 6)
	CREATE TABLE
	INSERT 0 1
CREATE TABLE by_where (id int, v int); CREATE INDEX ON by_where (v) WHERE closed(v) > 0; INSERT INTO by_where VALUES (0, 1)
	CREATE TABLE
	CREATE INDEX
	INSERT 0 1
CREATE TABLE by_key (id int, v int) PARTITION BY LIST (closed(v)); CREATE TABLE one PARTITION OF by_key FOR VALUES IN (1, 2); INSERT INTO by_key VALUES (0, 1)
	CREATE TABLE
	CREATE TABLE
	INSERT 0 1
CREATE TABLE harmless (id int, v int); CREATE INDEX ON harmless (plain(v)); INSERT INTO harmless VALUES (0, 1)
	CREATE TABLE
	CREATE INDEX
	INSERT 0 1
RESET ROLE; REVOKE EXECUTE ON FUNCTION closed, plain, step FROM PUBLIC; SET ROLE stranger
	RESET
	REVOKE
	SET
# A foreign key's action.
DELETE FROM parent WHERE id = 1
	ERROR 42501
DELETE FROM parent WHERE id = 2
	ERROR 42501
DELETE FROM parent WHERE id = 3
	ERROR 42501
UPDATE parent SET id = 14 WHERE id = 4
	ERROR 42501
UPDATE parent SET id = 15 WHERE id = 5
	ERROR 42501
UPDATE parent SET id = 16 WHERE id = 6
	ERROR 42501
# It is the child's owner who needs the privilege.
RESET ROLE
	RESET
	is_superuser = on
DELETE FROM parent WHERE id = 3
	ERROR 42501
SET ROLE stranger
	SET
	is_superuser = off
# A value that a trigger sets.
CREATE TRIGGER t BEFORE UPDATE ON by_index FOR EACH ROW EXECUTE FUNCTION choose()
	CREATE TRIGGER
CREATE TRIGGER t BEFORE UPDATE ON by_column FOR EACH ROW EXECUTE FUNCTION choose()
	CREATE TRIGGER
CREATE TRIGGER t BEFORE UPDATE ON by_where FOR EACH ROW EXECUTE FUNCTION choose()
	CREATE TRIGGER
UPDATE by_index SET id = 1
	ERROR 42501
UPDATE by_column SET id = 1
	ERROR 42501
UPDATE by_where SET id = 1
	ERROR 42501
MERGE INTO by_index USING (SELECT 1) one ON true WHEN MATCHED THEN UPDATE SET id = 1
	ERROR 42501
UPDATE by_key SET v = 2
	ERROR 42501
# PostgreSQL computes no old entry. Here that would lend a definer's rights, though neither writer nor owner may have them.
differs: DELETE FROM by_index
	ERROR 42501
# Otherwise what is only computed again needs no privilege.
UPDATE harmless SET id = 1
	UPDATE 1
DELETE FROM harmless
	DELETE 1
UPDATE kept SET id = 3 WHERE id = 1
	UPDATE 1
DELETE FROM kept WHERE id = 2
	DELETE 1
DELETE FROM parted
	DELETE 1
CREATE TRIGGER t BEFORE UPDATE ON kept FOR EACH ROW EXECUTE FUNCTION choose()
	CREATE TRIGGER
UPDATE kept SET id = 4
	ERROR 42501
# An aggregate's functions need the privilege of its owner.
SELECT admins(1)
	admins:int4
	1
	SELECT 1
SELECT stepping(1)
	ERROR 42501
SELECT stepping(1) OVER ()
	ERROR 42501
SELECT ending(1)
	ERROR 42501
RESET ROLE
	RESET
	is_superuser = on
SELECT stepping(1)
	ERROR 42501
GRANT EXECUTE ON FUNCTION step TO lapsed
	GRANT
CREATE TABLE notes (tenant text, note text); INSERT INTO notes VALUES ('stranger', 'mine'), ('other', 'hidden')
	CREATE TABLE
	INSERT 0 2
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = current_user)
	ALTER TABLE
	CREATE POLICY
CREATE VIEW shown AS TABLE notes; ALTER VIEW shown OWNER TO lapsed; GRANT ALL ON notes, shown TO stranger, lapsed
	CREATE VIEW
	ALTER VIEW
	GRANT
SET ROLE stranger
	SET
	is_superuser = off
SELECT stepping(1)
	stepping:int4
	1
	SELECT 1
# A routine in SQL obeys the policies in the transaction that has made it.
BEGIN
	BEGIN
CREATE FUNCTION quoted() RETURNS SETOF text LANGUAGE sql AS 'SELECT note FROM notes'
	CREATE FUNCTION
SELECT quoted()
	quoted:text
	mine
	SELECT 1
CREATE FUNCTION atomic() RETURNS SETOF text LANGUAGE sql BEGIN ATOMIC SELECT note FROM notes; END
	CREATE FUNCTION
SELECT atomic()
	atomic:text
	mine
	SELECT 1
CREATE FUNCTION viewed() RETURNS SETOF text LANGUAGE sql AS 'SELECT note FROM shown'
	CREATE FUNCTION
SELECT viewed()
	viewed:text
	mine
	SELECT 1
CREATE FUNCTION deleted() RETURNS SETOF text LANGUAGE sql AS 'DELETE FROM notes RETURNING note'
	CREATE FUNCTION
SELECT deleted()
	deleted:text
	mine
	SELECT 1
CREATE PROCEDURE forge() LANGUAGE sql AS $$INSERT INTO notes VALUES ('other', 'forged')$$
	CREATE PROCEDURE
CALL forge()
	ERROR 42501
ROLLBACK
	ROLLBACK
RESET ROLE
	RESET
	is_superuser = on
DROP OWNED BY stranger, lapsed CASCADE; DROP ROLE stranger, lapsed
	DROP OWNED
	DROP ROLE
