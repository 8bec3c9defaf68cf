# A whole row in a view has its table's present columns, also when the view is written.
CREATE TABLE u (a int, b int); INSERT INTO u VALUES (1,2),(3,4),(5,6)
	CREATE TABLE
	INSERT 0 3
CREATE VIEW whole AS SELECT b, row_to_json(u)::text AS t, u::text AS s FROM u
	CREATE VIEW
ALTER TABLE u DROP a
	ALTER TABLE
TABLE whole
	b:int4 | t:text | s:text
	2 | {"b":2} | (2)
	4 | {"b":4} | (4)
	6 | {"b":6} | (6)
	SELECT 3
UPDATE whole SET b = b RETURNING *
	b:int4 | t:text | s:text
	2 | {"b":2} | (2)
	4 | {"b":4} | (4)
	6 | {"b":6} | (6)
	UPDATE 3
ALTER TABLE u ADD c int DEFAULT 7
	ALTER TABLE
TABLE whole
	b:int4 | t:text | s:text
	2 | {"b":2,"c":7} | (2,7)
	4 | {"b":4,"c":7} | (4,7)
	6 | {"b":6,"c":7} | (6,7)
	SELECT 3
UPDATE whole SET b = b RETURNING *
	b:int4 | t:text | s:text
	2 | {"b":2,"c":7} | (2,7)
	4 | {"b":4,"c":7} | (4,7)
	6 | {"b":6,"c":7} | (6,7)
	UPDATE 3
ALTER TABLE u RENAME b TO z
	ALTER TABLE
TABLE whole
	b:int4 | t:text | s:text
	2 | {"z":2,"c":7} | (2,7)
	4 | {"z":4,"c":7} | (4,7)
	6 | {"z":6,"c":7} | (6,7)
	SELECT 3
UPDATE whole SET b = b RETURNING *
	b:int4 | t:text | s:text
	2 | {"z":2,"c":7} | (2,7)
	4 | {"z":4,"c":7} | (4,7)
	6 | {"z":6,"c":7} | (6,7)
	UPDATE 3
INSERT INTO whole (b) VALUES (9) RETURNING *
	b:int4 | t:text | s:text
	9 | {"z":9,"c":7} | (9,7)
	INSERT 0 1
DELETE FROM whole WHERE s = '(2,7)' RETURNING *
	b:int4 | t:text | s:text
	2 | {"z":2,"c":7} | (2,7)
	DELETE 1
CREATE VIEW above AS SELECT w.b, row_to_json(w)::text AS j FROM whole w (b, x)
	CREATE VIEW
CREATE OR REPLACE VIEW whole AS SELECT z AS b, row_to_json(u)::text AS t, u::text AS s, c FROM u
	CREATE VIEW
ALTER VIEW whole RENAME t TO text
	ALTER VIEW
UPDATE above SET b = b + 1 RETURNING *
	b:int4 | j:text
	10 | {"b":10,"text":"{\"z\":10,\"c\":7}","s":"(10,7)","c":7}
	5 | {"b":5,"text":"{\"z\":5,\"c\":7}","s":"(5,7)","c":7}
	7 | {"b":7,"text":"{\"z\":7,\"c\":7}","s":"(7,7)","c":7}
	UPDATE 3
