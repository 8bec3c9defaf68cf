# K9. A record that is populated from a table's row has the table's domains.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE TABLE t (gone int, n positive, note text)
	CREATE TABLE
ALTER TABLE t DROP gone
	ALTER TABLE
INSERT INTO t VALUES (1, 'one')
	INSERT 0 1
SELECT json_populate_record(t, '{"n": -1}') FROM t
	ERROR 23514 positive_check
SELECT r.* FROM t, jsonb_populate_record(t.*, '{"n": -1}') r
	ERROR 23514 positive_check
SELECT r.* FROM t AS a, jsonb_populate_recordset(a, '[{"n": -1}]') r
	ERROR 23514 positive_check
SELECT r.* FROM t, jsonb_populate_recordset(t, '[{"n": 2}, {"note": "two"}]') r
	n:int4 | note:text
	1 | two
	2 | one
	SELECT 2
UPDATE t SET (n, note) = (SELECT n, note FROM jsonb_populate_record(t, '{"n": 3}')) RETURNING *
	n:int4 | note:text
	3 | one
	UPDATE 1
SELECT r.* FROM generate_series(1, 1) LEFT JOIN t ON false, jsonb_populate_record(t, '{"n": 2}') r
	n:int4 | note:text
	2 | NULL
	SELECT 1
