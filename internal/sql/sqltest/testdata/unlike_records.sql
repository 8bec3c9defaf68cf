# Records of unlike fields meet in one column.

select array[row(true,'2020-01-01'::date)]::record[];
	array:_record
	{"(t,2020-01-01)"}
	SELECT 1

select array[row(true,'2020-01-01'::date,1)] || array[row(false,null,2.5)];
	?column?:_record
	{"(t,2020-01-01,1)","(f,,2.5)"}
	SELECT 1

select array_append(array[row(1,null)], row(2,'2020-01-01'::date));
	array_append:_record
	{"(1,)","(2,2020-01-01)"}
	SELECT 1

select lag(r,1,row(1,'2020-01-01'::date)) over () from (values (row(1,null)),(row(3,null))) v(r);
	lag:record
	(1,)
	(1,2020-01-01)
	SELECT 2

values (row(true,null)),(row(true,'2020-01-01'::date));
	column1:record
	(t,)
	(t,2020-01-01)
	SELECT 2

values (row(1,null)),(row(2,'00000000-0000-0000-0000-000000000001'::uuid));
	column1:record
	(1,)
	(2,00000000-0000-0000-0000-000000000001)
	SELECT 2

select to_json(array[row(1,null),row(2,true)]);
	to_json:json
	[{"f1":1,"f2":null},{"f1":2,"f2":true}]
	SELECT 1

values (row('2020-01-01'::date,1)),(row('2020-01-01'::date,1.5));
	column1:record
	(2020-01-01,1)
	(2020-01-01,1.5)
	SELECT 2

values (null::record),(row('2020-01-01'::date,1));
	column1:record
	(2020-01-01,1)
	NULL
	SELECT 2

values (row(1)),(row(5000000000,true));
	column1:record
	(1)
	(5000000000,t)
	SELECT 2

select row(1,null) union all select row(2,'2020-01-01'::date);
	row:record
	(1,)
	(2,2020-01-01)
	SELECT 2

with recursive r(n,x) as (select 1,array[]::record[] union all select n+1,x||row(true,'2020-01-01'::date) from r where n<3) select * from r;
	n:int4 | x:_record
	1 | {}
	2 | {"(t,2020-01-01)"}
	3 | {"(t,2020-01-01)","(t,2020-01-01)"}
	SELECT 3

select coalesce(null::record,row(true,'2020-01-01'::date));
	coalesce:record
	(t,2020-01-01)
	SELECT 1

select row(1,row(null,1)) union all select row(1,row('2020-01-01'::date,1));
	row:record
	(1,"(,1)")
	(1,"(2020-01-01,1)")
	SELECT 2

select case when x then row(1,'a') else row(2,x) end from (values (true),(false)) v(x);
	row:record
	(1,a)
	(2,f)
	SELECT 2

select (1,'2020-01-01'::date) in ((1,'2020-01-01'),(2,now()));
	?column?:bool
	t
	SELECT 1

create table t (a int, b date);
	CREATE TABLE

insert into t values (1, '2020-01-01');
	INSERT 0 1

prepare p (t) as select to_json($1), ($1).b + 1
	PREPARE
execute p (row(1, '2020-01-01'))
	to_json:json | ?column?:date
	{"a":1,"b":"2020-01-01"} | 2020-01-02
	SELECT 1
create function f(r t) returns text language sql as 'select to_json(r)::text'
	CREATE FUNCTION
select f(row(1, '2020-01-01')), f((1, null)), f(t) from t
	f:text | f:text | f:text
	{"a":1,"b":"2020-01-01"} | {"a":1,"b":null} | {"a":1,"b":"2020-01-01"}
	SELECT 1
select f(s) from (select 1 x, date '2020-01-02' y) s
	f:text
	{"a":1,"b":"2020-01-02"}
	SELECT 1
select t = row(1, '2020-01-01'::date), t in (row(1, '2020-01-01'::date)), t is distinct from null from t
	?column?:bool | ?column?:bool | ?column?:bool
	t | t | t
	SELECT 1

# PostgreSQL's records each know their fields. Here one type would have to show both.
differs: select row(1,'2020-01-01'::date) union all select row(1,'2020-01-01 10:00'::timestamp);
	ERROR 0A000
differs: values (row(1,2)),(row(true,2));
	ERROR 0A000
differs: values (array[row(1,2)]),(array[row(true,2)]);
	ERROR 0A000
differs: select array[row(1,2)] || row(true,2);
	ERROR 0A000
differs: select to_json(r) from (select a r from (select 1 x) a union all select b from (select 2 y) b) s;
	ERROR 0A000
# Only JSON shows the names of the fields.
select a from (select 1 x, date '2020-01-01' d) a union all select b from (select 2 y, date '2020-01-02' e) b;
	a:record
	(1,2020-01-01)
	(2,2020-01-02)
	SELECT 2
select count(*) from (select a from (select 1 x) a except select b from (select 1 y) b) s;
	count:int8
	0
	SELECT 1
create function pair(out n int, out d date) language sql as $$select 1, date '2020-01-01'$$;
	CREATE FUNCTION
select coalesce(pair(), row(0, null)), case when false then pair() else (2, date '2020-01-02') end, array[pair()] || row(3, null::date);
	coalesce:record | row:record | ?column?:_record
	(1,2020-01-01) | (2,2020-01-02) | {"(1,2020-01-01)","(3,)"}
	SELECT 1
select to_json(coalesce(a, b)) from (select 1 x) a, (select 2 x) b;
	to_json:json
	{"x":1}
	SELECT 1
differs: select jsonb_agg(array[pair()] || row(3, null::date));
	ERROR 0A000
differs: select to_json(r) from (select a r from (select 1 x) a union all select coalesce(b, c) from (select 2 x) b, (select 3 y) c) s;
	ERROR 0A000
differs: select json_populate_record(case when random() < 0 then pair() else (2, date '2020-01-02') end, '{"n": 5}');
	ERROR 0A000
# Nor can a field be found by a name that is another field's in some of the records.
create function mixed(n int, does text) returns text language plpgsql as $$declare r record; a record; b record; begin \
select 1 x, 2 y, 0 z into a; select 3 y, 4 x, 5 z into b; r := case when n = 1 then a else b end; \
if does = 'read' then return r.x; elsif does = 'pick' then return (r).x; elsif does = 'set' then r.x := 9; end if; return r.z || r::text; end$$;
	CREATE FUNCTION
select mixed(1, ''), mixed(2, '');
	mixed:text | mixed:text
	0(1,2,0) | 5(3,4,5)
	SELECT 1
differs: select mixed(1, 'read');
	ERROR 0A000
differs: select mixed(1, 'pick');
	ERROR 0A000
differs: select mixed(1, 'set');
	ERROR 0A000
