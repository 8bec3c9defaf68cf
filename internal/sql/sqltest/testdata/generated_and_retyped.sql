# A generated column is converted like any other. It is computed again when a column that it reads is assigned.
CREATE TABLE g (a int, b int GENERATED ALWAYS AS (a / 3.0) STORED, c int); INSERT INTO g VALUES (4), (5), (7), (8)
	CREATE TABLE
	INSERT 0 4
ALTER TABLE g ALTER b TYPE numeric(5,2)
	ALTER TABLE
UPDATE g SET c = 1 WHERE a = 4
	UPDATE 1
UPDATE g SET a = a WHERE a = 5
	UPDATE 1
ALTER TABLE g ADD PRIMARY KEY (a), ADD d int GENERATED ALWAYS AS (a + c) STORED
	ALTER TABLE
SELECT * FROM g ORDER BY a
	a:int4 | b:numeric(327686) | c:int4 | d:int4
	4 | 1.00 | 1 | 5
	5 | 1.67 | NULL | NULL
	7 | 2.00 | NULL | NULL
	8 | 3.00 | NULL | NULL
	SELECT 4
# So it is after a trigger, whatever that has put there, and in another partition.
CREATE FUNCTION meddles() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.b = 99; new.a = new.a + 3; RETURN new; END $$
	CREATE FUNCTION
CREATE TRIGGER t BEFORE UPDATE ON g FOR EACH ROW EXECUTE FUNCTION meddles()
	CREATE TRIGGER
UPDATE g SET c = 2 WHERE a = 8 RETURNING *
	a:int4 | b:numeric(327686) | c:int4 | d:int4
	11 | 3.67 | 2 | 13
	UPDATE 1
CREATE TABLE p (k int, a int, b int GENERATED ALWAYS AS (a * 2) STORED) PARTITION BY LIST (k)
	CREATE TABLE
CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)
	CREATE TABLE
	CREATE TABLE
CREATE TRIGGER t BEFORE INSERT ON p2 FOR EACH ROW EXECUTE FUNCTION meddles()
	CREATE TRIGGER
# PostgreSQL 15 stores the 99 here.
differs: INSERT INTO p VALUES (1, 1); UPDATE p SET k = 2 RETURNING *
	INSERT 0 1
	k:int4 | a:int4 | b:int4
	2 | 4 | 8
	UPDATE 1
