# A Sync that comes before the data of a COPY counts for nothing. The transaction ends at the first one after the data.
CREATE TABLE t (id int PRIMARY KEY)
	CREATE TABLE
wire: Parse "" "INSERT INTO t VALUES (1)" | Bind "" "" | Execute "" 0 | Parse "" "COPY t FROM STDIN" | Bind "" "" | Execute "" 0 | IgnoredSync | CopyData "2\n" | CopyDone | Parse "" "INSERT INTO t VALUES (2)" | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	INSERT 0 1
	ParseComplete
	BindComplete
	CopyInResponse
	COPY 1
	ParseComplete
	BindComplete
	ERROR 23505 t_pkey
	ready I
SELECT count(*) FROM t
	count:int8
	0
	SELECT 1
wire: Parse "" "COPY t FROM STDIN" | Bind "" "" | Execute "" 0 | IgnoredSync | CopyData "3\n" | CopyDone | Bind "" "" | Execute "" 0 | IgnoredSync | CopyData "3\n" | CopyDone | Sync
	ParseComplete
	BindComplete
	CopyInResponse
	COPY 1
	BindComplete
	CopyInResponse
	ERROR 23505 t_pkey
	ready I
SELECT count(*) FROM t
	count:int8
	0
	SELECT 1
wire: Parse "" "COPY t FROM STDIN" | Bind "" "" | Execute "" 0 | IgnoredSync | CopyData "x\n" | CopyDone | Parse "" "INSERT INTO t VALUES (4)" | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	CopyInResponse
	ERROR 22P02
	ready I
wire: Parse "" "COPY t FROM STDIN" | Bind "" "" | Execute "" 0 | IgnoredSync | CopyFail | Sync
	ParseComplete
	BindComplete
	CopyInResponse
	ERROR 57014
	ready I
wire: Parse "" "COPY missing FROM STDIN" | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	ERROR 42P01
	ready I
wire: Parse "" "COPY t FROM STDIN" | Bind "" "" | Execute "" 0 | IgnoredSync | CopyData "5\n" | CopyDone | Parse "" "INSERT INTO t VALUES (6)" | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	CopyInResponse
	COPY 1
	ParseComplete
	BindComplete
	INSERT 0 1
	ready I
SELECT * FROM t ORDER BY id
	id:int4
	5
	6
	SELECT 2
