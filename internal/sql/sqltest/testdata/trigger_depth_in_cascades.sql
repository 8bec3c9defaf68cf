# A foreign key's action counts as a trigger, so a guard can let cascades through and stop direct deletions.
CREATE TABLE orders (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE lines (id int PRIMARY KEY, parent int REFERENCES orders ON DELETE CASCADE ON UPDATE SET NULL)
	CREATE TABLE
CREATE TABLE notes (line int REFERENCES lines ON DELETE CASCADE)
	CREATE TABLE
CREATE TABLE depths (what text)
	CREATE TABLE
INSERT INTO orders VALUES (1), (2); INSERT INTO lines VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1)
	INSERT 0 2
	INSERT 0 2
	INSERT 0 1
CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF pg_trigger_depth() = 1 THEN RETURN NULL; END IF; RETURN old; END$$
	CREATE FUNCTION
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO depths VALUES (concat_ws(' ', tg_name, tg_op, pg_trigger_depth())); RETURN coalesce(new, old); END$$
	CREATE FUNCTION
CREATE TRIGGER guard BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION guard()
	CREATE TRIGGER
CREATE TRIGGER before_row BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER before_statement BEFORE DELETE ON notes EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER after_row AFTER UPDATE OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION note()
	CREATE TRIGGER
CREATE TRIGGER only_direct AFTER UPDATE OR DELETE ON lines FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION note()
	CREATE TRIGGER
DELETE FROM lines
	DELETE 0
DELETE FROM orders WHERE id = 1
	DELETE 1
UPDATE orders SET id = 3
	UPDATE 1
SELECT * FROM lines
	id:int4 | parent:int4
	2 | NULL
	SELECT 1
SELECT * FROM depths ORDER BY 1
	what:text
	after_row DELETE 1
	after_row UPDATE 1
	before_row UPDATE 2
	before_statement DELETE 2
	SELECT 4
SELECT pg_trigger_depth()
	pg_trigger_depth:int4
	0
	SELECT 1
