# E8 to E11. A subquery that narrows a scan's keys runs only when the scan does.
CREATE TABLE events (id int PRIMARY KEY, tag text, weight int); INSERT INTO events SELECT i, 'k' || i % 7, i % 60 FROM generate_series(1, 4000) i
	CREATE TABLE
	INSERT 0 4000
CREATE TABLE files (owner int, path text, PRIMARY KEY (owner, path)); INSERT INTO files SELECT i % 2, 'k' || i FROM generate_series(1, 2400) i
	CREATE TABLE
	INSERT 0 2400
CREATE TABLE marks (day int, seq int, PRIMARY KEY (day, seq)); INSERT INTO marks VALUES (3, 5), (3, 70), (3, 90), (4, 2)
	CREATE TABLE
	INSERT 0 4
CREATE TABLE shelves (tag text PRIMARY KEY) PARTITION BY RANGE (tag); CREATE TABLE low PARTITION OF shelves FOR VALUES FROM ('a') TO ('k2'); CREATE TABLE high PARTITION OF shelves DEFAULT; INSERT INTO shelves VALUES ('k1'), ('k3'), ('k31')
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	INSERT 0 3
CREATE TABLE options (id int PRIMARY KEY, name text UNIQUE, stem text); INSERT INTO options VALUES (1, 'stem', 'k')
	CREATE TABLE
	INSERT 0 1
CREATE FUNCTION last_day() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(day) FROM marks'
	CREATE FUNCTION
# A WITH query that is filled at once.
WITH top AS (SELECT tag FROM events ORDER BY weight DESC, id LIMIT 1) SELECT last_day(), (SELECT tag FROM top), (SELECT count(*) FROM files WHERE owner = 1 AND path LIKE (SELECT tag FROM top) || '%')
	last_day:int4 | tag:text | count:int8
	4 | k3 | 56
	SELECT 1
WITH top AS (SELECT tag FROM events ORDER BY weight DESC, id LIMIT 1) SELECT last_day(), (SELECT tag FROM top), (SELECT count(*) FROM shelves WHERE tag LIKE (SELECT tag FROM top) || '%')
	last_day:int4 | tag:text | count:int8
	4 | k3 | 2
	SELECT 1
WITH old AS (DELETE FROM events WHERE upper(tag) = 'K2' AND id % 60 = 40 RETURNING weight), later AS (DELETE FROM marks WHERE (day, seq) > (3, (SELECT coalesce(max(weight), 0) FROM old))) SELECT count(*) FROM old
	count:int8
	10
	SELECT 1
SELECT * FROM marks ORDER BY 1, 2
	day:int4 | seq:int4
	3 | 5
	SELECT 1
# One that is filled as it is read.
WITH top AS (SELECT weight FROM events ORDER BY weight, id LIMIT 1) SELECT (SELECT weight FROM top), (SELECT count(*) FROM marks WHERE (day, seq) > (3, (SELECT weight FROM top)))
	weight:int4 | count:int8
	0 | 1
	SELECT 1
# A look-up through a unique index, for a scan of many rows.
SELECT count(*) FROM (SELECT * FROM files WHERE owner = 1 AND path LIKE (SELECT stem FROM options WHERE name = 'stem') || '%' OFFSET 0) f
	count:int8
	1200
	SELECT 1
