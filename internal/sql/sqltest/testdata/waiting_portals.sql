# An error in a row that nobody has fetched yet does not fail the write that makes us read that row.
CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0)
	CREATE TABLE
	INSERT 0 3
BEGIN
	BEGIN
wire: Parse "" "SELECT 6 / (3 - id) FROM jobs" | Bind "late" "" | Parse "" "SELECT 1 / (id - 1) FROM jobs" | Bind "never" "" | Sync
	ParseComplete
	BindComplete
	ParseComplete
	BindComplete
	ready T
DECLARE k CURSOR FOR SELECT 6 / (3 - id) FROM jobs
	DECLARE CURSOR
UPDATE jobs SET n = 1
	UPDATE 3
FETCH 2 k
	?column?:int4
	3
	6
	FETCH 2
wire: Execute "late" 2 | Sync
	3
	6
	PortalSuspended
	ready T
FETCH k
	ERROR 22012
ROLLBACK
	ROLLBACK

# A bound query has the settings of its Execute, but the names of its Bind.
CREATE SCHEMA other; CREATE TABLE other.jobs (id int)
	CREATE SCHEMA
	CREATE TABLE
BEGIN
	BEGIN
wire: Parse "" "SELECT current_setting('app.x', true), current_setting('app.y', true) FROM jobs WHERE id = 1" | Bind "p" "" | Sync
	ParseComplete
	BindComplete
	ready T
SET LOCAL app.x = 'new'
	SET
SELECT set_config('app.y', 'too', true)
	set_config:text
	too
	SELECT 1
wire: Execute "p" 0 | Sync
	new | too
	SELECT 1
	ready T
wire: Parse "" "SELECT count(*) FROM jobs" | Bind "q" "" | Sync
	ParseComplete
	BindComplete
	ready T
SET LOCAL search_path = other
	SET
wire: Execute "q" 0 | Sync
	3
	SELECT 1
	ready T
ROLLBACK
	ROLLBACK
