# Queries whose rewriting by the planner could change their answers.
CREATE TABLE a (id int PRIMARY KEY, g int, n numeric(8,2), s varchar(10), at date)
	CREATE TABLE
CREATE TABLE b (id bigint PRIMARY KEY, a int REFERENCES a, v int)
	CREATE TABLE
CREATE INDEX ON b (a, v DESC)
	CREATE INDEX
INSERT INTO a VALUES (1, 1, 1.5, 'x', '2030-01-01'), (2, 1, NULL, 'y', '2030-01-03'), (3, 2, 3, NULL, '2030-01-04'), (4, NULL, -1, 'x', NULL)
	INSERT 0 4
INSERT INTO b VALUES (1, 1, 10), (2, 1, NULL), (3, 3, 5), (4, NULL, 7), (5, 3, 5)
	INSERT 0 5
SELECT a.id, x.one, x.id FROM a LEFT JOIN (SELECT 1 AS one, * FROM b) x ON x.a = a.id AND x.v > 5
	id:int4 | one:int4 | id:int8
	1 | 1 | 1
	2 | NULL | NULL
	3 | NULL | NULL
	4 | NULL | NULL
	SELECT 4
SELECT a.id, x.same FROM a LEFT JOIN LATERAL (SELECT a.id AS same WHERE a.g = 1) x ON true
	id:int4 | same:int4
	1 | 1
	2 | 2
	3 | NULL
	4 | NULL
	SELECT 4
SELECT a.id, b.id FROM a LEFT JOIN b ON b.a = a.id WHERE b.v IS NULL
	id:int4 | id:int8
	1 | 2
	2 | NULL
	4 | NULL
	SELECT 3
SELECT a.id, b.id FROM a LEFT JOIN b ON b.a = a.id AND a.g = 2 WHERE coalesce(b.v, 0) < 6
	id:int4 | id:int8
	1 | NULL
	2 | NULL
	3 | 3
	3 | 5
	4 | NULL
	SELECT 5
SELECT a.id, b.id FROM a FULL JOIN b ON b.a = a.id AND b.v > 5 WHERE a.id IS DISTINCT FROM 2
	id:int4 | id:int8
	1 | 1
	3 | NULL
	4 | NULL
	NULL | 2
	NULL | 3
	NULL | 4
	NULL | 5
	SELECT 7
SELECT id, g, v FROM a FULL JOIN b USING (id) ORDER BY id DESC
	id:int8 | g:int4 | v:int4
	5 | NULL | 5
	4 | NULL | 7
	3 | 2 | 5
	2 | 1 | NULL
	1 | 1 | 10
	SELECT 5
SELECT a.id, b.id, c.id FROM a LEFT JOIN (b JOIN a c ON c.id = b.v / 5) ON b.a = a.id
	id:int4 | id:int8 | id:int4
	1 | 1 | 2
	2 | NULL | NULL
	3 | 3 | 1
	3 | 5 | 1
	4 | NULL | NULL
	SELECT 5
SELECT * FROM (SELECT g, count(*) c FROM a GROUP BY g) x WHERE g IS NULL OR c > 1
	g:int4 | c:int8
	1 | 2
	NULL | 1
	SELECT 2
SELECT * FROM (SELECT count(*) c FROM a) x WHERE false
	c:int8
	SELECT 0
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id DESC) r FROM a) x WHERE id < 3
	id:int4 | r:int8
	1 | 4
	2 | 3
	SELECT 2
SELECT * FROM (SELECT id FROM a ORDER BY id LIMIT 2) x WHERE id > 1
	id:int4
	2
	SELECT 1
SELECT * FROM (SELECT DISTINCT ON (g) g, id FROM a ORDER BY g, id DESC) x WHERE id < 2
	g:int4 | id:int4
	SELECT 0
SELECT * FROM (SELECT id, g FROM a UNION ALL SELECT id, v FROM b) x WHERE id = 3
	id:int8 | g:int4
	3 | 2
	3 | 5
	SELECT 2
SELECT * FROM (SELECT id FROM a ORDER BY n DESC) x ORDER BY id LIMIT 1
	id:int4
	1
	SELECT 1
SELECT id FROM a WHERE id NOT IN (SELECT a FROM b)
	id:int4
	SELECT 0
SELECT id FROM a WHERE id IN (SELECT a FROM b) ORDER BY id DESC
	id:int4
	3
	1
	SELECT 2
SELECT id, g IN (SELECT v - 9 FROM b), g NOT IN (SELECT v FROM b WHERE false), g > ALL (SELECT v - 9 FROM b WHERE a = a.id) FROM a
	id:int4 | ?column?:bool | ?column?:bool | ?column?:bool
	1 | t | t | f
	2 | t | t | t
	3 | NULL | t | t
	4 | NULL | t | t
	SELECT 4
SELECT id FROM a WHERE (id, g) IN (SELECT a, v - 9 FROM b)
	id:int4
	1
	SELECT 1
SELECT id FROM a WHERE id IN (SELECT a FROM b) OR id = 4
	id:int4
	1
	3
	4
	SELECT 3
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.a = a.id AND false)
	id:int4
	1
	2
	3
	4
	SELECT 4
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.a = a.id AND EXISTS (SELECT FROM a c WHERE c.id = b.v / 5 AND c.g = a.g))
	id:int4
	2
	3
	4
	SELECT 3
SELECT id, (SELECT 1 / (v - 5) FROM b WHERE id = a.id AND a.id < 3) FROM a
	id:int4 | ?column?:int4
	1 | 0
	2 | NULL
	3 | NULL
	4 | NULL
	SELECT 4
SELECT id, CASE WHEN id > 1 THEN (SELECT v FROM b WHERE b.id = 6 / (a.id - 1)) END FROM a
	id:int4 | case:int4
	1 | NULL
	2 | NULL
	3 | 5
	4 | NULL
	SELECT 4
SELECT g, (SELECT count(*) FROM b WHERE b.a = g) FROM a GROUP BY g
	g:int4 | count:int8
	1 | 2
	2 | 0
	NULL | 0
	SELECT 3
SELECT g + 1, CASE g WHEN 1 THEN 'one' END, g IN (1, 3) FROM a GROUP BY g + 1, CASE g WHEN 1 THEN 'one' END, g IN (1, 3)
	?column?:int4 | case:text | ?column?:bool
	2 | one | t
	3 | NULL | f
	NULL | NULL | NULL
	SELECT 3
SELECT a.*, count(b.id) FROM a LEFT JOIN b ON b.a = a.id GROUP BY a.id ORDER BY count(b.id) DESC, id
	id:int4 | g:int4 | n:numeric(524294) | s:varchar(14) | at:date | count:int8
	1 | 1 | 1.50 | x | 2030-01-01 | 2
	3 | 2 | 3.00 | NULL | 2030-01-04 | 2
	2 | 1 | NULL | y | 2030-01-03 | 0
	4 | NULL | -1.00 | x | NULL | 0
	SELECT 4
SELECT min(v), (SELECT max(v) FROM b WHERE a = 1), (SELECT min(v) FROM b WHERE a = 1), (SELECT max(v) FROM b WHERE a = 9) FROM b
	min:int4 | max:int4 | min:int4 | max:int4
	5 | 10 | 10 | NULL
	SELECT 1
SELECT id FROM a WHERE id > 1.5 AND id < 9999999999 AND id <> 3
	id:int4
	2
	4
	SELECT 2
SELECT id FROM a WHERE id BETWEEN 3 AND 2 OR id = NULL OR id = ANY ('{}')
	id:int4
	SELECT 0
SELECT id FROM a WHERE (g, id) > (1, 1) ORDER BY g, id
	id:int4
	2
	3
	SELECT 2
SELECT (1, NULL) < (2, 1), (1, NULL) < (1, 1), (NULL, 1) < (1, 0), (1, 2, 3) <= (1, 2, 3), (1, 2) <> (1, NULL)
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	t | NULL | NULL | t | NULL
	SELECT 1
WITH x AS (SELECT id FROM a) SELECT (SELECT count(*) FROM x WHERE x.id <= b.id) FROM b
	count:int8
	1
	2
	3
	4
	4
	SELECT 5
SELECT id, (WITH x AS (SELECT v FROM b WHERE b.a = a.id) SELECT (SELECT count(*) FROM x) + (SELECT sum(v) FROM x)) FROM a
	id:int4 | ?column?:int8
	1 | 12
	2 | NULL
	3 | 12
	4 | NULL
	SELECT 4
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 3
	i:int4
	1
	2
	3
	SELECT 3
WITH RECURSIVE r AS (SELECT 1 AS id UNION SELECT b.v / 5 + 1 FROM r JOIN b ON b.a = r.id) SELECT * FROM r x, r y WHERE x.id < y.id
	id:int4 | id:int4
	1 | 2
	1 | 3
	2 | 3
	SELECT 3
SELECT id, (WITH RECURSIVE n (i) AS (SELECT a.id UNION ALL SELECT i - 1 FROM n WHERE i > 1) SELECT sum(i) FROM n) FROM a
	id:int4 | sum:int8
	1 | 1
	2 | 3
	3 | 6
	4 | 10
	SELECT 4
SELECT id, sum(n) OVER (ORDER BY at RANGE BETWEEN '1 day' PRECEDING AND CURRENT ROW), count(*) OVER (ORDER BY g DESC RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM a
	id:int4 | sum:numeric | count:int8
	1 | 1.50 | 2
	2 | NULL | 2
	3 | 3.00 | 3
	4 | -1.00 | 1
	SELECT 4
SELECT id, sum(id) OVER w, lag(s) OVER (w ROWS 1 PRECEDING), array_agg(id) OVER (ORDER BY g GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM a WINDOW w AS (PARTITION BY g ORDER BY id)
	id:int4 | sum:int8 | lag:varchar | array_agg:_int4
	1 | 1 | NULL | {3,4}
	2 | 3 | x | {3,4}
	3 | 3 | NULL | {4}
	4 | 4 | NULL | NULL
	SELECT 4
SELECT g, sum(sum(n)) OVER (ORDER BY g), rank() OVER (ORDER BY count(*) DESC) FROM a GROUP BY g
	g:int4 | sum:numeric | rank:int8
	1 | 1.50 | 1
	2 | 4.50 | 2
	NULL | 3.50 | 2
	SELECT 3
SELECT g, s, sum(n), count(g), grouping(s, g) FROM a GROUP BY CUBE (g, s)
	g:int4 | s:varchar(14) | sum:numeric | count:int8 | grouping:int4
	1 | NULL | 1.50 | 2 | 2
	1 | x | 1.50 | 1 | 0
	1 | y | NULL | 1 | 0
	2 | NULL | 3.00 | 1 | 0
	2 | NULL | 3.00 | 1 | 2
	NULL | NULL | -1.00 | 0 | 2
	NULL | NULL | 3.00 | 1 | 1
	NULL | NULL | 3.50 | 3 | 3
	NULL | x | -1.00 | 0 | 0
	NULL | x | 0.50 | 1 | 1
	NULL | y | NULL | 1 | 1
	SELECT 11
SELECT g + 1, count(*) FROM a GROUP BY GROUPING SETS ((g + 1), (), (g, s)) HAVING grouping(s) = 1 ORDER BY 1, 2
	?column?:int4 | count:int8
	2 | 2
	3 | 1
	NULL | 1
	NULL | 4
	SELECT 4
SELECT g, count(*) FROM a WHERE false GROUP BY ROLLUP (g)
	g:int4 | count:int8
	NULL | 0
	SELECT 1
SELECT * FROM (SELECT g, count(*) FROM a GROUP BY ROLLUP (g)) x WHERE g IS NULL
	g:int4 | count:int8
	NULL | 1
	NULL | 4
	SELECT 2
SELECT id, generate_series(1, g), unnest(ARRAY[s, s]) FROM a ORDER BY 1, 2 LIMIT 7
	id:int4 | generate_series:int4 | unnest:varchar
	1 | 1 | x
	1 | NULL | x
	2 | 1 | y
	2 | NULL | y
	3 | 1 | NULL
	3 | 2 | NULL
	4 | NULL | x
	SELECT 7
SELECT g FROM a ORDER BY g FETCH FIRST 1 ROW WITH TIES
	g:int4
	1
	1
	SELECT 2
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": {"c": 2}}, {"b": null, "c": "x"}]') r (a numeric(3,1), b jsonb, c text)
	a:numeric(196613) | b:jsonb | c:text
	1.0 | {"c": 2} | NULL
	NULL | NULL | x
	SELECT 2

# What one statement writes, it does not read.
WITH u AS (UPDATE a SET n = n + 1 WHERE id = 1 RETURNING id) SELECT a.n FROM a JOIN u USING (id)
	n:numeric(524294)
	1.50
	SELECT 1
WITH u AS (UPDATE a SET n = n + 1 WHERE id = 1) UPDATE a SET n = n + 10 WHERE id IN (1, 3) RETURNING id
	id:int4
	1
	3
	UPDATE 2
UPDATE a SET n = n + d FROM (VALUES (3, 1), (3, 1), (4, 2), (9, 9)) v (id, d) WHERE a.id = v.id RETURNING a.id, d
	id:int4 | d:int4
	3 | 1
	4 | 2
	UPDATE 2
UPDATE a SET n = n + d FROM (VALUES (3, 100), (3, 2)) v (id, d) WHERE a.id = v.id AND n > d RETURNING a.id, d
	id:int4 | d:int4
	3 | 2
	UPDATE 1
UPDATE a SET g = (SELECT sum(v) FROM b WHERE b.a = a.id), (s, at) = (SELECT s || '!', at + 1 FROM a c WHERE c.id = a.id - 1)
	UPDATE 4
INSERT INTO b SELECT id + 10, a, (SELECT count(*) FROM b) FROM b RETURNING *
	id:int8 | a:int4 | v:int4
	11 | 1 | 5
	12 | 1 | 5
	13 | 3 | 5
	14 | NULL | 5
	15 | 3 | 5
	INSERT 0 5
WITH child AS (INSERT INTO b VALUES (20, 20, 0)) INSERT INTO a (id) VALUES (20)
	INSERT 0 1
WITH gone AS (DELETE FROM b WHERE a = 20 RETURNING a) DELETE FROM a USING gone WHERE a.id = gone.a RETURNING a.id
	id:int4
	20
	DELETE 1
DELETE FROM b WHERE id IN (SELECT id FROM b ORDER BY id DESC LIMIT 4 FOR UPDATE SKIP LOCKED) RETURNING id
	id:int8
	12
	13
	14
	15
	DELETE 4
TABLE a
	id:int4 | g:int4 | n:numeric(524294) | s:varchar(14) | at:date
	1 | 10 | 12.50 | NULL | NULL
	2 | NULL | NULL | x! | 2030-01-02
	3 | 10 | 16.00 | y! | 2030-01-04
	4 | NULL | 1.00 | NULL | 2030-01-05
	SELECT 4

# Definitions that outlive changes around them.
CREATE VIEW both_ (x) AS SELECT * FROM a JOIN (SELECT a AS id, v FROM b) c USING (id)
	CREATE VIEW
ALTER TABLE a ADD z int DEFAULT 3 CHECK (z > id - 9)
	ALTER TABLE
ALTER TABLE a RENAME g TO grp; ALTER TABLE a RENAME z TO zed; ALTER TABLE b RENAME TO bee
	ALTER TABLE
	ALTER TABLE
	ALTER TABLE
SELECT * FROM both_
	x:int4 | g:int4 | n:numeric(524294) | s:varchar(14) | at:date | v:int4
	1 | 10 | 12.50 | NULL | NULL | 10
	1 | 10 | 12.50 | NULL | NULL | 5
	1 | 10 | 12.50 | NULL | NULL | NULL
	3 | 10 | 16.00 | y! | 2030-01-04 | 5
	3 | 10 | 16.00 | y! | 2030-01-04 | 5
	SELECT 5
UPDATE a SET zed = NULL WHERE id = 1; UPDATE a SET zed = zed + 1 WHERE id = 2; SELECT id, zed FROM a
	UPDATE 1
	UPDATE 1
	id:int4 | zed:int4
	1 | NULL
	2 | 4
	3 | 3
	4 | 3
	SELECT 4
UPDATE a SET zed = -9
	ERROR 23514 a_check
ALTER TABLE a DROP grp
	ERROR 2BP01
CREATE TABLE a2 (extra serial, LIKE a INCLUDING ALL)
	CREATE TABLE
INSERT INTO a2 (id) VALUES (1), (1)
	ERROR 23505 a2_pkey
INSERT INTO a2 (id) VALUES (20)
	ERROR 23514 a_check
INSERT INTO a2 (id) VALUES (2) RETURNING *
	extra:int4 | id:int4 | grp:int4 | n:numeric(524294) | s:varchar(14) | at:date | zed:int4
	4 | 2 | NULL | NULL | NULL | NULL | 3
	INSERT 0 1
CREATE TEMP TABLE a (only_here int[]); INSERT INTO a VALUES (NULL), ('{1}')
	CREATE TABLE
	INSERT 0 2
UPDATE a SET only_here[3] = 3, only_here[0] = 0 RETURNING *
	only_here:_int4
	[0:3]={0,1,NULL,3}
	[0:3]={0,NULL,NULL,3}
	UPDATE 2
DISCARD TEMP; SELECT count(*) FROM a
	DISCARD TEMP
	count:int8
	4
	SELECT 1
