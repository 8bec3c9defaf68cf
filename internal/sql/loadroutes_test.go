package sql

import (
	"testing"

	"regionfast/internal/kv/memkv"
)

// A statement means the same by whichever route its rows go.

func TestALoadSeesTheSettingsOfItsTransaction(t *testing.T) {
	const settings = "current_setting('regionfast.idempotency_key') || ' ' || current_setting('transaction_read_only')"
	c, _ := loader(t, memkv.New())
	c.out.copyIn = lines(1, 200)
	c.must("CREATE TABLE t (id int, a int, v int, batch text DEFAULT "+settings+")", "SET default_transaction_read_only = on",
		"BEGIN READ WRITE", "SET LOCAL regionfast.idempotency_key = 'file-17'", "COPY t (id, a, v) FROM STDIN",
		"ALTER TABLE t ALTER v TYPE text USING "+settings, "COMMIT")
	c.expect("SELECT batch, v, count(*) FROM t GROUP BY 1, 2", "file-17 off|file-17 off|200; SELECT 1")
}
