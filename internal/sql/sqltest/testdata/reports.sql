# A chart of accounts, and the reports and corrections that people write over one.
CREATE TYPE side AS ENUM ('debit','credit')
	CREATE TYPE
CREATE TABLE cur (code char(3) PRIMARY KEY, digits smallint NOT NULL DEFAULT 2, name varchar(20))
	CREATE TABLE
CREATE TABLE acct (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parent bigint REFERENCES acct, code varchar(12) NOT NULL UNIQUE, cur char(3) NOT NULL REFERENCES cur, bal numeric(19,4) NOT NULL DEFAULT 0, lim numeric, rate real, tags text[] NOT NULL DEFAULT '{}', meta jsonb NOT NULL DEFAULT '{}'::jsonb, opened date, closed timestamptz)
	CREATE TABLE
CREATE TABLE ent (tx uuid, n int2, acct bigint NOT NULL REFERENCES acct ON DELETE CASCADE, side side NOT NULL, amt numeric(19,4) CHECK (amt > 0), at timestamptz NOT NULL, memo text, PRIMARY KEY (tx, n))
	CREATE TABLE
CREATE INDEX ON ent (acct, at DESC)
	CREATE INDEX
CREATE INDEX ON ent (amt) WHERE side = 'debit'
	CREATE INDEX
CREATE INDEX ON acct (lower(code))
	CREATE INDEX
CREATE INDEX ON acct (lim)
	CREATE INDEX
CREATE INDEX ON acct (rate)
	CREATE INDEX
CREATE INDEX ON acct (cur, opened)
	CREATE INDEX
INSERT INTO cur VALUES ('USD',2,'dollar'),('JPY',0,'yen'),('X',8,NULL)
	INSERT 0 3
INSERT INTO acct (parent, code, cur, bal, lim, rate, tags, meta, opened) VALUES (NULL,'Assets','USD',0,NULL,0.1,'{root}','{"a":1,"b":{"c":[1,2,{"d":null}]}}','2020-01-31'),(1,'Cash','USD',100.5,10.0,1.5,'{cash,hot}','{"tier":"gold","n":2.50}','2020-02-29'),(1,'bank','JPY',-20,10.00,NULL,'{}','[]',NULL),(2,'till_1','X',0.00005,1e3,-0.0,'{NULL,"a b"}','null','2021-12-31'),(NULL,'Fees%','USD',7,'NaN','NaN','{hot}','"s"','2020-01-31')
	INSERT 0 5
INSERT INTO ent SELECT md5((g/2)::text)::uuid, g%2, 1+g%4, (ARRAY['debit','credit'])[1+g%2]::side, (g*37%11+1)*1.25, timestamptz '2024-01-30 22:00+00' + g*interval '17 hours', CASE WHEN g%3>0 THEN 'm'||g%5 END FROM generate_series(0,23) g
	INSERT 0 24
SELECT * FROM acct
	id:int8 | parent:int8 | code:varchar(16) | cur:bpchar(7) | bal:numeric(1245192) | lim:numeric | rate:float4 | tags:_text | meta:jsonb | opened:date | closed:timestamptz
	1 | NULL | Assets | USD | 0.0000 | NULL | 0.1 | {root} | {"a": 1, "b": {"c": [1, 2, {"d": null}]}} | 2020-01-31 | NULL
	2 | 1 | Cash | USD | 100.5000 | 10.0 | 1.5 | {cash,hot} | {"n": 2.50, "tier": "gold"} | 2020-02-29 | NULL
	3 | 1 | bank | JPY | -20.0000 | 10.00 | NULL | {} | [] | NULL | NULL
	4 | 2 | till_1 | "X  " | 0.0001 | 1000 | 0 | {NULL,"a b"} | null | 2021-12-31 | NULL
	5 | NULL | Fees% | USD | 7.0000 | NaN | NaN | {hot} | "s" | 2020-01-31 | NULL
	SELECT 5
SELECT id FROM acct WHERE lim = 10
	id:int8
	2
	3
	SELECT 2
SELECT id FROM acct WHERE lim > 10.000
	id:int8
	4
	5
	SELECT 2
SELECT id FROM acct WHERE rate = 0.1
	id:int8
	SELECT 0
SELECT id FROM acct WHERE rate = 0.1::real
	id:int8
	1
	SELECT 1
SELECT id FROM acct WHERE rate >= 0
	id:int8
	1
	2
	4
	5
	SELECT 4
SELECT id FROM acct WHERE rate IN (0, 1.5)
	id:int8
	2
	4
	SELECT 2
SELECT id FROM acct WHERE id = 2.0 OR id = 3.5
	id:int8
	2
	SELECT 1
SELECT id FROM acct WHERE id < 2.5
	id:int8
	1
	2
	SELECT 2
SELECT id FROM acct WHERE id > 9999999999999999999999
	id:int8
	SELECT 0
SELECT n FROM ent WHERE n = 70000
	n:int2
	SELECT 0
SELECT count(*) FROM ent WHERE n < 70000 AND n > -70000
	count:int8
	24
	SELECT 1
SELECT id FROM acct WHERE cur = 'X'
	id:int8
	4
	SELECT 1
SELECT id FROM acct WHERE cur = 'X  '::text
	id:int8
	SELECT 0
SELECT id FROM acct WHERE cur = 'X '::varchar
	id:int8
	4
	SELECT 1
SELECT id FROM acct WHERE cur > 'USD  ' OR cur LIKE 'X'
	id:int8
	4
	SELECT 1
SELECT id FROM acct WHERE cur = 'USDX'
	id:int8
	SELECT 0
SELECT id FROM acct WHERE code = 'a very long code that cannot fit'
	id:int8
	SELECT 0
SELECT id FROM acct WHERE cur = 'USD' AND opened < timestamp '2020-01-31 00:00:01'
	id:int8
	1
	5
	SELECT 2
SELECT id FROM acct WHERE cur = 'USD' AND opened = timestamptz '2020-01-31'
	id:int8
	1
	5
	SELECT 2
SELECT id FROM acct WHERE bal = 0.00005
	id:int8
	SELECT 0
SELECT id FROM acct WHERE bal < 0.00011 AND bal > 0.00009
	id:int8
	4
	SELECT 1
SELECT count(*) FROM ent WHERE amt > 2.49999999 AND side = 'debit'
	count:int8
	10
	SELECT 1
SELECT count(*) FROM ent WHERE acct = 1 AND at BETWEEN '2024-02-01' AND date '2024-02-10'
	count:int8
	3
	SELECT 1
SELECT id FROM acct WHERE code LIKE 'till\_%' OR code LIKE '%!%' ESCAPE '!' OR code LIKE '%!%%' ESCAPE '!'
	id:int8
	4
	5
	SELECT 2
SELECT id FROM acct WHERE code ILIKE ANY (ARRAY['c%','B%'])
	id:int8
	2
	3
	SELECT 2
SELECT id FROM acct WHERE code NOT LIKE ALL ('{C%,b%}')
	id:int8
	1
	4
	5
	SELECT 3
SELECT id FROM acct WHERE code SIMILAR TO '(C|b)a%'
	id:int8
	2
	3
	SELECT 2
SELECT id FROM acct WHERE 'hot' = ANY (tags) AND NOT 'cash' = ANY(tags)
	id:int8
	5
	SELECT 1
SELECT id, 'x' <> ALL (tags), tags && '{hot}', tags @> ARRAY['hot'], cardinality(tags), array_length(tags,1) FROM acct
	id:int8 | ?column?:bool | ?column?:bool | ?column?:bool | cardinality:int4 | array_length:int4
	1 | t | f | f | 1 | 1
	2 | t | t | t | 2 | 2
	3 | t | f | f | 0 | NULL
	4 | NULL | f | f | 2 | 2
	5 | t | t | t | 1 | 1
	SELECT 5
SELECT id FROM acct WHERE id NOT IN (SELECT parent FROM acct)
	id:int8
	SELECT 0
SELECT id FROM acct WHERE (id, cur) NOT IN (SELECT parent, cur FROM acct)
	id:int8
	3
	4
	SELECT 2
SELECT id FROM acct WHERE (parent, id) > (1, 2) ORDER BY parent, id
	id:int8
	3
	4
	SELECT 2
SELECT id, (parent, lim) IS NULL, (parent, lim) IS NOT NULL, NOT (parent, lim) IS NULL FROM acct
	id:int8 | ?column?:bool | ?column?:bool | ?column?:bool
	1 | t | f | f
	2 | f | t | t
	3 | f | t | t
	4 | f | t | t
	5 | f | f | t
	SELECT 5
SELECT id FROM acct WHERE id = ANY (SELECT parent FROM acct) IS NOT TRUE
	id:int8
	3
	4
	5
	SELECT 3
SELECT id FROM acct WHERE id = ANY ((SELECT array_agg(parent) FROM acct)::bigint[])
	id:int8
	1
	2
	SELECT 2
SELECT id FROM acct WHERE id = ANY (ARRAY(SELECT parent FROM acct))
	id:int8
	1
	2
	SELECT 2
SELECT id FROM acct WHERE id IN (1, NULL, '3', 4.0)
	id:int8
	1
	3
	4
	SELECT 3
SELECT id FROM acct WHERE id = ANY ('{}') OR id <> ALL ('{}') AND id = 2
	id:int8
	2
	SELECT 1
SELECT id FROM acct WHERE id = ANY (NULL::int[])
	id:int8
	SELECT 0
SELECT id FROM acct WHERE id IN (2,2,2) ORDER BY id DESC
	id:int8
	2
	SELECT 1
WITH RECURSIVE t AS (SELECT id, code::text AS path, 0 AS depth, ARRAY[id] ids FROM acct WHERE parent IS NULL UNION ALL SELECT a.id, t.path||':'||a.code, depth+1, ids||a.id FROM acct a JOIN t ON a.parent=t.id WHERE a.id <> ALL(ids)) SELECT * FROM t ORDER BY ids
	id:int8 | path:text | depth:int4 | ids:_int8
	1 | Assets | 0 | {1}
	2 | Assets:Cash | 1 | {1,2}
	4 | Assets:Cash:till_1 | 2 | {1,2,4}
	3 | Assets:bank | 1 | {1,3}
	5 | Fees% | 0 | {5}
	SELECT 5
WITH RECURSIVE t AS (SELECT id, code AS path FROM acct WHERE parent IS NULL UNION ALL SELECT a.id, t.path||':'||a.code FROM acct a JOIN t ON a.parent=t.id) SELECT * FROM t
	ERROR 42804
WITH RECURSIVE s(m,b) AS (SELECT 0, 1000.00::numeric(10,2) UNION ALL SELECT m+1, b*1.01-100 FROM s WHERE m<3) SELECT * FROM s
	ERROR 42804
WITH RECURSIVE s(m,b) AS (SELECT 0, 1000.00 UNION ALL SELECT m+1, round(b*1.01-100,2) FROM s WHERE b>0) SELECT * FROM s ORDER BY m
	m:int4 | b:numeric
	0 | 1000.00
	1 | 910.00
	2 | 819.10
	3 | 727.29
	4 | 634.56
	5 | 540.91
	6 | 446.32
	7 | 350.78
	8 | 254.29
	9 | 156.83
	10 | 58.40
	11 | -41.02
	SELECT 12
WITH RECURSIVE t(n) AS (VALUES (1) UNION SELECT (n+1)%5 FROM t) SELECT sum(n) FROM t
	sum:int8
	10
	SELECT 1
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n+1 FROM t) SELECT * FROM t LIMIT 3
	n:int4
	1
	2
	3
	SELECT 3
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n+1 FROM t) SELECT * FROM t WHERE n%7=0 LIMIT 2
	n:int4
	14
	7
	SELECT 2
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT 2 UNION ALL SELECT n+2 FROM t WHERE n<5) SELECT * FROM t
	n:int4
	1
	2
	3
	4
	5
	6
	SELECT 6
WITH RECURSIVE t(a) AS ((SELECT acct FROM ent ORDER BY acct LIMIT 1) UNION ALL SELECT (SELECT min(acct) FROM ent WHERE acct > a) FROM t WHERE a IS NOT NULL) SELECT * FROM t
	a:int8
	1
	2
	3
	4
	NULL
	SELECT 5
SELECT acct, at, sum(CASE side WHEN 'debit' THEN -amt ELSE amt END) OVER w, lag(amt,1,0::numeric) OVER w, lead(memo,2,'-') OVER w, ntile(4) OVER w, first_value(memo) OVER w, nth_value(amt,2) OVER w FROM ent WINDOW w AS (PARTITION BY acct ORDER BY at)
	acct:int8 | at:timestamptz | sum:numeric | lag:numeric | lead:text | ntile:int4 | first_value:text | nth_value:numeric
	1 | 2024-01-30 22:00:00+00 | -1.2500 | 0 | m3 | 1 | NULL | NULL
	1 | 2024-02-02 18:00:00+00 | -8.7500 | 1.2500 | NULL | 1 | NULL | 7.5000
	1 | 2024-02-05 14:00:00+00 | -22.5000 | 7.5000 | m1 | 2 | NULL | 7.5000
	1 | 2024-02-08 10:00:00+00 | -28.7500 | 13.7500 | m0 | 2 | NULL | 7.5000
	1 | 2024-02-11 06:00:00+00 | -41.2500 | 6.2500 | - | 3 | NULL | 7.5000
	1 | 2024-02-14 02:00:00+00 | -46.2500 | 12.5000 | - | 4 | NULL | 7.5000
	2 | 2024-01-31 15:00:00+00 | 6.2500 | 0 | NULL | 1 | m1 | NULL
	2 | 2024-02-03 11:00:00+00 | 18.7500 | 6.2500 | m3 | 1 | m1 | 12.5000
	2 | 2024-02-06 07:00:00+00 | 23.7500 | 12.5000 | m2 | 2 | m1 | 12.5000
	2 | 2024-02-09 03:00:00+00 | 35.0000 | 5.0000 | NULL | 2 | m1 | 12.5000
	2 | 2024-02-11 23:00:00+00 | 38.7500 | 11.2500 | - | 3 | m1 | 12.5000
	2 | 2024-02-14 19:00:00+00 | 48.7500 | 3.7500 | - | 4 | m1 | 12.5000
	3 | 2024-02-01 08:00:00+00 | -11.2500 | 0 | m0 | 1 | m2 | NULL
	3 | 2024-02-04 04:00:00+00 | -15.0000 | 11.2500 | m4 | 1 | m2 | 3.7500
	3 | 2024-02-07 00:00:00+00 | -25.0000 | 3.7500 | NULL | 2 | m2 | 3.7500
	3 | 2024-02-09 20:00:00+00 | -27.5000 | 10.0000 | m2 | 2 | m2 | 3.7500
	3 | 2024-02-12 16:00:00+00 | -36.2500 | 2.5000 | - | 3 | m2 | 3.7500
	3 | 2024-02-15 12:00:00+00 | -37.5000 | 8.7500 | - | 4 | m2 | 3.7500
	4 | 2024-02-02 01:00:00+00 | 2.5000 | 0 | m1 | 1 | NULL | NULL
	4 | 2024-02-04 21:00:00+00 | 11.2500 | 2.5000 | NULL | 1 | NULL | 8.7500
	4 | 2024-02-07 17:00:00+00 | 12.5000 | 8.7500 | m4 | 2 | NULL | 8.7500
	4 | 2024-02-10 13:00:00+00 | 20.0000 | 1.2500 | m3 | 2 | NULL | 8.7500
	4 | 2024-02-13 09:00:00+00 | 33.7500 | 7.5000 | - | 3 | NULL | 8.7500
	4 | 2024-02-16 05:00:00+00 | 40.0000 | 13.7500 | - | 4 | NULL | 8.7500
	SELECT 24
SELECT lag(amt,1,0) OVER (ORDER BY at), lag(n,-1) OVER (ORDER BY at) FROM ent
	lag:numeric | lag:int2
	0 | 1
	1.2500 | 0
	1.2500 | 1
	1.2500 | NULL
	10.0000 | 0
	10.0000 | 1
	11.2500 | 0
	11.2500 | 1
	12.5000 | 0
	12.5000 | 1
	13.7500 | 0
	13.7500 | 1
	2.5000 | 0
	2.5000 | 1
	3.7500 | 0
	3.7500 | 1
	5.0000 | 0
	5.0000 | 1
	6.2500 | 0
	6.2500 | 1
	7.5000 | 0
	7.5000 | 1
	8.7500 | 0
	8.7500 | 1
	SELECT 24
SELECT at, avg(amt) OVER (ORDER BY at RANGE BETWEEN interval '2 days' PRECEDING AND CURRENT ROW), count(*) FILTER (WHERE side='debit') OVER (ORDER BY at DESC RANGE '1 day' PRECEDING) FROM ent
	at:timestamptz | avg:numeric | count:int8
	2024-01-30 22:00:00+00 | 1.25000000000000000000 | 1
	2024-01-31 15:00:00+00 | 3.7500000000000000 | 1
	2024-02-01 08:00:00+00 | 6.2500000000000000 | 1
	2024-02-02 01:00:00+00 | 6.6666666666666667 | 1
	2024-02-02 18:00:00+00 | 7.0833333333333333 | 1
	2024-02-03 11:00:00+00 | 7.5000000000000000 | 1
	2024-02-04 04:00:00+00 | 7.9166666666666667 | 1
	2024-02-04 21:00:00+00 | 8.3333333333333333 | 1
	2024-02-05 14:00:00+00 | 8.7500000000000000 | 1
	2024-02-06 07:00:00+00 | 9.1666666666666667 | 1
	2024-02-07 00:00:00+00 | 9.5833333333333333 | 1
	2024-02-07 17:00:00+00 | 5.4166666666666667 | 1
	2024-02-08 10:00:00+00 | 5.8333333333333333 | 1
	2024-02-09 03:00:00+00 | 6.2500000000000000 | 1
	2024-02-09 20:00:00+00 | 6.6666666666666667 | 1
	2024-02-10 13:00:00+00 | 7.0833333333333333 | 1
	2024-02-11 06:00:00+00 | 7.5000000000000000 | 1
	2024-02-11 23:00:00+00 | 7.9166666666666667 | 1
	2024-02-12 16:00:00+00 | 8.3333333333333333 | 1
	2024-02-13 09:00:00+00 | 8.7500000000000000 | 1
	2024-02-14 02:00:00+00 | 9.1666666666666667 | 1
	2024-02-14 19:00:00+00 | 9.5833333333333333 | 1
	2024-02-15 12:00:00+00 | 5.4166666666666667 | 1
	2024-02-16 05:00:00+00 | 5.8333333333333333 | 0
	SELECT 24
SELECT sum(amt) OVER (ORDER BY at RANGE interval '-1 day' PRECEDING) FROM ent
	ERROR 22013
SELECT opened, count(*) OVER (ORDER BY opened RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING) FROM acct
	opened:date | count:int8
	2020-01-31 | 3
	2020-01-31 | 3
	2020-02-29 | 3
	2021-12-31 | 1
	NULL | 1
	SELECT 5
SELECT id, count(*) OVER (ORDER BY lim DESC NULLS LAST RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY rate RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM acct
	id:int8 | count:int8 | count:int8
	1 | 1 | 2
	2 | 2 | 1
	3 | 2 | 1
	4 | 1 | 2
	5 | 1 | 1
	SELECT 5
SELECT acct, sum(amt), rank() OVER (ORDER BY sum(amt) DESC), round(100*sum(amt)/sum(sum(amt)) OVER (),2), percent_rank() OVER (ORDER BY acct), cume_dist() OVER (ORDER BY acct) FROM ent GROUP BY acct
	acct:int8 | sum:numeric | rank:int8 | round:numeric | percent_rank:float8 | cume_dist:float8
	1 | 46.2500 | 2 | 26.81 | 0 | 0.25
	2 | 48.7500 | 1 | 28.26 | 0.3333333333333333 | 0.5
	3 | 37.5000 | 4 | 21.74 | 0.6666666666666666 | 0.75
	4 | 40.0000 | 3 | 23.19 | 1 | 1
	SELECT 4
SELECT date_trunc('month', at) m, side, sum(amt), grouping(side) FROM ent GROUP BY ROLLUP (1, side) ORDER BY 1, 2
	m:timestamptz | side:user-defined | sum:numeric | grouping:int4
	2024-01-01 00:00:00+00 | debit | 1.2500 | 0
	2024-01-01 00:00:00+00 | credit | 6.2500 | 0
	2024-01-01 00:00:00+00 | NULL | 7.5000 | 1
	2024-02-01 00:00:00+00 | debit | 82.5000 | 0
	2024-02-01 00:00:00+00 | credit | 82.5000 | 0
	2024-02-01 00:00:00+00 | NULL | 165.0000 | 1
	NULL | NULL | 172.5000 | 1
	SELECT 7
SELECT date_trunc('week', at)::date, count(DISTINCT acct), string_agg(DISTINCT memo, ',' ORDER BY memo DESC), bool_or(memo IS NULL) FROM ent GROUP BY 1 HAVING count(*) > 1
	date_trunc:date | count:int8 | string_agg:text | bool_or:bool
	2024-01-29 | 4 | m4,m2,m1,m0 | t
	2024-02-05 | 4 | m4,m3,m2,m1,m0 | t
	2024-02-12 | 4 | m4,m3,m2,m0 | t
	SELECT 3
SELECT to_char(at AT TIME ZONE 'America/New_York','YYYY-"Q"Q IW Dy') k, to_char(sum(amt),'FM999G999D00MI'), to_char(-sum(amt),'L9,999.99PR') FROM ent GROUP BY k
	k:text | to_char:text | to_char:text
	2024-Q1 05 Fri | 7.50 | "     <7.50>"
	2024-Q1 05 Sat | 16.25 | "    <16.25>"
	2024-Q1 05 Sun | 8.75 | "     <8.75>"
	2024-Q1 05 Thu | 13.75 | "    <13.75>"
	2024-Q1 05 Tue | 1.25 | "     <1.25>"
	2024-Q1 05 Wed | 6.25 | "     <6.25>"
	2024-Q1 06 Fri | 2.50 | "     <2.50>"
	2024-Q1 06 Mon | 13.75 | "    <13.75>"
	2024-Q1 06 Sat | 7.50 | "     <7.50>"
	2024-Q1 06 Sun | 16.25 | "    <16.25>"
	2024-Q1 06 Thu | 17.50 | "    <17.50>"
	2024-Q1 06 Tue | 15.00 | "    <15.00>"
	2024-Q1 06 Wed | 1.25 | "     <1.25>"
	2024-Q1 07 Fri | 6.25 | "     <6.25>"
	2024-Q1 07 Mon | 8.75 | "     <8.75>"
	2024-Q1 07 Thu | 1.25 | "     <1.25>"
	2024-Q1 07 Tue | 18.75 | "    <18.75>"
	2024-Q1 07 Wed | 10.00 | "    <10.00>"
	SELECT 18
SELECT d::date, coalesce(sum(amt),0) FROM generate_series('2024-01-28'::date,'2024-02-03','1 day') d LEFT JOIN ent ON at::date = d GROUP BY d ORDER BY d
	d:date | coalesce:numeric
	2024-01-28 | 0
	2024-01-29 | 0
	2024-01-30 | 1.2500
	2024-01-31 | 6.2500
	2024-02-01 | 11.2500
	2024-02-02 | 10.0000
	2024-02-03 | 12.5000
	SELECT 7
SELECT DISTINCT ON (acct) acct, at, amt FROM ent ORDER BY acct, at DESC
	acct:int8 | at:timestamptz | amt:numeric(1245192)
	1 | 2024-02-14 02:00:00+00 | 5.0000
	2 | 2024-02-14 19:00:00+00 | 10.0000
	3 | 2024-02-15 12:00:00+00 | 1.2500
	4 | 2024-02-16 05:00:00+00 | 6.2500
	SELECT 4
SELECT DISTINCT ON (acct, side) acct FROM ent ORDER BY acct
	acct:int8
	1
	2
	3
	4
	SELECT 4
SELECT * FROM (SELECT DISTINCT ON (acct) acct, amt FROM ent ORDER BY acct, at DESC) x WHERE amt > 5
	acct:int8 | amt:numeric(1245192)
	2 | 10.0000
	4 | 6.2500
	SELECT 2
SELECT a.id, l.* FROM acct a LEFT JOIN LATERAL (SELECT amt, at FROM ent WHERE acct=a.id ORDER BY at DESC LIMIT 2 OFFSET 1) l ON true
	id:int8 | amt:numeric(1245192) | at:timestamptz
	1 | 12.5000 | 2024-02-11 06:00:00+00
	1 | 6.2500 | 2024-02-08 10:00:00+00
	2 | 11.2500 | 2024-02-09 03:00:00+00
	2 | 3.7500 | 2024-02-11 23:00:00+00
	3 | 2.5000 | 2024-02-09 20:00:00+00
	3 | 8.7500 | 2024-02-12 16:00:00+00
	4 | 13.7500 | 2024-02-13 09:00:00+00
	4 | 7.5000 | 2024-02-10 13:00:00+00
	5 | NULL | NULL
	SELECT 9
SELECT a.id, l.* FROM acct a, LATERAL (SELECT count(*), sum(amt), a.code FROM ent WHERE acct=a.id) l
	id:int8 | count:int8 | sum:numeric | code:varchar(16)
	1 | 6 | 46.2500 | Assets
	2 | 6 | 48.7500 | Cash
	3 | 6 | 37.5000 | bank
	4 | 6 | 40.0000 | till_1
	5 | 0 | NULL | Fees%
	SELECT 5
SELECT a.id, (SELECT amt FROM ent ORDER BY at LIMIT 1 OFFSET a.id) FROM acct a
	id:int8 | amt:numeric(1245192)
	1 | 6.2500
	2 | 11.2500
	3 | 2.5000
	4 | 7.5000
	5 | 12.5000
	SELECT 5
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amt), percentile_disc(ARRAY[0.1,0.9]) WITHIN GROUP (ORDER BY amt DESC), mode() WITHIN GROUP (ORDER BY memo), stddev(amt), variance(n), corr(amt,acct) FROM ent
	percentile_cont:float8 | percentile_disc:_numeric | mode:text | stddev:numeric | variance:numeric | corr:float8
	6.875 | {12.5000,1.2500} | m2 | 4.0755434420241538 | 0.26086956521739130435 | -0.1401138888208118
	SELECT 1
SELECT regr_slope(amt,acct), regr_count(amt,acct), covar_pop(amt,acct), regr_r2(amt,acct) FROM ent
	regr_slope:float8 | regr_count:int8 | covar_pop:float8 | regr_r2:float8
	-0.5000000000000001 | 24 | -0.6250000000000001 | 0.01963190184049081
	SELECT 1
SELECT avg(at - '2024-01-01'), sum(at - '2024-01-01'), max(at)-min(at), age(max(at),min(at)) FROM ent
	avg:interval | sum:interval | ?column?:interval | age:interval
	37 days 25:30:00 | 902 days 276:00:00 | 16 days 07:00:00 | 16 days 07:00:00
	SELECT 1
SELECT max(tx::text), count(DISTINCT (acct,side)), array_agg(DISTINCT side) FROM ent
	max:text | count:int8 | array_agg:user-defined
	eccbc87e-4b5c-e2fe-2830-8fd9f2a7baf3 | 4 | {debit,credit}
	SELECT 1
SELECT max(tx) FROM ent
	ERROR 42883
SELECT jsonb_object_agg(code, bal ORDER BY id), json_agg(a ORDER BY id) FROM acct a WHERE id < 3
	jsonb_object_agg:jsonb | json_agg:json
	{"Cash": 100.5000, "Assets": 0.0000} | "[{\"id\":1,\"parent\":null,\"code\":\"Assets\",\"cur\":\"USD\",\"bal\":0.0000,\"lim\":null,\"rate\":0.1,\"tags\":[\"root\"],\"meta\":{\"a\": 1, \"b\": {\"c\": [1, 2, {\"d\": null}]}},\"opened\":\"2020-01-31\",\"closed\":null}, \n {\"id\":2,\"parent\":1,\"code\":\"Cash\",\"cur\":\"USD\",\"bal\":100.5000,\"lim\":10.0,\"rate\":1.5,\"tags\":[\"cash\",\"hot\"],\"meta\":{\"n\": 2.50, \"tier\": \"gold\"},\"opened\":\"2020-02-29\",\"closed\":null}]"
	SELECT 1
SELECT to_jsonb(a) - 'meta', row_to_json(a) FROM acct a
	?column?:jsonb | row_to_json:json
	{"id": 1, "bal": 0.0000, "cur": "USD", "lim": null, "code": "Assets", "rate": 0.1, "tags": ["root"], "closed": null, "opened": "2020-01-31", "parent": null} | {"id":1,"parent":null,"code":"Assets","cur":"USD","bal":0.0000,"lim":null,"rate":0.1,"tags":["root"],"meta":{"a": 1, "b": {"c": [1, 2, {"d": null}]}},"opened":"2020-01-31","closed":null}
	{"id": 2, "bal": 100.5000, "cur": "USD", "lim": 10.0, "code": "Cash", "rate": 1.5, "tags": ["cash", "hot"], "closed": null, "opened": "2020-02-29", "parent": 1} | {"id":2,"parent":1,"code":"Cash","cur":"USD","bal":100.5000,"lim":10.0,"rate":1.5,"tags":["cash","hot"],"meta":{"n": 2.50, "tier": "gold"},"opened":"2020-02-29","closed":null}
	{"id": 3, "bal": -20.0000, "cur": "JPY", "lim": 10.00, "code": "bank", "rate": null, "tags": [], "closed": null, "opened": null, "parent": 1} | {"id":3,"parent":1,"code":"bank","cur":"JPY","bal":-20.0000,"lim":10.00,"rate":null,"tags":[],"meta":[],"opened":null,"closed":null}
	{"id": 4, "bal": 0.0001, "cur": "X  ", "lim": 1000, "code": "till_1", "rate": 0, "tags": [null, "a b"], "closed": null, "opened": "2021-12-31", "parent": 2} | {"id":4,"parent":2,"code":"till_1","cur":"X  ","bal":0.0001,"lim":1000,"rate":0,"tags":[null,"a b"],"meta":null,"opened":"2021-12-31","closed":null}
	{"id": 5, "bal": 7.0000, "cur": "USD", "lim": "NaN", "code": "Fees%", "rate": "NaN", "tags": ["hot"], "closed": null, "opened": "2020-01-31", "parent": null} | {"id":5,"parent":null,"code":"Fees%","cur":"USD","bal":7.0000,"lim":"NaN","rate":"NaN","tags":["hot"],"meta":"s","opened":"2020-01-31","closed":null}
	SELECT 5
SELECT a.*::text FROM acct a
	a:text
	(1,,Assets,USD,0.0000,,0.1,{root},"{""a"": 1, ""b"": {""c"": [1, 2, {""d"": null}]}}",2020-01-31,)
	(2,1,Cash,USD,100.5000,10.0,1.5,"{cash,hot}","{""n"": 2.50, ""tier"": ""gold""}",2020-02-29,)
	(3,1,bank,JPY,-20.0000,10.00,,{},[],,)
	(4,2,till_1,"X  ",0.0001,1000,0,"{NULL,""a b""}",null,2021-12-31,)
	(5,,Fees%,USD,7.0000,NaN,NaN,{hot},"""s""",2020-01-31,)
	SELECT 5
SELECT (a).code, (a.*).id FROM acct a
	code:varchar(16) | id:int8
	Assets | 1
	Cash | 2
	Fees% | 5
	bank | 3
	till_1 | 4
	SELECT 5
SELECT meta #>> '{b,c,1}', meta->'b'->'c'->-1, meta ? 'tier', meta @> '{"n":2.5}', jsonb_typeof(meta), meta || '{"z":1}', meta['b']['c'][0] FROM acct
	?column?:text | ?column?:jsonb | ?column?:bool | ?column?:bool | jsonb_typeof:text | ?column?:jsonb | meta:jsonb
	2 | {"d": null} | f | f | object | {"a": 1, "b": {"c": [1, 2, {"d": null}]}, "z": 1} | 1
	NULL | NULL | f | f | array | [{"z": 1}] | NULL
	NULL | NULL | f | f | null | [null, {"z": 1}] | NULL
	NULL | NULL | f | f | string | ["s", {"z": 1}] | NULL
	NULL | NULL | t | t | object | {"n": 2.50, "z": 1, "tier": "gold"} | NULL
	SELECT 5
SELECT (meta->>'n')::numeric * 2, (meta->'n')::numeric, (meta->'n')::int FROM acct
	?column?:numeric | numeric:numeric | int4:int4
	5.00 | 2.50 | 3
	NULL | NULL | NULL
	NULL | NULL | NULL
	NULL | NULL | NULL
	NULL | NULL | NULL
	SELECT 5
SELECT * FROM jsonb_populate_record(NULL::cur, '{"code":"EUR"}')
	code:bpchar(7) | digits:int2 | name:varchar(24)
	EUR | NULL | NULL
	SELECT 1
SELECT (jsonb_each(meta)).* FROM acct WHERE id = 2
	key:text | value:jsonb
	n | 2.50
	tier | "gold"
	SELECT 2
SELECT id, t.* FROM acct, unnest(tags) WITH ORDINALITY t(tag, i)
	id:int8 | tag:text | i:int8
	1 | root | 1
	2 | cash | 1
	2 | hot | 2
	4 | NULL | 1
	4 | a b | 2
	5 | hot | 1
	SELECT 6
SELECT unnest(tags) t, count(*) FROM acct GROUP BY 1
	t:text | count:int8
	NULL | 1
	a b | 1
	cash | 1
	hot | 2
	root | 1
	SELECT 5
SELECT DISTINCT unnest(tags) FROM acct ORDER BY 1
	unnest:text
	a b
	cash
	hot
	root
	NULL
	SELECT 5
SELECT id, generate_series(1,id) FROM acct ORDER BY 2 DESC, 1 LIMIT 4
	id:int8 | generate_series:int8
	5 | 5
	4 | 4
	5 | 4
	3 | 3
	SELECT 4
SELECT * FROM ROWS FROM (generate_series(1,2), unnest(ARRAY['a','b','c'])) WITH ORDINALITY
	generate_series:int4 | unnest:text | ordinality:int8
	1 | a | 1
	2 | b | 2
	NULL | c | 3
	SELECT 3
SELECT * FROM unnest(ARRAY[1,2]::bigint[], ARRAY[5.5,6]::numeric[]) u(id, d) JOIN acct USING (id)
	id:int8 | d:numeric | parent:int8 | code:varchar(16) | cur:bpchar(7) | bal:numeric(1245192) | lim:numeric | rate:float4 | tags:_text | meta:jsonb | opened:date | closed:timestamptz
	1 | 5.5 | NULL | Assets | USD | 0.0000 | NULL | 0.1 | {root} | {"a": 1, "b": {"c": [1, 2, {"d": null}]}} | 2020-01-31 | NULL
	2 | 6 | 1 | Cash | USD | 100.5000 | 10.0 | 1.5 | {cash,hot} | {"n": 2.50, "tier": "gold"} | 2020-02-29 | NULL
	SELECT 2
SELECT array_agg(ROW(id,code) ORDER BY id), array_agg(a ORDER BY id) IS NULL FROM acct a
	array_agg:_record | ?column?:bool
	{"(1,Assets)","(2,Cash)","(3,bank)","(4,till_1)","(5,Fees%)"} | f
	SELECT 1
SELECT (x).* FROM (SELECT unnest(array_agg(c)) x FROM cur c) s
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"X  " | 8 | NULL
	JPY | 0 | yen
	USD | 2 | dollar
	SELECT 3
SELECT * FROM unnest((SELECT array_agg(c) FROM cur c))
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"X  " | 8 | NULL
	JPY | 0 | yen
	USD | 2 | dollar
	SELECT 3
SELECT * FROM acct a FULL JOIN cur c ON a.cur=c.code AND a.id>3 WHERE a.id IS NULL OR c.code IS NULL
	id:int8 | parent:int8 | code:varchar(16) | cur:bpchar(7) | bal:numeric(1245192) | lim:numeric | rate:float4 | tags:_text | meta:jsonb | opened:date | closed:timestamptz | code:bpchar(7) | digits:int2 | name:varchar(24)
	1 | NULL | Assets | USD | 0.0000 | NULL | 0.1 | {root} | {"a": 1, "b": {"c": [1, 2, {"d": null}]}} | 2020-01-31 | NULL | NULL | NULL | NULL
	2 | 1 | Cash | USD | 100.5000 | 10.0 | 1.5 | {cash,hot} | {"n": 2.50, "tier": "gold"} | 2020-02-29 | NULL | NULL | NULL | NULL
	3 | 1 | bank | JPY | -20.0000 | 10.00 | NULL | {} | [] | NULL | NULL | NULL | NULL | NULL
	NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL | JPY | 0 | yen
	SELECT 4
SELECT code FROM acct NATURAL FULL JOIN cur
	code:varchar
	Assets
	Cash
	Fees%
	JPY
	USD
	X
	bank
	till_1
	SELECT 8
SELECT c.code, x.k FROM cur c LEFT JOIN (SELECT cur, 1 k, coalesce(lim,0) FROM acct WHERE id=2) x ON x.cur=c.code
	code:bpchar(7) | k:int4
	"X  " | NULL
	JPY | NULL
	USD | 1
	SELECT 3
SELECT c.code FROM cur c LEFT JOIN (SELECT cur, coalesce(lim,0) k FROM acct WHERE id=1) x ON x.cur=c.code WHERE k = 0
	code:bpchar(7)
	USD
	SELECT 1
SELECT c.code FROM cur c LEFT JOIN (SELECT cur, coalesce(lim,0) k FROM acct WHERE id=1) x ON x.cur=c.code WHERE k IS NULL
	code:bpchar(7)
	"X  "
	JPY
	SELECT 2
SELECT c.code FROM cur c LEFT JOIN acct a ON a.cur=c.code AND a.id=1 WHERE a.tags || '{x}'::text[] = '{x}'
	code:bpchar(7)
	"X  "
	JPY
	SELECT 2
SELECT c.code FROM cur c LEFT JOIN acct a ON a.cur=c.code AND a.id=1 WHERE a.id <> ALL('{}')
	code:bpchar(7)
	"X  "
	JPY
	USD
	SELECT 3
SELECT c.code FROM cur c LEFT JOIN acct a ON a.cur=c.code AND a.id=1 WHERE a.id NOT IN (SELECT 1 WHERE false)
	code:bpchar(7)
	"X  "
	JPY
	USD
	SELECT 3
SELECT * FROM (cur c JOIN acct a ON a.cur=c.code) j(x,y) WHERE id=1
	x:bpchar(7) | y:int2 | name:varchar(24) | id:int8 | parent:int8 | code:varchar(16) | cur:bpchar(7) | bal:numeric(1245192) | lim:numeric | rate:float4 | tags:_text | meta:jsonb | opened:date | closed:timestamptz
	USD | 2 | dollar | 1 | NULL | Assets | USD | 0.0000 | NULL | 0.1 | {root} | {"a": 1, "b": {"c": [1, 2, {"d": null}]}} | 2020-01-31 | NULL
	SELECT 1
SELECT cur FROM acct UNION SELECT code FROM acct UNION SELECT 'q' ORDER BY 1
	cur:bpchar
	Assets
	Cash
	Fees%
	JPY
	USD
	"X  "
	bank
	q
	till_1
	SELECT 9
SELECT id FROM acct EXCEPT ALL SELECT acct FROM ent ORDER BY 1 FETCH FIRST ROW ONLY
	id:int8
	5
	SELECT 1
(SELECT id FROM acct ORDER BY id DESC LIMIT 2) UNION ALL (SELECT 9 LIMIT 0) ORDER BY id
	id:int8
	4
	5
	SELECT 2
SELECT NULL UNION SELECT NULL UNION SELECT 1
	ERROR 42804
SELECT 1 UNION SELECT '2' UNION SELECT 3.5
	?column?:numeric
	1
	2
	3.5
	SELECT 3
SELECT FROM acct UNION SELECT FROM cur
	
	
	SELECT 1
SELECT count(*) FROM (SELECT FROM acct EXCEPT ALL SELECT FROM cur) x
	count:int8
	2
	SELECT 1
TABLE cur ORDER BY 1 DESC LIMIT 1
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"X  " | 8 | NULL
	SELECT 1
SELECT * FROM ONLY cur
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"X  " | 8 | NULL
	JPY | 0 | yen
	USD | 2 | dollar
	SELECT 3
SELECT amt FROM ent ORDER BY amt DESC FETCH FIRST 1 ROWS WITH TIES
	amt:numeric(1245192)
	13.7500
	13.7500
	SELECT 2
SELECT id FROM acct ORDER BY id LIMIT 2.6 OFFSET NULL
	id:int8
	1
	2
	3
	SELECT 3
SELECT id FROM acct ORDER BY id LIMIT 9223372036854775807 OFFSET 3
	id:int8
	4
	5
	SELECT 2
SELECT id AS code FROM acct ORDER BY code || ''
	code:int8
	1
	2
	5
	3
	4
	SELECT 5
SELECT -id AS id FROM acct ORDER BY id
	id:int8
	-5
	-4
	-3
	-2
	-1
	SELECT 5
SELECT code FROM acct ORDER BY code COLLATE "C" DESC
	code:varchar(16)
	till_1
	bank
	Fees%
	Cash
	Assets
	SELECT 5
SELECT sum(id) FROM acct HAVING false
	sum:numeric
	SELECT 0
SELECT 1 FROM acct WHERE false HAVING true
	?column?:int4
	1
	SELECT 1
SELECT 1 FROM acct GROUP BY ()
	?column?:int4
	1
	SELECT 1
SELECT a.code, count(e.*) FROM acct a LEFT JOIN ent e ON e.acct=a.id GROUP BY a.id
	code:varchar(16) | count:int8
	Assets | 6
	Cash | 6
	Fees% | 0
	bank | 6
	till_1 | 6
	SELECT 5
SELECT code, bal FROM acct GROUP BY code
	ERROR 42803
SELECT (SELECT max(a.id)) FROM acct a
	max:int8
	5
	SELECT 1
SELECT id FROM acct a GROUP BY id HAVING EXISTS (SELECT 1 FROM ent WHERE acct = max(a.id))
	id:int8
	1
	2
	3
	4
	SELECT 4
SELECT (SELECT count(*) FROM ent WHERE acct = a.parent), count(*) FROM acct a GROUP BY parent
	count:int8 | count:int8
	0 | 2
	6 | 1
	6 | 2
	SELECT 3
SELECT (SELECT 1), count(*) FROM acct GROUP BY (SELECT 1)
	?column?:int4 | count:int8
	1 | 5
	SELECT 1
SELECT (SELECT name FROM cur WHERE cur.code = a.cur), count(*) FROM acct a GROUP BY (SELECT name FROM cur WHERE cur.code = a.cur)
	name:varchar(24) | count:int8
	NULL | 1
	dollar | 3
	yen | 1
	SELECT 3
SELECT (SELECT name FROM cur WHERE cur.code = a.cur) n, count(*) FROM acct a GROUP BY 1
	n:varchar(24) | count:int8
	NULL | 1
	dollar | 3
	yen | 1
	SELECT 3
SELECT DISTINCT (SELECT name FROM cur WHERE cur.code = a.cur) FROM acct a ORDER BY (SELECT name FROM cur WHERE cur.code = a.cur)
	name:varchar(24)
	dollar
	yen
	NULL
	SELECT 3
SELECT EXISTS (SELECT FROM ent WHERE acct=a.id), count(*) FROM acct a GROUP BY EXISTS (SELECT FROM ent WHERE acct=a.id)
	exists:bool | count:int8
	f | 1
	t | 4
	SELECT 2
SELECT (id, code) FROM acct GROUP BY (id, code)
	row:record
	(1,Assets)
	(2,Cash)
	(3,bank)
	(4,till_1)
	(5,Fees%)
	SELECT 5
SELECT (cur, opened), count(*) FROM acct GROUP BY (cur, opened)
	row:record | count:int8
	("X  ",2021-12-31) | 1
	(JPY,) | 1
	(USD,2020-01-31) | 2
	(USD,2020-02-29) | 1
	SELECT 4
SELECT id+1 FROM acct GROUP BY id+1 HAVING id+1 > 3 ORDER BY -(id+1)
	?column?:int8
	6
	5
	4
	SELECT 3
SELECT id::numeric/3, id/2, -id%3, bal/3, bal*rate, 1/3.0, 2^10, 10::numeric^-2, avg(id) OVER () FROM acct
	ERROR 42883
SELECT cur, side, count(*) FROM ent JOIN acct ON acct.id=ent.acct GROUP BY CUBE (cur, side) HAVING side IS NULL
	cur:bpchar(7) | side:user-defined | count:int8
	"X  " | NULL | 6
	JPY | NULL | 6
	NULL | NULL | 24
	USD | NULL | 12
	SELECT 4
SELECT coalesce(cur,'all'), sum(bal) FROM acct GROUP BY GROUPING SETS ((cur),())
	coalesce:bpchar | sum:numeric
	"X  " | 0.0001
	JPY | -20.0000
	USD | 107.5000
	all | 87.5001
	SELECT 4
SELECT a.id FROM acct a WHERE bal > ALL (SELECT bal FROM acct b WHERE b.parent = a.id)
	id:int8
	2
	3
	4
	5
	SELECT 4
SELECT a.id FROM acct a WHERE (SELECT count(*) FROM ent WHERE acct=a.id) = 0
	id:int8
	5
	SELECT 1
SELECT id FROM acct WHERE (SELECT id, cur) = (2, 'USD')
	ERROR 42601
SELECT id FROM acct WHERE (id, cur) = (SELECT 2, 'USD'::char(3))
	id:int8
	2
	SELECT 1
SELECT id FROM acct WHERE (id, cur) IN (VALUES (2, 'USD'), (3,'JPY'))
	id:int8
	2
	3
	SELECT 2
SELECT id FROM acct WHERE (id, cur) IN ((2, 'USD'), (3,'JPY'))
	id:int8
	2
	3
	SELECT 2
SELECT id FROM acct WHERE ROW(id, cur) IS DISTINCT FROM ROW(2, 'USD')
	id:int8
	1
	3
	4
	5
	SELECT 4
SELECT a.id FROM acct a JOIN acct b ON a = b
	id:int8
	1
	2
	3
	4
	5
	SELECT 5
SELECT a.id FROM acct a, acct b WHERE a.* IS NOT DISTINCT FROM b.*
	id:int8
	1
	2
	3
	4
	5
	SELECT 5
SELECT (opened, opened + 30) OVERLAPS (date '2020-02-01', interval '1 day') FROM acct
	overlaps:bool
	NULL
	f
	f
	t
	t
	SELECT 5
SELECT opened + interval '1 month', opened - 1, opened - '2020-01-01', extract(dow FROM opened), extract(epoch FROM opened), date_trunc('quarter', opened), (date_trunc('month', opened) + interval '1 month - 1 day')::date FROM acct
	?column?:timestamp | ?column?:date | ?column?:int4 | extract:numeric | extract:numeric | date_trunc:timestamptz | date:date
	2020-02-29 00:00:00 | 2020-01-30 | 30 | 5 | 1580428800 | 2020-01-01 00:00:00+00 | 2020-01-31
	2020-02-29 00:00:00 | 2020-01-30 | 30 | 5 | 1580428800 | 2020-01-01 00:00:00+00 | 2020-01-31
	2020-03-29 00:00:00 | 2020-02-28 | 59 | 6 | 1582934400 | 2020-01-01 00:00:00+00 | 2020-02-29
	2022-01-31 00:00:00 | 2021-12-30 | 730 | 5 | 1640908800 | 2021-10-01 00:00:00+00 | 2021-12-31
	NULL | NULL | NULL | NULL | NULL | NULL | NULL
	SELECT 5
SELECT id FROM acct WHERE bal <> 0 AND 1/bal > 0
	id:int8
	2
	4
	5
	SELECT 3
SELECT nullif(id,2), nullif(code,'Cash'), nullif(1,1.0), greatest(id,bal,NULL), least('a',code), coalesce(lim,rate) FROM acct
	nullif:int8 | nullif:text | nullif:numeric | greatest:numeric | least:varchar | coalesce:float4
	1 | Assets | NULL | 1 | Assets | 0.1
	3 | bank | NULL | 3 | a | 10
	4 | till_1 | NULL | 4 | a | 1000
	5 | Fees% | NULL | 7.0000 | Fees% | NaN
	NULL | NULL | NULL | 100.5000 | Cash | 10
	SELECT 5
UPDATE acct a SET bal = s.t FROM (SELECT acct, sum(amt) t FROM ent GROUP BY 1) s WHERE s.acct=a.id RETURNING a.id, bal, s.*
	id:int8 | bal:numeric(1245192) | acct:int8 | t:numeric
	1 | 46.2500 | 1 | 46.2500
	2 | 48.7500 | 2 | 48.7500
	3 | 37.5000 | 3 | 37.5000
	4 | 40.0000 | 4 | 40.0000
	UPDATE 4
UPDATE acct SET (bal, lim) = (SELECT sum(amt), max(amt) FROM ent WHERE acct=acct.id) WHERE id < 3 RETURNING bal, lim
	bal:numeric(1245192) | lim:numeric
	46.2500 | 13.7500
	48.7500 | 12.5000
	UPDATE 2
UPDATE acct SET bal = bal + 0.00005 WHERE id = 1
	UPDATE 1
UPDATE acct SET bal = bal - 0.00005 WHERE id = 2
	UPDATE 1
UPDATE acct SET bal = bal + 999999999999999 WHERE id = 2
	ERROR 22003
UPDATE acct SET lim = lim + 1 WHERE id = 5
	UPDATE 1
UPDATE acct SET bal = bal + NULL WHERE id = 2
	ERROR 23502
UPDATE acct SET bal = bal + 'NaN' WHERE id = 3
	UPDATE 1
UPDATE acct SET bal = bal + 1 WHERE id = 3
	UPDATE 1
UPDATE acct SET bal = bal + 0.1::float8 WHERE id = 4
	UPDATE 1
UPDATE acct SET bal = bal + v.d FROM (VALUES (1,5),(1,5),(2,1.00004)) v(id,d) WHERE acct.id = v.id
	UPDATE 2
SELECT id, bal, lim FROM acct
	id:int8 | bal:numeric(1245192) | lim:numeric
	1 | 51.2501 | 13.7500
	2 | 49.7500 | 12.5000
	3 | NaN | 10.00
	4 | 40.1000 | 1000
	5 | 7.0000 | NaN
	SELECT 5
UPDATE acct o SET bal = o.bal+1 FROM acct b WHERE o.id=b.id AND o.id=1 RETURNING b.bal, o.bal
	bal:numeric(1245192) | bal:numeric(1245192)
	51.2501 | 52.2501
	UPDATE 1
UPDATE acct SET meta['x']['y'] = '1', tags[4] = 'z' WHERE id=2 RETURNING meta, tags[4]
	meta:jsonb | tags:text
	{"n": 2.50, "x": {"y": 1}, "tier": "gold"} | z
	UPDATE 1
UPDATE acct SET id = DEFAULT WHERE id = 5 RETURNING id
	id:int8
	6
	UPDATE 1
UPDATE acct SET acct.bal = 1
	ERROR 42703
UPDATE acct SET bal = sum(bal)
	ERROR 42803
UPDATE cur SET digits = digits + 32767 WHERE code='USD'
	ERROR 22003
UPDATE cur SET digits = digits + 1.5 WHERE code='USD'
	UPDATE 1
UPDATE cur SET digits = digits - 0.5 WHERE code='JPY'
	UPDATE 1
UPDATE cur SET name = 12, digits = '3' WHERE code='X' RETURNING *
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"X  " | 3 | 12
	UPDATE 1
SELECT * FROM cur
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"X  " | 3 | 12
	JPY | -1 | yen
	USD | 4 | dollar
	SELECT 3
INSERT INTO cur AS c VALUES ('USD',5,'x'),('GBP',2,'p') ON CONFLICT (code) DO UPDATE SET (digits,name) = (excluded.digits, c.name||excluded.name) WHERE c.* IS DISTINCT FROM excluded.* RETURNING *, xmax = 0
	code:bpchar(7) | digits:int2 | name:varchar(24) | ?column?:bool
	GBP | 2 | p | t
	USD | 5 | dollarx | f
	INSERT 0 2
INSERT INTO cur VALUES ('USD',5,'x') ON CONFLICT (code) DO UPDATE SET (digits,name) = ROW(excluded.digits, DEFAULT) RETURNING *
	code:bpchar(7) | digits:int2 | name:varchar(24)
	USD | 5 | NULL
	INSERT 0 1
INSERT INTO cur VALUES ('USD',5,'x') ON CONFLICT (code) DO UPDATE SET (code,digits,name) = ROW(excluded.*) RETURNING *
	code:bpchar(7) | digits:int2 | name:varchar(24)
	USD | 5 | x
	INSERT 0 1
INSERT INTO cur VALUES ('USD',6,'x') ON CONFLICT (code) DO UPDATE SET digits = (SELECT excluded.digits + count(*) FROM cur) RETURNING (xmax::text::bigint > 0)
	?column?:bool
	t
	INSERT 0 1
INSERT INTO cur SELECT 'EUR' WHERE NOT EXISTS (SELECT FROM cur WHERE code='EUR') RETURNING *
	code:bpchar(7) | digits:int2 | name:varchar(24)
	EUR | 2 | NULL
	INSERT 0 1
INSERT INTO cur (code) VALUES ('CHF'),('CHF') ON CONFLICT DO NOTHING
	INSERT 0 1
INSERT INTO cur (code) VALUES ('ABC   ') RETURNING code, length(code), code||'|'
	code:bpchar(7) | length:int4 | ?column?:text
	ABC | 3 | ABC|
	INSERT 0 1
INSERT INTO cur (code) VALUES ('ABCD')
	ERROR 22001
INSERT INTO cur (code, name) SELECT 'N'||g, NULL FROM generate_series(1,2) g ORDER BY 1 RETURNING *
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"N1 " | 2 | NULL
	"N2 " | 2 | NULL
	INSERT 0 2
INSERT INTO cur (code, digits) SELECT 'Q1', '4' UNION ALL SELECT 'Q2', '5'
	ERROR 42804
INSERT INTO cur (code, digits) SELECT DISTINCT 'Q3', '4'
	ERROR 42804
INSERT INTO cur (code, digits) SELECT 'Q4', NULL FROM acct GROUP BY 1
	ERROR 23502
INSERT INTO cur (code, digits) (SELECT 'Q5', '1' LIMIT 1)
	INSERT 0 1
INSERT INTO cur (code, digits) VALUES ('Q6', (SELECT max(digits) FROM cur)), ('Q7', DEFAULT) RETURNING digits, (SELECT count(*) FROM cur)
	digits:int2 | count:int8
	10 | 10
	2 | 10
	INSERT 0 2
WITH gone AS (DELETE FROM ent WHERE acct=4 RETURNING *), s AS (UPDATE acct SET bal = (SELECT sum(amt) FROM gone) WHERE id=4 RETURNING bal) SELECT (SELECT count(*) FROM gone), (SELECT count(*) FROM ent), s.* FROM s
	count:int8 | count:int8 | bal:numeric(1245192)
	6 | 24 | 40.0000
	SELECT 1
WITH i AS (INSERT INTO cur (code) VALUES ('W') RETURNING code) INSERT INTO acct (code, cur) SELECT 'w', code FROM i RETURNING id
	id:int8
	7
	INSERT 0 1
WITH u AS (UPDATE cur SET digits=1 WHERE code='W' RETURNING 1) INSERT INTO cur SELECT 'W' WHERE NOT EXISTS (SELECT FROM u)
	INSERT 0 0
WITH d AS (DELETE FROM cur WHERE code='N1' RETURNING *) INSERT INTO cur SELECT code, 7 FROM d RETURNING *
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"N1 " | 7 | NULL
	INSERT 0 1
WITH u AS (UPDATE cur SET digits=9 WHERE code='N2') SELECT 1 LIMIT 0
	?column?:int4
	SELECT 0
SELECT * FROM cur WHERE code LIKE 'N%'
	code:bpchar(7) | digits:int2 | name:varchar(24)
	"N1 " | 7 | NULL
	"N2 " | 9 | NULL
	SELECT 2
DELETE FROM ent e USING acct a WHERE a.id=e.acct AND a.cur='JPY' RETURNING a.code, e.amt
	code:varchar(16) | amt:numeric(1245192)
	bank | 1.2500
	bank | 10.0000
	bank | 11.2500
	bank | 2.5000
	bank | 3.7500
	bank | 8.7500
	DELETE 6
DELETE FROM ent WHERE (tx,n) IN (SELECT tx,n FROM ent ORDER BY at LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING at
	at:timestamptz
	2024-01-30 22:00:00+00
	2024-01-31 15:00:00+00
	DELETE 2
DELETE FROM acct WHERE id = 1
	ERROR 23503 acct_parent_fkey
DELETE FROM acct WHERE id IN (1,2,3,4)
	DELETE 4
SELECT count(*) FROM ent
	count:int8
	0
	SELECT 1
MERGE INTO cur c USING (VALUES ('USD',1),('ZZZ',3)) v(code,d) ON c.code=v.code WHEN MATCHED AND d=1 THEN UPDATE SET digits=d WHEN NOT MATCHED THEN INSERT VALUES (v.code,d)
	MERGE 2
SELECT * FROM cur c JOIN acct a ON a.cur=c.code FOR UPDATE OF a NOWAIT
	code:bpchar(7) | digits:int2 | name:varchar(24) | id:int8 | parent:int8 | code:varchar(16) | cur:bpchar(7) | bal:numeric(1245192) | lim:numeric | rate:float4 | tags:_text | meta:jsonb | opened:date | closed:timestamptz
	"W  " | 1 | NULL | 7 | NULL | w | "W  " | 0.0000 | NULL | NULL | {} | {} | NULL | NULL
	USD | 1 | x | 6 | NULL | Fees% | USD | 7.0000 | NaN | NaN | {hot} | "s" | 2020-01-31 | NULL
	SELECT 2
SELECT * FROM cur c LEFT JOIN acct a ON a.cur=c.code WHERE c.code='W' FOR UPDATE OF c
	code:bpchar(7) | digits:int2 | name:varchar(24) | id:int8 | parent:int8 | code:varchar(16) | cur:bpchar(7) | bal:numeric(1245192) | lim:numeric | rate:float4 | tags:_text | meta:jsonb | opened:date | closed:timestamptz
	"W  " | 1 | NULL | 7 | NULL | w | "W  " | 0.0000 | NULL | NULL | {} | {} | NULL | NULL
	SELECT 1
SELECT * FROM (SELECT 1) x, generate_series(1,2) FOR UPDATE
	?column?:int4 | generate_series:int4
	1 | 1
	1 | 2
	SELECT 2

# Subqueries that take several steps, and one that names a rolled-up group.
CREATE TABLE legs (id int PRIMARY KEY, acct int, cur char(3), amt int); CREATE INDEX ON legs (acct); INSERT INTO legs SELECT g, g % 5, (ARRAY['USD', 'JPY', 'X'])[1 + g % 3], g FROM generate_series(1, 20) g
	CREATE TABLE
	CREATE INDEX
	INSERT 0 20
SELECT (SELECT digits FROM cur WHERE code = cur), sum(amt) FROM legs GROUP BY ROLLUP (cur) HAVING NOT EXISTS (SELECT FROM cur WHERE code = cur AND code = 'X')
	digits:int2 | sum:int8
	-1 | 70
	1 | 63
	NULL | 210
	SELECT 3
SELECT g, (SELECT sum(amt * (SELECT digits FROM cur WHERE code = l.cur)) FROM legs l WHERE acct = g), (SELECT max(digits / (g - 3)) FROM legs l JOIN cur c ON c.code = l.cur WHERE acct = g AND g <> 3) FROM generate_series(0, 6) g
	g:int4 | sum:int8 | max:int4
	0 | 80 | 0
	1 | 22 | 0
	2 | 62 | 1
	3 | 32 | NULL
	4 | 28 | 3
	5 | NULL | NULL
	6 | NULL | NULL
	SELECT 7
SELECT g, CASE WHEN g <> 3 THEN (SELECT max(digits / (g - 3)) FROM legs l JOIN cur c ON c.code = l.cur WHERE acct = g) END FROM generate_series(0, 6) g
	g:int4 | case:int4
	0 | 0
	1 | 0
	2 | 1
	3 | NULL
	4 | 3
	5 | NULL
	6 | NULL
	SELECT 7
SELECT g, (WITH mine AS MATERIALIZED (SELECT c.digits FROM legs l JOIN cur c ON c.code = l.cur WHERE acct = g) SELECT sum(a.digits + b.digits) FROM mine a, mine b) FROM generate_series(0, 6) g
	g:int4 | sum:int8
	0 | 48
	1 | 16
	2 | 48
	3 | 32
	4 | 16
	5 | NULL
	6 | NULL
	SELECT 7
WITH totals AS MATERIALIZED (SELECT cur, sum(amt) FROM legs GROUP BY 1) SELECT g, (SELECT sum((SELECT sum FROM totals WHERE cur = l.cur)) FROM legs l WHERE acct = g) FROM generate_series(0, 6) g
	g:int4 | sum:numeric
	0 | 287
	1 | 280
	2 | 287
	3 | 273
	4 | 280
	5 | NULL
	6 | NULL
	SELECT 7
