# The definition of a view that uses the whole row of a join takes in the columns that have been added since.
CREATE TABLE t AS SELECT 1 AS a
	SELECT 1
CREATE VIEW v AS SELECT ROW(j.*)::text AS x FROM (t CROSS JOIN t u) j
	CREATE VIEW
ALTER TABLE t ADD b int DEFAULT 7
	ALTER TABLE
DO $$BEGIN EXECUTE 'CREATE VIEW again AS ' || pg_get_viewdef('v'); END$$
	DO
TABLE again
	x:text
	(1,1)
	SELECT 1
