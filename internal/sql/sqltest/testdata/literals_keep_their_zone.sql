# SL10. A literal date or time is read by the settings under which its statement was prepared, or began.
SET timezone = 'UTC'
	SET
SET datestyle = 'ISO, MDY'
	SET
CREATE TABLE due (at timestamptz, day date); CREATE SEQUENCE s
	CREATE TABLE
	CREATE SEQUENCE
PREPARE shown AS SELECT '2024-01-02 00:00'::timestamptz, '01/02/2024'::date, '{01/02/2024}'::date[], '01/02/2024'::text::date, $1::date
	PREPARE
PREPARE stored AS INSERT INTO due VALUES ('2024-01-02 00:00', '01/02/2024') RETURNING at, day
	PREPARE
CREATE FUNCTION midnight() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN '2024-01-02 00:00'::timestamptz; END $$
	CREATE FUNCTION
PREPARE called AS SELECT midnight(), (SELECT '2024-01-02 00:00'::timestamptz)
	PREPARE
SET timezone = 'Asia/Tokyo'
	SET
	TimeZone = Asia/Tokyo
SET datestyle = 'ISO, DMY'
	SET
	DateStyle = ISO, DMY
EXECUTE shown('01/02/2024')
	timestamptz:timestamptz | date:date | date:_date | date:date | date:date
	2024-01-02 09:00:00+09 | 2024-01-02 | {2024-01-02} | 2024-02-01 | 2024-02-01
	SELECT 1
EXECUTE stored
	at:timestamptz | day:date
	2024-01-02 09:00:00+09 | 2024-01-02
	INSERT 0 1
EXECUTE called
	midnight:timestamptz | timestamptz:timestamptz
	2024-01-02 00:00:00+09 | 2024-01-02 09:00:00+09
	SELECT 1
CREATE TABLE unrelated ()
	CREATE TABLE
EXECUTE stored
	at:timestamptz | day:date
	2024-01-02 09:00:00+09 | 2024-01-02
	INSERT 0 1
# A change of its table has it prepared anew.
ALTER TABLE due ADD note text
	ALTER TABLE
EXECUTE stored
	at:timestamptz | day:date
	2024-01-02 00:00:00+09 | 2024-02-01
	INSERT 0 1
SET timezone = 'UTC'
	SET
	TimeZone = UTC
EXECUTE stored
	at:timestamptz | day:date
	2024-01-01 15:00:00+00 | 2024-02-01
	INSERT 0 1
SELECT set_config('timezone', 'Asia/Tokyo', false), extract(epoch FROM '2024-01-02 00:00'::timestamptz)
	set_config:text | extract:numeric
	Asia/Tokyo | 1704153600.000000
	SELECT 1
	TimeZone = Asia/Tokyo
# A cursor may come to a literal only at a later row.
BEGIN
	BEGIN
DECLARE lazy CURSOR FOR SELECT CASE WHEN g > 1 THEN '2024-01-02 00:00'::timestamptz END FROM generate_series(1, 2) g
	DECLARE CURSOR
DECLARE staged CURSOR FOR SELECT CASE WHEN nextval('s') > 1 THEN '2024-01-02 00:00'::timestamptz END FROM generate_series(1, 2) g
	DECLARE CURSOR
SET timezone = 'UTC'
	SET
	TimeZone = UTC
FETCH ALL lazy
	case:timestamptz
	NULL
	2024-01-01 15:00:00+00
	FETCH 2
FETCH ALL staged
	case:timestamptz
	NULL
	2024-01-01 15:00:00+00
	FETCH 2
COMMIT
	COMMIT
