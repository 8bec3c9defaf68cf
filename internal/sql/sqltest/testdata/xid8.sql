# pg_current_xact_id is txid_current as an xid8. Debezium asks for it in this way.
SELECT (CASE pg_is_in_recovery() WHEN 't' THEN '0'::xid8 ELSE pg_current_xact_id() END)::text::bigint = txid_current()
	?column?:bool
	t
	SELECT 1
CREATE TABLE outbox (id xid8 PRIMARY KEY, later xid8[])
	CREATE TABLE
INSERT INTO outbox VALUES ('4294967301', '{1,2}'), ('7', NULL), ('9223372036854775807', NULL)
	INSERT 0 3
SELECT id, id::xid AS short, later FROM outbox WHERE id > '6' ORDER BY id DESC
	id:xid8 | short:xid | later:_xid8
	9223372036854775807 | 4294967295 | NULL
	4294967301 | 5 | {1,2}
	7 | 7 | NULL
	SELECT 3
SELECT min(id), max(id), count(DISTINCT id) FROM outbox
	min:xid8 | max:xid8 | count:int8
	7 | 9223372036854775807 | 3
	SELECT 1
SELECT 1::xid8
	ERROR 42846
SELECT id + 1 FROM outbox
	ERROR 42883
wire: Parse "" "SELECT $1::xid8::text" | BindBinary "" "" "\x00\x00\x00\x16\xb3\x74\xd8\x48" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	97500059720
	SELECT 1
	ready I
