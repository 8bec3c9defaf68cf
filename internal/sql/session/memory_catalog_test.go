package session

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

func TestTheCatalogCannotOutgrowTheNodesMemory(t *testing.T) {
	c, _ := open(t, "CREATE USER app")
	const create = `DO $$ BEGIN FOR i IN %d..%d LOOP
		EXECUTE format('CREATE TABLE t%%s (); COMMENT ON TABLE t%%s IS %%L', i, i, repeat('x', 1000000));
	END LOOP; END $$`
	c.expect(fmt.Sprintf(create, 1, 20), "ERROR 53200")
	c.must(fmt.Sprintf(create, 1, 8), fmt.Sprintf(create, 9, 16))
	c.expect(fmt.Sprintf(create, 17, 17), "ERROR 53200")

	// A catalog that is too large already, as on a node with less memory than another, can still be made smaller.
	c.engine.maxCatalogBytes /= 2
	c.must("ALTER USER app PASSWORD 'new'", "REVOKE ALL ON t1 FROM admin", "DROP TABLE t16")
	c.expect(fmt.Sprintf(create, 16, 16), "ERROR 53200")
}

// keptAfter returns how much more of the heap is live after some work.
func keptAfter(work func()) int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	work()
	runtime.GC()
	runtime.ReadMemStats(&after)
	return int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

func TestWhatANodeKeepsOfPlansIsBounded(t *testing.T) {
	slowtest.Skip(t)
	body := "BEGIN " + listOf(20, "PERFORM greatest(x, "+listOf(150, "x", ", ")+");", " ") + " RETURN 1; END"
	for _, attack := range []struct {
		name  string
		times int
		sql   string // # is a number
	}{
		{"a search path with each plan", 1000, "SELECT set_config('search_path', repeat('a,', 7000) || 'p', false) AS c#"},
		{"the instances of a polymorphic routine", 80, "SELECT anything(1) AS c#"},
		{"a routine's plans for each path", 50, "SET search_path = public, p#; SELECT f1(1), f2(1), f3(1), f4(1)"},
	} {
		c, _ := open(t, "CREATE FUNCTION anything(x anyelement) RETURNS int LANGUAGE plpgsql AS '"+body+"'",
			listOf(4, "CREATE FUNCTION f#(x int) RETURNS int LANGUAGE plpgsql AS '"+body+"'", "; "))
		kept := keptAfter(func() {
			for i := range attack.times {
				c.must(strings.Split(strings.ReplaceAll(attack.sql, "#", fmt.Sprint(i)), "; ")...)
			}
		})
		t.Logf("%s: %d MiB", attack.name, kept>>20)
		if kept > 64<<20 {
			t.Errorf("%s: the node keeps %d MiB", attack.name, kept>>20)
		}
	}
}

func TestSessionsThatKeepOldCatalogsShareWhatHasNotChanged(t *testing.T) {
	slowtest.Skip(t)
	admin, _ := open(t, "CREATE USER app", listOf(1500, "CREATE VIEW v# AS SELECT 1", "; "),
		"GRANT SELECT ON ALL TABLES IN SCHEMA public TO app")
	const sessions = 100
	verifier := "SCRAM-SHA-256$4096:c2FsdA==$" + strings.Repeat("A", 43) + "=:" + strings.Repeat("A", 43) + "="
	kept := keptAfter(func() {
		for range sessions {
			admin.must("ALTER USER app PASSWORD '" + verifier + "'")
			connect(t, admin.engine).must("TABLE v1")
		}
	})
	if each := kept / sessions; each > 96<<10 {
		t.Errorf("each idle session keeps %d KiB", each>>10)
	}
}

func TestNoPreparedStatementKeepsAPlanOfAnOldCatalog(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (a int)", "PREPARE p AS TABLE t /*"+strings.Repeat(" ", maxCachedText)+"*/",
		"EXECUTE p", "CREATE TABLE other ()")
	c.engine.statements.forgetPlans(c.engine.catalog.Current().Snapshot)
	if c.portals.prepared["p"].statement.plans.Load() != nil {
		t.Error("a statement that is too long for the cache has kept its plan")
	}
	c.must("EXECUTE p")
}
