# A name alone is enough if only one routine of that kind has it.
CREATE PROCEDURE same(int) LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION same(text) RETURNS int RETURN 1
	CREATE PROCEDURE
	CREATE FUNCTION
ALTER PROCEDURE same SET work_mem = '1MB'; ALTER FUNCTION same STABLE; COMMENT ON PROCEDURE same IS 'x'
	ALTER PROCEDURE
	ALTER FUNCTION
	COMMENT
GRANT EXECUTE ON PROCEDURE same TO PUBLIC
	GRANT
DROP ROUTINE same
	ERROR 42725
DROP FUNCTION same
	DROP FUNCTION
SELECT prokind FROM pg_proc WHERE proname = 'same'
	prokind:char
	p
	SELECT 1
# A sequence's new limits must hold the value that it has reached.
CREATE SEQUENCE s; SELECT setval('s', 100)
	CREATE SEQUENCE
	setval:int8
	100
	SELECT 1
ALTER SEQUENCE s MAXVALUE 50 CYCLE
	ERROR 22023
ALTER SEQUENCE s MINVALUE 200 START 200
	ERROR 22023
ALTER SEQUENCE s MAXVALUE 101
	ALTER SEQUENCE
SELECT nextval('s')
	nextval:int8
	101
	SELECT 1
ALTER SEQUENCE s MAXVALUE 50 RESTART
	ALTER SEQUENCE
BEGIN; CREATE SEQUENCE fresh; SELECT nextval('fresh'); ALTER SEQUENCE fresh MAXVALUE 5; SELECT nextval('fresh'); COMMIT
	BEGIN
	CREATE SEQUENCE
	nextval:int8
	1
	SELECT 1
	ALTER SEQUENCE
	nextval:int8
	2
	SELECT 1
	COMMIT
CREATE TABLE narrow (id int GENERATED ALWAYS AS IDENTITY); SELECT setval('narrow_id_seq', 40000)
	CREATE TABLE
	setval:int8
	40000
	SELECT 1
ALTER TABLE narrow ALTER id TYPE smallint
	ERROR 22023
# The partitions' defaults go with a serial column.
CREATE TABLE p (id serial, k int) PARTITION BY LIST (k); CREATE TABLE p1 PARTITION OF p DEFAULT
	CREATE TABLE
	CREATE TABLE
ALTER TABLE p DROP id
	ALTER TABLE
INSERT INTO p1 VALUES (1) RETURNING *
	k:int4
	1
	INSERT 0 1
# A default that does not fit a new type is reported before a CHECK that does not.
CREATE TABLE flags (a serial CHECK (a < 3))
	CREATE TABLE
ALTER TABLE flags ALTER a TYPE bool USING a = 1
	ERROR 42804
# Such an index would have to ignore trailing blanks.
CREATE TABLE padded (c char(3), v varchar(3)); CREATE UNIQUE INDEX ON padded (c bpchar_pattern_ops)
	CREATE TABLE
	CREATE INDEX
differs: CREATE UNIQUE INDEX ON padded (v bpchar_pattern_ops)
	ERROR 0A000
