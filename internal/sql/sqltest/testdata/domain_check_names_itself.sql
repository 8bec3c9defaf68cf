# In the CHECK of a new domain, its own name still finds the type that it hides.
CREATE DOMAIN amount AS numeric
	CREATE DOMAIN
CREATE SCHEMA app
	CREATE SCHEMA
SET search_path = app, public
	SET
CREATE DOMAIN amount AS amount CHECK (VALUE::amount < 10)
	CREATE DOMAIN
SELECT 5::amount
	amount:numeric
	5
	SELECT 1
SELECT 50::amount
	ERROR 23514 amount_check
