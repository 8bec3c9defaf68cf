# The definition of a view over two tables of one name, which it gives no aliases, cannot be loaded.
CREATE SCHEMA archive
	CREATE SCHEMA
CREATE TABLE t (a int)
	CREATE TABLE
CREATE TABLE archive.t (b int)
	CREATE TABLE
CREATE VIEW v AS SELECT * FROM public.t, archive.t
	CREATE VIEW
DO $$BEGIN EXECUTE pg_get_viewdef('v'); END$$
	DO
