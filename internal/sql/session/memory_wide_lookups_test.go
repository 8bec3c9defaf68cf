package session

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
)

// A scan looks its first 1,024 rows up together, however wide they are: see journal/buffers-and-their-bounds.md.
func TestWideRowsAreLookedUpAFewAtATime(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (id int PRIMARY KEY, k int, body text); CREATE INDEX ON t (k)")
	for i := range 100 {
		c.must(fmt.Sprintf("INSERT INTO t VALUES (%d, 1, repeat('x', 400000))", i))
	}
	c.engine.budget.SetLimit(30 << 20)
	var symptom error
	if got := c.ask("SELECT sum(length(body)) FROM t WHERE k = 1"); got != "40000000; SELECT 1" {
		symptom = fmt.Errorf("reading 40 MB through an index gave %s", got)
	}
	knownbug.Expect(t, "new-wide-look-ups", symptom)
}
