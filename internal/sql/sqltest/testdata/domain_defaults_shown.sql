# A domain over another shows the default that it has, and its base.
CREATE SEQUENCE s; CREATE DOMAIN five AS int DEFAULT 5; CREATE DOMAIN plain AS varchar(9); CREATE DOMAIN drawn AS int DEFAULT nextval('s')
	CREATE SEQUENCE
	CREATE DOMAIN
	CREATE DOMAIN
	CREATE DOMAIN
CREATE DOMAIN kept AS five; CREATE DOMAIN dropped AS five; ALTER DOMAIN dropped DROP DEFAULT; CREATE DOMAIN below_dropped AS dropped
	CREATE DOMAIN
	CREATE DOMAIN
	ALTER DOMAIN
	CREATE DOMAIN
CREATE DOMAIN early AS plain; ALTER DOMAIN plain SET DEFAULT 'x'; CREATE DOMAIN late AS plain; CREATE DOMAIN drawn_too AS drawn
	CREATE DOMAIN
	ALTER DOMAIN
	CREATE DOMAIN
	CREATE DOMAIN
CREATE DOMAIN nulled AS five DEFAULT NULL; CREATE DOMAIN set_again AS dropped; ALTER DOMAIN set_again SET DEFAULT 6; CREATE DOMAIN own AS dropped DEFAULT 7
	CREATE DOMAIN
	CREATE DOMAIN
	ALTER DOMAIN
	CREATE DOMAIN
CREATE DOMAIN first AS int; CREATE DOMAIN second AS first; ALTER DOMAIN second DROP DEFAULT; CREATE DOMAIN third AS second; ALTER DOMAIN second SET DEFAULT 8
	CREATE DOMAIN
	CREATE DOMAIN
	ALTER DOMAIN
	CREATE DOMAIN
	ALTER DOMAIN
SELECT domain_name, domain_default, data_type, udt_name, character_maximum_length, numeric_precision FROM information_schema.domains WHERE domain_schema = 'public' ORDER BY 1
	domain_name:name | domain_default:varchar | data_type:varchar | udt_name:name | character_maximum_length:int4 | numeric_precision:int4
	below_dropped | NULL | USER-DEFINED | dropped | NULL | NULL
	drawn | nextval('s'::regclass) | integer | int4 | NULL | 32
	drawn_too | nextval('s'::regclass) | USER-DEFINED | drawn | NULL | NULL
	dropped | NULL | USER-DEFINED | five | NULL | NULL
	early | NULL | USER-DEFINED | plain | NULL | NULL
	first | NULL | integer | int4 | NULL | 32
	five | 5 | integer | int4 | NULL | 32
	kept | 5 | USER-DEFINED | five | NULL | NULL
	late | 'x'::character varying | USER-DEFINED | plain | NULL | NULL
	nulled | NULL::integer | USER-DEFINED | five | NULL | NULL
	own | 7 | USER-DEFINED | dropped | NULL | NULL
	plain | 'x'::character varying | character varying | varchar | 9 | NULL
	second | 8 | USER-DEFINED | first | NULL | NULL
	set_again | 6 | USER-DEFINED | dropped | NULL | NULL
	third | NULL | USER-DEFINED | second | NULL | NULL
	SELECT 15
SELECT typname, typdefault, pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE typtype = 'd' AND typnamespace = 'public'::regnamespace ORDER BY 1
	typname:name | typdefault:text | pg_get_expr:text
	below_dropped | NULL | NULL
	drawn | nextval('s'::regclass) | nextval('s'::regclass)
	drawn_too | nextval('s'::regclass) | nextval('s'::regclass)
	dropped | NULL | NULL
	early | NULL | NULL
	first | NULL | NULL
	five | 5 | 5
	kept | 5 | 5
	late | 'x'::character varying | 'x'::character varying
	nulled | NULL::integer | NULL::integer
	own | 7 | 7
	plain | 'x'::character varying | 'x'::character varying
	second | 8 | 8
	set_again | 6 | 6
	third | NULL | NULL
	SELECT 15
CREATE TABLE t (a five DEFAULT NULL, b dropped, c drawn_too, d early, e third, f plain)
	CREATE TABLE
SELECT column_name, column_default, data_type, udt_name, domain_name, character_maximum_length FROM information_schema.columns WHERE table_name = 't' ORDER BY 1
	column_name:name | column_default:varchar | data_type:varchar | udt_name:name | domain_name:name | character_maximum_length:int4
	a | NULL::integer | integer | int4 | five | NULL
	b | NULL | USER-DEFINED | five | dropped | NULL
	c | NULL | USER-DEFINED | drawn | drawn_too | NULL
	d | NULL | USER-DEFINED | plain | early | NULL
	e | NULL | USER-DEFINED | second | third | NULL
	f | NULL | character varying | varchar | plain | 9
	SELECT 6
INSERT INTO t DEFAULT VALUES RETURNING *
	a:int4 | b:int4 | c:int4 | d:varchar(13) | e:int4 | f:varchar(13)
	NULL | NULL | 1 | NULL | NULL | x
	INSERT 0 1
