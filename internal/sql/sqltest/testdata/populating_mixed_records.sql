# SL13. A record keeps its number of fields, though it shares a column with a wider one.
SELECT json_populate_record(r, '{"f1": 7, "f3": 9}') FROM (SELECT row(1, 2) AS r UNION ALL SELECT row(1, 2, 3)) x
	json_populate_record:record
	(7,2)
	(7,2,9)
	SELECT 2
SELECT jsonb_populate_recordset(r, '[{"f2": 7}]') FROM (VALUES (1, row(1, 2)), (2, row(1, 2, 3))) x (n, r) WHERE n = 1
	jsonb_populate_recordset:record
	(1,7)
	SELECT 1
