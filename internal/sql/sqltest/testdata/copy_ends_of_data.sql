# Data that ends without a newline.
CREATE TABLE t (v text)
	CREATE TABLE
wire: Query "COPY t FROM STDIN (FORMAT csv)" | CopyData "a\n\\." | CopyDone
	CopyInResponse
	COPY 2
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "b\n\\." | CopyDone
	CopyInResponse
	ERROR 22P04
	ready I
wire: Query "COPY t FROM STDIN " | CopyData "c\\" | CopyDone
	CopyInResponse
	COPY 1
	ready I
SELECT v FROM t
	v:text
	\.
	a
	c
	SELECT 3

# With a quote in it, NULL could not be told from a value.
COPY t TO STDOUT (FORMAT csv, NULL '""')
	ERROR 0A000
