-- Values at the edges of GIN indexes, partitions, materialized views, bit strings and row security.
	EmptyQueryResponse
CREATE TABLE g (id int PRIMARY KEY, j jsonb, a int[], t text[], n numeric[])
	CREATE TABLE
INSERT INTO g VALUES (1,'{"a":1.0,"b":[1,{"c":null}],"":""}','{1,NULL,2}','{a,""}','{1.0,2}'),(2,'[1,"a",[2],{}]','{}','{NULL}','{1.00}'),(3,'"a"',NULL,'{}','{NaN}'),(4,'{}','{2,2}','{"a b"}','{}'),(5,'[]','[3:4]={5,1}',NULL,NULL),(6,NULL,'{NULL}','{A}','{-0}'),(7,'null','{1}','{a}','{0}'),(8,'{"a":{"a":{}}}','{3}','{b}','{1e2}'),(9,'1.00','{4}','{c}','{100}')
	INSERT 0 9
CREATE INDEX ON g USING gin (j); CREATE INDEX ON g USING gin (a, t); CREATE INDEX ON g USING gin (n); CREATE INDEX ON g USING gin ((j->'b') jsonb_path_ops) WHERE id < 5
	CREATE INDEX
	CREATE INDEX
	CREATE INDEX
	CREATE INDEX
SELECT id FROM g WHERE j @> '{"a":1}'
	id:int4
	1
	SELECT 1
SELECT id FROM g WHERE j @> '{}'
	id:int4
	1
	4
	8
	SELECT 3
SELECT id FROM g WHERE j @> '[]'
	id:int4
	2
	5
	SELECT 2
SELECT id FROM g WHERE j @> '"a"'
	id:int4
	2
	3
	SELECT 2
SELECT id FROM g WHERE j @> '1'
	id:int4
	2
	9
	SELECT 2
SELECT id FROM g WHERE j @> '[[]]'
	id:int4
	2
	SELECT 1
SELECT id FROM g WHERE j @> '[{}]'
	id:int4
	2
	SELECT 1
SELECT id FROM g WHERE j @> 'null'
	id:int4
	7
	SELECT 1
SELECT id FROM g WHERE j @> '{"a":{"a":{}}}'
	id:int4
	8
	SELECT 1
SELECT id FROM g WHERE j @> '{"b":[{"c":null}]}'
	id:int4
	1
	SELECT 1
SELECT id FROM g WHERE j->'b' @> '1' AND id < 5
	id:int4
	1
	SELECT 1
SELECT id FROM g WHERE j->'b' @> '1'
	id:int4
	1
	SELECT 1
SELECT id FROM g WHERE j ? 'a'
	id:int4
	1
	2
	3
	8
	SELECT 4
SELECT id FROM g WHERE j ? ''
	id:int4
	1
	SELECT 1
SELECT id FROM g WHERE j ?| '{a,NULL}'
	id:int4
	1
	2
	3
	8
	SELECT 4
SELECT id FROM g WHERE j ?& '{a,NULL}'
	id:int4
	1
	2
	3
	8
	SELECT 4
SELECT id FROM g WHERE j ?& '{}'
	id:int4
	1
	2
	3
	4
	5
	7
	8
	9
	SELECT 8
SELECT id FROM g WHERE j ?& '{NULL}'
	id:int4
	1
	2
	3
	4
	5
	7
	8
	9
	SELECT 8
SELECT id FROM g WHERE j ?| '{}'
	id:int4
	SELECT 0
SELECT id FROM g WHERE '{"a":1}' <@ j
	id:int4
	1
	SELECT 1
SELECT id FROM g WHERE a @> '{}'
	id:int4
	1
	2
	4
	5
	6
	7
	8
	9
	SELECT 8
SELECT id FROM g WHERE a @> '{NULL}'
	id:int4
	SELECT 0
SELECT id FROM g WHERE a && '{NULL,1}'
	id:int4
	1
	5
	7
	SELECT 3
SELECT id FROM g WHERE a && '{}'
	id:int4
	SELECT 0
SELECT id FROM g WHERE a @> '{2,2,2}' OR t && '{""}'
	id:int4
	1
	4
	SELECT 2
SELECT id FROM g WHERE NOT a @> '{1}'
	id:int4
	2
	4
	6
	8
	9
	SELECT 5
SELECT id FROM g WHERE n @> '{1}'
	id:int4
	1
	2
	SELECT 2
SELECT id FROM g WHERE n && '{NaN,0,100.0}'
	id:int4
	3
	6
	7
	8
	9
	SELECT 5
SELECT id FROM g WHERE a && '{1,2}' ORDER BY id DESC LIMIT 2
	id:int4
	7
	5
	SELECT 2
UPDATE g SET a = a || 1, id = id + 10 WHERE a && '{1,2,5}' RETURNING id
	id:int4
	11
	14
	15
	17
	UPDATE 4
BEGIN; DELETE FROM g WHERE t @> '{a}'; SAVEPOINT s; UPDATE g SET j = '{"a":1}'; ROLLBACK TO s; SELECT id FROM g WHERE j @> '{"a":1}'; SELECT id FROM g WHERE a @> '{1}' FOR UPDATE; COMMIT
	BEGIN
	DELETE 2
	SAVEPOINT
	UPDATE 7
	ROLLBACK
	id:int4
	SELECT 0
	id:int4
	14
	15
	SELECT 2
	COMMIT
ALTER TABLE g ALTER a TYPE bigint[]; SELECT id FROM g WHERE a @> '{1}'
	ALTER TABLE
	id:int4
	14
	15
	SELECT 2
INSERT INTO g VALUES (3, '["z"]') ON CONFLICT (id) DO UPDATE SET j = excluded.j; SELECT id FROM g WHERE j ? 'z' OR j ? 'a'
	INSERT 0 1
	id:int4
	2
	3
	8
	SELECT 3
CREATE TABLE r (k numeric, d timestamptz, s char(3), v int) PARTITION BY RANGE (k, v); CREATE TABLE r1 PARTITION OF r FOR VALUES FROM (MINVALUE, MINVALUE) TO (1.5, 0); CREATE TABLE r2 PARTITION OF r FOR VALUES FROM (1.5, 0) TO (1.5, MAXVALUE); CREATE TABLE r3 PARTITION OF r DEFAULT PARTITION BY LIST (s); CREATE TABLE r31 PARTITION OF r3 FOR VALUES IN ('a', NULL); CREATE TABLE r32 PARTITION OF r3 DEFAULT
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
INSERT INTO r VALUES (1.50,now(),'a',-1),(1.5,NULL,'a ',0),(1.5,NULL,'b',NULL),(NULL,NULL,NULL,1),('NaN',NULL,'a  ',1),('-Infinity',NULL,'c',5),(2,NULL,'b',2)
	INSERT 0 7
SELECT tableoid::regclass::text, k, v FROM r
	tableoid:text | k:numeric | v:int4
	r1 | -Infinity | 5
	r1 | 1.50 | -1
	r2 | 1.5 | 0
	r31 | NULL | 1
	r31 | NaN | 1
	r32 | 1.5 | NULL
	r32 | 2 | 2
	SELECT 7
SELECT k, v FROM r WHERE k = 1.5
	k:numeric | v:int4
	1.5 | 0
	1.5 | NULL
	1.50 | -1
	SELECT 3
SELECT k, v FROM r WHERE k = 1.5::float8
	k:numeric | v:int4
	1.5 | 0
	1.5 | NULL
	1.50 | -1
	SELECT 3
SELECT k, v FROM r WHERE k <= 1.5 AND v >= 0
	k:numeric | v:int4
	-Infinity | 5
	1.5 | 0
	SELECT 2
SELECT k, v FROM r WHERE k > 1 OR k IS NULL
	k:numeric | v:int4
	1.5 | 0
	1.5 | NULL
	1.50 | -1
	2 | 2
	NULL | 1
	NaN | 1
	SELECT 6
SELECT k, v FROM r WHERE (k, v) > (1.5, -1)
	k:numeric | v:int4
	1.5 | 0
	2 | 2
	NaN | 1
	SELECT 3
SELECT k, v FROM r WHERE s = 'a'::text
	k:numeric | v:int4
	1.5 | 0
	1.50 | -1
	NaN | 1
	SELECT 3
SELECT k, v FROM r WHERE s = 'a '
	k:numeric | v:int4
	1.5 | 0
	1.50 | -1
	NaN | 1
	SELECT 3
SELECT k, v FROM r WHERE s IS NULL OR s <> 'a'
	k:numeric | v:int4
	-Infinity | 5
	1.5 | NULL
	2 | 2
	NULL | 1
	SELECT 4
SELECT k, v FROM r WHERE s NOT IN ('b')
	k:numeric | v:int4
	-Infinity | 5
	1.5 | 0
	1.50 | -1
	NaN | 1
	SELECT 4
SELECT k, v FROM r WHERE k = 1.5 AND v IS NULL
	k:numeric | v:int4
	1.5 | NULL
	SELECT 1
SELECT k, v FROM r WHERE k = ANY ('{2,NULL,NaN}') AND v < 3000000000
	k:numeric | v:int4
	2 | 2
	NaN | 1
	SELECT 2
SELECT k, v FROM r ORDER BY k DESC, v LIMIT 3 OFFSET 1
	k:numeric | v:int4
	NaN | 1
	2 | 2
	1.50 | -1
	SELECT 3
SELECT min(k), max(v), count(*) FROM r
	min:numeric | max:int4 | count:int8
	-Infinity | 5 | 7
	SELECT 1
UPDATE r SET k = k + 1, s = 'z' RETURNING tableoid::regclass::text, k
	tableoid:text | k:numeric
	r1 | -Infinity
	r32 | 2.5
	r32 | 2.5
	r32 | 2.50
	r32 | 3
	r32 | NULL
	r32 | NaN
	UPDATE 7
UPDATE r32 SET s = 'a'
	ERROR 23514
SELECT a.k, b.k FROM r a LEFT JOIN r b ON b.k = a.k + 0.5 AND b.v = 2
	k:numeric | k:numeric
	-Infinity | NULL
	2.5 | 3
	2.5 | 3
	2.50 | 3
	3 | NULL
	NULL | NULL
	NaN | NULL
	SELECT 7
CREATE TABLE hh (k bigint PRIMARY KEY, u uuid, x int) PARTITION BY HASH (k); CREATE TABLE h0 PARTITION OF hh FOR VALUES WITH (MODULUS 3, REMAINDER 0); CREATE TABLE h1 PARTITION OF hh FOR VALUES WITH (MODULUS 3, REMAINDER 1); CREATE TABLE h2 PARTITION OF hh FOR VALUES WITH (MODULUS 3, REMAINDER 2); INSERT INTO hh SELECT i * 1000000007 FROM generate_series(-3::bigint, 3) i
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	INSERT 0 7
SELECT tableoid::regclass::text, k FROM hh
	tableoid:text | k:int8
	h0 | -1000000007
	h0 | 3000000021
	h1 | -2000000014
	h2 | -3000000021
	h2 | 0
	h2 | 1000000007
	h2 | 2000000014
	SELECT 7
SELECT k FROM hh WHERE k = 1000000007::int OR k = 0::smallint OR k = -1000000007.0
	k:int8
	-1000000007
	0
	1000000007
	SELECT 3
INSERT INTO hh VALUES (0, NULL, 1), (0, NULL, 2) ON CONFLICT (k) DO UPDATE SET x = 5
	ERROR 21000
INSERT INTO hh VALUES (0, NULL, 1) ON CONFLICT (k) DO UPDATE SET k = 1
	INSERT 0 1
INSERT INTO hh VALUES (0, NULL, 1) ON CONFLICT (k) DO UPDATE SET k = 2
	INSERT 0 1
SELECT tableoid::regclass::text, k FROM hh
	tableoid:text | k:int8
	h0 | -1000000007
	h0 | 3000000021
	h1 | -2000000014
	h2 | -3000000021
	h2 | 0
	h2 | 1
	h2 | 1000000007
	h2 | 2000000014
	SELECT 8
MERGE INTO hh USING generate_series(0, 4) i ON k = i WHEN MATCHED THEN UPDATE SET k = k + 100 WHEN NOT MATCHED THEN INSERT VALUES (i); SELECT tableoid::regclass::text, k FROM hh
	MERGE 5
	tableoid:text | k:int8
	h0 | -1000000007
	h0 | 2
	h0 | 3000000021
	h0 | 4
	h1 | -2000000014
	h1 | 3
	h2 | -3000000021
	h2 | 100
	h2 | 1000000007
	h2 | 101
	h2 | 2000000014
	SELECT 11
WITH d AS (DELETE FROM hh WHERE k < 50 RETURNING k) INSERT INTO hh SELECT k FROM d RETURNING k
	k:int8
	-1000000007
	-2000000014
	-3000000021
	2
	3
	4
	INSERT 0 6
CREATE MATERIALIZED VIEW m AS SELECT s, count(*) c FROM r GROUP BY s; CREATE UNIQUE INDEX ON m (c); CREATE VIEW mv AS SELECT * FROM m; CREATE MATERIALIZED VIEW m2 AS SELECT * FROM mv
	SELECT 1
	CREATE INDEX
	CREATE VIEW
	SELECT 1
BEGIN; INSERT INTO r VALUES (9, NULL, 'q', 1); REFRESH MATERIALIZED VIEW m; SELECT * FROM mv; SELECT * FROM m2; ROLLBACK
	BEGIN
	INSERT 0 1
	REFRESH MATERIALIZED VIEW
	s:bpchar(7) | c:int8
	"q  " | 1
	"z  " | 7
	SELECT 2
	s:bpchar(7) | c:int8
	"z  " | 7
	SELECT 1
	ROLLBACK
SELECT * FROM m
	s:bpchar(7) | c:int8
	"z  " | 7
	SELECT 1
INSERT INTO r VALUES (9, NULL, 'q', 1), (9, NULL, 'w', 1)
	INSERT 0 2
REFRESH MATERIALIZED VIEW m
	ERROR 23505 m_c_idx
SELECT * FROM m
	s:bpchar(7) | c:int8
	"z  " | 7
	SELECT 1
ALTER TABLE r RENAME s TO s2; DELETE FROM r WHERE s2 = 'w'; REFRESH MATERIALIZED VIEW CONCURRENTLY m; SELECT * FROM m WHERE c = 1
	ALTER TABLE
	DELETE 1
	REFRESH MATERIALIZED VIEW
	s:bpchar(7) | c:int8
	"q  " | 1
	SELECT 1
CREATE TABLE b (b bit(4) PRIMARY KEY, v varbit(5) UNIQUE); INSERT INTO b VALUES ('0001', '0'), ('1000', '00'), (5::bit(4), ''), (B'1111', '1')
	CREATE TABLE
	INSERT 0 4
SELECT * FROM b WHERE v > '0' ORDER BY v DESC
	b:bit(4) | v:varbit(5)
	1111 | 1
	1000 | 00
	SELECT 2
SELECT * FROM b WHERE b = '001' OR b = B'00010' OR b >= '1'
	b:bit(4) | v:varbit(5)
	1000 | 00
	1111 | 1
	SELECT 2
SELECT b::int, (-3)::bit(6), v || b, b << -1, get_bit(b, 0), substring(b from 2 for 2), position(B'1' in b), b::bit(2), v::bit(3), length(v) FROM b
	b:int4 | bit:bit(6) | ?column?:varbit | ?column?:bit | get_bit:int4 | substring:bit | position:int4 | b:bit(2) | v:bit(3) | length:int4
	1 | 111101 | 00001 | 0000 | 0 | 00 | 4 | 00 | 000 | 1
	15 | 111101 | 11111 | 0111 | 1 | 11 | 1 | 11 | 100 | 1
	5 | 111101 | 0101 | 0010 | 0 | 10 | 2 | 01 | 000 | 0
	8 | 111101 | 001000 | 0100 | 1 | 00 | 1 | 10 | 000 | 2
	SELECT 4
CREATE ROLE hu; CREATE TABLE sec (id int PRIMARY KEY, o text, x int) PARTITION BY RANGE (id); CREATE TABLE sec1 PARTITION OF sec FOR VALUES FROM (0) TO (10); CREATE TABLE sec2 PARTITION OF sec DEFAULT; INSERT INTO sec VALUES (1,'hu',1),(2,'x',0),(11,'hu',2),(12,'x',0); ALTER TABLE sec ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON sec USING (o = current_user); GRANT ALL ON sec TO hu; CREATE INDEX ON sec USING gin ((ARRAY[x])); CREATE VIEW sv WITH (security_invoker) AS SELECT * FROM sec; GRANT ALL ON sv TO hu; CREATE FUNCTION cnt() RETURNS bigint AS 'SELECT count(*) FROM sec' LANGUAGE sql; SELECT cnt()
	CREATE ROLE
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	INSERT 0 4
	ALTER TABLE
	CREATE POLICY
	GRANT
	CREATE INDEX
	CREATE VIEW
	GRANT
	CREATE FUNCTION
	cnt:int8
	4
	SELECT 1
SET ROLE hu
	SET
	is_superuser = off
SELECT count(*), sum(id), cnt() FROM sec
	count:int8 | sum:int8 | cnt:int8
	2 | 12 | 2
	SELECT 1
SELECT id FROM sec WHERE 1 / x > 0
	id:int4
	1
	SELECT 1
SELECT id FROM sec WHERE ARRAY[x] @> '{0}'
	id:int4
	SELECT 0
UPDATE sec SET x = x + 1 WHERE id = 2
	UPDATE 0
UPDATE sec SET x = 1 / x WHERE id IN (2, 12)
	UPDATE 0
UPDATE sv SET id = 15, o = 'x' WHERE id = 1
	ERROR 42501
UPDATE sv SET id = 15 WHERE id = 1
	UPDATE 1
INSERT INTO sv VALUES (2, 'hu', 9) ON CONFLICT (id) DO UPDATE SET x = 9
	ERROR 42501
# PostgreSQL 15.18 lets this WHERE see the hidden row. 15.20 fails as we do.
differs: INSERT INTO sv VALUES (2, 'hu', 9) ON CONFLICT (id) DO UPDATE SET x = 9 WHERE sv.x = 1
	ERROR 42501
INSERT INTO sec VALUES (2, 'hu', 9) ON CONFLICT DO NOTHING
	INSERT 0 0
SELECT * FROM sec1
	ERROR 42501
WITH d AS (DELETE FROM sec RETURNING id) SELECT * FROM d
	id:int4
	11
	15
	SELECT 2
RESET ROLE; SELECT * FROM sec
	RESET
	id:int4 | o:text | x:int4
	12 | x | 0
	2 | x | 0
	SELECT 2
	is_superuser = on
DROP TABLE sec CASCADE; DROP ROLE hu
	DROP TABLE
	DROP ROLE
