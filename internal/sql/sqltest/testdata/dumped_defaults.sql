# pg_dump puts a default after the word DEFAULT as it is, where these forms need their brackets.
CREATE TABLE t (a timestamp DEFAULT (now() AT TIME ZONE 'utc'), b bool DEFAULT ('a' IS NFC NORMALIZED))
	CREATE TABLE
ALTER TABLE t ADD c bool DEFAULT ((now(), now()) OVERLAPS (now(), now())), ADD d text DEFAULT ('a' COLLATE "C")
	ALTER TABLE
CREATE VIEW defaults AS SELECT adnum, pg_get_expr(adbin, adrelid) AS e FROM pg_attrdef WHERE adrelid = 't'::regclass
	CREATE VIEW
SELECT adnum, e LIKE '(%)' AND e NOT LIKE '(now(), %' AS bracketed FROM defaults ORDER BY 1
	adnum:int2 | bracketed:bool
	1 | t
	2 | t
	3 | t
	4 | t
	SELECT 4
CREATE DOMAIN created AS timestamp DEFAULT (now() AT TIME ZONE 'utc')
	CREATE DOMAIN
SELECT pg_get_expr(typdefaultbin, 0) LIKE '(%)' AS bracketed FROM pg_type WHERE typname = 'created'
	bracketed:bool
	t
	SELECT 1
