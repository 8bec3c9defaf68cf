# A view's definition can be loaded, and means the same, if only their schemas tell its tables apart.
CREATE SCHEMA archive; CREATE TABLE t AS SELECT 1 AS a, 10 AS id; CREATE TABLE archive.t AS SELECT 2 AS b, 20 AS id
	CREATE SCHEMA
	SELECT 1
	SELECT 1
CREATE PROCEDURE again(name text) LANGUAGE plpgsql \
AS $$BEGIN EXECUTE format('CREATE OR REPLACE VIEW %s_again AS %s', name, pg_get_viewdef(name::regclass)); END$$
	CREATE PROCEDURE
CREATE VIEW stars AS SELECT ROW(s.*)::text FROM (SELECT * FROM public.t, archive.t) s
	CREATE VIEW
CREATE VIEW named AS SELECT public.t.id, archive.t.id AS old, b, ROW(archive.t.*)::text FROM public.t, archive.t \
WHERE public.t.a = 1 ORDER BY archive.t.id
	CREATE VIEW
CREATE VIEW nested AS SELECT (SELECT public.t.id + t.id FROM archive.t) AS x, (SELECT ROW(public.t.*, t.*)::text FROM archive.t) AS y, \
(SELECT public.t.id + t.id FROM (SELECT 5 AS id) t) AS z, (t).a, t::text FROM t FOR UPDATE OF t
	CREATE VIEW
CREATE VIEW unread AS WITH w AS (SELECT t.b FROM archive.t) SELECT t.a FROM t GROUP BY t.a WINDOW w AS (ORDER BY t.a)
	CREATE VIEW
CALL again('stars'); CALL again('named'); CALL again('nested'); CALL again('unread')
	CALL
	CALL
	CALL
	CALL
SELECT * FROM stars_again, named_again, nested_again, unread_again
	row:text | id:int4 | old:int4 | b:int4 | row:text | x:int4 | y:text | z:int4 | a:int4 | t:text | a:int4
	(1,10,2,20) | 10 | 20 | 2 | (2,20) | 30 | (1,10,2,20) | 15 | 1 | (1,10) | 1
	SELECT 1
ALTER TABLE t RENAME a TO renamed; ALTER TABLE archive.t ADD a int DEFAULT 7; ALTER TABLE archive.t RENAME TO u
	ALTER TABLE
	ALTER TABLE
	ALTER TABLE
ALTER SCHEMA archive RENAME TO attic
	ALTER SCHEMA
CALL again('stars'); CALL again('named'); CALL again('nested'); CALL again('unread')
	CALL
	CALL
	CALL
	CALL
SELECT * FROM stars_again, named_again, nested_again, unread_again
	row:text | id:int4 | old:int4 | b:int4 | row:text | x:int4 | y:text | z:int4 | a:int4 | t:text | a:int4
	(1,10,2,20) | 10 | 20 | 2 | (2,20) | 30 | (1,10,2,20) | 15 | 1 | (1,10) | 1
	SELECT 1
# A window that nothing uses would keep the old names.
differs: SELECT pg_get_viewdef('unread'::regclass) ~ 'WINDOW' AS has_window
	has_window:bool
	f
	SELECT 1
# A policy cannot give its own table an alias.
CREATE TABLE attic.p AS SELECT 1 AS id; CREATE TABLE p AS SELECT generate_series(1, 2) AS id
	SELECT 1
	SELECT 2
ALTER TABLE p ENABLE ROW LEVEL SECURITY; CREATE POLICY old ON p USING (EXISTS (SELECT FROM attic.p WHERE p.id = public.p.id))
	ALTER TABLE
	CREATE POLICY
CREATE SCHEMA moved; ALTER TABLE p SET SCHEMA moved; ALTER TABLE attic.p ADD more int
	CREATE SCHEMA
	ALTER TABLE
	ALTER TABLE
DO $$BEGIN EXECUTE 'ALTER POLICY old ON moved.p USING (' || (SELECT qual FROM pg_policies) || ')'; END$$
	DO
BEGIN; CREATE ROLE clerk; GRANT USAGE ON SCHEMA moved, attic TO clerk; GRANT SELECT ON moved.p, attic.p TO clerk; \
SET LOCAL ROLE clerk; TABLE moved.p; ROLLBACK
	BEGIN
	CREATE ROLE
	GRANT
	GRANT
	SET
	id:int4
	1
	SELECT 1
	ROLLBACK
