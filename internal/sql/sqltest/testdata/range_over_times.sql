# A frame over times of day counts only the hours, minutes and seconds of its offset.
CREATE TABLE cutoffs (at time PRIMARY KEY)
	CREATE TABLE
INSERT INTO cutoffs VALUES ('00:30'), ('01:00'), ('12:00'), ('23:45')
	INSERT 0 4
SELECT count(*) OVER (ORDER BY at RANGE '1 day' PRECEDING) FROM cutoffs ORDER BY at
	count:int8
	1
	1
	1
	1
	SELECT 4
SELECT count(*) OVER (ORDER BY at RANGE '24 hours' PRECEDING) FROM cutoffs ORDER BY at
	count:int8
	1
	2
	3
	4
	SELECT 4
SELECT count(*) OVER (ORDER BY at DESC RANGE BETWEEN CURRENT ROW AND '1 month 1 hour' FOLLOWING) FROM cutoffs ORDER BY at
	count:int8
	1
	2
	1
	1
	SELECT 4
SELECT count(*) OVER (ORDER BY at RANGE '-1 day 1 hour' PRECEDING) FROM cutoffs ORDER BY at
	count:int8
	1
	2
	1
	1
	SELECT 4
SELECT count(*) OVER (ORDER BY at RANGE '1 day -1 hour' PRECEDING) FROM cutoffs ORDER BY at
	ERROR 22013
SELECT count(*) OVER (ORDER BY at RANGE NULL PRECEDING) FROM cutoffs ORDER BY at
	ERROR 22004
