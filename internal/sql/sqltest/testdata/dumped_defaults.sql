# What pg_dump reads of a type or a default must mean the same when it is loaded, with an empty search path.
CREATE TABLE a (id int)
	CREATE TABLE
CREATE DOMAIN grace AS interval day DEFAULT '30'
	CREATE DOMAIN
CREATE TABLE t (c char(3)[] DEFAULT '{USD}', b bpchar[], bits bit(2)[] DEFAULT '{10}', any_bits "bit"[], \
  days interval day DEFAULT '30', cutoff interval minute to second DEFAULT '1:30', plain interval DEFAULT '1 hour', \
  source regclass DEFAULT 'a', sources regclass[] DEFAULT '{a}', kind regtype DEFAULT 'grace')
	CREATE TABLE
CREATE FUNCTION f(source regclass DEFAULT 'a') RETURNS int LANGUAGE sql AS 'SELECT 1'
	CREATE FUNCTION
SET search_path = ''
	SET
SELECT attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid) \
  FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum \
  WHERE attrelid = 'public.t'::regclass AND attnum > 0 ORDER BY attnum
	attname:name | format_type:text | pg_get_expr:text
	c | character(3)[] | '{USD}'::bpchar[]
	b | bpchar[] | NULL
	bits | bit(2)[] | '{10}'::"bit"[]
	any_bits | "bit"[] | NULL
	days | interval day | '30 days'::interval day
	cutoff | interval minute to second | '00:01:30'::interval minute to second
	plain | interval | '01:00:00'::interval
	source | regclass | 'public.a'::regclass
	sources | regclass[] | '{public.a}'::regclass[]
	kind | regtype | 'public.grace'::regtype
	SELECT 10
SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE typname = 'grace'
	pg_get_expr:text
	'30 days'::interval day
	SELECT 1
SELECT pg_get_function_arguments(oid) LIKE '%''public.a''%' FROM pg_proc WHERE proname = 'f'
	?column?:bool
	t
	SELECT 1
