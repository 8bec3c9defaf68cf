# The first line of COPY's data says how lines end. An ending of another kind is an error, unless it is quoted or escaped.
CREATE TABLE t (id int, v text)
	CREATE TABLE
wire: Query "COPY t FROM STDIN (FORMAT csv, HEADER)" | CopyData "id,v\r1,a\r2,b\r" | CopyDone
	CopyInResponse
	COPY 2
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "3\ta\r4\tb" | CopyDone
	CopyInResponse
	COPY 2
	ready I
wire: Query "COPY t FROM STDIN (FORMAT csv)" | CopyData "5,\"a\rb\nc\"\r\n6,d\r\n" | CopyDone
	CopyInResponse
	COPY 2
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "7\ta\\\rb\n8\tc\\\r\n" | CopyDone
	CopyInResponse
	COPY 2
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "9\ta\n10\tb\rc\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "9\ta\n10\tb\r\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "9\ta\r\n10\tb\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN (FORMAT csv)" | CopyData "9,a\r10,b\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN (FORMAT csv)" | CopyData "9,a\r\n10,b\r11,c\r\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN (FORMAT csv)" | CopyData "9,a\r\n10,b\r" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "12\ta\r\\.\r13\tb\r" | CopyDone
	CopyInResponse
	COPY 1
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "14\ta\r" | CopyData "\n15\tb\r" | CopyData "\n" | CopyDone
	CopyInResponse
	COPY 2
	ready I
SELECT id, to_json(v) FROM t ORDER BY id
	id:int4 | to_json:json
	1 | "a"
	2 | "b"
	3 | "a"
	4 | "b"
	5 | "a\rb\nc"
	6 | "d"
	7 | "a\rb"
	8 | "c\r"
	12 | "a"
	14 | "a"
	15 | "b"
	SELECT 11
wire: Query "COPY t FROM STDIN" | CopyData "20\ta\r21\t\\.x\r" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "20\ta\\.b\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "20\ta\\\\.b\n" | CopyDone
	CopyInResponse
	COPY 1
	ready I
