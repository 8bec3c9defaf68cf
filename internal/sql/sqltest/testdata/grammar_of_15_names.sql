# Hiding a later keyword from the grammar changes no other name, and no string.
SET app.json_value = 'x'
	SET
SELECT current_setting('app.json_value')
	current_setting:text
	x
	SELECT 1
SELECT json_value, E'json\x24value' AS a, U&'json\0024value' AS b, "json$value" FROM (SELECT 1 AS json_value, 2 AS "json$value") s
	json_value:int4 | a:text | b:text | json$value:int4
	1 | json$value | json$value | 2
	SELECT 1
wire: Query "SELECT E'a' -- c\n '\\v' AS s"
	s:text
	av
	SELECT 1
	ready I
SELECT to_timestamp('2020 3661 PM', 'YYYY SSSS AM')
	to_timestamp:timestamptz
	2020-01-01 13:01:01+00
	SELECT 1
