package sql

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/spill"
)

// wideEntries lets a node spill, and gives it a table e of 12 MB.
func wideEntries(t *testing.T, e *Engine) conn {
	c := connect(t, e)
	e.config.Spilling.Folder = &spill.Folder{Path: t.TempDir(), Room: func() int64 { return 1 << 30 }}
	c.must("CREATE TABLE m (id int PRIMARY KEY); INSERT INTO m SELECT generate_series(0, 49)",
		"CREATE TABLE e (id int PRIMARY KEY, hot int, even int, amount int, memo text)",
		"INSERT INTO e SELECT g, 1, g % 50, 1, lpad(g::text, 1000) FROM generate_series(1, 12000) g")
	return c
}

func TestAGroupingOfPlainColumnsSpills(t *testing.T) {
	c := wideEntries(t, smallNode(t))
	const prefix = "DELETE FROM e WHERE id < 10 AND memo IN (SELECT memo FROM e GROUP BY memo HAVING "
	c.expect(prefix+"sum(amount + 0) > 1)", "DELETE 0")
	c.expectKnownAnswer("E4", prefix+"sum(amount) > 1)", "DELETE 0", "ERROR 53200")
}

func TestAJoinOnAHotKeySpills(t *testing.T) {
	c := wideEntries(t, smallNode(t))
	const prefix, right = "SELECT sum(length(e.memo)) FROM m LEFT JOIN e ON m.id = ", "12000000; SELECT 1"
	c.expect(prefix+"e.even", right)
	c.expectKnownAnswer("E5", prefix+"e.hot", right, "ERROR 53200")
}

// Cursors keep the reports under way. All fit if they spill early.
func TestReportsThatRunAtOnceSpill(t *testing.T) {
	const report = "BEGIN; DECLARE report CURSOR FOR SELECT max(amount + 0) FROM e WHERE id <= 4000 GROUP BY memo"
	db := memkv.New()
	e := wideEntries(t, newEngine(t, db, db)).engine
	runTogether := func(workMemory int) error {
		e.config.Spilling.WorkMemory = workMemory
		for others := range 12 {
			c := connect(t, e)
			c.must(report)
			defer c.must("ROLLBACK")
			if got := c.ask("FETCH report"); got == "ERROR 53200" && others > 0 {
				return fmt.Errorf("a report ran out of memory beside %d others", others)
			} else if got != "1; FETCH 1" {
				t.Fatalf("beside %d others, a report gave %s", others, got)
			}
		}
		return nil
	}
	if err := runTogether(100_000); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "E6", runTogether(0))
}
