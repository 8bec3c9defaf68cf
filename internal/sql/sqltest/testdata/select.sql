CREATE TABLE d (id int PRIMARY KEY, name varchar(10) NOT NULL, parent int)
	CREATE TABLE
CREATE TABLE e (id int PRIMARY KEY, d int, name text, pay numeric(8,2), hired date)
	CREATE TABLE
INSERT INTO d VALUES (1, 'root', NULL), (2, 'sales', 1), (3, 'tech', 1), (4, 'empty', 3)
	INSERT 0 4
INSERT INTO e VALUES (1, 2, 'ann', 100, '2020-01-01'), (2, 2, 'bob', 150.5, '2021-06-01'), (3, 3, 'cy', 150.5, '2019-03-03'), (4, 3, 'di', NULL, NULL), (5, NULL, 'ed', 90, '2022-12-31')
	INSERT 0 5

# Names of columns.
SELECT 1, 'a', NULL, 1.5, true, 1::int8, -1, CASE WHEN true THEN 1 END, coalesce(1), (SELECT 1 AS x), EXISTS (SELECT), ARRAY[1], ROW(1, 'a b'), length('a')::text, nullif(1, 2)
	?column?:int4 | ?column?:text | ?column?:text | ?column?:numeric | ?column?:bool | int8:int8 | ?column?:int4 | case:int4 | coalesce:int4 | x:int4 | exists:bool | array:_int4 | row:record | length:text | nullif:int4
	1 | a | NULL | 1.5 | t | 1 | -1 | 1 | 1 | 1 | t | {1} | (1,"a b") | 1 | 1
	SELECT 1
SELECT d.*, public.d.id, name::text, (name), name AS "Mixed Case" FROM d WHERE id = 1
	id:int4 | name:varchar(14) | parent:int4 | id:int4 | name:text | name:varchar(14) | Mixed Case:varchar(14)
	1 | root | NULL | 1 | root | root | root
	SELECT 1
SELECT x, y FROM d AS t (x, y) WHERE t.x = 2
	x:int4 | y:varchar(14)
	2 | sales
	SELECT 1
differs: SELECT d, row_to_json(d), to_jsonb(d), (d).name FROM d WHERE id = 1
	d:record | row_to_json:json | to_jsonb:jsonb | name:varchar(14)
	(1,root,) | {"id":1,"name":"root","parent":null} | {"id": 1, "name": "root", "parent": null} | root
	SELECT 1
TABLE d
	id:int4 | name:varchar(14) | parent:int4
	1 | root | NULL
	2 | sales | 1
	3 | tech | 1
	4 | empty | 3
	SELECT 4
SELECT FROM d
	
	
	
	
	
	SELECT 4
SELECT nothing FROM d
	ERROR 42703
SELECT id FROM d, e
	ERROR 42702
SELECT x.id FROM d
	ERROR 42P01
SELECT d.id FROM d x
	ERROR 42P01
SELECT 1 FROM d, d
	ERROR 42712
SELECT *
	ERROR 42601
SELECT 1 FROM d WHERE id
	ERROR 42804
SELECT 1 FROM d WHERE name = 1
	ERROR 42883
SELECT 1 FROM d WHERE id = 'x'
	ERROR 22P02
SELECT nothing(1)
	ERROR 42883
SELECT 1::nothing
	ERROR 42704

# Order and limits.
SELECT name FROM e ORDER BY pay DESC, id
	name:text
	di
	bob
	cy
	ann
	ed
	SELECT 5
SELECT name AS id FROM e ORDER BY id DESC LIMIT 2
	id:text
	ed
	di
	SELECT 2
SELECT name FROM e ORDER BY pay NULLS FIRST, 1 OFFSET 1 FETCH FIRST 2 ROWS ONLY
	name:text
	ed
	ann
	SELECT 2
SELECT pay FROM e ORDER BY pay DESC NULLS LAST FETCH FIRST 1 ROW WITH TIES
	pay:numeric(524294)
	150.50
	150.50
	SELECT 2
SELECT name FROM e ORDER BY -id LIMIT NULL
	name:text
	ed
	di
	cy
	bob
	ann
	SELECT 5
SELECT name FROM e ORDER BY name COLLATE "C" DESC LIMIT ALL
	name:text
	ed
	di
	cy
	bob
	ann
	SELECT 5
SELECT name FROM e LIMIT 0
	name:text
	SELECT 0
SELECT name FROM e LIMIT -1
	ERROR 2201W
SELECT name FROM e ORDER BY 2
	ERROR 42P10
SELECT DISTINCT d FROM e ORDER BY name
	ERROR 42P10
SELECT DISTINCT ON (d) d, name FROM e ORDER BY d, pay DESC NULLS LAST
	d:int4 | name:text
	2 | bob
	3 | cy
	NULL | ed
	SELECT 3
SELECT DISTINCT ON (d) d FROM e ORDER BY name
	ERROR 42P10

# Joins.
SELECT d.name, e.name FROM d JOIN e ON e.d = d.id
	name:varchar(14) | name:text
	sales | ann
	sales | bob
	tech | cy
	tech | di
	SELECT 4
SELECT d.name, e.name FROM d LEFT JOIN e ON e.d = d.id AND e.pay > 100
	name:varchar(14) | name:text
	empty | NULL
	root | NULL
	sales | bob
	tech | cy
	SELECT 4
SELECT d.name, e.name FROM d FULL JOIN e ON e.d = d.id WHERE d.id IS NULL OR e.id IS NULL
	name:varchar(14) | name:text
	NULL | ed
	empty | NULL
	root | NULL
	SELECT 3
SELECT * FROM d JOIN e USING (id) WHERE id = 1
	id:int4 | name:varchar(14) | parent:int4 | d:int4 | name:text | pay:numeric(524294) | hired:date
	1 | root | NULL | 2 | ann | 100.00 | 2020-01-01
	SELECT 1
SELECT id, d.id, e.id FROM d FULL JOIN e USING (id)
	id:int4 | id:int4 | id:int4
	1 | 1 | 1
	2 | 2 | 2
	3 | 3 | 3
	4 | 4 | 4
	5 | NULL | 5
	SELECT 5
SELECT id FROM d RIGHT JOIN e USING (id)
	id:int4
	1
	2
	3
	4
	5
	SELECT 5
SELECT * FROM d NATURAL JOIN (SELECT 2 AS id, 'x' AS extra) s
	id:int4 | name:varchar(14) | parent:int4 | extra:text
	2 | sales | 1 | x
	SELECT 1
SELECT j.parent FROM (d JOIN e USING (id)) j WHERE j.id = 2
	parent:int4
	1
	SELECT 1
SELECT a.name, b.name, e.name FROM d a LEFT JOIN (d b JOIN e ON e.d = b.id) ON b.parent = a.id
	name:varchar(14) | name:varchar(14) | name:text
	empty | NULL | NULL
	root | sales | ann
	root | sales | bob
	root | tech | cy
	root | tech | di
	sales | NULL | NULL
	tech | NULL | NULL
	SELECT 7
SELECT d.name, top.name FROM d, LATERAL (SELECT name FROM e WHERE e.d = d.id ORDER BY id DESC LIMIT 1) top
	name:varchar(14) | name:text
	sales | bob
	tech | di
	SELECT 2
SELECT d.name, n FROM d LEFT JOIN LATERAL generate_series(3, d.id) n ON true
	name:varchar(14) | n:int4
	empty | 3
	empty | 4
	root | NULL
	sales | NULL
	tech | 3
	SELECT 5
SELECT 1 FROM d, (SELECT d.id) s
	ERROR 42P01

# Groups.
SELECT d, count(*), count(pay), sum(pay), avg(pay), min(hired), max(name) FROM e GROUP BY d
	d:int4 | count:int8 | count:int8 | sum:numeric | avg:numeric | min:date | max:text
	2 | 2 | 2 | 250.50 | 125.2500000000000000 | 2020-01-01 | bob
	3 | 2 | 1 | 150.50 | 150.5000000000000000 | 2019-03-03 | di
	NULL | 1 | 1 | 90.00 | 90.0000000000000000 | 2022-12-31 | ed
	SELECT 3
SELECT count(*), sum(id), max(id), array_agg(id), bool_and(true) FROM e WHERE false
	count:int8 | sum:int8 | max:int4 | array_agg:_int4 | bool_and:bool
	0 | NULL | NULL | NULL | NULL
	SELECT 1
SELECT d + 1 AS k, count(*) FROM e GROUP BY k HAVING count(*) > 1 ORDER BY sum(id) DESC
	k:int4 | count:int8
	4 | 2
	3 | 2
	SELECT 2
SELECT (d + 1) * 2 FROM e GROUP BY d + 1
	?column?:int4
	6
	8
	NULL
	SELECT 3
SELECT extract(year FROM hired) > 2020, count(*) FROM e GROUP BY 1
	?column?:bool | count:int8
	NULL | 1
	f | 2
	t | 2
	SELECT 3
SELECT d.name, count(e.id) FROM d LEFT JOIN e ON e.d = d.id GROUP BY d.id
	name:varchar(14) | count:int8
	empty | 0
	root | 0
	sales | 2
	tech | 2
	SELECT 4
SELECT string_agg(name, ',' ORDER BY name DESC), array_agg(DISTINCT d ORDER BY d), count(DISTINCT pay), sum(pay) FILTER (WHERE d = 2) FROM e
	string_agg:text | array_agg:_int4 | count:int8 | sum:numeric
	ed,di,cy,bob,ann | {2,3,NULL} | 3 | 250.50
	SELECT 1
SELECT json_agg(name ORDER BY id), jsonb_object_agg(name, pay) FROM e
	json_agg:json | jsonb_object_agg:jsonb
	["ann", "bob", "cy", "di", "ed"] | {"cy": 150.50, "di": null, "ed": 90.00, "ann": 100.00, "bob": 150.50}
	SELECT 1
SELECT 1 FROM e HAVING count(*) > 9
	?column?:int4
	SELECT 0
SELECT d, (SELECT name FROM d WHERE d.id = e.d) FROM e GROUP BY d
	d:int4 | name:varchar(14)
	2 | sales
	3 | tech
	NULL | NULL
	SELECT 3
SELECT (SELECT max(e.id)) FROM e
	max:int4
	5
	SELECT 1
SELECT d, sum(pay), grouping(d) FROM e WHERE d IS NOT NULL GROUP BY ROLLUP (d)
	d:int4 | sum:numeric | grouping:int4
	2 | 250.50 | 0
	3 | 150.50 | 0
	NULL | 401.00 | 1
	SELECT 3
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM e
	percentile_cont:float8
	3
	SELECT 1
SELECT name, count(*) FROM e
	ERROR 42803
SELECT name FROM e GROUP BY d
	ERROR 42803
SELECT 1 FROM e WHERE count(*) > 1
	ERROR 42803
SELECT sum(count(*)) FROM e
	ERROR 42803

# Subqueries.
SELECT name FROM e WHERE pay = (SELECT max(pay) FROM e)
	name:text
	bob
	cy
	SELECT 2
SELECT name FROM e x WHERE pay > (SELECT avg(pay) FROM e WHERE d = x.d)
	name:text
	bob
	SELECT 1
SELECT (SELECT id FROM e)
	ERROR 21000
SELECT (SELECT id, d FROM e)
	ERROR 42601
SELECT name FROM d WHERE id NOT IN (SELECT d FROM e)
	name:varchar(14)
	SELECT 0
SELECT name FROM d WHERE NOT EXISTS (SELECT FROM e WHERE e.d = d.id)
	name:varchar(14)
	empty
	root
	SELECT 2
SELECT name FROM e WHERE (d, pay) IN (SELECT d, max(pay) FROM e GROUP BY d)
	name:text
	bob
	cy
	SELECT 2
SELECT id, id > ALL (SELECT d FROM e WHERE d > 0), id = ANY (SELECT d FROM e) FROM d
	id:int4 | ?column?:bool | ?column?:bool
	1 | f | NULL
	2 | f | t
	3 | f | t
	4 | t | NULL
	SELECT 4
SELECT ARRAY(SELECT name FROM e WHERE e.d = d.id ORDER BY 1) FROM d
	array:_text
	{ann,bob}
	{cy,di}
	{}
	{}
	SELECT 4
SELECT (SELECT (SELECT d.id + e.id) FROM e WHERE e.id = 1) FROM d
	?column?:int4
	2
	3
	4
	5
	SELECT 4

# Set operations and VALUES.
SELECT 1 UNION SELECT 1.5 UNION ALL SELECT NULL ORDER BY 1
	?column?:numeric
	1
	1.5
	NULL
	SELECT 3
SELECT d FROM e INTERSECT ALL SELECT d FROM e WHERE id > 1
	d:int4
	2
	3
	3
	NULL
	SELECT 4
SELECT id FROM d EXCEPT SELECT d FROM e ORDER BY id DESC LIMIT 1
	id:int4
	4
	SELECT 1
SELECT 'a' UNION SELECT 'b'
	?column?:text
	a
	b
	SELECT 2
SELECT '1' UNION SELECT 2
	?column?:int4
	1
	2
	SELECT 2
SELECT 1 UNION SELECT 1, 2
	ERROR 42601
SELECT 1 UNION SELECT name FROM e
	ERROR 42804
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
	column1:numeric | column2:text
	2.5 | NULL
	1 | a
	SELECT 2
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) v (n)
	n:int4 | column2:text
	1 | a
	2 | b
	SELECT 2
VALUES (1), (1, 2)
	ERROR 42601

# WITH.
WITH a AS (SELECT id FROM d), b (n) AS (SELECT id * 2 FROM a) SELECT * FROM a JOIN b ON n = id
	id:int4 | n:int4
	2 | 2
	4 | 4
	SELECT 2
WITH r AS MATERIALIZED (SELECT random() x) SELECT a.x = b.x FROM r a, r b
	?column?:bool
	t
	SELECT 1
WITH d AS (SELECT 9 AS id) SELECT id FROM d
	id:int4
	9
	SELECT 1
WITH RECURSIVE tree AS (SELECT id, name::text AS path FROM d WHERE parent IS NULL UNION ALL SELECT d.id, path || '/' || name FROM d JOIN tree ON d.parent = tree.id) SELECT * FROM tree
	id:int4 | path:text
	1 | root
	2 | root/sales
	3 | root/tech
	4 | root/tech/empty
	SELECT 4
WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT (i + 1) % 3 FROM n) SELECT * FROM n
	i:int4
	0
	1
	2
	SELECT 3
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 2
	i:int4
	1
	2
	SELECT 2

# Windows.
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER w, dense_rank() OVER w, sum(pay) OVER w FROM e WINDOW w AS (ORDER BY pay)
	id:int4 | row_number:int8 | rank:int8 | dense_rank:int8 | sum:numeric
	1 | 5 | 2 | 2 | 190.00
	2 | 4 | 3 | 3 | 491.00
	3 | 3 | 3 | 3 | 491.00
	4 | 2 | 5 | 4 | 491.00
	5 | 1 | 1 | 1 | 90.00
	SELECT 5
SELECT id, lag(name) OVER w, lead(name, 2, '-') OVER w, first_value(name) OVER w, last_value(name) OVER w, ntile(2) OVER w FROM e WINDOW w AS (ORDER BY id)
	id:int4 | lag:text | lead:text | first_value:text | last_value:text | ntile:int4
	1 | NULL | cy | ann | ann | 1
	2 | ann | di | ann | bob | 1
	3 | bob | ed | ann | cy | 1
	4 | cy | - | ann | di | 2
	5 | di | - | ann | ed | 2
	SELECT 5
SELECT id, count(*) OVER (), max(pay) OVER (PARTITION BY d), sum(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM e
	id:int4 | count:int8 | max:numeric | sum:int8
	1 | 5 | 150.50 | 3
	2 | 5 | 150.50 | 6
	3 | 5 | 150.50 | 9
	4 | 5 | 150.50 | 12
	5 | 5 | 90.00 | 9
	SELECT 5
SELECT id, sum(id) OVER (ORDER BY id RANGE 2 PRECEDING), count(*) FILTER (WHERE id > 2) OVER (ORDER BY id) FROM e
	id:int4 | sum:int8 | count:int8
	1 | 1 | 0
	2 | 3 | 0
	3 | 6 | 1
	4 | 9 | 2
	5 | 12 | 3
	SELECT 5
SELECT d, sum(sum(pay)) OVER (ORDER BY d) FROM e GROUP BY d
	d:int4 | sum:numeric
	2 | 250.50
	3 | 401.00
	NULL | 491.00
	SELECT 3
SELECT 1 FROM e WHERE row_number() OVER () = 1
	ERROR 42P20
SELECT row_number()
	ERROR 42809

# Functions that return sets.
SELECT generate_series(1, 3), unnest(ARRAY['a', 'b'])
	generate_series:int4 | unnest:text
	1 | a
	2 | b
	3 | NULL
	SELECT 3
SELECT id, generate_series(1, id) * 10 FROM d WHERE id < 3
	id:int4 | ?column?:int4
	1 | 10
	2 | 10
	2 | 20
	SELECT 3
SELECT * FROM unnest(ARRAY['x', 'y']) WITH ORDINALITY u (v, n)
	v:text | n:int8
	x | 1
	y | 2
	SELECT 2
SELECT * FROM generate_series(timestamp '2024-01-31', '2024-03-31', '1 month')
	generate_series:timestamp
	2024-01-31 00:00:00
	2024-02-29 00:00:00
	2024-03-29 00:00:00
	SELECT 3
SELECT key, value FROM jsonb_each('{"a": 1, "b": [2]}')
	key:text | value:jsonb
	a | 1
	b | [2]
	SELECT 2
SELECT * FROM upper('a')
	upper:text
	A
	SELECT 1
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x"}]') r (a int, b text)
	a:int4 | b:text
	1 | x
	SELECT 1

# Expressions that are the planner's own.
SELECT NULL AND false, NULL OR true, NOT NULL::bool, NULL IS UNKNOWN, 1 IN (2, NULL), 1 NOT IN (2, 3), 2 BETWEEN SYMMETRIC 3 AND 1
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	f | t | NULL | t | NULL | t | t
	SELECT 1
SELECT CASE WHEN id = 1 THEN 0 ELSE 6 / (id - 1) END, coalesce(parent, 0), greatest(id, parent, 2), least(NULL, id) FROM d
	case:int4 | coalesce:int4 | greatest:int4 | least:int4
	0 | 0 | 2 | 1
	2 | 3 | 4 | 4
	3 | 1 | 3 | 3
	6 | 1 | 2 | 2
	SELECT 4
SELECT (1, 2) < (1, 3), (1, NULL) = (2, 2), (1, NULL) IS NULL, (1, NULL) IS NOT NULL, (1, 2) IS DISTINCT FROM (1, NULL), (1, 2) IN ((1, 2), (3, 4))
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	t | f | f | f | t | t
	SELECT 1
SELECT (ARRAY[1, 2, 3])[2], (ARRAY[1, 2, 3])[2:], (ARRAY[1])[5], ARRAY[]::int[], ('{"a": [7]}'::jsonb)['a'][0]
	array:int4 | array:_int4 | array:int4 | array:_int4 | jsonb:jsonb
	2 | {2,3} | NULL | {} | 7
	SELECT 1
SELECT 'abc' LIKE 'a_c', 'a%' LIKE 'a#%' ESCAPE '#', 'ABC' ILIKE ANY (ARRAY['x', 'a%']), 'abc' SIMILAR TO '%(b|d)%', 'abc' ~ '^a', 'a' OPERATOR(pg_catalog.=) 'a'
	?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	t | t | t | t | t | t
	SELECT 1
SELECT timestamp '2024-01-01 12:00' AT TIME ZONE 'Asia/Tokyo', position('b' IN 'abc'), substring('abcd' FROM 2 FOR 2), trim(BOTH 'x' FROM 'xax'), overlay('abc' PLACING 'X' FROM 2)
	timezone:timestamptz | position:int4 | substring:text | btrim:text | overlay:text
	2024-01-01 03:00:00+00 | 2 | bc | a | aXc
	SELECT 1
SELECT make_interval(days => 2), concat_ws('-', VARIADIC ARRAY['a', 'b']), int8(1), text(2)
	make_interval:interval | concat_ws:text | int8:int8 | text:text
	2 days | a-b | 1 | 2
	SELECT 1
SELECT 2147483647 + 1
	ERROR 22003
SELECT -2147483648, 9223372036854775808, 1e3, 5 / 2, -5 % 2, 2 ^ 3
	?column?:int4 | ?column?:numeric | ?column?:numeric | ?column?:int4 | ?column?:int4 | ?column?:float8
	-2147483648 | 9223372036854775808 | 1000 | 2 | -1 | 8
	SELECT 1
