package session

import (
	"testing"

	"regionfast/internal/kv/memkv"
)

// Beyond some number of outer rows a subquery reads its table once, so it scans no more for more of them.
func TestASortedOrLateralSubqueryChangesOverFromLookUps(t *testing.T) {
	db := memkv.New()
	e := newEngine(t, db, db)
	e.config.Spilling.TaskRows = 64
	c := connect(t, e)
	c.must(`CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE e (id int PRIMARY KEY, m int, d int); CREATE INDEX ON e (m);
		INSERT INTO a SELECT generate_series(0, 1999);
		INSERT INTO e SELECT i, i / 2, 2 - i % 2 FROM generate_series(2, 3999) i`, "ANALYZE")
	for _, query := range []string{
		"SELECT sum((SELECT d FROM e WHERE m = a.id ORDER BY d LIMIT 1)) FROM a",
		"SELECT sum(n) / 2 FROM a, LATERAL (SELECT count(*)::int n FROM e WHERE m = a.id) l",
		"SELECT sum(d) FROM a LEFT JOIN LATERAL (SELECT d FROM e WHERE m = a.id ORDER BY d LIMIT 1) l ON true",
	} {
		few := cost(db, func() { c.expect(query+" WHERE a.id + 0 < 300", "299; SELECT 1") })
		all := cost(db, func() { c.expect(query+" WHERE a.id + 0 < 2000", "1999; SELECT 1") })
		if all.Scanned > few.Scanned {
			t.Errorf("%s scans %d keys for 300 rows, and %d for 2,000", query, few.Scanned, all.Scanned)
		}
	}
}
