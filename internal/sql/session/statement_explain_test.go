package session

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/sql/plan"
)

// outline spells an explained plan on one line, with each operator's rows and loops.
func outline(p *plan.Explained) string {
	text := strings.Join(strings.Fields(p.SubplanName+" "+p.NodeType+" "+p.JoinType+p.RelationName+p.CTEName), " ")
	if p.ActualLoops != nil {
		text += fmt.Sprintf(" %dx%d", *p.ActualRows, *p.ActualLoops)
	}
	for _, child := range p.Plans {
		text += " (" + outline(child) + ")"
	}
	return text
}

func (c conn) expectOutline(statement, want string) {
	c.t.Helper()
	text, _, _ := strings.Cut(c.ask("%s", statement), "\n]")
	var document []struct{ Plan *plan.Explained }
	if err := json.Unmarshal([]byte(text+"]"), &document); err != nil {
		c.t.Fatalf("%s: %v in %s", statement, err, text)
	}
	if got := outline(document[0].Plan); got != want {
		c.t.Errorf("%s\n got: %s\nwant: %s", statement, got, want)
	}
}

func TestExplainAsJSONCountsEachOperatorsRowsAndLoops(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT i, i % 2 FROM generate_series(1, 6) i")
	const analyze = "EXPLAIN (ANALYZE, FORMAT JSON) "
	c.expectOutline("EXPLAIN (FORMAT JSON) DELETE FROM t", "ModifyTable t (Seq Scan t)")
	c.expectOutline(analyze+"SELECT id + 1 FROM t ORDER BY n LIMIT 2", "Limit 2x1 (Sort 2x1 (Seq Scan t 6x1))")
	c.expectOutline(analyze+"SELECT * FROM t LIMIT 0", "Limit 0x1 (Seq Scan t 0x0)")
	c.expectOutline(analyze+"SELECT count(*) FROM t", "Aggregate 1x1 (Seq Scan t 0x1)")
	c.expectOutline(analyze+"WITH w AS MATERIALIZED (SELECT * FROM t) SELECT (SELECT max(id) FROM w WHERE w.n = t.n) FROM t",
		"Seq Scan t 6x1 (CTE w Seq Scan t 6x1) (Aggregate 1x6 (Result 3x6 (Hashed 4x6 (CTE Scan w 6x1))))")
	c.expectOutline(analyze+"DELETE FROM t WHERE id > 4 RETURNING id", "ModifyTable t 2x1 (Index Scan t 2x1)")
	c.expectOutline(analyze+"SELECT * FROM t", "Seq Scan t 4x1")
}
