# Under COLLATE "C", only the letters of ASCII have cases.
SELECT lower('A€' COLLATE "C"), 'A' ILIKE 'a' COLLATE "POSIX", lower('É') COLLATE "C", lower('É' COLLATE "default"), 'É' COLLATE "C" LIKE 'É'
	lower:text | ?column?:bool | lower:text | lower:text | ?column?:bool
	a€ | t | é | é | t
	SELECT 1
differs: SELECT lower('É' COLLATE "C")
	ERROR 0A000
differs: SELECT 'É' COLLATE "C" ILIKE 'é'
	ERROR 0A000
differs: SELECT x ~* 'é' COLLATE "C" FROM (VALUES ('É'), ('e')) v (x)
	ERROR 0A000
SHOW lc_ctype
	lc_ctype:text
	C.UTF-8
	SHOW
# A table whose index has such a call can still be written.
CREATE TABLE t (a text); INSERT INTO t VALUES ('É'); CREATE INDEX ON t (lower(a COLLATE "C"))
	CREATE TABLE
	INSERT 0 1
	CREATE INDEX
UPDATE t SET a = 'Ü'
	UPDATE 1
