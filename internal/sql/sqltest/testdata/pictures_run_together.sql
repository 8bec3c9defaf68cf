# Before another number, SSSS takes four digits, and SSSSS five.
SELECT to_timestamp('36002020', 'SSSSYYYY') AS four, to_timestamp('360002020', 'SSSSSYYYY') AS five
	four:timestamptz | five:timestamptz
	2020-01-01 01:00:00+00 | 2020-01-01 10:00:00+00
	SELECT 1
SELECT to_timestamp('360002020', 'SSSSYYYY') AS four, to_timestamp('2459000 36000', 'J SSSS') AS apart
	four:timestamptz | apart:timestamptz
	2020-01-01 01:00:00+00 | 2020-05-30 10:00:00+00
	SELECT 1
# A Julian day gives the year, and what else is missing.
SELECT to_date('2459000 02', 'J DD') AS day, to_date('2459000 07', 'J MM') AS month, to_date('2459000 2020-05-30', 'J YYYY-MM-DD') AS all
	day:date | month:date | all:date
	2020-05-02 | 2020-07-30 | 2020-05-30
	SELECT 1
# Milliseconds and microseconds add up.
SELECT to_timestamp('15:12:02.020.001230', 'HH24:MI:SS.MS.US')::time AS both, to_timestamp('1 1', 'MS US')::time AS equal
	both:time | equal:time
	15:12:02.02123 | 00:00:00.2
	SELECT 1
SELECT to_date('2020 10 9', 'IYYY IW ID') AS sunday
	sunday:date
	2020-03-08
	SELECT 1
SELECT to_char(interval '-12 hours', 'HH12') AS twelve, to_char(interval '-12 hours', 'FMHH') AS compact, to_char(interval '-5 minutes', 'HH') AS none
	twelve:text | compact:text | none:text
	012 | 12 | 12
	SELECT 1
SELECT to_char(3, '9THTH')
	to_char:text
	" 3RDRD"
	SELECT 1
differs: SELECT to_timestamp('245900012', 'JHH24')
	ERROR 0A000
