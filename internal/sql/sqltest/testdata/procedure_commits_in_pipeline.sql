# A procedure may commit unless it is in a transaction block. Several statements in one Query are such a block, and a
# pipeline is not.
CREATE TABLE t (id int PRIMARY KEY)
	CREATE TABLE
CREATE PROCEDURE p(n int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (n); COMMIT; INSERT INTO t VALUES (n + 1); END $$
	CREATE PROCEDURE
wire: Query "CALL p(10); BEGIN"
	ERROR 2D000
	ready I
wire: Query "ROLLBACK"
	WARNING 25P01
	ROLLBACK
	ready I
wire: Query "COMMIT; CALL p(20)"
	WARNING 25P01
	COMMIT
	ERROR 2D000
	ready I
SELECT id FROM t
	id:int4
	SELECT 0
wire: Parse "" "CALL p($1)" | Bind "" "" 30 | Execute "" 0 | Bind "" "" 40 | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	CALL
	BindComplete
	CALL
	ready I
SELECT id FROM t
	id:int4
	30
	31
	40
	41
	SELECT 4

# What came before the procedure's COMMIT stays when a later statement fails.
wire: Parse "" "INSERT INTO t VALUES (49)" | Bind "" "" | Execute "" 0 | Parse "" "CALL p(50)" | Bind "" "" | Execute "" 0 | Parse "" "INSERT INTO t VALUES (30)" | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	INSERT 0 1
	ParseComplete
	BindComplete
	CALL
	ParseComplete
	BindComplete
	ERROR 23505 t_pkey
	ready I
SELECT id FROM t
	id:int4
	30
	31
	40
	41
	49
	50
	SELECT 6

# An idempotency key that was set before the call must cover all of it.
differs: wire: Parse "" "SET LOCAL regionfast.idempotency_key = 'k'" | Bind "" "" | Execute "" 0 | Parse "" "CALL p(60)" | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	SET
	ParseComplete
	BindComplete
	ERROR 2D000
	ready I
