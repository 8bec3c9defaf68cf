# txid_current is one number for a whole transaction, and a greater one for the next.
CREATE TABLE entries (batch int, txid bigint DEFAULT txid_current())
	CREATE TABLE
BEGIN
	BEGIN
SAVEPOINT s
	SAVEPOINT
SELECT set_config('app.first', txid_current()::text, false) IS NULL
	?column?:bool
	f
	SELECT 1
SELECT pg_sleep(0.002)
	pg_sleep:2278
	""
	SELECT 1
INSERT INTO entries (batch) VALUES (1), (1)
	INSERT 0 2
SELECT count(*) FROM entries WHERE txid = current_setting('app.first')::bigint
	count:int8
	2
	SELECT 1
RELEASE s
	RELEASE
INSERT INTO entries (batch) VALUES (1)
	INSERT 0 1
COMMIT
	COMMIT
INSERT INTO entries (batch) VALUES (2); SELECT pg_sleep(0.002); INSERT INTO entries (batch) VALUES (2)
	INSERT 0 1
	pg_sleep:2278
	""
	SELECT 1
	INSERT 0 1
DO $$BEGIN INSERT INTO entries (batch) VALUES (3); COMMIT; INSERT INTO entries (batch) VALUES (4); END$$
	DO
SELECT min(batch), max(batch), count(*) FROM entries GROUP BY txid ORDER BY txid
	min:int4 | max:int4 | count:int8
	1 | 1 | 3
	2 | 2 | 2
	3 | 3 | 1
	4 | 4 | 1
	SELECT 4
