package session

import (
	"fmt"
	"testing"

	"regionfast/internal/kv/memkv"
)

// The query fails at its last row, so what has been written by then shows that it was not all held.
func TestAViewsWideRowsAreWrittenAsTheyCome(t *testing.T) {
	c, hook := loader(t, memkv.New())
	c.must("CREATE TABLE t (id int PRIMARY KEY, body text)")
	for i := range 100 {
		c.must(fmt.Sprintf("INSERT INTO t VALUES (%d, repeat('x', 300000))", i))
	}
	before := hook.commitsWithBlocks.Load()
	c.expect("CREATE MATERIALIZED VIEW wide AS SELECT *, 1 / (99 - id) FROM t", "ERROR 22012")
	if hook.commitsWithBlocks.Load() == before {
		t.Error("30 MB of rows were held before any was written")
	}
}
