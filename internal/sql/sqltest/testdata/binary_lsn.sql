# A pg_lsn in binary form keeps all its 64 bits.
wire: Parse "" "SELECT $1::pg_lsn::text" | BindBinary "" "" "\x00\x00\x00\x16\xb3\x74\xd8\x48" | Execute "" 0 | Sync
	ParseComplete
	BindComplete
	16/B374D848
	SELECT 1
	ready I
