# K44. PostgreSQL drops a column that the view does not use. We fail with 2BP01, and not with 0A000.
CREATE TABLE t (a int, b int)
	CREATE TABLE
CREATE VIEW v AS SELECT (t.*).a FROM t
	CREATE VIEW
ALTER TABLE t DROP COLUMN b
	ALTER TABLE
