# Of a padded string, "char" takes the first byte, even a blank.
SELECT ascii(''::char(4)::"char"::text), 'ab'::char(4)::"char"
	ascii:int4 | char:char
	32 | a
	SELECT 1
# S goes before the number only if a place of its whole part follows.
SELECT to_char(-0.4, 'S.99'), to_char(-12, '9S9'), to_char(-12, 'S99'), to_char(-12, '99S')
	to_char:text | to_char:text | to_char:text | to_char:text
	.##- | -12 | -12 | 12-
	SELECT 1
SELECT to_char(1, 'S9PL')
	ERROR 42601
differs: SELECT to_char(100, '1.2e-5')
	ERROR 0A000
differs: SELECT to_char(-100, '999.S')
	ERROR 0A000
# A padded string is a key of jsonb without its blanks.
SELECT ('{"a": 1}'::jsonb)['a'::char(3)]
	jsonb:jsonb
	1
	SELECT 1
