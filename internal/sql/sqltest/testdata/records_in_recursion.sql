# The recursive term reads records of which the first rows do not show all the fields.
WITH RECURSIVE r(n, x) AS (SELECT 1, ARRAY[]::record[] UNION ALL SELECT n + 1, x || ROW(n, x) FROM r WHERE n < 4) SELECT x FROM r
	x:_record
	{"(1,{})","(2,\"{\"\"(1,{})\"\"}\")","(3,\"{\"\"(1,{})\"\",\"\"(2,\\\\\"\"{\\\\\"\"\\\\\"\"(1,{})\\\\\"\"\\\\\"\"}\\\\\"\")\"\"}\")"}
	{"(1,{})","(2,\"{\"\"(1,{})\"\"}\")"}
	{"(1,{})"}
	{}
	SELECT 4
WITH RECURSIVE r(n, x) AS (SELECT 1, ARRAY[]::record[] UNION ALL SELECT n + 1, x || ROW(n = 1, date '2020-01-01' + n, x) FROM r WHERE n < 4) SELECT x, to_json(x) FROM r
	x:_record | to_json:json
	{"(t,2020-01-02,{})","(f,2020-01-03,\"{\"\"(t,2020-01-02,{})\"\"}\")","(f,2020-01-04,\"{\"\"(t,2020-01-02,{})\"\",\"\"(f,2020-01-03,\\\\\"\"{\\\\\"\"\\\\\"\"(t,2020-01-02,{})\\\\\"\"\\\\\"\"}\\\\\"\")\"\"}\")"} | [{"f1":true,"f2":"2020-01-02","f3":[]},{"f1":false,"f2":"2020-01-03","f3":[{"f1":true,"f2":"2020-01-02","f3":[]}]},{"f1":false,"f2":"2020-01-04","f3":[{"f1":true,"f2":"2020-01-02","f3":[]},{"f1":false,"f2":"2020-01-03","f3":[{"f1":true,"f2":"2020-01-02","f3":[]}]}]}]
	{"(t,2020-01-02,{})","(f,2020-01-03,\"{\"\"(t,2020-01-02,{})\"\"}\")"} | [{"f1":true,"f2":"2020-01-02","f3":[]},{"f1":false,"f2":"2020-01-03","f3":[{"f1":true,"f2":"2020-01-02","f3":[]}]}]
	{"(t,2020-01-02,{})"} | [{"f1":true,"f2":"2020-01-02","f3":[]}]
	{} | []
	SELECT 4
WITH RECURSIVE r(n, x, seen) AS (SELECT 1, ARRAY[]::record[], '' UNION ALL SELECT n + 1, x || ROW(n = 1, date '2020-01-01' + n), x::text FROM r WHERE n < 4) SELECT seen FROM r
	seen:text
	""
	{"(t,2020-01-02)","(f,2020-01-03)"}
	{"(t,2020-01-02)"}
	{}
	SELECT 4
WITH RECURSIVE r(n, x, seen) AS (SELECT 1, ROW(0, 0), '' UNION ALL SELECT n + 1, ROW(n, n, n = 1), x::text || to_json(x) FROM r WHERE n < 4) SELECT seen FROM r
	seen:text
	""
	(0,0){"f1":0,"f2":0}
	(1,1,t){"f1":1,"f2":1,"f3":true}
	(2,2,f){"f1":2,"f2":2,"f3":false}
	SELECT 4
WITH RECURSIVE r(n, x) AS (SELECT 1, ROW(true) UNION ALL SELECT n + 1, ROW(n = 2, x, ARRAY[n]) FROM r WHERE n < 4) SELECT x FROM r
	x:record
	(f,"(t)",{1})
	(f,"(t,""(f,""""(t)"""",{1})"",{2})",{3})
	(t)
	(t,"(f,""(t)"",{1})",{2})
	SELECT 4
WITH RECURSIVE r(n, x) AS (SELECT 1, ARRAY[ROW(1, true)] UNION ALL SELECT n + 1, x || ROW(n + 1, false) FROM r WHERE n < 3 AND ROW(n + 1, false) <> ALL (x)) SELECT x FROM r
	x:_record
	{"(1,t)","(2,f)","(3,f)"}
	{"(1,t)","(2,f)"}
	{"(1,t)"}
	SELECT 3
