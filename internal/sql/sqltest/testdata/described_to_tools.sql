# What tools read of a schema.
CREATE DOMAIN amount AS numeric NOT NULL; CREATE TYPE mood AS ENUM ('a'); CREATE TYPE pair AS (x int)
	CREATE DOMAIN
	CREATE TYPE
	CREATE TYPE
CREATE TABLE t (id int PRIMARY KEY, a amount, b bit(3), v varbit(5), i interval day to second(2), j interval(3), name text, parent int, FOREIGN KEY (parent) REFERENCES t ON DELETE SET NULL (parent, parent))
	CREATE TABLE
SELECT column_name::text, is_nullable::text, character_maximum_length::int, interval_type::text FROM information_schema.columns WHERE table_name = 't'
	column_name:text | is_nullable:text | character_maximum_length:int4 | interval_type:text
	a | NO | NULL | NULL
	b | YES | 3 | NULL
	i | YES | NULL | DAY TO SECOND(2)
	id | NO | NULL | NULL
	j | YES | NULL | NULL
	name | YES | NULL | NULL
	parent | YES | NULL | NULL
	v | YES | 5 | NULL
	SELECT 8
SELECT constraint_type::text, count(*) FROM information_schema.table_constraints WHERE table_name = 't' GROUP BY 1
	constraint_type:text | count:int8
	CHECK | 1
	FOREIGN KEY | 1
	PRIMARY KEY | 1
	SELECT 3
SELECT check_clause::text FROM information_schema.check_constraints WHERE constraint_schema = 'public'
	check_clause:text
	id IS NOT NULL
	SELECT 1
SELECT confdelsetcols, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass AND contype = 'f'
	confdelsetcols:_int2 | pg_get_constraintdef:text
	{8} | FOREIGN KEY (parent) REFERENCES t(id) ON DELETE SET NULL (parent)
	SELECT 1
CREATE INDEX computed ON t (lower(name), (id + 1), (id + 2), lower(name || 'x'))
	CREATE INDEX
SELECT attname, atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'computed'::regclass ORDER BY attnum
	attname:name | atttypid:text
	lower | text
	expr | integer
	expr1 | integer
	lower1 | text
	SELECT 4
SELECT 'pair'::regclass::text, count(*) FROM pg_attribute WHERE attrelid = 'pair'::regclass
	text:text | count:int8
	pair | 1
	SELECT 1
ALTER TABLE t DROP j
	ALTER TABLE
SELECT relnatts FROM pg_class WHERE oid = 't'::regclass
	relnatts:int2
	8
	SELECT 1

CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'; CREATE VIEW v AS SELECT id FROM t
	CREATE FUNCTION
	CREATE VIEW
CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF whole DEFAULT
	CREATE TABLE
	CREATE TABLE
CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW WHEN (new.id > 0) EXECUTE FUNCTION keep()
	CREATE TRIGGER
CREATE TRIGGER b BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep()
	CREATE TRIGGER
CREATE TRIGGER c AFTER UPDATE ON t REFERENCING OLD TABLE o NEW TABLE n EXECUTE FUNCTION keep()
	CREATE TRIGGER
CREATE CONSTRAINT TRIGGER d AFTER INSERT ON t DEFERRABLE FOR EACH ROW EXECUTE FUNCTION keep()
	CREATE TRIGGER
CREATE TRIGGER e INSTEAD OF DELETE ON v FOR EACH ROW EXECUTE FUNCTION keep()
	CREATE TRIGGER
CREATE TRIGGER f AFTER INSERT ON whole FOR EACH ROW EXECUTE FUNCTION keep()
	CREATE TRIGGER
SELECT concat_ws(' ', trigger_name, event_object_table, event_manipulation, action_order, action_timing, action_condition, action_reference_old_table, action_reference_new_table) FROM information_schema.triggers
	concat_ws:text
	a t INSERT 1 BEFORE (new.id > 0)
	b t INSERT 2 BEFORE
	b t UPDATE 1 BEFORE
	c t UPDATE 1 AFTER o n
	d t INSERT 1 AFTER
	e v DELETE 1 INSTEAD OF
	f part INSERT 1 AFTER
	f whole INSERT 1 AFTER
	SELECT 8
SELECT tgrelid::regclass::text, tgparentid <> 0, pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'f'
	tgrelid:text | ?column?:bool | pg_get_triggerdef:text
	part | t | CREATE TRIGGER f AFTER INSERT ON public.part FOR EACH ROW EXECUTE FUNCTION keep()
	whole | f | CREATE TRIGGER f AFTER INSERT ON public.whole FOR EACH ROW EXECUTE FUNCTION keep()
	SELECT 2
SELECT contype, condeferrable, pg_get_constraintdef(c.oid) FROM pg_constraint c JOIN pg_trigger t ON tgconstraint = c.oid WHERE tgname = 'd'
	contype:char | condeferrable:bool | pg_get_constraintdef:text
	t | t | TRIGGER DEFERRABLE
	SELECT 1
SELECT relhassubclass FROM pg_class WHERE relname = 'whole_pkey'
	relhassubclass:bool
	t
	SELECT 1
SELECT relhastriggers FROM pg_class WHERE relname = 'part'
	relhastriggers:bool
	t
	SELECT 1
COMMENT ON TRIGGER e ON v IS 'instead'
	COMMENT
SELECT obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgname = 'e'
	obj_description:text
	instead
	SELECT 1

CREATE FUNCTION rows_of(VARIADIC int[]) RETURNS SETOF t STRICT LANGUAGE sql AS 'TABLE t'
	CREATE FUNCTION
CREATE FUNCTION moods() RETURNS mood[] LANGUAGE sql AS 'SELECT NULL::mood[]'
	CREATE FUNCTION
SELECT concat_ws(' ', routine_name, data_type, type_udt_schema, type_udt_name, is_null_call, parameter_style) FROM information_schema.routines WHERE routine_schema = 'public'
	concat_ws:text
	keep trigger pg_catalog trigger NO GENERAL
	moods ARRAY public _mood NO GENERAL
	rows_of USER-DEFINED public t YES GENERAL
	SELECT 3
SELECT provariadic::regtype::text FROM pg_proc WHERE proname = 'rows_of'
	provariadic:text
	integer
	SELECT 1

# Migrations ask whether a built-in function is there.
SELECT to_regproc('gen_random_uuid')::text, to_regproc('abs')::text, to_regprocedure('pg_catalog.abs(numeric)')::text, to_regproc('public.now')::text
	to_regproc:text | to_regproc:text | to_regprocedure:text | to_regproc:text
	gen_random_uuid | NULL | abs(numeric) | NULL
	SELECT 1
SELECT 'abs'::regproc
	ERROR 42725
SELECT prorettype::regtype::text, provolatile, prokind, pronamespace::regnamespace::text FROM pg_proc WHERE proname IN ('gen_random_uuid', 'bool_and', 'row_number')
	prorettype:text | provolatile:char | prokind:char | pronamespace:text
	bigint | i | w | pg_catalog
	boolean | i | a | pg_catalog
	uuid | v | f | pg_catalog
	SELECT 3
