# A volatile call that is written as a sort key is gets that key's value.
CREATE SEQUENCE s
	CREATE SEQUENCE
SELECT nextval('s') AS a, nextval('s') AS b ORDER BY 1
	a:int8 | b:int8
	1 | 1
	SELECT 1
