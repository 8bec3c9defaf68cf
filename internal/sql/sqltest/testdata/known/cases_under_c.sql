# A column's COLLATE "C" is not kept, so its letters beyond ASCII have cases.
CREATE TABLE t (a text COLLATE "C"); INSERT INTO t VALUES ('É')
	CREATE TABLE
	INSERT 0 1
SELECT lower(a) FROM t
	lower:text
	É
	SELECT 1
