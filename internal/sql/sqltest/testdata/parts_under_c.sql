# A ROW that is taken apart where it stands keeps the collation of a column, but not that of a computed field.
CREATE DOMAIN code AS text COLLATE "C"
	CREATE DOMAIN
CREATE TABLE t (c text COLLATE "C", d code COLLATE "default", e code, x text, v varchar COLLATE "C")
	CREATE TABLE
INSERT INTO t VALUES ('É', 'É', 'É', 'É', 'É')
	INSERT 0 1
SELECT lower((ROW(c::varchar)).f1), lower((ROW(x::code)).f1), lower((ROW('É'::code)).f1), lower((ROW(v::char(3))).f1), lower((ROW(c || '')).f1 || '') FROM t
	lower:text | lower:text | lower:text | lower:text | lower:text
	é | é | é | é | é
	SELECT 1
SELECT lower((ROW(c)).f1), lower((ROW(c::text)).f1), lower((ROW(e::code)).f1), lower((ROW(v::varchar)).f1), lower((ROW((SELECT c))).f1), lower((ROW('É'::name)).f1), lower((ROW((x COLLATE "C")::varchar)).f1) FROM t
	lower:text | lower:text | lower:text | lower:text | lower:text | lower:text | lower:text
	É | É | É | É | É | É | É
	SELECT 1
SELECT lower(f1), lower(f6), lower(f7) FROM (SELECT (ROW(t.*, c::varchar, c)).* FROM t) q
	lower:text | lower:text | lower:text
	É | é | É
	SELECT 1
SELECT lower((r).f1) FROM (SELECT ROW(c::varchar) r FROM t) q
	lower:text
	É
	SELECT 1

# An element of ARRAY[...] is of its domain, so a cast to that changes nothing.
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$ SELECT 'text' $$
	CREATE FUNCTION
CREATE FUNCTION kind(code) RETURNS text LANGUAGE sql AS $$ SELECT 'code' $$
	CREATE FUNCTION
SELECT lower((ARRAY[d, x])[1]::code) FROM t
	lower:text
	É
	SELECT 1
SELECT lower((ARRAY[d])[1]::code), pg_typeof((ARRAY[d])[1]), kind((ARRAY[e])[1]) FROM t
	lower:text | pg_typeof:2206 | kind:text
	é | code | code
	SELECT 1
SELECT lower((array_agg(e))[1]::code) FROM t
	lower:text
	É
	SELECT 1

# Any other array has forgotten that domain.
differs: SELECT lower((array_agg(d))[1]::code) FROM t
	ERROR 0A000
differs: SELECT lower(u::code) FROM (SELECT unnest(ARRAY(SELECT d FROM t)) u) q
	ERROR 0A000
differs: SELECT kind((array_agg(e))[1]) FROM t
	ERROR 0A000

# Text that the catalog stores is under "C", and text that its views compute is not.
COMMENT ON TABLE t IS 'É'
	COMMENT
CREATE VIEW accented AS SELECT 'É'::text AS e
	CREATE VIEW
SELECT lower(description), description ILIKE 'é', lower(obj_description(objoid, 'pg_class')) FROM pg_description WHERE objoid = 't'::regclass
	lower:text | ?column?:bool | lower:text
	É | f | É
	SELECT 1
SELECT definition ILIKE '%é%' FROM pg_views WHERE viewname = 'accented'
	?column?:bool
	t
	SELECT 1
SELECT view_definition ILIKE '%é%' FROM information_schema.views WHERE table_name = 'accented'
	?column?:bool
	f
	SELECT 1
