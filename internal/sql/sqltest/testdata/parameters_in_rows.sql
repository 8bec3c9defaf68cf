# A parameter of no type is read by the type of the place where it ends up, at any depth of ROW and ARRAY.
CREATE DOMAIN minutes AS interval minute; CREATE DOMAIN cents AS numeric(10, 2); CREATE DOMAIN currency AS char(3)
	CREATE DOMAIN
	CREATE DOMAIN
	CREATE DOMAIN
CREATE TYPE pause AS (length minutes); CREATE TYPE fee AS (amount cents, unit currency, times int)
	CREATE TYPE
	CREATE TYPE
CREATE TYPE shift AS (pause pause, fee fee); CREATE TYPE week AS (first shift, pauses pause[])
	CREATE TYPE
	CREATE TYPE
CREATE TABLE t (one pause, many pause[], shift shift, week week, note text); INSERT INTO t (note) VALUES ('')
	CREATE TABLE
	INSERT 0 1
PREPARE element AS UPDATE t SET many[1] = ROW($1) RETURNING many::text
	PREPARE
EXECUTE element('5')
	many:text
	{(00:05:00)}
	UPDATE 1
PREPARE field AS UPDATE t SET shift.pause = ROW($1) RETURNING shift::text
	PREPARE
EXECUTE field('6')
	shift:text
	("(00:06:00)",)
	UPDATE 1
PREPARE nested AS UPDATE t SET shift = ROW(ROW($1), ROW($2, $3, $4)) RETURNING shift::text
	PREPARE
EXECUTE nested('7', 1.239, 'EUR', 2)
	shift:text
	("(00:07:00)","(1.24,EUR,2)")
	UPDATE 1
EXECUTE nested('7', 1.239, 'EURO', 2)
	ERROR 22001
PREPARE deep AS UPDATE t SET week = ROW(ROW(ROW($1), NULL), ARRAY[ROW($2), ROW($1)]::pause[]) RETURNING week::text
	PREPARE
EXECUTE deep('8', '9')
	week:text
	("(""(00:08:00)"",)","{(00:09:00),(00:08:00)}")
	UPDATE 1
PREPARE deep_part AS UPDATE t SET week.pauses[2] = ROW($1), week.first.pause = ROW($2) RETURNING week::text
	PREPARE
EXECUTE deep_part('10', '11')
	week:text
	("(""(00:11:00)"",)","{(00:09:00),(00:10:00)}")
	UPDATE 1
PREPARE inserted AS INSERT INTO t (many[1], shift.pause) VALUES (ROW($1), ROW($2)) RETURNING many::text, shift::text
	PREPARE
EXECUTE inserted('12', '13')
	many:text | shift:text
	{(00:12:00)} | ("(00:13:00)",)
	INSERT 0 1
PREPARE in_cast AS SELECT (ROW(ROW($1), NULL)::shift)::text, (ARRAY[ROW(ROW($2), NULL)]::shift[])::text
	PREPARE
EXECUTE in_cast('14', '15')
	row:text | array:text
	("(00:14:00)",) | {"(\"(00:15:00)\",)"}
	SELECT 1
CREATE FUNCTION length_of(p pause) RETURNS interval LANGUAGE sql AS 'SELECT p.length'
	CREATE FUNCTION
PREPARE argument AS SELECT length_of(ROW($1))
	PREPARE
EXECUTE argument('16')
	length_of:interval
	00:16:00
	SELECT 1
# Its other uses see the same value, and of the same type.
PREPARE added AS SELECT (ROW(NULL, ROW($1, NULL, $2))::shift)::text, $1 * 2 AS doubled, $2 + 1 AS next
	PREPARE
EXECUTE added(1.239, 4)
	row:text | doubled:numeric | next:int4
	(,"(1.24,,4)") | 2.48 | 5
	SELECT 1
# So is a literal.
DELETE FROM t WHERE note IS NULL
	DELETE 1
UPDATE t SET many[1] = ROW('18'), shift = ROW(ROW('19'), ROW('1.239', 'EUR', '1')) RETURNING many::text, shift::text
	many:text | shift:text
	{(00:18:00)} | ("(00:19:00)","(1.24,EUR,1)")
	UPDATE 1
UPDATE t SET many[1] = ROW('20'), shift = ROW(ROW('21'), ROW('1.239', 'EUR', '1')) RETURNING many::text, shift::text
	many:text | shift:text
	{(00:20:00)} | ("(00:21:00)","(1.24,EUR,1)")
	UPDATE 1
UPDATE t SET shift = ROW(ROW('21'), ROW('1.239', 'EURO', '1'))
	ERROR 22001
SELECT (ROW(NULL, ROW(1, 'EURO', 1))::shift)::text
	row:text
	(,"(1.00,EUR,1)")
	SELECT 1
