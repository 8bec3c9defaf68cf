# The simple protocol.
wire: Query ""
	EmptyQueryResponse
	ready I
wire: Query " ; -- nothing"
	EmptyQueryResponse
	ready I
wire: Query "SELECT 1; SELECT 2;"
	?column?:int4
	1
	SELECT 1
	?column?:int4
	2
	SELECT 1
	ready I
wire: Query "SELECT 1; SELEC 2"
	ERROR 42601
	ready I
wire: Query "SELECT $1"
	ERROR 42P02
	ready I
wire: Query "SELECT '\xff'"
	ERROR 22021
	ready I
wire: Query "SELECT"
	
	
	SELECT 1
	ready I
CREATE TABLE t (id int PRIMARY KEY, v text)
	CREATE TABLE
INSERT INTO t SELECT i, 'v' || i FROM generate_series(1, 5) i
	INSERT 0 5

# Statements and portals.
wire: Parse "" "" | Bind "" "" | Describe P "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	NoData
	EmptyQueryResponse
	ready I
wire: Parse s "SELECT id, v FROM t WHERE id > $1 ORDER BY id" | Describe S s | Sync
	ParseComplete
	parameters (int4)
	id:int4 | v:text
	ready I
wire: Bind p s 3 | Describe P p | Execute p 0 | Sync
	BindComplete
	id:int4 | v:text
	4 | v4
	5 | v5
	SELECT 2
	ready I
wire: Execute p 0 | Sync
	ERROR 34000
	ready I
wire: Parse s "SELECT 1" | Sync
	ERROR 42P05
	ready I
wire: Bind "" nothing | Sync
	ERROR 26000
	ready I
wire: Describe S nothing | Sync
	ERROR 26000
	ready I
wire: Describe P nothing | Sync
	ERROR 34000
	ready I
wire: Close S nothing | Close P nothing | Sync
	CloseComplete
	CloseComplete
	ready I
wire: Bind "" s | Execute "" 0 | Sync
	ERROR 08P01
	ready I
wire: Bind "" s 1 2 | Execute "" 0 | Sync
	ERROR 08P01
	ready I
wire: Bind "" s one | Execute "" 0 | Sync
	ERROR 22P02
	ready I
wire: Bind "" s NULL | Execute "" 0 | Sync
	BindComplete
	SELECT 0
	ready I
wire: Bind p s 1 | Bind p s 1 | Sync
	BindComplete
	ERROR 42P03
	ready I
wire: Parse "" "SELECT 1; SELECT 2" | Sync
	ERROR 42601
	ready I
wire: Parse "" "SELECT * FROM missing" | Sync
	ERROR 42P01
	ready I
wire: Parse "" "INSERT INTO t VALUES ($1, $2)" | Describe S "" | Sync
	ParseComplete
	parameters (int4 | text)
	NoData
	ready I
wire: Parse "" "BEGIN" | Describe S "" | Sync
	ParseComplete
	parameters ()
	NoData
	ready I
wire: Parse "" "SHOW TimeZone" | Describe S "" | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	parameters ()
	TimeZone:text
	BindComplete
	UTC
	SHOW
	ready I
wire: Parse "" "SELECT 7" | Sync | Bind "" "" | Execute "" 0 | Sync
	ParseComplete
	ready I
	BindComplete
	7
	SELECT 1
	ready I
wire: Parse "" "SELECT 7" | Flush | Bind "" "" | Flush | Execute "" 0 | Flush | Sync
	ParseComplete
	BindComplete
	7
	SELECT 1
	ready I
wire: Sync | Sync
	ready I
	ready I

# Types of parameters.
wire: Parse "" "SELECT $1" | Describe S "" | Sync
	ParseComplete
	parameters (text)
	?column?:text
	ready I
wire: Parse "" "SELECT $2::int" | Describe S "" | Sync
	ERROR 42P18
	ready I
wire: Parse "" "SELECT $1 + 1, $2 || 'a', $3::numeric, $4 = true, now() - $5::interval" | Describe S "" | Sync
	ParseComplete
	parameters (int4 | text | numeric | bool | interval)
	?column?:int4 | ?column?:text | numeric:numeric | ?column?:bool | ?column?:timestamptz
	ready I
wire: Parse "" "SELECT $1" 20 | Describe S "" | Sync
	ParseComplete
	parameters (int8)
	?column?:int8
	ready I
wire: Parse "" "SELECT 1" 20 25 | Describe S "" | Bind "" "" 1 a | Execute "" 0 | Sync
	ParseComplete
	parameters (int8 | text)
	?column?:int4
	BindComplete
	1
	SELECT 1
	ready I
wire: Parse "" "SELECT v FROM t WHERE id = $1 AND v = $2" 20 1043 | Describe S "" | Bind "" "" 2 v2 | Execute "" 0 | Sync
	ParseComplete
	parameters (int8 | varchar)
	v:text
	BindComplete
	v2
	SELECT 1
	ready I
wire: Parse "" "SELECT v FROM t WHERE id = $1" 20 | Bind "" "" 99999999999 | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	SELECT 0
	ready I
wire: Parse "" "SELECT v FROM t WHERE id = $1" 1700 | Bind "" "" 2.0 | Execute "" 0 | Bind "" "" 2.4 | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	v2
	SELECT 1
	BindComplete
	SELECT 0
	ready I
wire: Parse "" "SELECT v FROM t WHERE id = $1" 705 | Describe S "" | Sync
	ParseComplete
	parameters (int4)
	v:text
	ready I
wire: Parse "" "SELECT v FROM t WHERE id = $1" 25 | Sync
	ERROR 42883
	ready I
wire: Parse "" "SELECT id FROM t WHERE id = ANY ($1) ORDER BY id LIMIT $2 OFFSET $3" | Describe S "" | Bind "" "" {1,3,5,3} 5 1 | Execute "" 0 | Sync
	ParseComplete
	parameters (_int4 | int8 | int8)
	id:int4
	BindComplete
	3
	5
	SELECT 2
	ready I
wire: Parse "" "SELECT id FROM t WHERE id IN ($1, $2) OR v LIKE $3 OR id BETWEEN $4 AND $5" | Describe S "" | Sync
	ParseComplete
	parameters (int4 | int4 | text | int4 | int4)
	id:int4
	ready I
wire: Parse "" "SELECT coalesce($1, id), CASE WHEN $2 THEN $3 ELSE v END FROM t" | Describe S "" | Sync
	ParseComplete
	parameters (int4 | bool | text)
	coalesce:int4 | v:text
	ready I
wire: Parse "" "INSERT INTO t SELECT $1, $2" | Describe S "" | Sync
	ParseComplete
	parameters (int4 | text)
	NoData
	ready I
wire: Parse "" "INSERT INTO t VALUES ($1, $2), ($3, $2) ON CONFLICT (id) DO UPDATE SET v = t.v || $4 RETURNING id" | Describe S "" | Sync
	ParseComplete
	parameters (int4 | text | int4 | text)
	id:int4
	ready I
wire: Parse "" "SELECT * FROM unnest($1::int[], $2::text[]) u (a, b)" | Describe S "" | Bind "" "" {1,2} {a} | Execute "" 0 | Sync
	ParseComplete
	parameters (_int4 | _text)
	a:int4 | b:text
	BindComplete
	1 | a
	2 | NULL
	SELECT 2
	ready I
wire: Parse "" "SELECT $1::int IS NULL OR id = $1 FROM t" | Describe S "" | Sync
	ParseComplete
	parameters (int4)
	?column?:bool
	ready I
wire: Parse "" "SELECT $1::varchar(2)" | Describe S "" | Bind "" "" abcdef | Execute "" 0 | Sync
	ParseComplete
	parameters (varchar)
	varchar:varchar(6)
	BindComplete
	ab
	SELECT 1
	ready I

# Binary formats.
wire: BindBinary "" s "\x00\x00\x00\x04" | Describe P "" | Execute "" 0 | Sync
	BindComplete
	id:int4:binary | v:text:binary
	"\x00\x00\x00\x05" | v5
	SELECT 1
	ready I
wire: BindBinary "" s "\x00\x00\x00\x00\x04" | Execute "" 0 | Sync
	ERROR 22P03
	ready I
wire: Parse "" "SELECT 1::int2, 2::int8, true, -12.3400, 1.5::float8, date '2024-02-29', timestamptz '2024-01-01 00:00+01', interval '1 mon 2 days 3 s', '{1,NULL}'::int[], '{\"a\":1}'::jsonb, '\\x01'::bytea" | BindBinary "" "" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	"\x00\x01" | "\x00\x00\x00\x00\x00\x00\x00\x02" | "\x01" | "\x00\x02\x00\x00@\x00\x00\x04\x00\f\rH" | "?\xf8\x00\x00\x00\x00\x00\x00" | "\x00\x00\"y" | "\x00\x02\xb0\xd4\xfeU\x9c\x00" | "\x00\x00\x00\x00\x00-\xc6\xc0\x00\x00\x00\x02\x00\x00\x00\x01" | "\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x17\x00\x00\x00\x02\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00\x00\x01\xff\xff\xff\xff" | "\x01{\"a\": 1}" | "\x01"
	SELECT 1
	ready I
wire: Parse "" "SELECT $1::text" | BindBinary "" "" "a\x00b" | Execute "" 0 | Sync
	ParseComplete
	ERROR 22021
	ready I
wire: Parse "" "SELECT $1::text" | Bind "" "" "\xff" | Execute "" 0 | Sync
	ParseComplete
	ERROR 22021
	ready I

# Limits on rows.
wire: Bind "" s 0 | Execute "" 2 | Execute "" 2 | Execute "" 2 | Execute "" 2 | Sync
	BindComplete
	1 | v1
	2 | v2
	PortalSuspended
	3 | v3
	4 | v4
	PortalSuspended
	5 | v5
	SELECT 1
	SELECT 0
	ready I
wire: Bind "" s 3 | Execute "" 2 | Execute "" 2 | Sync
	BindComplete
	4 | v4
	5 | v5
	PortalSuspended
	SELECT 0
	ready I
wire: Query BEGIN | Bind a s 0 | Bind b s 2 | Execute a 1 | Execute b 1 | Sync | Execute a 1 | Close P b | Sync | Query COMMIT
	BEGIN
	ready T
	BindComplete
	BindComplete
	1 | v1
	PortalSuspended
	3 | v3
	PortalSuspended
	ready T
	2 | v2
	PortalSuspended
	CloseComplete
	ready T
	COMMIT
	ready I
wire: Query BEGIN | Bind a s 0 | Execute a 1 | Sync | Query "DELETE FROM t" | Execute a 0 | Sync | Query ROLLBACK
	BEGIN
	ready T
	BindComplete
	1 | v1
	PortalSuspended
	ready T
	DELETE 5
	ready T
	2 | v2
	3 | v3
	4 | v4
	5 | v5
	SELECT 4
	ready T
	ROLLBACK
	ready I
wire: Parse "" "UPDATE t SET v = v WHERE id < 4 RETURNING 0" | Bind "" "" | Execute "" 2 | Execute "" 2 | Sync
	ParseComplete
	BindComplete
	0
	0
	PortalSuspended
	0
	UPDATE 1
	ready I

# What comes before one Sync is one transaction, and an error skips the rest of it.
wire: Parse i "INSERT INTO t VALUES ($1)" | Bind "" i 10 | Execute "" 0 | Bind "" i 1 | Execute "" 0 | Bind "" i 11 | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	INSERT 0 1
	BindComplete
	ERROR 23505 t_pkey
	ready I
wire: Bind "" i 12 | Execute "" 0 | Flush | Bind "" i 12 | Execute "" 0 | Flush | Bind "" i 13 | Execute "" 0 | Sync
	BindComplete
	INSERT 0 1
	BindComplete
	ERROR 23505 t_pkey
	ready I
wire: Bind "" i 14 | Execute "" 0 | Sync | Bind "" i 14 | Execute "" 0 | Sync | Bind "" i 15 | Execute "" 0 | Sync
	BindComplete
	INSERT 0 1
	ready I
	BindComplete
	ERROR 23505 t_pkey
	ready I
	BindComplete
	INSERT 0 1
	ready I
wire: Parse b BEGIN | Parse c COMMIT | Parse r ROLLBACK | Sync
	ParseComplete
	ParseComplete
	ParseComplete
	ready I
wire: Bind "" b | Execute "" 0 | Bind "" i 16 | Execute "" 0 | Bind "" c | Execute "" 0 | Bind "" i 16 | Execute "" 0 | Sync
	BindComplete
	BEGIN
	BindComplete
	INSERT 0 1
	BindComplete
	COMMIT
	BindComplete
	ERROR 23505 t_pkey
	ready I
wire: Bind "" b | Execute "" 0 | Bind "" i 17 | Execute "" 0 | Bind "" i 1 | Execute "" 0 | Bind "" c | Execute "" 0 | Sync
	BindComplete
	BEGIN
	BindComplete
	INSERT 0 1
	BindComplete
	ERROR 23505 t_pkey
	ready E
wire: Bind "" i 18 | Execute "" 0 | Sync
	ERROR 25P02
	ready E
wire: Parse "" "SELECT 1" | Sync
	ERROR 25P02
	ready E
wire: Bind "" c | Execute "" 0 | Sync
	BindComplete
	ROLLBACK
	ready I
wire: Bind "" i 19 | Execute "" 0 | Bind "" b | Execute "" 0 | Sync | Bind "" r | Execute "" 0 | Sync
	BindComplete
	INSERT 0 1
	BindComplete
	BEGIN
	ready T
	BindComplete
	ROLLBACK
	ready I
wire: Parse n1 "INSERT INTO t VALUES (20)" | Bind "" n1 | Execute "" 0 | Parse n2 "INSERT INTO t VALUES (1)" | Bind "" n2 | Execute "" 0 | Parse n3 "SELECT 3" | Sync
	ParseComplete
	BindComplete
	INSERT 0 1
	ParseComplete
	BindComplete
	ERROR 23505 t_pkey
	ready I
wire: Describe S n1 | Describe S n2 | Describe S n3 | Sync
	parameters ()
	NoData
	parameters ()
	NoData
	ERROR 26000
	ready I
wire: Bind "" i 21 | Execute "" 0 | Query "SELECT count(*) FROM t WHERE id = 21" | Sync
	BindComplete
	INSERT 0 1
	count:int8
	1
	SELECT 1
	ready I
	ready I
SELECT id FROM t WHERE id >= 10
	id:int4
	14
	15
	16
	21
	SELECT 4

# A prepared statement follows the schema, as long as its result stays the same.
wire: Parse star "SELECT * FROM t WHERE id = 1" | Sync
	ParseComplete
	ready I
ALTER TABLE t ADD COLUMN w int DEFAULT 4
	ALTER TABLE
wire: Bind "" s 14 | Execute "" 0 | Sync
	BindComplete
	15 | NULL
	16 | NULL
	21 | NULL
	SELECT 3
	ready I
wire: Bind "" star | Execute "" 0 | Sync
	ERROR 0A000
	ready I
wire: Query "DEALLOCATE star" | Bind "" star | Sync
	DEALLOCATE
	ready I
	ERROR 26000
	ready I
wire: Query "PREPARE q (int) AS SELECT $1 + 1" | Bind "" q 1 | Execute "" 0 | Sync
	PREPARE
	ready I
	BindComplete
	2
	SELECT 1
	ready I
wire: Query "DISCARD ALL" | Bind "" q 1 | Sync
	DISCARD ALL
	ready I
	ERROR 26000
	ready I

# Notices, and settings that the client is told about.
wire: Query COMMIT
	WARNING 25P01
	COMMIT
	ready I
wire: Query "BEGIN; BEGIN; ROLLBACK"
	BEGIN
	WARNING 25001
	BEGIN
	ROLLBACK
	ready I
wire: Query "DROP TABLE IF EXISTS missing"
	NOTICE 00000
	DROP TABLE
	ready I
wire: Query "CREATE TABLE IF NOT EXISTS t (a int)"
	NOTICE 42P07
	CREATE TABLE
	ready I
wire: Query "SET application_name = 'ledger'"
	SET
	application_name = ledger
	ready I
wire: Query "BEGIN; SET TIME ZONE 'Europe/Berlin'" | Query ROLLBACK
	BEGIN
	SET
	TimeZone = Europe/Berlin
	ready T
	ROLLBACK
	TimeZone = UTC
	ready I
