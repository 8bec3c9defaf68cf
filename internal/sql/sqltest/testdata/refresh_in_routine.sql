# A routine can fill a materialized view that has more rows than are written at a time.
CREATE TABLE numbers AS SELECT generate_series(1, 1000) n
	SELECT 1000
DO $$BEGIN CREATE MATERIALIZED VIEW copied AS TABLE numbers; REFRESH MATERIALIZED VIEW copied; END$$
	DO
SELECT count(*), sum(n) FROM copied
	count:int8 | sum:int8
	1000 | 500500
	SELECT 1
