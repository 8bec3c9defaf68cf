# A row that breaks a NOT VALID foreign key is not checked again for a change of its own key.
CREATE TABLE parent (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE child (id int PRIMARY KEY, parent int)
	CREATE TABLE
INSERT INTO child VALUES (1, 7)
	INSERT 0 1
ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES parent NOT VALID
	ALTER TABLE
UPDATE child SET id = 2
	UPDATE 1
UPDATE child SET id = 3, parent = 8
	ERROR 23503 child_parent_fkey
# A new row does not escape its deferred check by moving.
ALTER TABLE child ALTER CONSTRAINT child_parent_fkey DEFERRABLE INITIALLY DEFERRED
	ALTER TABLE
UPDATE child SET id = 3
	UPDATE 1
BEGIN
	BEGIN
INSERT INTO child VALUES (10, 7)
	INSERT 0 1
UPDATE child SET id = 11 WHERE id = 10
	UPDATE 1
COMMIT
	ERROR 23503 child_parent_fkey
# Nor does it escape the check at the end of its statement.
CREATE TABLE tree (id int PRIMARY KEY, up int)
	CREATE TABLE
ALTER TABLE tree ADD FOREIGN KEY (up) REFERENCES tree NOT VALID
	ALTER TABLE
CREATE FUNCTION shift() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE tree SET id = id + 100; RETURN NEW; END'
	CREATE FUNCTION
CREATE TRIGGER shift BEFORE INSERT ON tree FOR EACH ROW EXECUTE FUNCTION shift()
	CREATE TRIGGER
INSERT INTO tree VALUES (1, 7), (2, NULL)
	ERROR 23503 tree_up_fkey
DROP TRIGGER shift ON tree
	DROP TRIGGER
# A parent still cannot move away from its child.
INSERT INTO tree VALUES (1, NULL), (2, 1)
	INSERT 0 2
UPDATE tree SET id = id + 10
	ERROR 23503 tree_up_fkey
ALTER TABLE child VALIDATE CONSTRAINT child_parent_fkey
	ERROR 23503 child_parent_fkey
SELECT * FROM child
	id:int4 | parent:int4
	3 | 7
	SELECT 1
