CREATE TABLE t (id int PRIMARY KEY, v text DEFAULT 'none')
	CREATE TABLE
wire: Query "COPY t FROM STDIN" | CopyData "1\ta\n2\t\\N\n3" | CopyData "\t\n4\t\\t\\x41\\101\\\\\\q\n" | CopyFail
	CopyInResponse
	ERROR 57014
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "1\ta\n2\t\\N\n3" | CopyData "\t\n4\t\\t\\x41\\101\\\\\\q\n\\.\n" | CopyDone
	CopyInResponse
	COPY 4
	ready I
wire: Query "COPY t (id) FROM STDIN" | CopyData "5\r\n6" | CopyDone
	CopyInResponse
	COPY 2
	ready I
wire: Query "COPY t FROM STDIN (FORMAT csv, HEADER)" | CopyData "id,v\n7,\n8,\"\"\n9,\"a,\"\"b\"\"\nc\"\n" | CopyDone
	CopyInResponse
	COPY 3
	ready I
wire: Query "COPY t FROM STDIN (FORMAT csv, DELIMITER ';', NULL 'x', FORCE_NULL (v))" | CopyData "10;\"x\"\n" | CopyDone
	CopyInResponse
	COPY 1
	ready I
wire: Query "COPY t FROM STDIN BINARY" | CopyData "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x04\x00\x00\x00\x0b\x00\x00\x00\x01z\xff\xff" | CopyDone
	CopyInResponse
	COPY 1
	ready I
SELECT * FROM t
	id:int4 | v:text
	1 | a
	10 | NULL
	11 | z
	2 | NULL
	3 | ""
	4 | "\tAA\\q"
	5 | none
	6 | none
	7 | NULL
	8 | ""
	9 | "a,\"b\"\nc"
	SELECT 11
COPY t TO STDOUT
	CopyOutResponse
	"10\t\\N\n"
	"11\tz\n"
	"1\ta\n"
	"2\t\\N\n"
	"3\t\n"
	"4\t\\tAA\\\\q\n"
	"5\tnone\n"
	"6\tnone\n"
	"7\t\\N\n"
	"8\t\n"
	"9\ta,\"b\"\\nc\n"
	CopyDone
	COPY 11
COPY t (v, id) TO STDOUT CSV HEADER
	CopyOutResponse
	",10\n"
	",2\n"
	",7\n"
	"\"\",3\n"
	"\"\",8\n"
	"\"a,\"\"b\"\"\nc\",9\n"
	"\tAA\\q,4\n"
	"a,1\n"
	"none,5\n"
	"none,6\n"
	"v,id\n"
	"z,11\n"
	CopyDone
	COPY 11
COPY t TO STDOUT (FORMAT csv, FORCE_QUOTE *, QUOTE '''', ESCAPE '\')
	CopyOutResponse
	"'1','a'\n"
	"'10',\n"
	"'11','z'\n"
	"'2',\n"
	"'3',''\n"
	"'4','\tAA\\\\q'\n"
	"'5','none'\n"
	"'6','none'\n"
	"'7',\n"
	"'8',''\n"
	"'9','a,\"b\"\nc'\n"
	CopyDone
	COPY 11
COPY (SELECT id * 2, v FROM t WHERE id < 3) TO STDOUT (DELIMITER '|', NULL '-')
	CopyOutResponse
	"2|a\n"
	"4|-\n"
	CopyDone
	COPY 2
COPY (SELECT 1) TO STDOUT BINARY
	CopyOutResponse
	"PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00\x00\x01"
	"\xff\xff"
	CopyDone
	COPY 1

# Bad data changes nothing, and what follows it is ignored.
wire: Query "COPY t FROM STDIN" | CopyData "20\ta\n21\n" | CopyData "22\tb\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "20\ta\tb\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "x\ta\n" | CopyDone
	CopyInResponse
	ERROR 22P02
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "20\t\xff\n" | CopyDone
	CopyInResponse
	ERROR 22021
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "20\ta\n1\ta\n" | CopyDone
	CopyInResponse
	ERROR 23505 t_pkey
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "\\N\ta\n" | CopyDone
	CopyInResponse
	ERROR 23502
	ready I
wire: Query "COPY t FROM STDIN CSV" | CopyData "20,\"a\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN BINARY" | CopyData "nonsense, and long enough" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY missing FROM STDIN" | CopyData "1\n" | CopyDone
	ERROR 42P01
	ready I
COPY t (nothing) TO STDOUT
	ERROR 42703
COPY t TO STDOUT (FORMAT xml)
	ERROR 22023
COPY t TO STDOUT (QUOTE '"')
	ERROR 0A000
COPY t (t) TO STDOUT
	ERROR 42703
COPY t TO STDOUT (NULL)
	ERROR 42601
COPY t TO STDOUT (FORMAT csv, FORCE_QUOTE (nothing))
	ERROR 42703
COPY t TO STDOUT (NONSENSE)
	ERROR 42601
SELECT count(*) FROM t
	count:int8
	11
	SELECT 1

# In the extended protocol, and among other statements.
wire: Parse "" "COPY t FROM STDIN" | Bind "" "" | Describe P "" | Execute "" 0 | IgnoredSync | CopyData "30\ta\n" | CopyDone | Sync
	ParseComplete
	BindComplete
	NoData
	CopyInResponse
	COPY 1
	ready I
wire: Parse "" "COPY t FROM STDIN" | Bind "" "" | Execute "" 0 | CopyData "31\ta\n" | CopyDone | Sync
	ParseComplete
	BindComplete
	CopyInResponse
	COPY 1
	ready I
wire: Parse "" "COPY t FROM STDIN" | Bind "" "" | Execute "" 0 | IgnoredSync | CopyData "x\n" | CopyDone | Sync
	ParseComplete
	BindComplete
	CopyInResponse
	ERROR 22P02
	ready I
wire: Query "DELETE FROM t WHERE id < 30; COPY t FROM STDIN; COPY t FROM STDIN; SELECT count(*) FROM t" | CopyData "32\ta\n" | CopyDone | CopyData "33\ta\n" | CopyDone
	DELETE 11
	CopyInResponse
	COPY 1
	CopyInResponse
	COPY 1
	count:int8
	4
	SELECT 1
	ready I
wire: Query BEGIN | Query "COPY t FROM STDIN WITH (FREEZE off)" | CopyData "34\ta\n" | CopyDone | Query ROLLBACK
	BEGIN
	ready T
	CopyInResponse
	COPY 1
	ready T
	ROLLBACK
	ready I
SELECT id FROM t
	id:int4
	30
	31
	32
	33
	SELECT 4
