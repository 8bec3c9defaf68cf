# lastval fails once its sequence is gone, or if the role may not read that.
CREATE SEQUENCE gone
	CREATE SEQUENCE
SELECT nextval('gone'), lastval()
	nextval:int8 | lastval:int8
	1 | 1
	SELECT 1
DROP SEQUENCE gone
	DROP SEQUENCE
SELECT lastval()
	ERROR 55000
CREATE SEQUENCE kept
	CREATE SEQUENCE
CREATE ROLE lastval_drawer
	CREATE ROLE
GRANT UPDATE ON kept TO lastval_drawer
	GRANT
SET ROLE lastval_drawer
	SET
	is_superuser = off
SELECT nextval('kept')
	nextval:int8
	1
	SELECT 1
SELECT lastval()
	ERROR 42501
SELECT currval('kept')
	ERROR 42501
RESET ROLE
	RESET
	is_superuser = on
SELECT lastval()
	lastval:int8
	1
	SELECT 1
DISCARD SEQUENCES
	DISCARD SEQUENCES
SELECT lastval()
	ERROR 55000
DROP SEQUENCE kept
	DROP SEQUENCE
DROP ROLE lastval_drawer
	DROP ROLE
