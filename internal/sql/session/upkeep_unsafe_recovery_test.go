package session

import (
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

var catalogKeys = base.Prefix(kv.FirstSQLKey)

// lose runs some statements, and then has an unsafe recovery take back what they wrote in a span.
func (c conn) lose(db *memkv.DB, span base.Span, statements ...string) {
	before, err := kv.Now(c.t.Context(), db)
	if err != nil {
		c.t.Fatal(err)
	}
	c.must(statements...)
	db.LoseCommits(span, before)
}

func TestWhatALostSchemaChangeWroteNeverShows(t *testing.T) {
	for name, test := range map[string]struct{ lost, after, want string }{
		"a table": {
			"CREATE TABLE salaries (id int PRIMARY KEY, v text); INSERT INTO salaries VALUES (1, 'secret')",
			"CREATE TABLE notes (id int PRIMARY KEY, body text); SELECT * FROM notes", "CREATE TABLE; SELECT 0"},
		"a table in a group": {
			"CREATE TABLE a (t int REFERENCES t, n int, PRIMARY KEY (t, n)); INSERT INTO a VALUES (1, 1)",
			"CREATE TABLE b (t int REFERENCES t, n int, PRIMARY KEY (t, n)); SELECT * FROM b", "CREATE TABLE; SELECT 0"},
		"an index": {
			"CREATE INDEX ON t ((v + 1))",
			"BEGIN; CREATE INDEX ON t (v); COMMIT; SELECT id FROM t WHERE v = 8", "BEGIN; CREATE INDEX; COMMIT; SELECT 0"},
		"a column": {
			"ALTER TABLE t ADD secret text; UPDATE t SET secret = 'secret'",
			"ALTER TABLE t ADD note text; SELECT note IS NULL FROM t", "ALTER TABLE; t; SELECT 1"},
		"an enum's label": {
			"ALTER TYPE e ADD VALUE 'lost'; COMMIT; UPDATE t SET e = 'lost'",
			"ALTER TYPE e ADD VALUE 'new'; COMMIT; SELECT e::text = 'new' FROM t", "f; SELECT 1"},
		"the cached catalog": {"CREATE TABLE gone ()", "SELECT * FROM gone", "ERROR 42P01"},
	} {
		for _, restarted := range []bool{false, true} {
			c, db := open(t, "CREATE TYPE e AS ENUM ('a')", "CREATE TABLE t (id int PRIMARY KEY, v int, e e)",
				"INSERT INTO t VALUES (1, 7)")
			c.lose(db, catalogKeys, test.lost)
			if restarted {
				c = connect(t, newEngine(t, db, db))
			}
			if got := c.ask(test.after); !strings.HasSuffix(got, test.want) {
				t.Errorf("%s (restarted: %t): got %s, want %s", name, restarted, got, test.want)
			}
		}
	}
}

func TestAnIndexIsNotReadAfterAnUnsafeRecoveryUntilItIsRebuilt(t *testing.T) {
	for _, byHand := range []bool{true, false} {
		c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int CONSTRAINT t_v UNIQUE)",
			"CREATE TABLE child (v int REFERENCES t (v))", "INSERT INTO t VALUES (1, 1), (2, 2)")
		table, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "t")
		c.lose(db, table.Indexes[0].Span(), "UPDATE t SET v = 5 WHERE id = 1")
		c.expect("SELECT id FROM t WHERE v = 5", "1; SELECT 1")
		if byHand {
			c.must("REINDEX TABLE t")
		} else if err := c.engine.rebuildStale(t.Context(), table, table.Indexes[0].ID); err != nil {
			t.Fatal(err)
		}
		if plan := c.ask("EXPLAIN SELECT id FROM t WHERE v = 5"); !strings.Contains(plan, "t_v") {
			t.Errorf("the index is not used: %s", plan)
		}
		c.expect("SELECT id FROM t WHERE v = 5", "1; SELECT 1")
		c.expect("INSERT INTO t VALUES (3, 1)", "INSERT 0 1")
		c.expect("INSERT INTO t VALUES (4, 5)", "ERROR 23505 t_v")
		c.expect("INSERT INTO child VALUES (5)", "INSERT 0 1")
		c.expect("INSERT INTO child VALUES (6)", "ERROR 23503 child_v_fkey")
	}
}

// A restore asks for all the garbage that there has ever been.
func TestWhatAMendingSkipsIsAFewSpans(t *testing.T) {
	c, db := open(t)
	empty := c.engine.catalog.Current().Snapshot
	c.must("CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE)")
	c.lose(db, catalogKeys)
	c.must("REINDEX TABLE t", "CREATE TABLE later (id int PRIMARY KEY)")
	now := c.engine.catalog.Current().Snapshot
	bounds, garbage := catalog.Difference(empty, now)
	if len(bounds) != 4 || len(garbage) != 2 {
		t.Fatalf("%d bounds and %d spans of garbage", len(bounds), len(garbage))
	}
	for _, name := range []string{"t", "later"} {
		table, _ := now.Relation(catalog.PublicSchema, name)
		for _, index := range table.AllIndexes() {
			if slices.ContainsFunc(garbage, index.Span().Overlaps) {
				t.Errorf("%s is taken for garbage", index.Name)
			}
		}
	}
}

func TestAWriteDoesNotGoByAStaleUniqueIndex(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int CONSTRAINT t_v UNIQUE, n int)",
		"CREATE TABLE child (v int REFERENCES t (v))", "INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)")
	table, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "t")
	rebuild := func() error { return c.engine.rebuildStale(t.Context(), table, table.Indexes[0].ID) }
	writes := []string{
		"INSERT INTO t VALUES (3, 1, 0) ON CONFLICT (v) DO UPDATE SET n = 99",
		"INSERT INTO t VALUES (3, 5, 0)", "INSERT INTO child VALUES (1)", "INSERT INTO child VALUES (5)",
	}
	c.lose(db, table.Indexes[0].Span(), "UPDATE t SET v = 5 WHERE id = 1")
	c.must("SET lock_timeout = 1")
	for _, write := range writes {
		c.expect(write, "ERROR 55P03")
	}
	c.expect("UPDATE t SET n = 1 WHERE id = 1", "UPDATE 1")

	waiter := connect(t, c.engine)
	answer := make(chan string)
	go func() { answer <- waiter.ask("INSERT INTO child VALUES (5)") }()
	if err := rebuild(); err != nil {
		t.Fatal(err)
	}
	if got := <-answer; got != "INSERT 0 1" {
		t.Errorf("the write that waited got %s", got)
	}

	// Half of a transaction is lost, which leaves two rows with one value.
	one := table.AppendRowKey(nil, []types.Value{types.NewInt(2)})
	c.lose(db, base.Point(base.Key(one)), "UPDATE t SET v = 3 WHERE id = 2; INSERT INTO t VALUES (4, 2, 0)")
	if rebuild() == nil {
		t.Fatal("the index was rebuilt over duplicates")
	}
	for _, write := range writes {
		c.expect(write, "ERROR 55000")
	}
	c.must("RESET lock_timeout", "DELETE FROM t WHERE id = 4", "REINDEX INDEX t_v", "INSERT INTO t VALUES (3, 3, 0)")
}

func TestATransactionThatOutlivesAnUnsafeRecoveryReadsNoIndexThatLags(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int)", "CREATE UNIQUE INDEX ON t (v)", "CREATE TABLE other ()")
	table, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "t")
	c.lose(db, table.Indexes[0].Span(), "INSERT INTO t VALUES (1, 7)", "BEGIN", "TABLE other")
	c.expect("SELECT id FROM t WHERE v = 7", "ERROR 40001")
	c.must("ROLLBACK")
	c.expect("SELECT id FROM t WHERE v = 7", "1; SELECT 1")
}
