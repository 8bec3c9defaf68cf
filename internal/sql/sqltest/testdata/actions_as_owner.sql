# A foreign key's action runs as the owner of the table that it changes. AFTER triggers wait for the user's statement.
CREATE ROLE kid_owner; CREATE ROLE parent_user
	CREATE ROLE
	CREATE ROLE
CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2), (3), (4); GRANT ALL ON parents TO parent_user
	CREATE TABLE
	INSERT 0 4
	GRANT
CREATE TABLE kids (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE)
	CREATE TABLE
CREATE TABLE toys (id int PRIMARY KEY, kid int DEFAULT length(current_user) REFERENCES kids ON DELETE SET DEFAULT)
	CREATE TABLE
INSERT INTO kids VALUES (1, 1), (2, 2), (3, 3), (5, 4); INSERT INTO toys VALUES (1, 1)
	INSERT 0 4
	INSERT 0 1
CREATE TABLE seen (n serial, what text); GRANT ALL ON seen, seen_n_seq TO PUBLIC
	CREATE TABLE
	GRANT
CREATE TABLE owners_only (n int); ALTER TABLE owners_only OWNER TO kid_owner; ALTER TABLE kids OWNER TO kid_owner
	CREATE TABLE
	ALTER TABLE
	ALTER TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen (what) VALUES (concat_ws(' ', tg_table_name, tg_when, tg_level, tg_op, current_user)); RETURN coalesce(new, old); END $$
	CREATE FUNCTION
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO owners_only VALUES (old.id); RETURN old; END $$
	CREATE FUNCTION
CREATE TRIGGER a BEFORE UPDATE OR DELETE ON kids FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER b AFTER UPDATE OR DELETE ON kids FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER c BEFORE UPDATE OR DELETE ON kids FOR EACH STATEMENT EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER d AFTER UPDATE OR DELETE ON kids FOR EACH STATEMENT EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER e BEFORE DELETE ON kids FOR EACH ROW EXECUTE FUNCTION tally()
	CREATE TRIGGER
CREATE TRIGGER a BEFORE UPDATE ON toys FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
SET ROLE parent_user
	SET
	is_superuser = off
DELETE FROM parents WHERE id = 1 RETURNING current_user
	current_user:name
	parent_user
	DELETE 1
UPDATE parents SET id = 7 WHERE id = 2
	UPDATE 1
SELECT current_user
	current_user:name
	parent_user
	SELECT 1
SELECT what FROM seen ORDER BY n
	what:text
	kids BEFORE STATEMENT DELETE kid_owner
	kids BEFORE ROW DELETE kid_owner
	toys BEFORE ROW UPDATE admin
	kids AFTER ROW DELETE parent_user
	kids AFTER STATEMENT DELETE parent_user
	kids BEFORE STATEMENT UPDATE kid_owner
	kids BEFORE ROW UPDATE kid_owner
	kids AFTER ROW UPDATE parent_user
	kids AFTER STATEMENT UPDATE parent_user
	SELECT 9
RESET ROLE
	RESET
	is_superuser = on
SELECT * FROM toys
	id:int4 | kid:int4
	1 | 5
	SELECT 1
SELECT * FROM owners_only
	n:int4
	1
	SELECT 1
# The role is the user's again after a failure, and the action cannot change it.
CREATE OR REPLACE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET ROLE admin; RETURN old; END $$
	CREATE FUNCTION
SET ROLE parent_user
	SET
	is_superuser = off
DELETE FROM parents WHERE id = 3
	ERROR 42501
DO $$ BEGIN DELETE FROM parents WHERE id = 3; EXCEPTION WHEN insufficient_privilege THEN RAISE NOTICE '%', current_user; END $$
	DO
SELECT current_user
	current_user:name
	parent_user
	SELECT 1
RESET ROLE
	RESET
	is_superuser = on
DROP TABLE toys, kids, parents, owners_only; DROP ROLE kid_owner, parent_user
	DROP TABLE
	DROP ROLE
