# json keeps \u0000 and half of a surrogate pair, but text cannot hold them. Nothing may be put in their place.
CREATE TABLE events (id int PRIMARY KEY, body json)
	CREATE TABLE
INSERT INTO events VALUES (1, '{"ref": "a\u0000"}'), (2, '{"ref": "a\ud800"}'), (3, '{"ref": "\\u0000\ud83d\ude00\ufffd"}')
	INSERT 0 3
SELECT body FROM events ORDER BY id
	body:json
	{"ref": "a\u0000"}
	{"ref": "a\ud800"}
	{"ref": "\\u0000\ud83d\ude00\ufffd"}
	SELECT 3
SELECT body ->> 'ref' FROM events WHERE id = 1
	ERROR 22P05
SELECT body ->> 'ref' FROM events WHERE id = 2
	ERROR 22P02
SELECT body ->> 'ref' FROM events WHERE id = 3
	?column?:text
	"\\u0000😀�"
	SELECT 1
SELECT body::jsonb ->> 'ref' FROM events WHERE id = 3
	?column?:text
	"\\u0000😀�"
	SELECT 1
SELECT body #>> '{ref}' FROM events WHERE id = 1
	ERROR 22P05
SELECT json_extract_path_text(body, 'ref') FROM events WHERE id = 2
	ERROR 22P02
SELECT json_each_text(body) FROM events WHERE id = 1
	ERROR 22P05
SELECT json_strip_nulls(body) FROM events WHERE id = 2
	ERROR 22P02
SELECT ref FROM events, json_to_record(body) AS x (ref text) WHERE id = 1
	ERROR 22P05
SELECT json_array_elements_text('["a", "\udc00"]')
	ERROR 22P02
SELECT json_array_elements('["a", "\u0000"]')
	json_array_elements:json
	"\u0000"
	"a"
	SELECT 2

# The same holds for keys, and for the strings of a path.
SELECT json_object_keys('{"\u0000": 1}')
	ERROR 22P05
SELECT json_each('{"\ud800": 1}')
	ERROR 22P02
SELECT '$."\u0000"'::jsonpath
	ERROR 22P05
SELECT '$ ? (@ == "\ud800")'::jsonpath
	ERROR 22P02

# PostgreSQL refuses to take any part of such a value. We give those that text can hold.
differs: SELECT '{"ref": "a\u0000", "id": "7"}'::json ->> 'id'
	?column?:text
	7
	SELECT 1
differs: SELECT '{"\u0000": 1, "\ud800": 2}'::json ->> U&'\FFFD' AS other, '{"\ufffd": 1, "\ud800": 2}'::json ->> U&'\FFFD' AS same
	other:text | same:text
	NULL | 1
	SELECT 1

# A string that becomes a field of type json is spelled anew.
SELECT * FROM json_to_record('{"a": "\u0041\/\n", "b": ["\u0041"], "c": ["\u0041"]}') AS x (a json, b json, c json[])
	a:json | b:json | c:_json
	"A/\n" | ["\u0041"] | {"\"A\""}
	SELECT 1
SELECT * FROM json_to_record('{"a": "\u0000"}') AS x (a json)
	ERROR 22P05
