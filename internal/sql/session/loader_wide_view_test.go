package session

import (
	"testing"

	"regionfast/internal/kv/memkv"
)

func TestAViewOfWideRowsMayTakeMoreThanTheNodesMemory(t *testing.T) {
	c, _ := loader(t, memkv.New())
	c.engine.budget.SetLimit(12 << 20)
	c.expect("CREATE MATERIALIZED VIEW wide AS SELECT i, repeat(md5(i::text), 8000) FROM generate_series(1, 100) i", "SELECT 100")
}
