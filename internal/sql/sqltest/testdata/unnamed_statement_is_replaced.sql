# A Parse of the unnamed statement ends the last one even if it fails, and so does a Query. A client that does not wait
# for that error must not have the last statement run with the new one's parameters.
CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v >= 0))
	CREATE TABLE
INSERT INTO t VALUES (1, 0)
	INSERT 0 1
wire: Parse "" "UPDATE t SET v = v + $1 WHERE id = 1" | Bind "" "" 1 | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	UPDATE 1
	ready I
wire: Parse "" "SELEC $1" | Sync
	ERROR 42601
	ready I
wire: Bind "" "" 100 | Execute "" 0 | Sync
	ERROR 26000
	ready I
wire: Parse "" "UPDATE t SET v = v + $1 WHERE id = 1" | Bind "" "" 1 | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	UPDATE 1
	ready I
wire: Query "SELEC 1"
	ERROR 42601
	ready I
wire: Bind "" "" 100 | Execute "" 0 | Sync
	ERROR 26000
	ready I
wire: Parse "" "UPDATE t SET v = v + $1 WHERE id = 1" | Bind "" "" 1 | Execute "" 0 | Parse "" "SELECT 1; SELECT $1" | Sync
	ParseComplete
	BindComplete
	UPDATE 1
	ERROR 42601
	ready I
wire: Bind "" "" 100 | Execute "" 0 | Sync
	ERROR 26000
	ready I
SELECT v FROM t
	v:int4
	2
	SELECT 1
