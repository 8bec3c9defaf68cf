package session

import (
	"fmt"
	"testing"
)

func TestASearchWithMoreTermsThanFitReadsTheTable(t *testing.T) {
	c, db := open(t, "CREATE TABLE docs (id int PRIMARY KEY, body jsonb)", "CREATE INDEX ON docs USING gin (body)",
		"INSERT INTO docs SELECT g, jsonb_build_object('k' || g, 1) FROM generate_series(1, 100) g")
	const search = `SELECT id FROM docs WHERE body ?| (
		SELECT array_agg(g::text) || '{k1}' FROM generate_series(1, %d) g)`
	for terms, readsTable := range map[int]bool{10: false, 100_000: true} {
		before := db.Stats().Scanned
		c.expect(fmt.Sprintf(search, terms), "1; SELECT 1")
		if scanned := db.Stats().Scanned - before; (scanned >= 100) != readsTable {
			t.Errorf("a search for %d terms scanned %d rows", terms, scanned)
		}
	}
}
