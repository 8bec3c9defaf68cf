package session

import (
	"strings"
	"testing"
)

func TestThePlannerReadsFewRows(t *testing.T) {
	c, db := open(t,
		"CREATE TABLE payments (merchant int, id int, reference text, status text, PRIMARY KEY (merchant, id))",
		"CREATE INDEX ON payments (merchant, status, id)",
		"INSERT INTO payments SELECT 1, i, 'r' || i, CASE i WHEN 5 THEN 'pending' ELSE 'done' END FROM generate_series(1, 2000) i",
		"CREATE TABLE t (hundred int, thousand int)",
		"INSERT INTO t SELECT i % 100, i % 1000 FROM generate_series(1, 2000) i",
		"CREATE INDEX ON t (hundred)", "CREATE INDEX ON t (thousand)", "ANALYZE")
	for _, q := range []struct {
		sql, want   string
		rows, trips int
	}{
		{"SELECT id FROM payments WHERE merchant = 1 AND status = 'pending' ORDER BY id DESC LIMIT 1", "5", 2, 2},
		{"SELECT count(*) FROM t WHERE hundred = 7 AND thousand = 107", "2", 4, 2},
		{`SELECT count(*) FROM t a, t b WHERE a.thousand = b.thousand AND EXISTS (SELECT FROM t c
			WHERE b.hundred = c.hundred AND NOT EXISTS (SELECT FROM t d WHERE a.thousand = d.thousand))`, "0", 8000, 16},
	} {
		spent := cost(db, func() { c.expect(q.sql, q.want+"; SELECT 1") })
		if int(spent.Scanned) > q.rows || int(spent.Trips) > q.trips {
			t.Errorf("%s cost %+v", q.sql, spent)
		}
	}
	const unindexed = "SELECT sum((SELECT count(*) FROM payments p WHERE p.reference = 'r' || t.thousand)) FROM t"
	c.expect(unindexed, "1998; SELECT 1")
	if plan := c.ask("EXPLAIN " + unindexed); !strings.Contains(plan, "Hashed") {
		t.Errorf("a subquery that no index serves has the plan %s", plan)
	}
}

func TestACachedPlanFollowsTheStatistics(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, b int)", "CREATE INDEX ON t (a)", "CREATE INDEX ON t (b)")
	const query = "SELECT count(*) FROM t WHERE a = 1 AND b = 1"
	for _, values := range []string{"i, 1", "1, i"} {
		c.must("DELETE FROM t", "INSERT INTO t SELECT i, "+values+" FROM generate_series(1, 1000) i", query, "ANALYZE t")
		if spent := cost(db, func() { c.expect(query, "1; SELECT 1") }); spent.Scanned > 2 {
			t.Errorf("with the values %s, the query cost %+v", values, spent)
		}
	}
}

func TestATransfersPlansConsultNoStatistics(t *testing.T) {
	c, _ := open(t, append(ledger, "CREATE INDEX ON transfers (payee)", transfer("k", 1, 2, 1))...)
	for _, statements := range c.engine.statements.young {
		for _, st := range statements {
			if plans := st.plans.Load(); plans != nil && (*plans)[0].Outdated != nil {
				t.Errorf("%s depends on statistics", st.source)
			}
		}
	}
}

func TestASemiJoinComesBeforeAJoinThatMultipliesRows(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (id int PRIMARY KEY, ten int)", "CREATE INDEX ON t (ten)",
		"INSERT INTO t SELECT i, i % 100 FROM generate_series(1, 1000) i", "ANALYZE")
	const lastRows = " AND NOT EXISTS (SELECT FROM t c WHERE c.id = a.id + 2)"
	const growing = "SELECT sum(b.id) FROM t a, t b WHERE a.ten = b.ten" + lastRows
	const shrinking = "SELECT sum(b.id) FROM t a, t b WHERE a.id = b.id" + lastRows
	c.expect(growing, "10990; SELECT 1")
	c.expect(shrinking, "1999; SELECT 1")
	for query, wantBelow := range map[string]bool{growing: true, shrinking: false} {
		plan := c.ask("EXPLAIN " + query)
		if below := strings.Index(plan, "Anti Join") > strings.Index(plan, "Hash Join"); below != wantBelow {
			t.Errorf("%s has the plan %s", query, plan)
		}
	}
}
