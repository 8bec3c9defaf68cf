# A statement's AFTER trigger fires only once for the statement and for a cascade from its WITH.
CREATE TABLE parents (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON UPDATE CASCADE)
	CREATE TABLE
CREATE TABLE firings (op text)
	CREATE TABLE
INSERT INTO parents VALUES (1)
	INSERT 0 1
INSERT INTO children VALUES (1, 1), (2, NULL)
	INSERT 0 2
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO firings VALUES (tg_op); RETURN NULL; END$$
	CREATE FUNCTION
CREATE TRIGGER note AFTER UPDATE ON children EXECUTE FUNCTION note()
	CREATE TRIGGER
WITH moved AS (UPDATE parents SET id = 2) UPDATE children SET id = 3 WHERE id = 2
	UPDATE 1
SELECT count(*) FROM firings
	count:int8
	2
	SELECT 1
