package session

import (
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

func TestAnEmptyPartitionDoesNotFailAnInsertIntoABusyOne(t *testing.T) {
	for month, tries := range map[string]int{"1": 1, "CASE WHEN i > 1020 THEN 1 ELSE 2 END": 2} {
		_, db := open(t, `CREATE TABLE entries (month int, id int, PRIMARY KEY (month, id)) PARTITION BY LIST (month);
			CREATE TABLE january PARTITION OF entries FOR VALUES IN (1); CREATE TABLE february PARTITION OF entries FOR VALUES IN (2)`,
			"INSERT INTO entries SELECT 1, generate_series(1, 100)")
		c, _ := loader(t, db)
		var got string
		for try := 0; try < tries && !strings.HasSuffix(got, "INSERT 0 25"); try++ {
			c = connect(t, c.engine)
			got = c.ask("BEGIN; INSERT INTO entries SELECT %s, i FROM generate_series(1001, 1025) i", month)
		}
		c.expect("COMMIT; SELECT count(*) FROM entries", "COMMIT; 125; SELECT 1")
	}
}

func TestAnOrdinaryRolesInsertIntoItsNewTableIsALoad(t *testing.T) {
	_, db := open(t, "CREATE USER deployer; GRANT CREATE ON SCHEMA public TO deployer")
	admin, _ := loader(t, db)
	c := connectAs(t, admin.engine, "deployer")
	for _, first := range []string{"CREATE TABLE archive (id int PRIMARY KEY)", "TRUNCATE archive"} {
		c.engine.wideSlots.invalidate(catalog.FeedChange()) // as it is in a new node
		c.must("BEGIN", first, "INSERT INTO archive SELECT generate_series(1, 500)")
		for _, table := range catalog.All[*catalog.Table](c.pin.Snapshot()) {
			if table.Name == "archive" && c.loader.loadOf(table) == nil {
				t.Errorf("after %s, the rows must fit one commit", first)
			}
		}
		c.expect("COMMIT; SELECT count(*) FROM archive", "COMMIT; 500; SELECT 1")
		c.must("DELETE FROM archive")
	}
}

func TestACopysRouteDependsOnlyOnTheRangesThatItTouches(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int)", "INSERT INTO t VALUES (-1, 0, 0)")
	c, hook := loader(t, db)
	c.engine.loadSizes.oneCommit, c.engine.loadSizes.oneStatement = 1<<30, 1<<30
	c.must("SELECT regionfast.split_at('t', 100 * i) FROM generate_series(1, 1300) i")
	ranges := &countedRanges{Cluster: c.engine.config.Cluster}
	c.engine.config.Cluster = ranges
	if got := c.copyIn("COPY t FROM STDIN", lines(1, 30)+lines(120_001, 120_030)); !hook.hadBlocks.Load() || ranges.lists > 0 {
		t.Errorf("two clumps gave %q, in blocks: %t, after %d lists of all ranges", got, hook.hadBlocks.Load(), ranges.lists)
	}

	var scattered strings.Builder
	for i := range 600 {
		scattered.WriteString(lines(200*i+50, 200*i+50))
	}
	hook.commitsWithBlocks.Store(0)
	if got := c.copyIn("COPY t FROM STDIN", scattered.String()); hook.commitsWithBlocks.Load() > 0 {
		t.Errorf("scattered rows gave %q, and were committed as a block", got)
	}
	c.expect("SELECT count(*) FROM t", "661; SELECT 1")
}

type countedRanges struct {
	kv.Cluster
	lists int
}

func (c *countedRanges) Ranges() []kv.RangeStatus {
	c.lists++
	return c.Cluster.Ranges()
}

// Row by row it would take several times the memory, and a stall fails all of a node's COPYs at once.
func TestACopyGoesRowByRowOnlyIfBlocksDoNotSuitIt(t *testing.T) {
	for name, test := range map[string]struct {
		failures          []error
		commitsWithBlocks int64
	}{
		"a stall":          {[]error{kv.ErrWrongAssumption}, 2},
		"a conflict":       {[]error{kv.ErrConflict}, 2},
		"a locked key":     {[]error{&kv.OccupiedError{InUse: []base.Key{"k"}}}, 2},
		"a taken key":      {[]error{&kv.OccupiedError{Taken: []base.Key{"k"}}}, 2},
		"a rival for good": {[]error{kv.ErrWrongAssumption, kv.ErrConflict, kv.ErrConflict}, 2},
	} {
		_, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int)", "INSERT INTO t VALUES (-1, 0, 0)")
		c, hook := loader(t, db)
		hook.failures = test.failures
		got := c.copyIn("COPY t FROM STDIN", lines(1, 20))
		if commits := hook.commitsWithBlocks.Load(); got != "COPY 20" || commits != test.commitsWithBlocks {
			t.Errorf("after %s, it gave %q with %d commits of blocks", name, got, commits)
		}
		c.expect("SELECT count(*) FROM t", "21; SELECT 1")
	}
}

func TestACopyInBlocksNamesATakenKeyBeforeALaterFault(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int)", "INSERT INTO t VALUES (3, 0, 0)")
	c, _ := loader(t, db)
	if got := c.copyIn("COPY t FROM STDIN", lines(1, 20)+"x\n"); !strings.HasPrefix(got, "ERROR 23505") {
		t.Error(got)
	}
}
