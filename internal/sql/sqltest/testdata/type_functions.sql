# J6. Some drivers choose their codecs by the functions that pg_type names.
CREATE TYPE colour AS ENUM ('red'); CREATE TYPE spot AS (x int); CREATE DOMAIN cents AS bigint
	CREATE TYPE
	CREATE TYPE
	CREATE DOMAIN
SELECT typname, typinput::text, typoutput::text, typreceive::text, typsend::text FROM pg_type WHERE typname IN ('bool', 'int8', 'numeric', 'varchar', 'timestamptz', 'jsonb', 'refcursor', 'aclitem', '_text', 'oidvector', 'colour', 'spot', 'cents') ORDER BY 1
	typname:name | typinput:text | typoutput:text | typreceive:text | typsend:text
	_text | array_in | array_out | array_recv | array_send
	aclitem | aclitemin | aclitemout | - | -
	bool | boolin | boolout | boolrecv | boolsend
	cents | domain_in | int8out | domain_recv | int8send
	colour | enum_in | enum_out | enum_recv | enum_send
	int8 | int8in | int8out | int8recv | int8send
	jsonb | jsonb_in | jsonb_out | jsonb_recv | jsonb_send
	numeric | numeric_in | numeric_out | numeric_recv | numeric_send
	oidvector | oidvectorin | oidvectorout | oidvectorrecv | oidvectorsend
	refcursor | textin | textout | textrecv | textsend
	spot | record_in | record_out | record_recv | record_send
	timestamptz | timestamptz_in | timestamptz_out | timestamptz_recv | timestamptz_send
	varchar | varcharin | varcharout | varcharrecv | varcharsend
	SELECT 13
SELECT typreceive::oid::regprocedure::text, typsend::oid::regprocedure::text FROM pg_type WHERE typname IN ('int4', 'numeric', '_text', 'colour', 'spot') ORDER BY 1
	typreceive:text | typsend:text
	array_recv(internal,oid,integer) | array_send(anyarray)
	enum_recv(internal,oid) | enum_send(anyenum)
	int4recv(internal) | int4send(integer)
	numeric_recv(internal,oid,integer) | numeric_send(numeric)
	record_recv(internal,oid,integer) | record_send(record)
	SELECT 5
