package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/spill"
)

// tinyLoads has a few dozen rows take the routes of millions.
var tinyLoads = loadSizes{
	largeRows: 8, largeBytes: 1 << 20, blocksFrom: 20, spaceFrom: 200, oneCommit: 24_000, oneStatement: 6000,
	spaceInBlockFrom: 200, runBytes: 1, divertFrom: 4, shareBytes: 1 << 30, triesAhead: 3,
}

// ingesting calls a function in place of each commit that ingests rows.
type ingesting struct {
	*memkv.DB
	commit    func(really func() error) error
	hadBlocks atomic.Bool // a client's own transaction has ingested some
	failures  []error     // of the next commits of such transactions

	commitsWithBlocks atomic.Int64
}

func (db *ingesting) Begin(options kv.Options) kv.FullTxn {
	return &ingestingTxn{FullTxn: db.DB.Begin(options), db: db, ofClient: options.Guard != nil}
}

type ingestingTxn struct {
	kv.FullTxn
	db                *ingesting
	ingests, ofClient bool
}

func (t *ingestingTxn) Ingest(rows sorted.Block, vacancy kv.Vacancy) error {
	t.ingests = true
	if t.ofClient {
		t.db.hadBlocks.Store(true)
	}
	return t.FullTxn.Ingest(rows, vacancy)
}

func (t *ingestingTxn) Commit(ctx context.Context) error {
	if t.ingests {
		t.db.commitsWithBlocks.Add(1)
	}
	if t.ingests && t.ofClient && len(t.db.failures) > 0 {
		err := t.db.failures[0]
		t.db.failures = t.db.failures[1:]
		t.Rollback()
		return err
	}
	if !t.ingests || t.ofClient || t.db.commit == nil {
		return t.FullTxn.Commit(ctx)
	}
	return t.db.commit(func() error { return t.FullTxn.Commit(ctx) })
}

// loader returns a session whose node has tinyLoads.
func loader(t *testing.T, db *memkv.DB) (conn, *ingesting) {
	hook := &ingesting{DB: db}
	e := newEngine(t, hook, db)
	e.loadSizes = tinyLoads
	e.surveyWideSlots(t.Context())
	return connect(t, e), hook
}

func (c conn) copyIn(statement, data string) string {
	c.out.copyIn = data
	return c.send(Request{Kind: Query, SQL: statement})
}

// lines returns the rows (id, id % 5, id) for some ids.
func lines(from, to int) string {
	var data strings.Builder
	for id := from; id <= to; id++ {
		fmt.Fprintf(&data, "%d\t%d\t%d\n", id, id%5, id)
	}
	return data.String()
}

// checkNothingIsLeft demands that all stored keys are of some table, once the work in the background is done.
func checkNothingIsLeft(c conn, db kv.DB) {
	c.t.Helper()
	time.Sleep(time.Second)
	c.must("SELECT FROM pg_class") // for a fresh catalog
	for _, pair := range slices.Concat(scanAll(db, catalog.Loads), scanAll(db, base.Span{Start: kv.FirstTableKey, End: base.MaxKey})) {
		if placing.TableOfKey(c.pin.Snapshot(), pair.Key) == nil {
			c.t.Fatalf("the key %q is left behind", pair.Key)
		}
	}
}

var loadedSchemas = []string{
	"CREATE TABLE t (id int NOT NULL, a int, v int)",
	"CREATE TABLE t (id int PRIMARY KEY, a int REFERENCES p, v int UNIQUE); CREATE INDEX ON t (a) WHERE v > 3",
	"CREATE TABLE t (id int, a int REFERENCES p, v int CHECK (v <> 777), CONSTRAINT t_pkey PRIMARY KEY (a, id))", // in p's group
	`CREATE TABLE t (id int PRIMARY KEY, a int, v int, n serial) PARTITION BY HASH (id); CREATE INDEX ON t (v);
	CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1)`,
}

var loadedStatements = []string{
	"BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "ROLLBACK TO s",
	"TRUNCATE t", "TRUNCATE t", "DELETE FROM t WHERE id % 2 = 0", "INSERT INTO t VALUES (5000, 1, 5000)",
	"UPDATE t SET v = -v WHERE id % 7 = 0", "SELECT count(*) FROM pg_class WHERE relname = 't'",
	"ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey",
	"ALTER TABLE t ALTER v TYPE bigint USING v + 1000", "ALTER TABLE t ALTER id TYPE int USING id / 2",
	"REINDEX TABLE t", "UPDATE t SET v = NULL WHERE id % 3 = 0",
	"ALTER TABLE t ADD CONSTRAINT y UNIQUE (a) DEFERRABLE; ALTER TABLE t DROP CONSTRAINT y",
	"ALTER TABLE t ADD CONSTRAINT y UNIQUE (v) DEFERRABLE; ALTER TABLE t DROP CONSTRAINT y",
	"CREATE INDEX ON t (v, a)", "CREATE UNIQUE INDEX ON t (id, v)", "CREATE UNIQUE INDEX x ON t (a); DROP INDEX x",
	"ALTER TABLE t ADD UNIQUE (a, id) DEFERRABLE", "CREATE INDEX ON t USING gin ((ARRAY[a, id]))",
	"INSERT INTO t SELECT i, i % 5, i FROM generate_series(2000, 2011) i",
	"INSERT INTO t SELECT i, i % 5, i FROM generate_series(2010, 2090) i",
	"INSERT INTO t SELECT 2100 + i % 9, i % 9 % 5, 2100 + i FROM generate_series(0, 9) i",
	"INSERT INTO t SELECT 2200 + i, i % 5, 2200 + i % 70 FROM generate_series(0, 70) i",
	"INSERT INTO t SELECT 2300 + i, i % 5, 2300 + least(i, 69) FROM generate_series(0, 70) i",
	"INSERT INTO t SELECT i, (i - 2400) / 14, i FROM generate_series(2400, 2470) i",
	"INSERT INTO t SELECT id + 20000, a, v + 20000 FROM t WHERE id < 20000 AND NOT EXISTS (SELECT FROM t WHERE id >= 20000)",
	"CREATE TABLE u AS SELECT id, v FROM t; SELECT count(*), sum(id), sum(v) FROM u; DROP TABLE u",
	`CREATE MATERIALIZED VIEW m AS SELECT id, a FROM t; CREATE UNIQUE INDEX ON m (id); REFRESH MATERIALIZED VIEW m;
	SELECT count(*), sum(a) FROM m WHERE id > 3; DROP MATERIALIZED VIEW m`,
	"ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p", "ALTER TABLE t ADD CHECK (id <> 5000)",
}

func TestBulkWorkGivesTheSameAnswersAsRowByRow(t *testing.T) {
	slowtest.Skip(t)
	var chunks atomic.Int64
	folder := &spill.Folder{Path: t.TempDir(), Room: func() int64 { return 1 << 30 }}
	for seed := range uint64(320) {
		faketime.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 37))
			plain, _ := open(t)
			db := memkv.New()
			inBulk, hook := loader(t, db)
			if seed%3 > 0 {
				inBulk.engine.config.Spilling.Folder = folder
			}
			hook.commit = func(really func() error) error {
				switch chunks.Add(1) % 7 {
				case 0:
					return kv.ErrAmbiguous
				case 3:
					_ = really()
					return kv.ErrAmbiguous
				}
				return really()
			}
			var script []string
			both := func(statement, data string) string {
				script = append(script, fmt.Sprintf("%s %.30q", statement, data))
				want, got := plain.copyIn(statement, data), inBulk.copyIn(statement, data)
				const duplicate = "ERROR 23505" // a COPY may have them in several indexes, and name any
				if got != want && !(data != "" && strings.HasPrefix(got, duplicate) && strings.HasPrefix(want, duplicate)) {
					t.Fatalf("seed %d: %s\n got: %s\nwant: %s", seed, strings.Join(script, "\n"), got, want)
				}
				return got
			}
			both([]string{"", "BEGIN"}[r.IntN(2)], "")
			both("CREATE TABLE p (id int PRIMARY KEY);"+loadedSchemas[seed%4]+"; INSERT INTO p SELECT generate_series(0, 4)", "")
			for range 14 {
				statement, data := loadedStatements[r.IntN(len(loadedStatements))], ""
				if r.IntN(3) == 0 {
					from := 100 * r.IntN(6)
					statement, data = "COPY t (id, a, v) FROM STDIN", lines(from, from+r.IntN(60))
					if r.IntN(4) == 0 { // one fault, among keys that are new
						from = 10_000 + 100*len(script)
						fault := []string{lines(from, from), "9999\t9\t9999\n", "9998\t1\t777\n", "x\n"}[r.IntN(4)]
						data = lines(from, from+r.IntN(60)) + fault
					}
				}
				if strings.Contains(both(statement, data), "ERROR") && strings.Contains(both("ROLLBACK TO s", ""), "ERROR") {
					both("ROLLBACK", "")
				}
				both("SELECT id, a, v FROM t ORDER BY 1, 2, 3", "")
				if seed%8 >= 4 {
					db.Advance(restsAfter + time.Second)
					_ = inBulk.engine.lease.Renew(t.Context()) // or it would take every table for one that a feed reads
				}
			}
			both("COMMIT", "")
			if !strings.Contains(both("SELECT id, a, v FROM t ORDER BY 1, 2, 3", ""), "ERROR") {
				checkIndexes(inBulk, db, []string{"t", "t", "t", "t1"}[seed%4])
			}
			checkNothingIsLeft(inBulk, db)
		})
	}
	if chunks.Load() < 1000 {
		t.Errorf("only %d chunks were written", chunks.Load())
	}
}

func TestALoadTakesMoreThanTheNodesMemory(t *testing.T) {
	db := memkv.New()
	e := NewEngine(Config{DB: db, Cluster: db, Node: 1, Memory: 16 << 20})
	if err := e.lease.Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	c := connect(t, e)
	c.must("CREATE TABLE t (id int NOT NULL, a int, v int UNIQUE, note text)")
	data := strings.ReplaceAll(lines(1, 100_000), "\n", "\t"+strings.Repeat("x", 100)+"\n")
	if got := c.copyIn("COPY t FROM STDIN", data); got != "COPY 100000" {
		t.Fatal(got)
	}
	c.must("ALTER TABLE t ADD PRIMARY KEY (id)")
	c.expect("SELECT count(*), sum(id) FROM t WHERE v > 0", "100000|5000050000; SELECT 1")
}

func TestOthersSeeNothingOfALoadAndLoseNothingToIt(t *testing.T) {
	for _, test := range []struct{ meanwhile, answer, count string }{
		{"INSERT INTO t VALUES (900, 0, 900)", "COPY 50", "51"},
		{"INSERT INTO t SELECT i, 0, i FROM generate_series(901, 930) i", "COPY 50", "80"},
		{"INSERT INTO t VALUES (900, 0, 7)", "ERROR 23505 t_v_key", "1"},
		{"ALTER TABLE t ADD CHECK (v < 10)", "ERROR 23514 t_v_check", "0"},
		{"COPY t FROM STDIN", "COPY 50", "100"},
		{"CREATE TABLE another (id int)", "COPY 50", "50"},
	} {
		faketime.Test(t, func(t *testing.T) {
			db := memkv.New()
			other, _ := loader(t, db)
			other.must("CREATE TABLE t (id int PRIMARY KEY, a int, v int UNIQUE)")
			c, hook := loader(t, db)
			var done atomic.Bool
			hook.commit = func(really func() error) error {
				err := really()
				if !done.Swap(true) {
					other.expect("SELECT count(*) FROM t", "0; SELECT 1")
					other.out.copyIn = lines(101, 150)
					other.must(test.meanwhile)
				}
				return err
			}
			if got := c.copyIn("COPY t FROM STDIN", lines(1, 50)); got != test.answer {
				t.Errorf("beside %s, the COPY gave %s", test.meanwhile, got)
			}
			other.expect("SELECT count(*) FROM t", test.count+"; SELECT 1")
			checkIndexes(other, db, "t")
			checkNothingIsLeft(other, db)
		})
	}
}

func TestALoadThatIsTakenForDeadNeverCommits(t *testing.T) {
	for _, statement := range []string{"COPY u FROM STDIN", "ALTER TABLE t ALTER v TYPE bigint USING v + 1"} {
		for _, early := range []bool{true, false} {
			faketime.Test(t, func(t *testing.T) {
				other, db := open(t, "CREATE TABLE p (id int PRIMARY KEY);"+loadedSchemas[2], "CREATE TABLE u (LIKE t)",
					"INSERT INTO p VALUES (1); INSERT INTO t SELECT i, 1, 1 FROM generate_series(1, 50) i")
				c, hook := loader(t, db)
				hook.commit = func(really func() error) error {
					if early {
						other.engine.endSilentLoads(t.Context(), 0)
					}
					return really()
				}
				c.must("BEGIN")
				got := c.copyIn(statement, lines(1, 100))
				other.engine.endSilentLoads(t.Context(), 0)
				checkNothingIsLeft(other, db)
				if got += c.ask("COMMIT"); !strings.Contains(got, "ERROR 40001") {
					t.Errorf("%s gave %s", statement, got)
				}
				other.expect("SELECT sum(v) + (SELECT count(*) FROM u) FROM t", "50; SELECT 1")
				checkNothingIsLeft(other, db)
			})
		}
	}
}

func TestALoadKeepsTheSplitsAndHomesOfItsTable(t *testing.T) {
	c, _ := loader(t, memkv.New())
	c.must("CREATE TABLE t (id int PRIMARY KEY, a int, v int)", "SELECT regionfast.split_at('t', 10)",
		"SELECT regionfast.set_home('t', 20, 30, 'eu-west')")
	const ranges = "SELECT start_key, home_region FROM regionfast.ranges WHERE table_name = 't' AND start_key ~ '^[0-9]+$'"
	before := c.ask(ranges)
	if got := c.copyIn("COPY t FROM STDIN", lines(1, 200)); got != "COPY 200" {
		t.Fatal(got)
	}
	c.expect(ranges, before)
	if table, _ := c.Scope().FindRelation("", "t"); table.Loaded == nil {
		t.Error("the COPY was too small to be a load")
	}
}

func TestAHugeCopyCopiesATableThatIsAtRestButDoesNotStopItsWriters(t *testing.T) {
	other, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int UNIQUE)")
	c, hook := loader(t, db)
	for _, from := range []int{1, 1001} {
		if got := c.copyIn("COPY t FROM STDIN", lines(from, from+299)); got != "COPY 300" {
			t.Fatal(got)
		}
	}
	var done atomic.Bool
	hook.commit = func(really func() error) error {
		if !done.Swap(true) {
			other.must("DELETE FROM t WHERE id = 1")
		}
		return really()
	}
	if got := c.copyIn("COPY t FROM STDIN", lines(2001, 9000)); got != "ERROR 40001" {
		t.Errorf("beside a writer, the COPY gave %s", got)
	}
	other.expect("SELECT count(*) FROM t", "599; SELECT 1")
	checkIndexes(other, db, "t")
}

func TestBulkWorkShowsItsProgress(t *testing.T) {
	c, hook := loader(t, memkv.New())
	watcher := connect(t, c.engine)
	c.must("CREATE TABLE t (id int NOT NULL, a int, v int)")
	const views = `SELECT relid::regclass, command, tuples_processed, tuples_excluded FROM pg_stat_progress_copy
		UNION ALL SELECT relid::regclass, command, tuples_done, 0 FROM pg_stat_progress_create_index`
	c.engine.loadSizes.runBytes = 1 << 20 // so that all is read before anything is written
	for _, step := range [][2]string{
		{"COPY t FROM STDIN WHERE id > 10", "t|COPY FROM|40|10"},
		{"CREATE INDEX ON t (v)", "t|CREATE INDEX|40|0"},
		{"ALTER TABLE t ADD PRIMARY KEY (id)", "t|CREATE INDEX|40|0"},
	} {
		var looked atomic.Bool
		hook.commit = func(really func() error) error {
			if !looked.Swap(true) {
				watcher.expect(views, step[1]+"; SELECT 1")
			}
			return really()
		}
		if got := c.copyIn(step[0], lines(1, 50)); !looked.Load() {
			t.Errorf("%s wrote no chunk: %s", step[0], got)
		}
		watcher.expect(views, "SELECT 0")
	}
}

func TestALoadWithManyParentsChecksThemAtItsEnd(t *testing.T) {
	for meanwhile, want := range map[string]string{
		"SELECT": "COPY 200", "DELETE FROM p WHERE id = 7": "ERROR 23503 t_v_fkey", "DELETE FROM p WHERE id = 201": "COPY 200",
	} {
		other, db := open(t, "CREATE TABLE p (id int PRIMARY KEY, a int, v int); SET lock_timeout = 100",
			"CREATE TABLE t (id int PRIMARY KEY, a int, v int REFERENCES p)")
		c, hook := loader(t, db)
		c.copyIn("COPY p FROM STDIN", lines(1, 300))
		var done atomic.Bool
		hook.commit = func(really func() error) error {
			if !done.Swap(true) {
				other.must(meanwhile) // so no parent is locked
			}
			return really()
		}
		if got := c.copyIn("COPY t FROM STDIN", lines(1, 200)); got != want {
			t.Errorf("beside %s, the COPY gave %s", meanwhile, got)
		}
	}
}

func TestTheCheckOfALargeTableFindsItsOneOrphan(t *testing.T) {
	c, _ := loader(t, memkv.New())
	c.must("CREATE TABLE p (id bigint, a int, UNIQUE (a, id)); CREATE TABLE t (id int, a int, v int)",
		"INSERT INTO p SELECT i, i % 5 FROM generate_series(1, 99) i; INSERT INTO t SELECT id, a FROM p")
	for _, form := range []string{"%s", "SELECT 1 WHERE false; %s"} { // online, and in a migration
		for _, test := range []struct{ row, match, want string }{
			{"7, 3", "", "ERROR 23503 k"}, {"7, NULL", "MATCH FULL", "ERROR 23503 k"}, {"700, NULL", "", "ALTER TABLE"},
		} {
			c.must("INSERT INTO t VALUES (" + test.row + ", 1)")
			got := c.ask(form, "ALTER TABLE t ADD CONSTRAINT k FOREIGN KEY (id, a) REFERENCES p (id, a) "+test.match)
			if !strings.HasSuffix(got, test.want) {
				t.Errorf("with the row (%s): %s", test.row, got)
			}
			c.must("ALTER TABLE t DROP CONSTRAINT IF EXISTS k", "DELETE FROM t WHERE v = 1")
		}
	}
}

// Closing the table only spares the rewrite a conflict.
func TestALargeRewriteLosesNoWriteThatGetsPastItsClosedTable(t *testing.T) {
	db := memkv.New()
	c, hook := loader(t, db)
	c.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50)", "SELECT FROM t")
	table, _ := c.Scope().FindRelation("", "t")
	first := scanAll(db, table.Primary.Span())[0].Key
	var done atomic.Bool
	hook.commit = func(really func() error) error {
		if !done.Swap(true) {
			_ = kv.Update(t.Context(), db, func(txn kv.Txn) error { txn.Put(first, nil); return nil })
		}
		return really()
	}
	c.must("ALTER TABLE t ALTER id TYPE bigint USING id + 1")
	c.expect("SELECT count(*) FROM t", "49; SELECT 1")
}

func TestACopyFailsAtItsFirstFaultyLine(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (id int NOT NULL, a int, v int)")
	if got := c.copyIn("COPY t FROM STDIN", "\\N\t1\t1\n2\tx\t2\n"); !strings.HasPrefix(got, "ERROR 23502") {
		t.Error(got)
	}
}
