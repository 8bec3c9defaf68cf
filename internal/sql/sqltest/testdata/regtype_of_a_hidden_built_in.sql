# regtype finds a type that the search path puts before pg_catalog.
CREATE SCHEMA app
	CREATE SCHEMA
CREATE DOMAIN app.uuid AS text
	CREATE DOMAIN
SET search_path = app, pg_catalog
	SET
SELECT 'uuid'::regtype = 'app.uuid'::regtype
	?column?:bool
	t
	SELECT 1
CREATE DOMAIN app."numeric" AS text
	CREATE DOMAIN
SELECT 'pg_catalog.uuid'::regtype::oid, 'numeric'::regtype::oid, 'text'::regtype::oid, to_regtype('UUID') = 'app.uuid'::regtype
	oid:oid | oid:oid | oid:oid | ?column?:bool
	2950 | 1700 | 25 | t
	SELECT 1
RESET search_path
	RESET
SELECT 'uuid'::regtype::oid
	oid:oid
	2950
	SELECT 1
