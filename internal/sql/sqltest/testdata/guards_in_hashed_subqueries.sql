# E1. A condition on the outer row guards the later ones, also if the subquery's table is read only once.
CREATE TABLE term (id int PRIMARY KEY, name text, value text, days int); INSERT INTO term VALUES (1, 'payee', 'Bo', 0), (2, 'cap', '40', 2), (3, 'cap', '4', 5)
	CREATE TABLE
	INSERT 0 3
CREATE TABLE asked (id int PRIMARY KEY, name text); INSERT INTO asked VALUES (1, 'cap'), (2, 'cap'), (3, 'none')
	CREATE TABLE
	INSERT 0 3
SELECT id, (SELECT count(*) FROM term t WHERE t.name = a.name AND t.value::int > 10) FROM asked a
	id:int4 | count:int8
	1 | 1
	2 | 1
	3 | 0
	SELECT 3
SELECT id, ARRAY(SELECT t.id FROM term t WHERE t.id > 0 AND t.name = a.name AND 10 / t.days > 3) FROM asked a
	id:int4 | array:_int4
	1 | {2}
	2 | {2}
	3 | {}
	SELECT 3
SELECT id, (SELECT count(*) FROM term t WHERE t.name <> a.name AND t.value::int > 10) FROM asked a
	ERROR 22P02
