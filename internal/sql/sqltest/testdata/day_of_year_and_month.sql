SELECT to_date('2011-12-18', 'YYYY-MM-DDD'), to_date('2011-01-045', 'YYYY-MM-DDD'), to_date('2011 20 045', 'YYYY DD DDD')
	to_date:date | to_date:date | to_date:date
	2011-12-18 | 2011-02-14 | 2011-02-20
	SELECT 1
SELECT to_date('2011-03-05 300', 'YYYY-MM-DD DDD'), to_date('2011 300', 'YYYY DDD')
	to_date:date | to_date:date
	2011-03-05 | 2011-10-27
	SELECT 1
SELECT to_date('2011-02-031', 'YYYY-MM-DDD')
	ERROR 22008
SELECT to_date('2011 366', 'YYYY DDD')
	ERROR 22008
