# A failed export leaves an empty file. It has no header line, so HEADER MATCH refuses it.
CREATE TABLE pay (id int, amount numeric)
	CREATE TABLE
wire: Query "COPY pay FROM STDIN (FORMAT csv, HEADER match)" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY pay FROM STDIN (HEADER match)" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY pay FROM STDIN (HEADER match)" | CopyData "\\.\n" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY pay FROM STDIN (FORMAT csv, HEADER)" | CopyDone
	CopyInResponse
	COPY 0
	ready I
wire: Query "COPY pay FROM STDIN (FORMAT csv, HEADER match)" | CopyData "id,amount\n" | CopyDone
	CopyInResponse
	COPY 0
	ready I
wire: Query "COPY pay FROM STDIN (FORMAT binary)" | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
