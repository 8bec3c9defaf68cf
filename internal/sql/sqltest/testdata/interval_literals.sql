# A bare number that is assigned to an interval column counts in that column's unit.
CREATE DOMAIN days AS interval day
	CREATE DOMAIN
CREATE TABLE terms (id int PRIMARY KEY, grace interval day, term interval year, cutoff interval minute to second, d days)
	CREATE TABLE
INSERT INTO terms VALUES (1, '30', '5', '1:30', '7')
	INSERT 0 1
INSERT INTO terms VALUES (2, '31', '6', '1:31', '8'), (3, '32', '7', '1:32', '9')
	INSERT 0 2
UPDATE terms SET grace = '60', d = '2' WHERE id = 1 RETURNING grace, d
	grace:interval(589823) | d:interval(589823)
	60 days | 2 days
	UPDATE 1
INSERT INTO terms (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET grace = '61'
	INSERT 0 1
SELECT * FROM terms
	id:int4 | grace:interval(589823) | term:interval(327679) | cutoff:interval(402718719) | d:interval(589823)
	1 | 60 days | 5 years | 00:01:30 | 2 days
	2 | 61 days | 6 years | 00:01:31 | 8 days
	3 | 32 days | 7 years | 00:01:32 | 9 days
	SELECT 3
INSERT INTO terms (id, grace, cutoff, d) SELECT 4, '30', '1:30', '7' RETURNING grace, cutoff, d
	grace:interval(589823) | cutoff:interval(402718719) | d:interval(589823)
	30 days | 00:01:30 | 7 days
	INSERT 0 1
