# A polymorphic parameter has the base type of a domain.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
	CREATE DOMAIN
CREATE FUNCTION type_of(anyelement) RETURNS text LANGUAGE sql AS 'SELECT pg_typeof($1)::text'
	CREATE FUNCTION
SELECT type_of(1::positive)
	type_of:text
	positive
	SELECT 1
