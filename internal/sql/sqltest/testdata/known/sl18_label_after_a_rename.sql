# A prepared statement keeps the value of an enum whose label is renamed.
CREATE TYPE state AS ENUM ('open', 'shut'); CREATE TABLE t (i int, s state); INSERT INTO t VALUES (1, 'open'), (2, 'shut')
	CREATE TYPE
	CREATE TABLE
	INSERT 0 2
PREPARE q AS SELECT i FROM t WHERE s = 'open'
	PREPARE
ALTER TYPE state RENAME VALUE 'open' TO 'live'; ALTER TYPE state RENAME VALUE 'shut' TO 'open'
	ALTER TYPE
	ALTER TYPE
EXECUTE q
	i:int4
	1
	SELECT 1
