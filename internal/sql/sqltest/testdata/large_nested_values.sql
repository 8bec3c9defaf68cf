# A value inside a row is printed whole, however large. What is too large to print is an error.
CREATE TYPE attachment AS (name text, pages text[])
	CREATE TYPE
CREATE TABLE documents (id int PRIMARY KEY, a attachment)
	CREATE TABLE
INSERT INTO documents VALUES (1, ROW('scan', ARRAY[repeat('x', 8500000), repeat('y', 8500000)]))
	INSERT 0 1
SELECT length(a::text) FROM documents
	length:int4
	17000012
	SELECT 1
SELECT length(concat(a)) FROM documents
	length:int4
	17000012
	SELECT 1
SELECT length(format('%s', a)) FROM documents
	length:int4
	17000012
	SELECT 1
SELECT length('' || a) FROM documents
	length:int4
	17000012
	SELECT 1
SELECT length(array_to_string(ARRAY[a], ',')) FROM documents
	length:int4
	17000012
	SELECT 1

# Each level doubles the quotes.
differs: SELECT ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW('a b'))))))))))))))))))))))))))))))))))))))))
	ERROR 54000
differs: SELECT ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW('a b'))))))))))))))))))))))))))))))))))))))))::text
	ERROR 54000
differs: COPY (SELECT ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW('a b'))))))))))))))))))))))))))))))))))))))))) TO STDOUT
	ERROR 54000
