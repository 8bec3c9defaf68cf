package session

import (
	"fmt"
	"testing"

	"regionfast/internal/check/slowtest"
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
	c.expect(prefix+"sum(amount) > 1)", "DELETE 0")
	c.must("UPDATE e SET memo = lpad((11990 + id)::text, 1000) WHERE id < 4")
	c.expect(prefix+"sum(amount) > 1 AND max(id) - min(id) = 11990)", "DELETE 3")
}

func TestAJoinOnAHotKeySpills(t *testing.T) {
	c := wideEntries(t, smallNode(t))
	const prefix, right = "SELECT sum(length(e.memo)) FROM m LEFT JOIN e ON m.id = ", "12000000; SELECT 1"
	c.expect(prefix+"e.even", right)
	c.expect(prefix+"e.hot", right)
	c.expect("SELECT count(m.id), count(*), sum(length(e.memo)) FROM m FULL JOIN e ON m.id / 2 = e.hot AND m.id = e.even",
		"528|12048|12000000; SELECT 1")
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
	if err := runTogether(0); err != nil {
		t.Fatal(err)
	}
}

func TestOperatorsSpillWhoeverHasTakenTheMemory(t *testing.T) {
	slowtest.Skip(t)
	db := memkv.New()
	c := wideEntries(t, newEngine(t, db, db))
	pool := &c.engine.budget
	taken := pool.Limit() - pool.Used() - 3<<20 // which leaves little but room for a page of rows
	pool.Force(taken)
	defer pool.Release(taken)
	for _, query := range []string{
		"SELECT count(*) FROM (SELECT memo FROM e ORDER BY memo DESC OFFSET 0) s",
		"SELECT count(*) FROM (SELECT max(amount + 0) FROM e GROUP BY memo) g",
		"SELECT count(*) FROM (SELECT sum(amount) FROM e GROUP BY memo) g",
		"SELECT count(*) FROM e a JOIN e b USING (memo) JOIN e c USING (memo)",
		"SELECT sum(n) FROM (SELECT count(*) OVER (PARTITION BY memo) n FROM e) w",
	} {
		c.expect(query, "12000; SELECT 1")
	}
}

func TestASortThatFitsDoesNotSpillToAFullDisk(t *testing.T) {
	db := memkv.New()
	c := wideEntries(t, newEngine(t, db, db))
	c.engine.config.Spilling.Folder.Room = func() int64 { return 0 }
	pool := &c.engine.budget
	pool.Force(pool.Limit() * 3 / 4)
	defer pool.Release(pool.Limit() * 3 / 4)
	c.expect("SELECT count(*) FROM (SELECT memo FROM e WHERE id <= 1500 ORDER BY memo OFFSET 0) s", "1500; SELECT 1")
}
