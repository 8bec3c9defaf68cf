# A view's definition takes in no column that has been added since, even where its columns cannot be named.
CREATE TABLE t AS SELECT 1 AS a, 2 AS spare; CREATE TABLE u AS SELECT 3 AS a, 4 AS c; CREATE TABLE k AS SELECT 1 AS a
	SELECT 1
	SELECT 1
	SELECT 1
CREATE FUNCTION all_u() RETURNS SETOF u LANGUAGE sql AS 'TABLE u'
	CREATE FUNCTION
CREATE PROCEDURE again(name text) LANGUAGE plpgsql \
AS $$BEGIN EXECUTE format('CREATE VIEW %s_again AS %s', name, pg_get_viewdef(name::regclass)); END$$
	CREATE PROCEDURE
CREATE VIEW star AS SELECT ROW(j.*)::text FROM (u CROSS JOIN u v) j
	CREATE VIEW
CREATE VIEW twice AS SELECT ROW(s.*)::text FROM (SELECT j.*, (j).* FROM (k JOIN u ON true) j) s
	CREATE VIEW
CREATE VIEW merged AS SELECT ROW(s.*)::text FROM (SELECT * FROM k JOIN k l USING (a), u) s
	CREATE VIEW
CREATE VIEW aliased AS SELECT ROW(v.*)::text FROM u v(x, x)
	CREATE VIEW
CREATE VIEW placed AS SELECT x, z FROM (t JOIN u ON true) j(x, y, z)
	CREATE VIEW
CREATE VIEW called AS SELECT ROW(j.*)::text FROM (k CROSS JOIN all_u() WITH ORDINALITY) j
	CREATE VIEW
CREATE VIEW whole AS SELECT to_json(j)::text FROM (k JOIN k l USING (a) CROSS JOIN u v(x)) j
	CREATE VIEW
ALTER TABLE t DROP spare; ALTER TABLE t ADD card text DEFAULT '4111'; ALTER TABLE t ADD pin text DEFAULT '4111'
	ALTER TABLE
	ALTER TABLE
	ALTER TABLE
ALTER TABLE u ADD card text DEFAULT '4111'; ALTER TABLE u RENAME c TO d; ALTER TABLE k ADD card text DEFAULT '4111'
	ALTER TABLE
	ALTER TABLE
	ALTER TABLE
CALL again('star'); CALL again('twice'); CALL again('merged'); CALL again('aliased'); CALL again('placed')
	CALL
	CALL
	CALL
	CALL
	CALL
SELECT * FROM star_again, twice_again, merged_again, aliased_again, placed_again
	row:text | row:text | row:text | row:text | x:int4 | z:int4
	(3,4,3,4) | (1,3,4,1,3,4) | (1,3,4) | (3,4) | 1 | 3
	SELECT 1
TABLE whole
	to_json:text
	{"a":1,"x":3,"c":4}
	SELECT 1
# PostgreSQL's own definitions of these do not load.
differs: CALL again('called'); TABLE called_again
	CALL
	row:text
	(1,3,4,1)
	SELECT 1
differs: CALL again('whole'); TABLE whole_again
	CALL
	to_json:text
	{"a":1,"x":3,"c":4}
	SELECT 1
