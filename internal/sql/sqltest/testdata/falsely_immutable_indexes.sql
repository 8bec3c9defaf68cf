# An index calls its function when a value that it uses is written, and never to remove an entry.
CREATE ROLE salt_writer; CREATE ROLE salt_deleter; SET app.salt = 'one'
	CREATE ROLE
	CREATE ROLE
	SET
CREATE FUNCTION salted(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN IF current_setting('app.salt') = 'none' THEN RAISE 'it was called'; END IF; RETURN concat($1, ' ', current_setting('app.salt'), ' ', current_user); END $$
	CREATE FUNCTION
CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1), (2), (3)
	CREATE TABLE
	INSERT 0 3
CREATE TABLE names (id int PRIMARY KEY, owner int REFERENCES owners ON DELETE CASCADE, name text, n int)
	CREATE TABLE
CREATE UNIQUE INDEX one_name ON names (salted(name)); CREATE UNIQUE INDEX one_long ON names (length(name)) WHERE length(salted(name)) > 21
	CREATE INDEX
	CREATE INDEX
CREATE INDEX words ON names USING gin (string_to_array(salted(name), ' ')); GRANT ALL ON owners, names TO PUBLIC
	CREATE INDEX
	GRANT
SET ROLE salt_writer; INSERT INTO names VALUES (1, 1, 'ann'), (2, 2, 'bob'), (3, 3, 'cy'), (4, 3, 'dorothea')
	SET
	INSERT 0 4
	is_superuser = off
INSERT INTO names VALUES (5, 1, 'ann')
	ERROR 23505 one_name
INSERT INTO names VALUES (5, 1, 'theodore')
	ERROR 23505 one_long
# Under other settings the same name has another entry.
SET app.salt = 'two'; INSERT INTO names VALUES (5, 3, 'ann')
	SET
	INSERT 0 1
SET ROLE salt_deleter; SET app.salt = 'none'
	SET
	SET
INSERT INTO names VALUES (6, 1, 'eve')
	ERROR P0001
UPDATE names SET name = 'eve' WHERE id = 3
	ERROR P0001
UPDATE names SET n = 1, name = name
	UPDATE 5
DELETE FROM names WHERE id = 4
	DELETE 1
DELETE FROM owners WHERE id = 1
	DELETE 1
MERGE INTO names USING (VALUES (2)) gone (id) ON names.id = gone.id WHEN MATCHED THEN DELETE
	MERGE 1
SET app.salt = 'three'; UPDATE names SET name = 'eve' WHERE id = 3
	SET
	UPDATE 1
# The entries that have gone are free again, and the others are not.
SET ROLE salt_writer; SET app.salt = 'one'
	SET
	SET
INSERT INTO names VALUES (11, 2, 'ann'), (12, 2, 'bob'), (13, 2, 'cy'), (14, 2, 'theodore'), (15, 2, 'eve')
	INSERT 0 5
SET app.salt = 'two'
	SET
INSERT INTO names VALUES (16, 2, 'ann')
	ERROR 23505 one_name
INSERT INTO names VALUES (16, 2, 'ann') ON CONFLICT (salted(name)) DO UPDATE SET name = 'fay' RETURNING id
	id:int4
	5
	INSERT 0 1
INSERT INTO names VALUES (16, 2, 'ann')
	INSERT 0 1
RESET ROLE; SELECT * FROM names ORDER BY id
	RESET
	id:int4 | owner:int4 | name:text | n:int4
	3 | 3 | eve | 1
	5 | 3 | fay | 1
	11 | 2 | ann | NULL
	12 | 2 | bob | NULL
	13 | 2 | cy | NULL
	14 | 2 | theodore | NULL
	15 | 2 | eve | NULL
	16 | 2 | ann | NULL
	SELECT 8
	is_superuser = on
REINDEX INDEX one_name
	ERROR 23505 one_name
DELETE FROM names WHERE id IN (15, 16); REINDEX INDEX one_name
	DELETE 2
	REINDEX
SELECT salted(name) = name || ' two admin', name FROM names ORDER BY salted(name) DESC
	?column?:bool | name:text
	t | theodore
	t | fay
	t | eve
	t | cy
	t | bob
	t | ann
	SELECT 6
SELECT count(*) FROM names WHERE salted(name) IS NOT NULL
	count:int8
	6
	SELECT 1
# A row of an upsert sees the entries that an earlier one has freed or taken.
INSERT INTO names VALUES (21, 2, 'ann'), (22, 2, 'ann') ON CONFLICT (salted(name)) DO UPDATE SET name = 'gus' RETURNING id, name
	id:int4 | name:text
	11 | gus
	22 | ann
	INSERT 0 2
INSERT INTO names VALUES (23, 2, 'bob'), (24, 2, 'hal') ON CONFLICT (salted(name)) DO UPDATE SET name = 'hal'
	ERROR 21000
# A replaced function leaves no entry behind either.
CREATE OR REPLACE FUNCTION salted(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1 || ' two admin'; END $$
	CREATE FUNCTION
DELETE FROM names; INSERT INTO names VALUES (1, 2, 'ann'), (2, 2, 'fay')
	DELETE 7
	INSERT 0 2
DROP TABLE names, owners; DROP ROLE salt_writer, salt_deleter
	DROP TABLE
	DROP ROLE
