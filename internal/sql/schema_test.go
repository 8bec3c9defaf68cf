package sql

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
)

func TestANodeWithAStaleCatalogObeysTheNewOne(t *testing.T) {
	for _, test := range []struct{ change, sql, want string }{
		{"CREATE TABLE u (id int)", "SELECT * FROM u", "SELECT 0"},
		{"DROP TABLE t CASCADE", "SELECT * FROM t", "ERROR 42P01"},
		{"DROP TABLE t CASCADE", "INSERT INTO t VALUES (2, 2)", "ERROR 42P01"},
		{"DROP TABLE t CASCADE; CREATE TABLE t (a text); INSERT INTO t VALUES ('new')", "SELECT * FROM t", "new; SELECT 1"},
		{"ALTER TABLE t ADD w int DEFAULT 9", "SELECT * FROM t", "1|1|9; SELECT 1"},
		{"ALTER TABLE t ADD CHECK (n < 5)", "UPDATE t SET n = n + 9 WHERE id = 1", "ERROR 23514 t_n_check1"},
		{"ALTER TABLE t DROP CONSTRAINT t_n_check", "INSERT INTO t VALUES (2, -1)", "INSERT 0 1"},
		{"CREATE UNIQUE INDEX once ON t (n)", "INSERT INTO t VALUES (2, 1)", "ERROR 23505 once"},
		{"CREATE TABLE child (id int CONSTRAINT up REFERENCES t); INSERT INTO child VALUES (1)", "DELETE FROM t", "ERROR 23503 up"},
		{"CREATE OR REPLACE VIEW v AS SELECT n + 1 AS n FROM t", "SELECT * FROM v", "2; SELECT 1"},
		{"ALTER TABLE t RENAME TO u", "SELECT count(*) FROM pg_class WHERE relname = 'u'", "1; SELECT 1"},
	} {
		for _, inBlock := range []bool{false, true} {
			changer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO t VALUES (1, 1); CREATE VIEW v AS SELECT n FROM t")
			stale := connect(t, newEngine(t, db, db))
			if changer.must(test.change); inBlock {
				stale.must("BEGIN", "SAVEPOINT not_whole")
			}
			stale.expect(test.sql, test.want)
		}
	}
}

func TestATransactionThatUsedAnOldDefinitionCannotCommit(t *testing.T) {
	changer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other ()")
	c := connect(t, newEngine(t, db, db))
	c.must("BEGIN", "INSERT INTO t VALUES (1, 1)")
	changer.must("ALTER TABLE other ADD a int")
	c.must("SELECT a FROM other", "COMMIT")
	c.must("BEGIN", "INSERT INTO t VALUES (2, 2)")
	changer.must("CREATE INDEX ON t (n)")
	c.expect("COMMIT", "ERROR 40001")
}

// meddling calls a function before each transaction begins.
type meddling struct {
	kv.DB
	meddle func()
}

func (m *meddling) Begin(options kv.Options) kv.Txn {
	m.meddle()
	return m.DB.Begin(options)
}

// checkIndexes compares the entries of each index with the rows that it should have.
func checkIndexes(c conn, db kv.DB, name string) {
	c.t.Helper()
	c.must("SELECT FROM pg_class") // for a fresh catalog
	table, _ := c.Scope().FindRelation("", name)
	for _, index := range table.Indexes {
		entries, txn := 0, db.Begin(kv.Options{})
		for rest := index.Span(); !rest.Empty(); {
			page, after, _ := txn.Scan(context.Background(), rest, 0, false)
			entries, rest = entries+len(page), after
		}
		column := table.Column(index.Keys[0].Column).Name
		c.expect("SELECT count(*) FROM "+name, fmt.Sprint(entries, "; SELECT 1"))
		c.expect(fmt.Sprintf("SELECT count(*) FROM %[1]s a JOIN %[1]s b ON b.%[2]s = a.%[2]s AND b.id + 0 = a.id + 0", name, column), fmt.Sprint(entries, "; SELECT 1"))
	}
}

func TestAnIndexBuiltWhileRowsChangeMatchesItsTable(t *testing.T) {
	for _, unique := range []string{"", "UNIQUE"} {
		const rows = 2*backfillRows + 100
		writer, db := open(t, fmt.Sprintf("CREATE TABLE t (id int PRIMARY KEY, v int, n int); INSERT INTO t SELECT i, i, 0 FROM generate_series(1, %d) i", rows))
		random, next := rand.New(rand.NewPCG(1, 2)), rows
		hook := &meddling{DB: db, meddle: func() {}}
		builder := connect(t, newEngine(t, hook, db))
		hook.meddle = func() {
			for range 20 {
				id := random.IntN(rows)
				next++
				writer.must(fmt.Sprintf([]string{"UPDATE t SET v = %[2]d WHERE id = %[1]d", "DELETE FROM t WHERE id = %[1]d AND %[2]d > 0",
					"INSERT INTO t VALUES (%[2]d, %[2]d, %[1]d)", "UPDATE t SET n = n + %[2]d WHERE id = %[1]d"}[random.IntN(4)], id, next))
			}
		}
		builder.must("CREATE " + unique + " INDEX ON t (v)")
		checkIndexes(writer, db, "t")
	}
}

// restless calls a function before each transaction begins, and again before it commits.
type restless meddling

func (r *restless) Begin(options kv.Options) kv.Txn {
	r.meddle()
	return restlessTxn{r.DB.Begin(options), r}
}

type restlessTxn struct {
	kv.Txn
	db *restless
}

func (t restlessTxn) Commit(ctx context.Context) error {
	t.db.meddle()
	return t.Txn.Commit(ctx)
}

func TestAnIndexHasOneEntryForARowThatNeverStopsChanging(t *testing.T) {
	for _, index := range []string{"INDEX ON t (v)", "UNIQUE INDEX ON t (v)", "INDEX ON t (id, (v / 1000))", "INDEX ON t (id) WHERE v > 0"} {
		writer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
		hook := &restless{DB: db, meddle: func() {}}
		builder := connect(t, newEngine(t, hook, db))
		hook.meddle = func() {
			writer.must("UPDATE t SET v = v + 1 WHERE id IN (SELECT id FROM t WHERE id = 3 FOR UPDATE SKIP LOCKED)")
		}
		builder.must("CREATE " + index)
		if checkIndexes(writer, db, "t"); t.Failed() {
			t.Fatal(index)
		}
	}
}

func TestABuildLeavesBusyRowsToTheirWriters(t *testing.T) {
	// The last two have a row that changes while its entry does not, which its writer therefore never makes.
	for index, wantLocks := range map[string]bool{"(v)": false, "(v) WHERE v > 0": false, "(id, (v / 100000))": true, "(id) WHERE v > 0": true} {
		writer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i FROM generate_series(1, 240) i")
		hook, skipped := &restless{DB: db, meddle: func() {}}, false
		builder := connect(t, newEngine(t, hook, db))
		hook.meddle = func() {
			got := writer.ask("UPDATE t SET v = v + 1 WHERE id IN (SELECT id FROM t WHERE id IN (1, 70, 140, 240) FOR UPDATE SKIP LOCKED)")
			skipped = skipped || got != "UPDATE 4"
		}
		builder.must("CREATE INDEX ON t " + index)
		if checkIndexes(writer, db, "t"); skipped != wantLocks {
			t.Errorf("%s: held up a writer: %v", index, skipped)
		}
	}
}

func TestAnIndexOutlivesTheNodeThatBeganIt(t *testing.T) {
	survivor, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i FROM generate_series(1, 2000) i")
	hook, begun := &meddling{DB: db, meddle: func() {}}, 0
	doomed := connect(t, newEngine(t, hook, db))
	hook.meddle = func() {
		if begun++; begun == 8 {
			panic("the node dies")
		}
	}
	func() {
		defer func() { recover() }()
		doomed.ask("CREATE INDEX by_v ON t (v)")
	}()
	survivor.must("UPDATE t SET v = -v WHERE id % 2 = 0")
	if table, index := survivor.Scope().FindRelation("", "by_v"); index == nil || !index.Building {
		t.Fatalf("the node did not die halfway: %+v", table)
	}
	survivor.expect("SELECT count(*) FROM t WHERE v > 0", "1000; SELECT 1")
	survivor.must("CREATE INDEX by_v ON t (v)")
	checkIndexes(survivor, db, "t")
}

func TestABuilderThatWasOvertakenSucceeds(t *testing.T) {
	other, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i FROM generate_series(1, 9000) i")
	hook, begun := &meddling{DB: db, meddle: func() {}}, 0
	paused := connect(t, newEngine(t, hook, db))
	hook.meddle = func() {
		if begun++; begun == 8 {
			other.must("CREATE UNIQUE INDEX by_v ON t (v)")
		}
	}
	if paused.must("CREATE UNIQUE INDEX by_v ON t (v)"); begun < 8 {
		t.Fatal("it was not overtaken")
	}
	checkIndexes(other, db, "t")
}

func TestAnOnlineChangeThatFailsLeavesNothing(t *testing.T) {
	c, _ := open(t, "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 5), (2, 5), (3, NULL)")
	for change, code := range map[string]string{
		"CREATE UNIQUE INDEX ON t (v)": "23505", "ALTER TABLE t ADD UNIQUE (v)": "23505", "ALTER TABLE t ADD CHECK (v < 5)": "23514",
		"ALTER TABLE t ALTER v SET NOT NULL": "23502", "ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES p": "23503",
	} {
		if got := c.ask(change); !strings.HasPrefix(got, "ERROR "+code) {
			t.Errorf("%s: %s", change, got)
		}
		c.must("BEGIN", "INSERT INTO t VALUES (4, 5), (5, NULL)", "ROLLBACK")
	}
}

func TestWhatIsDroppedIsDiscarded(t *testing.T) {
	c, _ := open(t, "CREATE TABLE gone (id int); CREATE TABLE kept (id int PRIMARY KEY, v int UNIQUE)")
	before := c.engine.catalog.Current().Snapshot
	gone, _ := before.Relation(catalog.PublicSchema, "gone")
	kept, _ := before.Relation(catalog.PublicSchema, "kept")
	c.must("DROP TABLE gone; ALTER TABLE kept DROP v; CREATE TABLE brief (); DROP TABLE brief; CREATE TABLE made ()")
	bounds, garbage := catalog.Difference(before, c.engine.catalog.Current().Snapshot)
	text := fmt.Sprint(garbage)
	if len(bounds) != 2 || len(garbage) != 3 || !strings.Contains(text, gone.Span().String()) || !strings.Contains(text, kept.Indexes[0].Span().String()) {
		t.Errorf("bounds %q, garbage %s", bounds, text)
	}
}

func TestASequenceThatWasRolledBackLeavesNoPosition(t *testing.T) {
	c, _ := open(t)
	for range 2 {
		c.expect("BEGIN; CREATE SEQUENCE s; SELECT nextval('s'); ROLLBACK", "BEGIN; CREATE SEQUENCE; 1; SELECT 1; ROLLBACK")
	}
}

func TestSequencesAreUniqueAcrossNodesAndSeldomMakeATrip(t *testing.T) {
	a, db := open(t, "CREATE TABLE t (id bigserial PRIMARY KEY)")
	b := connect(t, newEngine(t, db, db))
	got := cost(db, func() {
		for range 10 {
			a.must("INSERT INTO t SELECT FROM generate_series(1, 1000)")
			b.must("INSERT INTO t SELECT FROM generate_series(1, 1000)")
		}
	})
	if got.Trips > 100 {
		t.Errorf("20,000 values cost %+v", got)
	}
}

func TestAnotherNodeFinishesOrRemovesWhatADeadOneBegan(t *testing.T) {
	for change, want := range map[string]string{
		"CREATE INDEX ON t (v)": "1|0|f", "ALTER TABLE t ADD UNIQUE (v)": "1|1|f", "CREATE UNIQUE INDEX ON t (w)": "0|0|f",
		"ALTER TABLE t ADD CHECK (v > 0)": "0|1|f", "ALTER TABLE t ADD CHECK (v > 1)": "0|0|f",
		"ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES t": "0|1|f", "ALTER TABLE t ADD FOREIGN KEY (w) REFERENCES t": "0|0|f",
		"ALTER TABLE t ALTER v SET NOT NULL": "0|0|t", "ALTER TABLE t ALTER w SET NOT NULL": "0|0|f",
	} {
		survivor, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int, w int); INSERT INTO t VALUES (1, 1, 9), (2, 2, 9), (3, 3, NULL)")
		unfinished := func() []ddl.Job {
			survivor.engine.reloadCatalog()
			return ddl.Unfinished(survivor.engine.catalog.Current().Snapshot)
		}
		hook, since := &meddling{DB: db, meddle: func() {}}, 0
		doomed := connect(t, newEngine(t, hook, db))
		hook.meddle = func() {
			if since += len(unfinished()); since == 3 { // by now it holds the job's lock
				if survivor.engine.adopt(t.Context(), unfinished()[0]); len(unfinished()) == 0 {
					t.Errorf("%s was taken from a node that was still at it", change)
				}
				since++
				panic("the node dies")
			}
		}
		func() {
			defer func() { recover() }()
			doomed.ask(change)
		}()
		jobs := unfinished()
		if len(jobs) != 1 {
			t.Fatalf("%s did not die halfway: %v", change, jobs)
		}
		if survivor.engine.adopt(t.Context(), jobs[0]); len(unfinished()) > 0 {
			t.Errorf("%s is still unfinished", change)
		}
		survivor.expect(`SELECT (SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass AND indisvalid AND NOT indisprimary),
			(SELECT count(*) FROM pg_constraint WHERE conrelid = 't'::regclass AND convalidated AND contype <> 'p'),
			(SELECT bool_or(attnotnull) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 1)`, want+"; SELECT 1")
		checkIndexes(survivor, db, "t")
	}
}
