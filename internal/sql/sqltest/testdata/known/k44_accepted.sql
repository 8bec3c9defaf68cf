# K44. Some statements that PostgreSQL 15 refuses are accepted.
SELECT * FROM (SELECT 1)
	ERROR 42601
