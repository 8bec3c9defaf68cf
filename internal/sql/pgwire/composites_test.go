package pgwire

import (
	"encoding/binary"
	"testing"
)

// asyncpg compares the two.
func TestABinaryCompositeNamesTheTypesThatTheCatalogHas(t *testing.T) {
	f := serve(t)
	conn := f.connect()
	f.exec(conn, "CREATE DOMAIN amount AS int; CREATE TYPE cash AS (value amount)")
	result := conn.PgConn().ExecParams(t.Context(),
		"SELECT ROW(1)::cash, atttypid FROM pg_attribute WHERE attrelid = 'cash'::regclass AND attnum = 1", nil, nil, nil, []int16{1}).Read()
	f.must(result.Err)
	if got, want := binary.BigEndian.Uint32(result.Rows[0][0][4:]), binary.BigEndian.Uint32(result.Rows[0][1]); got != want {
		t.Errorf("the field has type %d, and in the catalog %d", got, want)
	}
}
