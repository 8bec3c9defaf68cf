package session

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/catalog"
)

// These tests are about where a load writes: never where another object, of the present or the future, can read.

const groupOfTwo = `CREATE TABLE p (id int PRIMARY KEY, owner int);
	CREATE TABLE t (id int, a int REFERENCES p, v int, PRIMARY KEY (a, id))`

// newArea gives that group other keys, as a TRUNCATE of large tables does.
const newArea = "SELECT regionfast.place_apart('p'); SELECT regionfast.place_with('t', 'p')"

const fiveParents = "INSERT INTO p SELECT i, i FROM generate_series(0, 4) i"

// mustLoad runs a COPY of some lines into t, and fails unless that was a load.
func (c conn) mustLoad(from, to int) {
	c.t.Helper()
	before := len(c.txn.loads)
	if got := c.copyIn("COPY t FROM STDIN", lines(from, to)); strings.Contains(got, "ERROR") || len(c.txn.loads) == before {
		c.t.Fatalf("the COPY gave %s, and made %d loads", got, len(c.txn.loads)-before)
	}
}

// withSpareSpaces returns a loader whose next load needs no reservation, and a function that ends its node's work in
// the background, as if that had died.
func withSpareSpaces(t *testing.T, db *memkv.DB) (c conn, die func()) {
	c, _ = loader(t, db)
	c.engine.background, die = context.WithCancel(t.Context())
	c.must("CREATE TABLE first (id int, a int, v int); CREATE TABLE second (LIKE first)")
	c.copyIn("COPY first FROM STDIN", lines(1, 200))
	c.copyIn("COPY second FROM STDIN", lines(1, 200))
	return c, die
}

func TestALoadThatIsUndoneShowsInNoLaterObject(t *testing.T) {
	const newTable = "CREATE TABLE scratch (a int); SELECT count(*) FROM scratch"
	const newIndex = "CREATE INDEX ON p (owner); SELECT count(*) - 1 FROM p WHERE owner = 3"
	for name, test := range map[string]struct{ committed, own, undo, later string }{
		"a table":                    {"", groupOfTwo + ";" + fiveParents, "ROLLBACK", newTable},
		"a table after a savepoint":  {"", "SAVEPOINT s;" + groupOfTwo + ";" + fiveParents, "ROLLBACK TO s", newTable},
		"an index":                   {groupOfTwo + ";" + fiveParents, newArea, "ROLLBACK", newIndex},
		"an index after a savepoint": {groupOfTwo + ";" + fiveParents, "SAVEPOINT s;" + newArea, "ROLLBACK TO s", newIndex},
		"an index of a new table": {
			"", groupOfTwo + ";" + fiveParents + "; SAVEPOINT s;" + newArea, "ROLLBACK TO s", newIndex,
		},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				c, die := withSpareSpaces(t, memkv.New())
				c.must(test.committed, "BEGIN", test.own)
				c.mustLoad(1, 200)
				die()
				c.must(test.undo)
				if got := c.ask("%s", test.later); !strings.HasSuffix(got, "; 0; SELECT 1") {
					t.Error(got)
				}
			})
		})
	}
}

// Release 5e2a1ea6 left what a load does here, but with the catalog as it was before.
func TestRowsThatAnOlderReleaseLeftShowInNoLaterObject(t *testing.T) {
	for name, test := range map[string]struct {
		committed, own, later string
		notes                 base.Span
	}{
		"a table":               {"", groupOfTwo + ";" + fiveParents, "CREATE TABLE u (a int); SELECT count(*) FROM u", catalog.Loads},
		"a table, with no note": {"", groupOfTwo + ";" + fiveParents, "CREATE TABLE u (a int); SELECT count(*) FROM u", base.Span{}},
		"an index": {groupOfTwo + ";" + fiveParents, newArea,
			"CREATE INDEX ON p (owner); SELECT count(*) - 1 FROM p WHERE owner = 3", catalog.Loads},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				db, upgraded := memkv.New(), memkv.New()
				carryOver := func(span base.Span) {
					err := kv.Update(t.Context(), upgraded, func(txn kv.Txn) error {
						for _, pair := range scanAll(db, span) {
							txn.Put(pair.Key, pair.Row)
						}
						return nil
					})
					if err != nil {
						t.Fatal(err)
					}
				}
				c, _ := withSpareSpaces(t, db)
				c.must(test.committed)
				carryOver(base.Span{Start: kv.FirstSQLKey, End: kv.FirstTableKey})
				c.must("BEGIN", test.own)
				c.mustLoad(1, 200)
				carryOver(test.notes)
				carryOver(base.Span{Start: kv.FirstTableKey, End: base.MaxKey})
				after := connect(t, newEngine(t, upgraded, upgraded))
				if got := after.ask("%s", test.later); !strings.HasSuffix(got, "; 0; SELECT 1") {
					t.Error(got)
				}
			})
		})
	}
}

func TestALargeInsertStaysHiddenWhenAnotherTableJoinsItsOwn(t *testing.T) {
	for end, rows := range map[string]string{"COMMIT": "200", "ROLLBACK": "0"} {
		faketime.Test(t, func(t *testing.T) {
			db := memkv.New()
			c, _ := loader(t, db)
			other := connect(t, c.engine)
			c.must("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE INDEX ON t (v); CREATE TABLE u (id int PRIMARY KEY)", "BEGIN")
			time.AfterFunc(time.Second/2, func() { other.must("SELECT regionfast.place_with('u', 't')") })
			c.expect("INSERT INTO t SELECT i, pg_sleep((i = 2)::int) FROM generate_series(1, 200) i", "INSERT 0 200")
			other.expect("SELECT count(*) FROM t", "0; SELECT 1")
			c.must(end)
			other.expect("SELECT count(*) FROM t", rows+"; SELECT 1")
			checkNothingIsLeft(other, db) // first, as it waits for the undone rows to leave the group's area
			checkIndexes(other, db, "t")
			if table, _ := other.Scope().FindRelation("", "t"); len(other.Scope().Group(table.Area())) != 2 {
				t.Error("the tables are not in one group")
			}
		})
	}
}

func TestALoadWhoseGroupDissolvesDeletesTheOldRows(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		other, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int); CREATE TABLE u (id int PRIMARY KEY)",
			"SELECT regionfast.place_with('u', 't'); INSERT INTO t VALUES (0, 0, 0)")
		c, hook := loader(t, db)
		var done atomic.Bool
		hook.commit = func(really func() error) error {
			if !done.Swap(true) {
				other.must("DROP TABLE u")
			}
			return really()
		}
		c.must("BEGIN")
		c.mustLoad(1, 200)
		c.must("COMMIT")
		checkNothingIsLeft(c, db)
	})
}

func TestALoadIsRefusedKeysThatAreNotItsOwn(t *testing.T) {
	db := memkv.New()
	c, _ := loader(t, db)
	c.must(groupOfTwo, fiveParents, "INSERT INTO t VALUES (0, 0, 0)", "BEGIN")
	c.mustLoad(1, 200)
	table, _ := c.Scope().FindRelation("", "t")
	for _, pair := range scanAll(db, table.Primary.Span()) { // the parents, the old row and the new ones
		var rows sorted.Builder
		rows.Add(pair.Key, pair.Row, 0)
		txn := db.Begin(kv.Options{})
		_, err := c.txn.loads[0].SwapReceipt(t.Context(), txn, rows.Sort().Block, "worker", []byte("receipt"))
		txn.Rollback()
		if own := table.Primary.TableFilter().Holds(pair.Key); own && err != nil || !own && err != catalog.ErrOutsideLoad {
			t.Errorf("the key %q gave %v", pair.Key, err)
		}
	}
}

const twoPartitions = `CREATE TABLE t (id int PRIMARY KEY, a int, v int) PARTITION BY RANGE (id); CREATE INDEX by_v ON t (v);
	CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100); CREATE TABLE high PARTITION OF t DEFAULT`

func TestALoadThatIsOnlyPartlyKeptLeavesNothingBehind(t *testing.T) {
	for _, after := range []string{"COPY t FROM STDIN", "DROP TABLE high", "ALTER TABLE t DETACH PARTITION low; DROP TABLE t"} {
		faketime.Test(t, func(t *testing.T) {
			db := memkv.New()
			c, _ := loader(t, db)
			c.must(twoPartitions, "BEGIN")
			c.mustLoad(1, 200)
			c.out.copyIn = lines(201, 400)
			c.must(after, "COMMIT")
			checkNothingIsLeft(c, db)
		})
	}
}

func TestWhatACommitDropsGoesThoughItsGatewayDies(t *testing.T) {
	for _, change := range []string{
		"DROP TABLE t", "DROP INDEX by_v", "ALTER TABLE t ALTER a TYPE text", "REINDEX TABLE t", "COPY t FROM STDIN",
		"REFRESH MATERIALIZED VIEW m", "DISCARD TEMP",
	} {
		faketime.Test(t, func(t *testing.T) {
			other, db := open(t, twoPartitions, "INSERT INTO t VALUES (0, 0, 0), (1000, 0, 0)",
				"CREATE MATERIALIZED VIEW m AS SELECT 1")
			c, _ := loader(t, db)
			c.must("CREATE TEMP TABLE scratch AS SELECT 1")
			c.engine.config.Cluster = neverDiscarding{db}
			c.out.copyIn = lines(1, 200)
			c.must(change)
			time.Sleep(time.Second)
			if err := retention.DiscardDue(t.Context(), db, db); err != nil {
				t.Fatal(err)
			}
			checkNothingIsLeft(other, db)
		})
	}
}

// neverDiscarding is the cluster to a node that dies before it has discarded anything.
type neverDiscarding struct{ kv.Cluster }

func (neverDiscarding) Discard(context.Context, base.Span, base.Timestamp) error {
	return context.Canceled
}
