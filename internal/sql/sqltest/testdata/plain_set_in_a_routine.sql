# A plain SET in a routine outlasts the routine's own setting, even if it gives the session the value that it had.
CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql SET app.tenant = 'own' AS $$BEGIN EXECUTE $1; END$$
	CREATE FUNCTION
CREATE FUNCTION around(text) RETURNS text LANGUAGE plpgsql SET app.tenant = 'outer' AS $$BEGIN PERFORM run($1); RETURN current_setting('app.tenant'); END$$
	CREATE FUNCTION
SET app.tenant = 'session'
	SET
BEGIN; SET LOCAL app.tenant = 'local'; SELECT run('SET app.tenant = session'); SHOW app.tenant; ROLLBACK
	BEGIN
	SET
	run:2278
	""
	SELECT 1
	app.tenant:text
	session
	SHOW
	ROLLBACK
BEGIN; SET LOCAL app.tenant = 'local'; SELECT run('SET LOCAL app.tenant = other'); SHOW app.tenant; ROLLBACK
	BEGIN
	SET
	run:2278
	""
	SELECT 1
	app.tenant:text
	local
	SHOW
	ROLLBACK
BEGIN; SELECT run('SET app.tenant = x; SET LOCAL app.tenant = y'); SHOW app.tenant; COMMIT; SHOW app.tenant
	BEGIN
	run:2278
	""
	SELECT 1
	app.tenant:text
	y
	SHOW
	COMMIT
	app.tenant:text
	x
	SHOW
SELECT around('SET app.tenant = x'), current_setting('app.tenant')
	around:text | current_setting:text
	x | x
	SELECT 1
SELECT around('SET LOCAL app.tenant = z'), current_setting('app.tenant')
	around:text | current_setting:text
	outer | x
	SELECT 1
SELECT around('DO $do$BEGIN SET app.tenant = z; RAISE $q$no$q$; EXCEPTION WHEN OTHERS THEN END$do$'), current_setting('app.tenant')
	around:text | current_setting:text
	outer | x
	SELECT 1
RESET app.tenant
	RESET
BEGIN; SET LOCAL app.tenant = 'local'; SELECT run('RESET app.tenant'); SHOW app.tenant; ROLLBACK
	BEGIN
	SET
	run:2278
	""
	SELECT 1
	app.tenant:text
	""
	SHOW
	ROLLBACK
BEGIN; SET LOCAL app.tenant = 'local'; SELECT run('RESET ALL'); SHOW app.tenant; ROLLBACK
	BEGIN
	SET
	run:2278
	""
	SELECT 1
	app.tenant:text
	""
	SHOW
	ROLLBACK
