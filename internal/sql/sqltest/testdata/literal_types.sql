# A literal that is compared with several columns takes the type of each in turn, also in a template.
CREATE TABLE offers (id int PRIMARY KEY, first_day date, ends timestamptz, code varchar(3), padded char(3), low real, high float8)
	CREATE TABLE
INSERT INTO offers VALUES (1, '2030-01-01', '2030-01-01 10:00+00', 'a', 'a', 0, 0.1)
	INSERT 0 1
SELECT count(*) FROM offers WHERE '2030-01-01 18:00+00' BETWEEN first_day AND ends
	count:int8
	0
	SELECT 1
SELECT count(*) FROM offers WHERE 'a ' IN (code, padded)
	count:int8
	1
	SELECT 1
SELECT count(*) FROM offers WHERE '0.1' BETWEEN low AND high
	count:int8
	1
	SELECT 1
SELECT count(*) FROM offers WHERE ('a ', 1) IN ((code, id), (padded, id))
	count:int8
	1
	SELECT 1
DELETE FROM offers WHERE '2030-01-01 18:00+00' BETWEEN first_day AND ends
	DELETE 0
