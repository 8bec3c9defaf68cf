# What is derived from a setting ends with it, also in the middle of a statement.
CREATE TABLE t (at timestamptz, day text, a date, b date); INSERT INTO t VALUES ('2020-01-01 20:00+00', '01/02/2020')
	CREATE TABLE
	INSERT 0 1
CREATE FUNCTION shown() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT concat(at::date - date '2020-01-01', ' ', extract(month FROM day::date), ' ', interval '1 day') FROM t); END$$
	CREATE FUNCTION
SET timezone = 'Asia/Tokyo'
	SET
	TimeZone = Asia/Tokyo
DO $$BEGIN RESET ALL; UPDATE t SET a = at::date, b = day::date; END$$
	DO
	TimeZone = UTC
SELECT a, b FROM t
	a:date | b:date
	2020-01-01 | 2020-01-02
	SELECT 1
SET datestyle = 'ISO, DMY'
	SET
	DateStyle = ISO, DMY
DO $$BEGIN RESET ALL; UPDATE t SET a = at::date, b = day::date; END$$
	DO
	DateStyle = ISO, MDY
SELECT a, b FROM t
	a:date | b:date
	2020-01-01 | 2020-01-02
	SELECT 1
CREATE FUNCTION in_tokyo(fail bool) RETURNS text LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' SET datestyle = 'ISO, DMY' AS $$BEGIN IF fail THEN RAISE 'no'; END IF; RETURN shown(); END$$
	CREATE FUNCTION
CREATE FUNCTION caught() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN in_tokyo(true); EXCEPTION WHEN OTHERS THEN RETURN shown(); END$$
	CREATE FUNCTION
SELECT shown(), in_tokyo(false), shown(), caught(), shown()
	shown:text | in_tokyo:text | shown:text | caught:text | shown:text
	0 1 1 day | 1 2 1 day | 0 1 1 day | 0 1 1 day | 0 1 1 day
	SELECT 1
CREATE PROCEDURE commits(INOUT before text, INOUT after text) LANGUAGE plpgsql AS $$BEGIN SET LOCAL timezone = 'Asia/Tokyo'; before = shown(); COMMIT; after = shown(); END$$
	CREATE PROCEDURE
CALL commits(NULL, NULL)
	before:text | after:text
	1 1 1 day | 0 1 1 day
	CALL
