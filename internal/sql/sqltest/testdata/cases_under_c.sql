# Under COLLATE "C", only the letters of ASCII have cases.
SELECT lower('A€' COLLATE "C"), 'A' ILIKE 'a' COLLATE "POSIX", lower('É') COLLATE "C", lower('É' COLLATE "default"), 'É' COLLATE "C" LIKE 'É'
	lower:text | ?column?:bool | lower:text | lower:text | ?column?:bool
	a€ | t | é | é | t
	SELECT 1
SELECT lower('ÉA' COLLATE "C"), upper('éa' COLLATE ucs_basic), initcap('éa aéb ÉB' COLLATE "C"), 'É' COLLATE "C" ILIKE 'é'
	lower:text | upper:text | initcap:text | ?column?:bool
	Éa | éA | éA AéB ÉB | f
	SELECT 1
SELECT x, x ~* 'é' COLLATE "C" FROM (VALUES ('É'), ('é'), ('e')) v (x)
	x:text | ?column?:bool
	e | f
	É | f
	é | t
	SELECT 3
SHOW lc_ctype
	lc_ctype:text
	C.UTF-8
	SHOW
# A column keeps its collation, and expressions take it from their parts.
CREATE TABLE t (id int PRIMARY KEY, c text COLLATE "C", d text, v varchar(9) COLLATE "C", p char(3) COLLATE "C", n name, a text[] COLLATE "C")
	CREATE TABLE
INSERT INTO t VALUES (1, 'Éa', 'Éa', 'Éa', 'Éa', 'Éa', '{Éa}'), (2, 'éa', 'éa', 'éa', 'éa', 'éa', '{éa}')
	INSERT 0 2
SELECT lower(c), lower(d), lower(v), lower(p), lower(n), lower(a[1]), lower(c COLLATE "default"), lower(n::text), lower(d::name) FROM t WHERE id = 1
	lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text
	Éa | éa | Éa | Éa | Éa | Éa | éa | Éa | éa
	SELECT 1
SELECT lower(d || c), lower(trim(c)), lower(c::varchar(1)), lower(d || length(c)), lower(coalesce(d, c)), lower(nullif(d, c || 'x')), lower(greatest(d, c)) FROM t WHERE id = 1
	lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text
	ÉaÉa | Éa | É | éa2 | Éa | Éa | Éa
	SELECT 1
SELECT lower(CASE c WHEN 'x' THEN 'y' ELSE d END), lower(CASE WHEN c > '' THEN d ELSE c END), lower(to_jsonb(c) #>> '{}'), lower(format('%s', c)), lower((a[1:1])::text), lower((ROW(c, d)).f1), lower((ROW(c, d)).f2), lower((t).c) FROM t WHERE id = 1
	lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text
	éa | Éa | éa | Éa | {Éa} | Éa | éa | Éa
	SELECT 1
SELECT lower('É'::name), lower('É'::text::name), lower(('É' COLLATE "C") || 'É'), lower(('É' COLLATE "C")::varchar), lower(t::text) FROM t WHERE id = 1
	lower:text | lower:text | lower:text | lower:text | lower:text
	É | é | ÉÉ | É | (1,éa,éa,éa,"éa ",éa,{éa})
	SELECT 1
SELECT id, c ILIKE 'éA', d ILIKE 'éA', d ILIKE c, 'ÉA' ILIKE ANY (a), c NOT ILIKE ALL (ARRAY['éA']), n ILIKE 'éA', p ILIKE 'éA%' FROM t ORDER BY id
	id:int4 | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	1 | f | t | t | t | t | f | f
	2 | t | t | t | f | f | t | t
	SELECT 2
SELECT lower(min(c)), lower(min(d)), lower(min(d COLLATE "C")), lower(string_agg(d, '' ORDER BY c)), lower((array_agg(c ORDER BY id))[1]) FROM t
	lower:text | lower:text | lower:text | lower:text | lower:text
	Éa | éa | Éa | éaéa | Éa
	SELECT 1
SELECT lower(first_value(c) OVER (ORDER BY id)), lower(first_value(d) OVER (ORDER BY c)), lower(unnest(a)) FROM t
	lower:text | lower:text | lower:text
	Éa | éa | Éa
	Éa | éa | éa
	SELECT 2
SELECT lower(x), lower(y), lower(z) FROM (SELECT c, d, d COLLATE "C" FROM t WHERE id = 1) s (x, y, z)
	lower:text | lower:text | lower:text
	Éa | éa | Éa
	SELECT 1
SELECT lower(x) FROM (SELECT c FROM t GROUP BY ROLLUP (c)) s (x) ORDER BY 1
	lower:text
	Éa
	éa
	NULL
	SELECT 3
SELECT lower(c), count(*) FROM t GROUP BY lower(c) ORDER BY 1
	lower:text | count:int8
	Éa | 1
	éa | 1
	SELECT 2
SELECT lower(d), lower(d COLLATE "C"), count(DISTINCT lower(d)), count(DISTINCT lower(d COLLATE "C")) FROM t GROUP BY d ORDER BY d
	lower:text | lower:text | count:int8 | count:int8
	éa | Éa | 1 | 1
	éa | éa | 1 | 1
	SELECT 2
SELECT lower(x) FROM (SELECT d FROM t UNION ALL SELECT c FROM t) s (x) ORDER BY 1
	lower:text
	Éa
	Éa
	éa
	éa
	SELECT 4
SELECT lower(x) FROM (SELECT d COLLATE "default" FROM t UNION ALL SELECT c FROM t) s (x) ORDER BY 1
	lower:text
	éa
	éa
	éa
	éa
	SELECT 4
WITH w AS MATERIALIZED (SELECT c FROM t WHERE id = 1) SELECT lower(c), lower((SELECT c)), lower((ARRAY(SELECT c))[1]), 'é' ILIKE ANY (SELECT left(c, 1)) FROM w
	lower:text | lower:text | lower:text | ?column?:bool
	Éa | Éa | Éa | f
	SELECT 1
SELECT lower(x), lower(u) FROM t, unnest(a) u, (VALUES ('É' COLLATE "C")) v (x) WHERE id = 1
	lower:text | lower:text
	É | Éa
	SELECT 1
SELECT lower(c) FROM t FULL JOIN (SELECT d AS c FROM t) u USING (c) ORDER BY 1
	lower:text
	Éa
	éa
	SELECT 2
SELECT lower(x) FROM json_to_record('{"x": "É"}') AS r (x text COLLATE "C")
	lower:text
	É
	SELECT 1
UPDATE t SET d = d WHERE id = 1 RETURNING lower(c), lower(d)
	lower:text | lower:text
	Éa | éa
	UPDATE 1
# Regular expressions know no other letters either.
SELECT id, c ~ '^\w+$', d ~ '^\w+$', c ~ '^[[:alpha:]]', c ~ '^\W', c ~ '^[^\w]', c ~* '^éA', c ~* '^\u00e9+A', c ~* '\x41', c SIMILAR TO '[[:alpha:]]+', c ~ '\ma' FROM t ORDER BY id
	id:int4 | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool | ?column?:bool
	1 | f | t | f | t | t | f | f | t | f | t
	2 | f | t | f | t | t | t | t | t | f | t
	SELECT 2
SELECT regexp_replace(c, '\w', '-', 'g'), regexp_replace(c, 'é', '-', 'i'), substring(c FROM '\w+'), regexp_match(c, '(é*?)(\w+)'), regexp_count(c, '\w'), regexp_split_to_array(c, '\W'), regexp_matches(c, '[[:lower:]]', 'g') FROM t ORDER BY id
	regexp_replace:text | regexp_replace:text | substring:text | regexp_match:_text | regexp_count:int4 | regexp_split_to_array:_text | regexp_matches:_text
	É- | Éa | a | {"",a} | 1 | {"",a} | {a}
	é- | -a | a | {é,a} | 1 | {"",a} | {a}
	SELECT 2
SELECT c ~* '[é]' FROM t
	?column?:bool
	f
	t
	SELECT 2
# Views, copies, partitions, domains and composite types pass it on.
CREATE VIEW tv AS SELECT id, c, d COLLATE "C" AS e, d FROM t; CREATE TABLE copied AS SELECT * FROM tv; CREATE TABLE alike (LIKE t); INSERT INTO alike TABLE t
	CREATE VIEW
	SELECT 2
	CREATE TABLE
	INSERT 0 2
SELECT lower(tv.c), lower(tv.e), lower(copied.c), lower(copied.e), lower(copied.d), lower(alike.c) FROM tv JOIN copied USING (id) JOIN alike USING (id) WHERE id = 1
	lower:text | lower:text | lower:text | lower:text | lower:text | lower:text
	Éa | Éa | Éa | Éa | éa | Éa
	SELECT 1
UPDATE tv SET d = d WHERE id = 1 RETURNING lower(c), lower(e), lower(d)
	lower:text | lower:text | lower:text
	Éa | Éa | éa
	UPDATE 1
CREATE TABLE parts (c text COLLATE "C") PARTITION BY LIST (lower(c)); CREATE TABLE big PARTITION OF parts FOR VALUES IN ('É'); CREATE TABLE small PARTITION OF parts FOR VALUES IN ('é'); INSERT INTO parts VALUES ('É'), ('é')
	CREATE TABLE
	CREATE TABLE
	CREATE TABLE
	INSERT 0 2
SELECT lower(c) FROM big
	lower:text
	É
	SELECT 1
SELECT c FROM parts WHERE lower(c COLLATE "default") = 'é' ORDER BY c
	c:text
	É
	é
	SELECT 2
CREATE TABLE stranger (c text)
	CREATE TABLE
ALTER TABLE parts ATTACH PARTITION stranger DEFAULT
	ERROR 42P21
CREATE DOMAIN code AS text COLLATE "C" CHECK (lower(VALUE) <> 'ü'); CREATE DOMAIN subcode AS code CHECK (VALUE = lower(VALUE)); CREATE TYPE pair AS (c text COLLATE "C", d text); CREATE TABLE typed (x subcode, y pair, z code COLLATE "default")
	CREATE DOMAIN
	CREATE DOMAIN
	CREATE TYPE
	CREATE TABLE
INSERT INTO typed VALUES ('É', ('É', 'É'), 'É') RETURNING lower(x), lower((y).c), lower((y).d), lower(z), lower('É'::code), lower(code('É')), lower((ROW('É', 'É')::pair).c)
	lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text
	É | É | é | é | É | É | É
	INSERT 0 1
SELECT 'Ü'::code
	ERROR 23514 code_check
CREATE TABLE bad (i int COLLATE "C")
	ERROR 42804
SELECT attrelid::regclass, attname, attcollation FROM pg_attribute WHERE attrelid IN ('copied'::regclass, 'typed'::regclass, 'tv'::regclass) AND attnum > 0 ORDER BY attrelid::regclass::text, attnum
	attrelid:2205 | attname:name | attcollation:oid
	copied | id | 0
	copied | c | 950
	copied | e | 950
	copied | d | 100
	tv | id | 0
	tv | c | 950
	tv | e | 950
	tv | d | 100
	typed | x | 950
	typed | y | 0
	typed | z | 100
	SELECT 11
SELECT column_name, collation_schema, collation_name FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position
	column_name:name | collation_schema:name | collation_name:name
	id | NULL | NULL
	c | pg_catalog | C
	d | NULL | NULL
	v | pg_catalog | C
	p | pg_catalog | C
	n | pg_catalog | C
	a | pg_catalog | C
	SELECT 7
SELECT typname, typcollation FROM pg_type WHERE typname IN ('code', 'subcode') ORDER BY 1
	typname:name | typcollation:oid
	code | 950
	subcode | 950
	SELECT 2
# A routine's parameters and variables have the collation of its arguments.
CREATE FUNCTION in_sql(x text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(x) || lower($1) || lower(''É'')'
	CREATE FUNCTION
CREATE FUNCTION atomic(x text) RETURNS text RETURN lower(x)
	CREATE FUNCTION
CREATE FUNCTION in_pl(x text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE y text := 'É'; z code := 'É'; r record; BEGIN SELECT c, d INTO r FROM t WHERE id = 1; RETURN lower(x) || lower(y) || lower(z) || lower(r.c) || lower(r.d) || in_sql(x); END $$
	CREATE FUNCTION
SELECT in_sql(d), in_sql(c), in_pl(d), in_pl(c), in_pl(d), atomic(c), lower(in_sql(c)) FROM t WHERE id = 1
	in_sql:text | in_sql:text | in_pl:text | in_pl:text | in_pl:text | atomic:text | lower:text
	éaéaé | ÉaÉaé | éaééÉaéaéaéaé | ÉaÉÉÉaéaÉaÉaé | éaééÉaéaéaéaé | éa | ÉaÉaé
	SELECT 1
DO $$ DECLARE z code := 'É'; BEGIN ASSERT lower(z) = 'É'; END $$
	DO
DO $$ DECLARE v t.c%TYPE := 'É'; w v%TYPE := 'É'; BEGIN ASSERT lower(v) || lower(w) = 'ÉÉ'; END $$
	DO
CREATE FUNCTION step(state text, x text) RETURNS text LANGUAGE sql AS 'SELECT lower(x)'; CREATE AGGREGATE lowest(text) (sfunc = step, stype = text)
	CREATE FUNCTION
	CREATE AGGREGATE
SELECT lowest(c), lowest(c COLLATE "default") FROM t WHERE id = 1
	lowest:text | lowest:text
	Éa | éa
	SELECT 1
CREATE FUNCTION like_columns(x text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE y t.c%TYPE := x; z t.d%TYPE := x; BEGIN RETURN lower(y) || lower(z); END $$
	CREATE FUNCTION
SELECT like_columns(c), like_columns(d), substring(c SIMILAR '#"[[:alpha:]]#"%' ESCAPE '#') FROM t WHERE id = 1
	like_columns:text | like_columns:text | substring:text
	Éaéa | Éaéa | É
	SELECT 1
PREPARE of_domain(code) AS SELECT lower($1); EXECUTE of_domain('É')
	PREPARE
	lower:text
	É
	SELECT 1
CREATE FUNCTION lowered() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.c := lower(NEW.c); NEW.d := lower(NEW.d); RETURN NEW; END $$; CREATE TRIGGER lowered BEFORE INSERT ON alike FOR EACH ROW EXECUTE FUNCTION lowered()
	CREATE FUNCTION
	CREATE TRIGGER
INSERT INTO alike (c, d) VALUES ('ÉA', 'ÉA') RETURNING c, d
	ERROR 23502
# An index, a CHECK and a generated column heed it, and a query under another collation does not use that index.
CREATE TABLE u (a text, g text GENERATED ALWAYS AS (upper(a COLLATE "C")) STORED); CREATE UNIQUE INDEX ON u (lower(a COLLATE "C"))
	CREATE TABLE
	CREATE INDEX
INSERT INTO u VALUES ('Éa'), ('éa') RETURNING g
	g:text
	ÉA
	éA
	INSERT 0 2
INSERT INTO u VALUES ('ÉA')
	ERROR 23505 u_lower_idx
INSERT INTO u VALUES ('ÉA') ON CONFLICT (lower(a COLLATE "C")) DO NOTHING
	INSERT 0 0
SELECT a FROM u WHERE lower(a) = 'éa' ORDER BY a
	a:text
	Éa
	éa
	SELECT 2
SELECT a FROM u WHERE lower(a COLLATE "C") = 'éa'
	a:text
	éa
	SELECT 1
# A change of collation builds the indexes again, and checks the rows.
CREATE TABLE w (id int PRIMARY KEY, a text); INSERT INTO w VALUES (1, 'É'), (2, 'é'); CREATE INDEX ON w (id) WHERE a ILIKE 'é'
	CREATE TABLE
	INSERT 0 2
	CREATE INDEX
ALTER TABLE w ALTER a TYPE text COLLATE "C"
	ALTER TABLE
SELECT id FROM w WHERE a ILIKE 'é' AND id > 0
	id:int4
	2
	SELECT 1
ALTER TABLE w ADD CONSTRAINT small CHECK (a = lower(a))
	ALTER TABLE
ALTER TABLE w ALTER a TYPE text
	ERROR 23514 small
ALTER TABLE w DROP CONSTRAINT small, ALTER a TYPE text
	ALTER TABLE
SELECT id FROM w WHERE a ILIKE 'é' AND id > 0 ORDER BY id
	id:int4
	1
	2
	SELECT 2
