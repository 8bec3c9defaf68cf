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
SELECT '3 ago'::interval
	ERROR 22007
SELECT '1 1-2'::interval
	ERROR 22007
SELECT '5.5 seconds 3 milliseconds'::interval
	ERROR 22007
SELECT '3 days ago'::interval, '04:05 ago'::interval, '1-2 3 4:05'::interval, '5.0 seconds 3 ms'::interval
	interval:interval | interval:interval | interval:interval | interval:interval
	-3 days | -04:05:00 | 1 year 2 mons 3 days 04:05:00 | 00:00:05.003
	SELECT 1

# An offset in make_timestamptz is read as one in a timestamp is.
SELECT z, make_timestamptz(2020, 1, 3, 4, 5, 6, z) FROM unnest('{+100,-0530,+2,-5:30:15,UTC+2}'::text[]) z
	z:text | make_timestamptz:timestamptz
	+100 | 2020-01-03 03:05:06+00
	+2 | 2020-01-03 02:05:06+00
	-0530 | 2020-01-03 09:35:06+00
	-5:30:15 | 2020-01-03 09:35:21+00
	UTC+2 | 2020-01-03 06:05:06+00
	SELECT 5
SELECT make_timestamptz(2020, 1, 3, 4, 5, 6, '2')
	ERROR 22023
SELECT make_timestamptz(2020, 1, 3, 4, 5, 6, '+16')
	ERROR 22023
SELECT set_config('TimeZone', '0', true)
	set_config:text
	<+00>-00
	SELECT 1
