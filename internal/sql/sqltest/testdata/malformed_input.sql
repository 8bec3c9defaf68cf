# Input that PostgreSQL refuses is not read as something near it.
SET TimeZone = 'UTC'
	SET
SELECT 'T2020-01-03'::date
	ERROR 22007
SELECT '2020-01-03T'::timestamp
	ERROR 22007
SELECT '2020-01-03 T T 04:05'::timestamp
	ERROR 22007
SELECT '3 jan 040506'::timestamp
	ERROR 22007
SELECT 'jan 040506-08'::date
	ERROR 22008
SELECT 'fri fri 20200103'::date
	ERROR 22007
SELECT 'America/New_York 2020-01-03'::timestamptz
	ERROR 22007
SELECT 'jan 2020'::time
	ERROR 22007
SELECT '1/2/2020 2020'::time
	ERROR 22007
SELECT '04:05 America/New_York'::time
	ERROR 22007
SELECT '2020-01-03T04:05'::timestamp, 'T0405'::time, '040506-08'::time, '04:05 Etc/UTC'::time, '2020-01-03 04:05 America/New_York'::time
	timestamp:timestamp | time:time | time:time | time:time | time:time
	2020-01-03 04:05:00 | 04:05:00 | 04:05:06 | 04:05:00 | 04:05:00
	SELECT 1
SELECT '\x4 1'::bytea
	ERROR 22023
SELECT decode('4 1', 'hex')
	ERROR 22023
SELECT '\x 41 42 '::bytea
	bytea:bytea
	\x4142
	SELECT 1
SELECT format('%*s', '', 'a')
	ERROR 22P02
SELECT format('%*s', NULL, 'a')
	format:text
	a
	SELECT 1
