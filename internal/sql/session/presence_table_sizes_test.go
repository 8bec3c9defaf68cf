package session

import (
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// evenRanges is a cluster in which every range has 600 bytes.
type evenRanges struct{ *memkv.DB }

func (c evenRanges) Ranges() []kv.RangeStatus {
	ranges := c.DB.Ranges()
	for i := range ranges {
		ranges[i].Bytes = 600
	}
	return ranges
}

func TestATablesSizeIsItsShareOfItsRanges(t *testing.T) {
	db := memkv.New()
	c := connect(t, newEngine(t, db, evenRanges{db}))
	c.must("CREATE TABLE t (id int PRIMARY KEY, v int)", "CREATE INDEX by_v ON t (v)", "CREATE VIEW v AS TABLE t")
	const sizes = "SELECT pg_table_size('t'), pg_indexes_size('t'), pg_relation_size('by_v'), pg_total_relation_size('t')"
	c.expect(sizes, "300|300|300|600; SELECT 1")
	c.must("SELECT regionfast.split_at('t', 10)", "SELECT regionfast.split_at('t', 20)")
	c.expect(sizes, "1500|300|300|1800; SELECT 1")
	c.expect("SELECT pg_database_size('regionfast'), pg_database_size('postgres')", "1800|0; SELECT 1")
	c.expect("SELECT pg_relation_size('v'), pg_relation_size('t_pkey'), pg_relation_size(999999)", "0|0|NULL; SELECT 1")
}
