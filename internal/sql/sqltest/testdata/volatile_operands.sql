# BETWEEN, and IN over columns, are short for several comparisons. Each calls a volatile operand anew.
CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 9)
	CREATE SEQUENCE
	CREATE TABLE
	INSERT 0 1
SELECT nextval('s') BETWEEN 1 AND 1, nextval('s') NOT BETWEEN 3 AND 3, nextval('s') BETWEEN 9 AND 9, currval('s')
	?column?:bool | ?column?:bool | ?column?:bool | currval:int8
	f | t | f | 5
	SELECT 1
SELECT 8 BETWEEN SYMMETRIC nextval('s') AND nextval('s'), currval('s')
	?column?:bool | currval:int8
	t | 9
	SELECT 1
SELECT setval('s', 1), nextval('s') IN (id, n), nextval('s') NOT IN (n, id), currval('s') FROM t
	setval:int8 | ?column?:bool | ?column?:bool | currval:int8
	1 | f | t | 5
	SELECT 1
SELECT setval('s', 1), nextval('s') IN (5, 6, 7), currval('s')
	setval:int8 | ?column?:bool | currval:int8
	1 | f | 2
	SELECT 1
