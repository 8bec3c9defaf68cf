# pg_dump sends a COPY for a table that has no columns, or only generated ones. Each row is then an empty line.
CREATE TABLE t ()
	CREATE TABLE
wire: Query "COPY t FROM STDIN " | CopyData "\n\n\\.\n" | CopyDone
	CopyInResponse
	COPY 2
	ready I
wire: Query "COPY t FROM STDIN " | CopyDone
	CopyInResponse
	COPY 0
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "a\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
SELECT count(*) FROM t
	count:int8
	2
	SELECT 1
CREATE TABLE g (v int GENERATED ALWAYS AS (7) STORED)
	CREATE TABLE
wire: Query "COPY g FROM STDIN " | CopyData "\n\n\n" | CopyDone
	CopyInResponse
	COPY 3
	ready I
SELECT v FROM g
	v:int4
	7
	7
	7
	SELECT 3
