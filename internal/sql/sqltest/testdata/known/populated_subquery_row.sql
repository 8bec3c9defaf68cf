# K9. A record that is populated from a subquery's row is not checked against its columns' domains.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE TABLE t (n positive)
	CREATE TABLE
INSERT INTO t VALUES (1)
	INSERT 0 1
SELECT json_populate_record(s, '{"n": -1}') FROM (SELECT * FROM t) s
	ERROR 23514 positive_check
