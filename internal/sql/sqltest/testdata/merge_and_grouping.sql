# MERGE
CREATE TABLE stock (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0), note text DEFAULT 'new' UNIQUE)
	CREATE TABLE
CREATE TABLE lines (item int REFERENCES stock ON DELETE CASCADE)
	CREATE TABLE
INSERT INTO stock VALUES (1, 5, 'a'), (2, 5, 'b'), (3, 5, 'c'); INSERT INTO lines VALUES (1), (2)
	INSERT 0 3
	INSERT 0 2
MERGE INTO stock s USING (VALUES (1, -5), (2, 1), (3, 0), (4, 7), (5, -1)) d (id, n) ON s.id = d.id \
  WHEN MATCHED AND d.n = 0 THEN DO NOTHING WHEN MATCHED AND s.n + d.n = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET n = s.n + d.n \
  WHEN NOT MATCHED AND n > 0 THEN INSERT VALUES (id, n)
	MERGE 3
SELECT * FROM stock LEFT JOIN lines ON item = id
	id:int4 | n:int4 | note:text | item:int4
	2 | 6 | b | 2
	3 | 5 | c | NULL
	4 | 7 | new | NULL
	SELECT 3
MERGE INTO stock USING (VALUES (2), (2)) d (k) ON id = k WHEN MATCHED THEN UPDATE SET n = 1
	ERROR 21000
MERGE INTO stock USING (VALUES (8), (8)) d (k) ON id = k WHEN NOT MATCHED THEN INSERT (id, n, note) VALUES (k, 1, NULL)
	ERROR 23505 stock_pkey
MERGE INTO stock USING (VALUES (2)) d (k) ON id = k WHEN MATCHED THEN UPDATE SET n = -1
	ERROR 23514 stock_n_check
MERGE INTO stock USING (VALUES (9)) d (k) ON id = k WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
	ERROR 23502
MERGE INTO stock USING (VALUES (9)) d (k) ON id = k WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING
	ERROR 42601
WITH d AS (SELECT item, count(*) c FROM lines GROUP BY 1) MERGE INTO stock USING d ON n > c AND id = item WHEN MATCHED THEN UPDATE SET (n, note) = (n - c, (SELECT max(note) || '!' FROM stock))
	MERGE 1
MERGE INTO lines USING stock ON item = id WHEN NOT MATCHED THEN INSERT VALUES (id) WHEN MATCHED THEN UPDATE SET item = NULL
	MERGE 3
MERGE INTO stock a USING stock b ON a.n = b.id + 2 WHEN MATCHED THEN UPDATE SET n = b.n * 10
	MERGE 2
MERGE INTO stock USING (SELECT 1) d ON false WHEN NOT MATCHED THEN INSERT VALUES (20, 1, 'x') WHEN MATCHED THEN DELETE
	MERGE 1
wire: Parse "" "MERGE INTO stock USING (VALUES ($1::int)) d (k) ON id = k WHEN MATCHED THEN UPDATE SET n = $2" | Bind "" "" 20 3 | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	MERGE 1
	ready I
SELECT * FROM stock FULL JOIN lines ON item = id
	id:int4 | n:int4 | note:text | item:int4
	2 | 50 | new! | NULL
	20 | 3 | x | NULL
	3 | 50 | c | 3
	4 | 7 | new | 4
	NULL | NULL | NULL | NULL
	SELECT 5
# Whether an upsert inserted
INSERT INTO stock VALUES (2, 1, 'p'), (30, 1, 'q') ON CONFLICT (id) DO UPDATE SET n = 2 RETURNING id, xmax = 0 AS inserted, xmax::text::int > 0 AS updated
	id:int4 | inserted:bool | updated:bool
	2 | f | t
	30 | t | f
	INSERT 0 2
# Aggregates of an outer query
CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 10), (1, 20), (2, 5), (3, NULL), (3, 7), (NULL, 1)
	CREATE TABLE
	INSERT 0 6
SELECT (SELECT max(t.a)) FROM t
	max:int4
	3
	SELECT 1
SELECT a, (SELECT count(*) FROM t u WHERE u.b < max(t.b)) FROM t GROUP BY a
	a:int4 | count:int8
	1 | 4
	2 | 1
	3 | 2
	NULL | 0
	SELECT 4
SELECT a FROM t GROUP BY a HAVING EXISTS (SELECT FROM stock WHERE id = sum(t.b))
	a:int4
	1
	SELECT 1
SELECT a, (SELECT sum(t.b) + count(u.a) FROM t u) FROM t GROUP BY a ORDER BY (SELECT min(t.b))
	a:int4 | ?column?:int8
	NULL | 6
	2 | 10
	3 | 12
	1 | 35
	SELECT 4
SELECT (SELECT sum(t.b + u.b) FROM t u) FROM t
	sum:int8
	143
	48
	68
	78
	93
	NULL
	SELECT 6
SELECT a FROM t WHERE b = (SELECT max(t.b))
	ERROR 42803
SELECT a, (SELECT max(t.b)) FROM t
	ERROR 42803
SELECT count(*) FROM t GROUP BY (SELECT max(t.b))
	ERROR 42803
SELECT a, b, count(*) FROM t GROUP BY DISTINCT ROLLUP (a), ROLLUP (a, b)
	a:int4 | b:int4 | count:int8
	1 | 10 | 1
	1 | 20 | 1
	1 | NULL | 2
	2 | 5 | 1
	2 | NULL | 1
	3 | 7 | 1
	3 | NULL | 1
	3 | NULL | 2
	NULL | 1 | 1
	NULL | NULL | 1
	NULL | NULL | 6
	SELECT 11
# EXCLUDE
SELECT a, b, sum(b) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) AS others, \
  sum(b) OVER (w GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE GROUP) AS around, count(*) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE TIES), \
  first_value(a) OVER (w RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE GROUP), last_value(a) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE GROUP), \
  nth_value(a, 2) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE TIES), rank() OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE GROUP) FROM t WINDOW w AS (ORDER BY a)
	a:int4 | b:int4 | others:int8 | around:int8 | count:int8 | first_value:int4 | last_value:int4 | nth_value:int4 | rank:int8
	1 | 10 | 33 | 5 | 1 | 2 | NULL | NULL | 1
	1 | 20 | 23 | 5 | 1 | 2 | NULL | NULL | 1
	2 | 5 | 38 | 37 | 3 | 3 | 1 | 1 | 3
	3 | 7 | 36 | 6 | 4 | NULL | 2 | 1 | 4
	3 | NULL | 43 | 6 | 4 | NULL | 2 | 1 | 4
	NULL | 1 | 42 | 7 | 6 | NULL | 3 | 1 | 6
	SELECT 6
# Statistics of pairs
SELECT corr(a, b), covar_pop(a, b), covar_samp(a, b), regr_count(a, b), regr_slope(a, b), regr_intercept(a, b), regr_r2(a, b), regr_avgx(a, b), regr_sxy(a, b) FROM t
	corr:float8 | covar_pop:float8 | covar_samp:float8 | regr_count:int8 | regr_slope:float8 | regr_intercept:float8 | regr_r2:float8 | regr_avgx:float8 | regr_sxy:float8
	-0.6536087320200027 | -3.125 | -4.166666666666667 | 4 | -0.09398496240601503 | 2.736842105263158 | 0.4272043745727957 | 10.5 | -12.5
	SELECT 1
SELECT a, corr(a, b), covar_samp(a, b), regr_count(a, b), regr_r2(a, b), regr_syy(a, b) FROM t GROUP BY a
	a:int4 | corr:float8 | covar_samp:float8 | regr_count:int8 | regr_r2:float8 | regr_syy:float8
	1 | NULL | 0 | 2 | 1 | 0
	2 | NULL | NULL | 1 | NULL | 0
	3 | NULL | NULL | 1 | NULL | 0
	NULL | NULL | NULL | 0 | NULL | NULL
	SELECT 4
BEGIN; LOCK TABLE t, stock IN EXCLUSIVE MODE NOWAIT; LOCK t; DELETE FROM t WHERE a = 1; COMMIT
	BEGIN
	LOCK TABLE
	LOCK TABLE
	DELETE 2
	COMMIT
CREATE INDEX ON t USING hash (a)
	CREATE INDEX
CHECKPOINT
	CHECKPOINT
differs: SELECT to_tsvector('a')
	ERROR 0A000
