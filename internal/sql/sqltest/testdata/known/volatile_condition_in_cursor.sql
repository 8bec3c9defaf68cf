# A volatile function in a cursor's WHERE runs when the cursor is declared, and not when its row is fetched.
CREATE TABLE entries (id int)
	CREATE TABLE
CREATE FUNCTION entries() RETURNS bigint VOLATILE LANGUAGE sql AS 'SELECT count(*) FROM entries'
	CREATE FUNCTION
BEGIN
	BEGIN
DECLARE k CURSOR FOR SELECT n FROM generate_series(0, 1) n WHERE n = entries()
	DECLARE CURSOR
INSERT INTO entries VALUES (1)
	INSERT 0 1
FETCH k
	n:int4
	1
	FETCH 1
