# A comment may stand between any two tokens.
SELECT 1 WHERE 1 NOT /* c */ IN (2) AND 'a' NOT /* é */ LIKE 'b' ORDER BY 1 NULLS /* c */ FIRST
	?column?:int4
	1
	SELECT 1
SELECT '2020-01-01'::timestamp WITH /* c */ TIME ZONE, * FROM unnest(ARRAY[1]) WITH /* c */ ORDINALITY
	timestamptz:timestamptz | unnest:int4 | ordinality:int8
	2020-01-01 00:00:00+00 | 1 | 1
	SELECT 1
wire: Query "SELECT 'a' -- c\n'b', 1 NOT -- c\n BETWEEN 2 AND 3"
	?column?:text | ?column?:bool
	ab | t
	SELECT 1
	ready I
SELECT U&'d!0061t' /* c */ UESCAPE /* d */ '!'
	?column?:text
	dat
	SELECT 1
SELECT 1 /* é */ NOT /* c */ FROM
	ERROR 42601

# Words that became keywords after PostgreSQL 15 are names.
CREATE TABLE json_table (id int PRIMARY KEY, System_User text DEFAULT 'system_user' CHECK (system_user <> ''), merge_action int)
	CREATE TABLE
INSERT INTO json_table (id) VALUES (1) RETURNING system_user, merge_action
	system_user:text | merge_action:int4
	system_user | NULL
	INSERT 0 1
CREATE FUNCTION json_value(doc jsonb, system_user text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN doc ->> system_user; END $$
	CREATE FUNCTION
CREATE VIEW v AS SELECT json_value('{"system_user": 7}', system_user) FROM json_table WHERE system_user <> 'x'
	CREATE VIEW
CREATE INDEX ON json_table (lower(system_user))
	CREATE INDEX
ALTER TABLE json_table RENAME merge_action TO json_query
	ALTER TABLE
SELECT * FROM v, json_table
	json_value:text | id:int4 | system_user:text | json_query:int4
	7 | 1 | system_user | NULL
	SELECT 1
SELECT json_array(1)
	ERROR 42883

# Nor was \v an escape.
SELECT E'a\vb\\v\n''\v' = E'avb\\v\n''v' AS same, 'a\vb' AS plain, E'\v' AS alone
	same:bool | plain:text | alone:text
	t | a\vb | v
	SELECT 1
