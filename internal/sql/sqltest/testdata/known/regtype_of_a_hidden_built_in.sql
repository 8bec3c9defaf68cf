# regtype should find a type that the search path puts before pg_catalog.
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
