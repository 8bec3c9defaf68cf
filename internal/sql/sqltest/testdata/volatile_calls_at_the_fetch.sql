# A volatile function runs when its row is fetched: in a condition, in a cursor WITH HOLD, and in a routine's cursor.
CREATE TABLE entries (id int); CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(0, 29)
	CREATE TABLE
	CREATE TABLE
	INSERT 0 30
CREATE FUNCTION entries() RETURNS bigint VOLATILE LANGUAGE sql AS 'SELECT count(*) FROM entries'
	CREATE FUNCTION
CREATE FUNCTION entries_then() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM entries'
	CREATE FUNCTION
CREATE FUNCTION take(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO entries VALUES (n) RETURNING n'
	CREATE FUNCTION
BEGIN
	BEGIN
DECLARE k CURSOR FOR SELECT n FROM generate_series(0, 5) n WHERE n = entries()
	DECLARE CURSOR
DECLARE l CURSOR FOR SELECT id, 6 / id FROM jobs WHERE id < 4 AND id >= entries()
	DECLARE CURSOR
INSERT INTO entries VALUES (1)
	INSERT 0 1
FETCH k
	n:int4
	1
	FETCH 1
FETCH l
	id:int4 | ?column?:int4
	1 | 6
	FETCH 1
INSERT INTO entries VALUES (2), (3)
	INSERT 0 2
FETCH ALL k
	n:int4
	3
	FETCH 1
FETCH ALL l
	id:int4 | ?column?:int4
	3 | 2
	FETCH 1
ROLLBACK
	ROLLBACK
BEGIN
	BEGIN
DECLARE k CURSOR FOR SELECT id FROM jobs WHERE take(id) % 2 = 1
	DECLARE CURSOR
FETCH 2 k
	id:int4
	1
	3
	FETCH 2
SELECT entries()
	entries:int8
	4
	SELECT 1
ROLLBACK
	ROLLBACK

BEGIN
	BEGIN
DECLARE k CURSOR WITH HOLD FOR SELECT entries(), entries_then()
	DECLARE CURSOR
INSERT INTO entries VALUES (1)
	INSERT 0 1
COMMIT
	COMMIT
DELETE FROM entries
	DELETE 1
FETCH ALL k
	entries:int8 | entries_then:int8
	1 | 0
	FETCH 1
CLOSE k
	CLOSE CURSOR
# What a held cursor writes at the commit is checked before it.
CREATE TABLE lines (job int REFERENCES jobs INITIALLY DEFERRED)
	CREATE TABLE
CREATE FUNCTION add_line(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO lines VALUES (n) RETURNING n'
	CREATE FUNCTION
BEGIN; DECLARE bad CURSOR WITH HOLD FOR SELECT add_line(-1)
	BEGIN
	DECLARE CURSOR
COMMIT
	ERROR 23503 lines_job_fkey
DECLARE k CURSOR WITH HOLD FOR SELECT add_line(1)
	DECLARE CURSOR
FETCH k
	add_line:int4
	1
	FETCH 1
CLOSE k
	CLOSE CURSOR
SELECT * FROM lines
	job:int4
	1
	SELECT 1

CREATE FUNCTION walk() RETURNS text LANGUAGE plpgsql AS $$ \
DECLARE k CURSOR (most int) FOR SELECT id, entries() AS n FROM jobs WHERE id < most; seen text := ''; \
BEGIN FOR r IN k(3) LOOP seen := seen || r::text; INSERT INTO entries VALUES (r.id); END LOOP; RETURN seen; END $$
	CREATE FUNCTION
BEGIN; SELECT walk(); ROLLBACK
	BEGIN
	walk:text
	(0,0)(1,1)(2,2)
	SELECT 1
	ROLLBACK
CREATE FUNCTION loop_over() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; seen text := ''; \
BEGIN FOR r IN SELECT id FROM jobs WHERE id % 2 = 0 AND id >= 2.4 * entries() LOOP \
seen := seen || r::text; INSERT INTO entries VALUES (r.id); END LOOP; RETURN seen; END $$
	CREATE FUNCTION
BEGIN; SELECT loop_over(); ROLLBACK
	BEGIN
	loop_over:text
	(0)(2)(4)(6)(8)(10)(12)(14)(16)(18)(24)(26)(28)
	SELECT 1
	ROLLBACK
CREATE FUNCTION open_jobs(k refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$ BEGIN OPEN k FOR SELECT take(id) FROM jobs ORDER BY id; RETURN k; END $$
	CREATE FUNCTION
CREATE FUNCTION next_of(k refcursor) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN FETCH k INTO n; RETURN n; END $$
	CREATE FUNCTION
BEGIN
	BEGIN
SELECT open_jobs('k')
	open_jobs:1790
	k
	SELECT 1
SELECT entries()
	entries:int8
	0
	SELECT 1
FETCH k
	take:int4
	0
	FETCH 1
SELECT next_of('k')
	next_of:int4
	1
	SELECT 1
DECLARE l CURSOR FOR SELECT entries() FROM jobs
	DECLARE CURSOR
SELECT next_of('l'), next_of('k'), next_of('l')
	next_of:int4 | next_of:int4 | next_of:int4
	2 | 2 | 3
	SELECT 1
CLOSE k
	CLOSE CURSOR
SELECT entries()
	entries:int8
	3
	SELECT 1
ROLLBACK
	ROLLBACK

# A loop over a cursor whose name was NULL leaves it so.
CREATE FUNCTION name_after() RETURNS text LANGUAGE plpgsql AS $$ DECLARE k CURSOR FOR SELECT 1; BEGIN k := NULL; FOR r IN k LOOP END LOOP; RETURN k; END $$
	CREATE FUNCTION
SELECT name_after()
	name_after:text
	NULL
	SELECT 1

# Any other call is made as the cursor opens. It fails if that has come to matter by the first fetch.
BEGIN
	BEGIN
DECLARE k CURSOR FOR SELECT id FROM jobs ORDER BY abs(id - entries()), id
	DECLARE CURSOR
DECLARE l CURSOR FOR SELECT id FROM jobs ORDER BY abs(id - entries()), id
	DECLARE CURSOR
INSERT INTO lines VALUES (1)
	INSERT 0 1
FETCH k
	id:int4
	0
	FETCH 1
INSERT INTO entries VALUES (1), (2)
	INSERT 0 2
FETCH k
	id:int4
	1
	FETCH 1
differs: FETCH l
	ERROR 0A000
ROLLBACK
	ROLLBACK
