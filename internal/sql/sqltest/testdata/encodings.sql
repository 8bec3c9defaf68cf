# Files and clients may have an encoding with one byte for each character.
CREATE TABLE t (id int, v text)
	CREATE TABLE
wire: Query "COPY t FROM STDIN (FORMAT csv, ENCODING 'WIN1252')" | CopyData "1,Ren\xe9 \x80\r\n" | CopyDone
	CopyInResponse
	COPY 1
	ready I
wire: Query "COPY t FROM STDIN (ENCODING 'iso-8859-1')" | CopyData "2\t\xff\xfe\n" | CopyDone
	CopyInResponse
	COPY 1
	ready I
wire: Query "COPY t FROM STDIN (ENCODING 'WIN1252')" | CopyData "3\t\x81\n" | CopyDone
	CopyInResponse
	ERROR 22P05
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "3\t\xe9\n" | CopyDone
	CopyInResponse
	ERROR 22021
	ready I
SELECT * FROM t ORDER BY id
	id:int4 | v:text
	1 | René €
	2 | ÿþ
	SELECT 2
SET client_encoding = 'latin1'
	SET
	client_encoding = LATIN1
SELECT pg_client_encoding(), current_setting('client_encoding')
	pg_client_encoding:name | current_setting:text
	LATIN1 | LATIN1
	SELECT 1
wire: Query "INSERT INTO t VALUES (4, '\xe5')"
	INSERT 0 1
	ready I
wire: Query "COPY t FROM STDIN" | CopyData "5\t\xf1\n" | CopyDone
	CopyInResponse
	COPY 1
	ready I
SELECT v FROM t WHERE id = 1
	ERROR 22P05
RESET client_encoding
	RESET
	client_encoding = UTF8
SELECT * FROM t WHERE id > 3 ORDER BY id
	id:int4 | v:text
	4 | å
	5 | ñ
	SELECT 2
