# Deferred constraints and triggers wait for the commit, past schema changes that leave their tables alone.
CREATE TABLE parent (id int PRIMARY KEY)
	CREATE TABLE
CREATE TABLE child (id int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)
	CREATE TABLE
CREATE TABLE other (n int)
	CREATE TABLE
CREATE TABLE log (said text)
	CREATE TABLE
CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES ('old'); RETURN NULL; END$$
	CREATE FUNCTION
CREATE CONSTRAINT TRIGGER say AFTER INSERT ON child INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION say()
	CREATE TRIGGER
BEGIN
	BEGIN
INSERT INTO child VALUES (1)
	INSERT 0 1
CREATE TEMP TABLE scratch (n int)
	CREATE TABLE
CREATE TABLE copied AS TABLE child
	SELECT 1
CREATE VIEW shown AS TABLE child
	CREATE VIEW
CREATE INDEX ON other (n)
	CREATE INDEX
ALTER TABLE other ALTER n TYPE text
	ALTER TABLE
GRANT SELECT ON child TO PUBLIC
	GRANT
TRUNCATE other
	TRUNCATE TABLE
DROP TABLE scratch
	DROP TABLE
DO $$BEGIN CREATE TEMP TABLE scratch (n int) ON COMMIT DROP; END$$
	DO
CREATE OR REPLACE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES ('new'); RETURN NULL; END$$
	CREATE FUNCTION
TABLE log
	said:text
	SELECT 0
INSERT INTO parent VALUES (1)
	INSERT 0 1
COMMIT
	COMMIT
TABLE log
	said:text
	new
	SELECT 1

# They are still checked then.
BEGIN
	BEGIN
INSERT INTO child VALUES (2)
	INSERT 0 1
CREATE TABLE another (n int)
	CREATE TABLE
COMMIT
	ERROR 23503 child_id_fkey
BEGIN
	BEGIN
DELETE FROM parent
	DELETE 1
DROP TABLE other
	DROP TABLE
COMMIT
	ERROR 23503 child_id_fkey

# A change that moves their rows does not let them escape.
DO $$BEGIN DELETE FROM parent; DROP VIEW shown; ALTER TABLE child ALTER id TYPE bigint USING id + 0; END$$
	ERROR 23503 child_id_fkey
TABLE parent
	id:int4
	1
	SELECT 1

# The table at the other end of a foreign key may be changed in any way.
BEGIN
	BEGIN
INSERT INTO child VALUES (3)
	INSERT 0 1
ALTER TABLE parent ADD noise float DEFAULT random()
	ALTER TABLE
INSERT INTO parent VALUES (3)
	INSERT 0 1
COMMIT
	COMMIT
BEGIN
	BEGIN
DELETE FROM parent WHERE id = 3
	DELETE 1
ALTER TABLE child ADD noise float DEFAULT random()
	ALTER TABLE
DELETE FROM child WHERE id = 3
	DELETE 1
COMMIT
	COMMIT
BEGIN
	BEGIN
DELETE FROM parent
	DELETE 1
SAVEPOINT s
	SAVEPOINT
ALTER TABLE child ADD more float DEFAULT random()
	ALTER TABLE
ROLLBACK TO s
	ROLLBACK
COMMIT
	ERROR 23503 child_id_fkey
BEGIN
	BEGIN
DELETE FROM parent
	DELETE 1
ALTER TABLE child ADD more float DEFAULT random()
	ALTER TABLE
COMMIT
	ERROR 23503 child_id_fkey

# A partition does not take its orphans away with it.
CREATE TABLE parts (id int REFERENCES parent DEFERRABLE INITIALLY DEFERRED) PARTITION BY LIST (id)
	CREATE TABLE
CREATE TABLE part PARTITION OF parts DEFAULT
	CREATE TABLE
INSERT INTO parent VALUES (9); INSERT INTO parts VALUES (9)
	INSERT 0 1
	INSERT 0 1
differs: DO $$BEGIN DELETE FROM parent WHERE id = 9; ALTER TABLE parts DETACH PARTITION part; END$$
	ERROR 23503 parts_id_fkey

# A trigger that comes due early does not run with the rights of the routine that changes the schema.
CREATE ROLE deferring
	CREATE ROLE
GRANT ALL ON parent, child, log TO deferring
	GRANT
CREATE OR REPLACE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (current_user); RETURN NULL; END$$
	CREATE FUNCTION
CREATE FUNCTION tidy() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN DROP TYPE IF EXISTS nothing; END$$
	CREATE FUNCTION
DELETE FROM log
	DELETE 2
SET ROLE deferring
	SET
	is_superuser = off
DO $$BEGIN INSERT INTO child (id) VALUES (9); PERFORM tidy(); END$$
	DO
RESET ROLE
	RESET
	is_superuser = on
TABLE log
	said:text
	deferring
	SELECT 1
REVOKE ALL ON parent, child, log FROM deferring
	REVOKE
DROP ROLE deferring
	DROP ROLE
