# What pg_dump asks about a body with BEGIN ATOMIC or RETURN: its text, and what must be made before it.
CREATE TABLE t (id int PRIMARY KEY, v text, u int CONSTRAINT once UNIQUE)
	CREATE TABLE
CREATE SEQUENCE s
	CREATE SEQUENCE
CREATE FUNCTION quoted() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'
	CREATE FUNCTION
CREATE FUNCTION grouped() RETURNS text LANGUAGE sql BEGIN ATOMIC SELECT v || nextval('s') || quoted() FROM t GROUP BY id; END
	CREATE FUNCTION
CREATE PROCEDURE adds() LANGUAGE sql BEGIN ATOMIC INSERT INTO t (id) VALUES (1) ON CONFLICT ON CONSTRAINT once DO NOTHING; END
	CREATE PROCEDURE
CREATE PROCEDURE nothing() LANGUAGE sql BEGIN ATOMIC END
	CREATE PROCEDURE
SELECT proname, pg_get_function_sqlbody(oid) ~ '^BEGIN ATOMIC.*END$' AS body, pg_get_functiondef(oid) ~ 'BEGIN ATOMIC' AS definition \
  FROM pg_proc WHERE pronamespace = 'public'::regnamespace
	proname:name | body:bool | definition:bool
	adds | t | t
	grouped | t | t
	nothing | t | t
	quoted | NULL | f
	SELECT 4
SELECT DISTINCT p.proname, coalesce(c.relname, k.conname, f.proname) AS needs FROM pg_depend JOIN pg_proc p ON (classid, objid) = ('pg_proc'::regclass, p.oid) \
  LEFT JOIN pg_class c ON (refclassid, refobjid) = ('pg_class'::regclass, c.oid) \
  LEFT JOIN pg_constraint k ON (refclassid, refobjid) = ('pg_constraint'::regclass, k.oid) \
  LEFT JOIN pg_proc f ON (refclassid, refobjid) = ('pg_proc'::regclass, f.oid) \
  WHERE p.pronamespace = 'public'::regnamespace AND refclassid <> 'pg_namespace'::regclass
	proname:name | needs:name
	adds | once
	adds | t
	grouped | quoted
	grouped | s
	grouped | t
	grouped | t_pkey
	SELECT 6
