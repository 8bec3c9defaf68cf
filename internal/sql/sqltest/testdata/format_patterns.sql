# Rare patterns of to_char and its inverses.
SELECT to_char(12.5, 'B990.00'), to_char(-12.5, 'C990.00'), to_number('-014', 'FMB090'), to_number('312.0', 'FMC999,990D0')
	to_char:text | to_char:text | to_number:numeric | to_number:numeric
	"  12.50" | " -12.50" | -14 | 312.0
	SELECT 1
SELECT to_char(interval '5 days', 'Q'), to_char(interval '-35 ms', 'MS US FF2'), to_char(date '2024-07-01', 'TMRM|')
	to_char:text | to_char:text | to_char:text
	"" | -35 -35000 -3 | VII |
	SELECT 1
SET timezone = 'Asia/Kolkata'
	SET
	TimeZone = Asia/Kolkata
SELECT to_char(timestamptz '2024-01-01', 'FMOF OF')
	to_char:text
	+5:30 +05:30
	SELECT 1
SET timezone = 'America/New_York'
	SET
	TimeZone = America/New_York
SELECT to_char(timestamptz '2024-01-01', 'FMOF OF')
	to_char:text
	-5 -05
	SELECT 1
SELECT to_timestamp('2024-01-02 46645 25', 'YYYY-MM-DD SSSS SS'), to_timestamp('2024-01-02 46645 12:57', 'YYYY-MM-DD SSSS HH24:MI')
	to_timestamp:timestamptz | to_timestamp:timestamptz
	2024-01-02 12:57:25-05 | 2024-01-02 12:57:25-05
	SELECT 1

# Text that is not a literal is read as a plain interval, and then cut to the fields.
SELECT '2'::text::interval minute AS a, '2'::interval minute AS b, '1:30'::text::interval minute to second AS c
	a:interval(134283263) | b:interval(134283263) | c:interval(402718719)
	00:00:00 | 00:02:00 | 01:30:00
	SELECT 1

# A pattern that we cannot read is refused even if the one before it has taken all the digits.
differs: SELECT to_date('202405', 'YYYYWW')
	ERROR 0A000
