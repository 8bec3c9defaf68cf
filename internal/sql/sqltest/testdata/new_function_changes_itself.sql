# PG5. A function may drop or comment on itself in the transaction that made it.
BEGIN; CREATE FUNCTION once() RETURNS int LANGUAGE plpgsql AS $$ BEGIN DROP FUNCTION once(); RETURN (SELECT 1); END $$; SELECT once(); COMMIT
	BEGIN
	CREATE FUNCTION
	once:int4
	1
	SELECT 1
	COMMIT
BEGIN; CREATE FUNCTION noted() RETURNS int LANGUAGE plpgsql AS $$ BEGIN COMMENT ON FUNCTION noted() IS 'ran'; RETURN (SELECT 2); END $$; SELECT noted(); COMMIT
	BEGIN
	CREATE FUNCTION
	noted:int4
	2
	SELECT 1
	COMMIT
