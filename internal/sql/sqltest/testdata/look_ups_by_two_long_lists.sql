# E3. The keys have over 2^20 combinations, so they are found by a read, which a sweep's worker cannot make.
CREATE TABLE sale (id int PRIMARY KEY, till int, mark int); INSERT INTO sale SELECT i, i, i FROM generate_series(1, 3000) i
	CREATE TABLE
	INSERT 0 3000
CREATE TABLE price (till int, item int, week int, PRIMARY KEY (till, item, week)); INSERT INTO price SELECT i, 2, 3 FROM generate_series(1, 2000) i
	CREATE TABLE
	INSERT 0 2000
ANALYZE
	ANALYZE
CREATE FUNCTION many() RETURNS int[] IMMUTABLE RETURN ARRAY(SELECT generate_series(1, 1030))
	CREATE FUNCTION
PREPARE priced(int[]) AS SELECT count(p.till) FROM sale s LEFT JOIN price p ON p.till = s.till AND p.item = ANY ($1) AND p.week = ANY ($1) WHERE s.mark = 5
	PREPARE
EXECUTE priced(many())
	count:int8
	1
	SELECT 1
