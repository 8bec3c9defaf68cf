# Two dates are the same only if they are under every order of day, month and year.
CREATE TABLE e (id int PRIMARY KEY, day date, at timestamptz, amount int); CREATE INDEX ON e (amount) WHERE day >= '2025-02-01'
	CREATE TABLE
	CREATE INDEX
INSERT INTO e VALUES (1, '2025-01-02', '2025-01-02 00:00Z', 10), (2, '2025-02-01', '2025-02-01 00:00Z', 200), (3, '2001-02-03', NULL, 3000)
	INSERT 0 3
SET DateStyle = 'ISO, DMY'
	SET
	DateStyle = ISO, DMY
SELECT id FROM e WHERE day >= '02/01/2025' AND amount > 0 ORDER BY amount
	id:int4
	1
	2
	SELECT 2
SELECT sum(amount) FILTER (WHERE day = '2025-01-02'), sum(amount) FILTER (WHERE day = '01/02/2025') FROM e
	sum:int8 | sum:int8
	10 | 200
	SELECT 1
SELECT sum(amount) FILTER (WHERE at = '2025-01-02 00:00Z'), sum(amount) FILTER (WHERE at = '01/02/2025 00:00Z') FROM e
	sum:int8 | sum:int8
	10 | 200
	SELECT 1
SELECT day > '01/02/2025', count(*) FROM e GROUP BY day > '01/02/2025' ORDER BY 1
	?column?:bool | count:int8
	f | 3
	SELECT 1
SET DateStyle = 'ISO, YMD'
	SET
	DateStyle = ISO, YMD
SELECT sum(amount) FILTER (WHERE day = '2003-01-01'), sum(amount) FILTER (WHERE day = '01/02/03'), sum(amount) FILTER (WHERE day = '2003-01-02') FROM e
	sum:int8 | sum:int8 | sum:int8
	NULL | 3000 | NULL
	SELECT 1
RESET DateStyle
	RESET
	DateStyle = ISO, MDY
# Records are the same only if their types are.
CREATE TYPE gross AS (amount numeric); CREATE TYPE fee AS (charge numeric); CREATE TYPE net AS (amount numeric)
	CREATE TYPE
	CREATE TYPE
	CREATE TYPE
CREATE TABLE events (j jsonb, n numeric, i int); INSERT INTO events VALUES ('{"amount": 100, "charge": 3}', 1.5, 1)
	CREATE TABLE
	INSERT 0 1
SELECT sum((jsonb_populate_record(NULL::gross, j)).amount), sum((jsonb_populate_record(NULL::fee, j)).charge) FROM events
	sum:numeric | sum:numeric
	100 | 3
	SELECT 1
SELECT json_agg(ROW(n)::gross), json_agg(ROW(n)::fee), json_agg(ROW(n)) FROM events
	json_agg:json | json_agg:json | json_agg:json
	[{"amount":1.5}] | [{"charge":1.5}] | [{"f1":1.5}]
	SELECT 1
SELECT json_agg(ARRAY[ROW(n)::gross]), json_agg(ARRAY[ROW(n)::fee]) FROM events
	json_agg:json | json_agg:json
	[[{"amount":1.5}]] | [[{"charge":1.5}]]
	SELECT 1
SELECT json_agg(ROW(1, ROW(n)::gross)), json_agg(ROW(1, ROW(n)::fee)) FROM events
	json_agg:json | json_agg:json
	[{"f1":1,"f2":{"amount":1.5}}] | [{"f1":1,"f2":{"charge":1.5}}]
	SELECT 1
SELECT json_agg(ROW(2)::gross) OVER (), json_agg(ROW(2)::fee) OVER () FROM events
	json_agg:json | json_agg:json
	[{"amount":2}] | [{"charge":2}]
	SELECT 1
SELECT (jsonb_populate_recordset(NULL::gross, jsonb_build_array(j))).amount, (jsonb_populate_recordset(NULL::fee, jsonb_build_array(j))).charge FROM events
	amount:numeric | charge:numeric
	100 | 3
	SELECT 1
SELECT to_json(ROW(n)::gross) FROM events GROUP BY ROW(n)::fee
	ERROR 42803
SELECT to_json(ROW(n)::gross), to_json(ROW(n)::fee) FROM events GROUP BY ROLLUP (ROW(n)::gross), ROW(n)::fee ORDER BY ROW(n)::gross
	to_json:json | to_json:json
	{"amount":1.5} | {"charge":1.5}
	NULL | {"charge":1.5}
	SELECT 2
SELECT to_json(ROW(n, i)) FROM events GROUP BY ROW(n, i)
	to_json:json
	{"f1":1.5,"f2":1}
	SELECT 1
CREATE TABLE docs (id int PRIMARY KEY, j jsonb); INSERT INTO docs VALUES (1, '{"amount": 100, "charge": 3}')
	CREATE TABLE
	INSERT 0 1
CREATE FUNCTION shown(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT pg_typeof($1)::text'
	CREATE FUNCTION
CREATE INDEX ON docs (shown(ROW(id)::gross))
	CREATE INDEX
SELECT id FROM docs WHERE shown(ROW(id)::net) = 'net'
	id:int4
	1
	SELECT 1
# A polymorphic routine can tell a domain from its base.
CREATE DOMAIN count AS int; CREATE DOMAIN size AS int
	CREATE DOMAIN
	CREATE DOMAIN
SELECT max(shown(i)), max(shown(i::count)), max(shown(i::size)) FROM events
	max:text | max:text | max:text
	integer | count | size
	SELECT 1
SELECT array_agg(pg_typeof(i)), array_agg(pg_typeof(i::count)) FROM events
	array_agg:2211 | array_agg:2211
	{integer} | {count}
	SELECT 1
CREATE FUNCTION note(text, anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT pg_typeof($2)::text'
	CREATE FUNCTION
CREATE AGGREGATE type_of(anyelement) (SFUNC = note, STYPE = text)
	CREATE AGGREGATE
SELECT type_of(i), type_of(i::count), type_of(i::int8), type_of(ROW(n)::gross), type_of(ROW(n)::net) FROM events
	type_of:text | type_of:text | type_of:text | type_of:text | type_of:text
	integer | count | bigint | gross | net
	SELECT 1
# ON CONFLICT takes only an index whose condition has its instant.
CREATE TABLE once (k int, at timestamptz, day date); INSERT INTO once VALUES (1, '2035-01-01 00:00Z', NULL), (2, NULL, '2035-01-01')
	CREATE TABLE
	INSERT 0 2
CREATE UNIQUE INDEX of_2020 ON once (k) WHERE at > '2020-01-01'; CREATE UNIQUE INDEX of_2040 ON once (k) WHERE at < '2040-01-01' AND at > '2010-01-01'
	CREATE INDEX
	CREATE INDEX
CREATE UNIQUE INDEX of_2010 ON once (k) WHERE at > '2010-01-01'; CREATE UNIQUE INDEX by_day ON once (k) WHERE day > '01/02/2025'
	CREATE INDEX
	CREATE INDEX
INSERT INTO once VALUES (3, '2015-01-01 00:00Z')
	INSERT 0 1
INSERT INTO once VALUES (1, '2036-01-01 00:00Z') ON CONFLICT (k) WHERE at > '2020-01-01' DO NOTHING
	INSERT 0 0
INSERT INTO once VALUES (2, NULL, '2036-01-01') ON CONFLICT (k) WHERE day > '01/02/2025' DO NOTHING
	INSERT 0 0
DROP INDEX of_2010, of_2040; CREATE UNIQUE INDEX early ON once (k) WHERE at < '2020-01-01'; CREATE UNIQUE INDEX earlier ON once (k) WHERE at < '2012-01-01'
	DROP INDEX
	CREATE INDEX
	CREATE INDEX
INSERT INTO once VALUES (3, '2016-01-01 00:00Z') ON CONFLICT (k) WHERE at < '2012-01-01' DO NOTHING
	INSERT 0 0
INSERT INTO once VALUES (3, '2016-01-01 00:00Z') ON CONFLICT (k) WHERE at < '2012-01-01 00:00Z' DO NOTHING
	INSERT 0 0
DROP INDEX earlier; CREATE UNIQUE INDEX latest ON once (k) WHERE at < '2030-01-01'; DROP INDEX early; CREATE UNIQUE INDEX early ON once (k) WHERE at < '2020-01-01'
	DROP INDEX
	CREATE INDEX
	DROP INDEX
	CREATE INDEX
INSERT INTO once VALUES (3, '2016-01-01 00:00Z') ON CONFLICT (k) WHERE at < '2030-01-01' DO NOTHING
	INSERT 0 0
CREATE TABLE twice (k int, at timestamptz); INSERT INTO twice VALUES (1, '2045-01-01'), (2, '2015-01-01')
	CREATE TABLE
	INSERT 0 2
CREATE UNIQUE INDEX till_2020 ON twice (k) WHERE at < '2020-01-01'; CREATE UNIQUE INDEX till_2030 ON twice (k) WHERE at < '2030-01-01'
	CREATE INDEX
	CREATE INDEX
CREATE UNIQUE INDEX on_a_day ON twice (k) WHERE at = '2045-01-01'; CREATE UNIQUE INDEX on_another ON twice (k) WHERE at = '2046-01-01'
	CREATE INDEX
	CREATE INDEX
INSERT INTO twice VALUES (1, '2045-01-01') ON CONFLICT (k) WHERE at = '2046-01-01' DO NOTHING
	ERROR 23505 on_a_day
INSERT INTO twice VALUES (1, '2045-01-01') ON CONFLICT (k) WHERE at = '2045-01-01' DO NOTHING
	INSERT 0 0
