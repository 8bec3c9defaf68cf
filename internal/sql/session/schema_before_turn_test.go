package session

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

const tablesAtRest = `CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p SELECT generate_series(1, %[1]d);
	CREATE TABLE t (id int, v int); INSERT INTO t SELECT i, i FROM generate_series(1, %[1]d) i`

// restedFor is how long ago the tables were written. A change of those that have not come to rest is made in steps.
var restedFor = []time.Duration{restsAfter + time.Second, 0}

// Each change has a query for the rows that break it.
var changesAhead = map[string]string{
	"CREATE INDEX ON t (v)":                          "SELECT WHERE false",
	"CREATE UNIQUE INDEX ON t (v)":                   "SELECT FROM t GROUP BY v + 0 HAVING count(v) > 1",
	"ALTER TABLE t ADD PRIMARY KEY (v)":              "SELECT FROM t GROUP BY v + 0 HAVING count(v) <> 1",
	"ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES p": "SELECT FROM t WHERE v + 0 NOT IN (SELECT id + 0 FROM p)",
	"ALTER TABLE t ADD CHECK (v > 0)":                "SELECT FROM t WHERE v + 0 <= 0",

	"ALTER TABLE t ALTER id TYPE numeric USING id + 0":               "SELECT WHERE false",
	"ALTER TABLE t ADD twice int GENERATED ALWAYS AS (v * 2) STORED": "SELECT FROM t WHERE twice <> v * 2",

	"BEGIN; ALTER TABLE t ALTER id TYPE numeric USING id + 0; COMMIT":               "SELECT WHERE false",
	"BEGIN; ALTER TABLE t ADD twice int GENERATED ALWAYS AS (v * 2) STORED; COMMIT": "SELECT FROM t WHERE twice <> v * 2",
}

// writesOfT are the meddles that write rows of the table. The COMMIT is that of an earlier INSERT.
var writesOfT = []string{"INSERT INTO t VALUES (0, 2)", "UPDATE t SET v = -1 WHERE id = 2", "COMMIT"}

func TestWorkAheadIsRightWhateverHappensAtAnyStep(t *testing.T) {
	slowtest.Skip(t)
	meddles := slices.Concat(writesOfT, []string{
		"DELETE FROM p WHERE id = 2", "ALTER TABLE t ALTER v TYPE bigint USING v / 2", "CREATE INDEX ON t (id)",
		"CREATE TYPE pair AS (a int, b int)",
	})
	for change, broken := range changesAhead {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			for _, meddle := range meddles {
				for _, rows := range []int{3, 12} {
					for _, rested := range restedFor {
						for step, reached := 1, true; reached; step++ {
							faketime.Test(t, func(t *testing.T) {
								reached = meddleAhead(t, rows, rested, change, broken, meddle, step)
							})
						}
					}
				}
			}
		})
	}
}

func meddleAhead(t *testing.T, rows int, rested time.Duration, change, broken, meddle string, step int) (reached bool) {
	other, db := open(t, fmt.Sprintf(tablesAtRest, rows), "SET statement_timeout = 20")
	plain, _ := open(t, fmt.Sprintf(tablesAtRest, rows))
	db.Advance(rested)
	if meddle == "COMMIT" {
		other.must("BEGIN", "INSERT INTO t VALUES (0, -1)")
		plain.must("BEGIN", "INSERT INTO t VALUES (0, -1)")
	}
	c, hook := meddled(t, db)
	c.engine.loadSizes = tinyLoads
	c.engine.loadSizes.runBytes = 1 << 20
	c.engine.surveyWideSlots(t.Context())
	done := make(chan string, 1)
	var calls atomic.Int64
	hook.before = func() {
		if calls.Add(1) == int64(step) {
			done <- other.ask("%s", meddle)
		}
	}
	var answers []string
	for statement := range strings.SplitSeq(change, "; ") { // so that the node cannot run a block again
		answers = append(answers, c.ask("%s", statement))
	}
	got := strings.Join(answers, "; ")
	reached = calls.Swap(int64(step)) >= int64(step)
	if !reached {
		done <- other.ask("%s", meddle) // with the old catalog
	}
	meddled := <-done
	if !strings.Contains(meddled, "ERROR") {
		plain.must(meddle)
	}
	plain.must("ROLLBACK")
	wroteMeanwhile := reached && slices.Contains(writesOfT, meddle) && !strings.Contains(meddled, "ERROR")
	switch {
	case !strings.Contains(got, "ERROR"):
		other.expect(broken, "SELECT 0")
	case got == "BEGIN; ALTER TABLE; ERROR 40001" && wroteMeanwhile:
		// The other engine hears nothing of the table's lock, so the block has as good as lost that.
	default:
		if want := plain.ask("%s", change); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	const all = "SELECT id, v FROM t ORDER BY id + 0"
	other.expect(all, plain.ask(all))
	checkIndexes(other, db, "t")
	checkNothingIsLeft(other, db)
	if t.Failed() {
		t.Fatalf("%s on %d rows, with %s at step %d, which gave %s", change, rows, meddle, step, meddled)
	}
	return reached
}

func TestWorkAheadHoldsUpNoSchemaChangeAndEndsNoReader(t *testing.T) {
	for _, change := range []string{"CREATE INDEX ON t (v)", "ALTER TABLE t ADD PRIMARY KEY (v)"} {
		faketime.Test(t, func(t *testing.T) {
			other, db := open(t, fmt.Sprintf(tablesAtRest, 30), "SET lock_timeout = 20")
			db.Advance(restsAfter + time.Second)
			reader := connect(t, other.engine)
			c, hook := loader(t, db)
			var done atomic.Bool
			hook.commit = func(really func() error) error {
				if !done.Swap(true) {
					other.expect("CREATE TABLE another (id int)", "CREATE TABLE")
				}
				return really()
			}
			reader.must("BEGIN", "SELECT FROM t")
			c.must(change)
			if !done.Load() {
				t.Errorf("%s wrote no chunk", change)
			} else if strings.Contains(change, "INDEX") {
				reader.must("SELECT FROM t", "INSERT INTO p VALUES (0)", "COMMIT")
			}
		})
	}
}

// This is how pg_restore loads a partition, while another of its jobs indexes the parent.
func TestALoadAfterATruncationHoldsUpOnlyChangesOfItsOwnTables(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		other, db := open(t, "CREATE TABLE whole (id int, a int, v int) PARTITION BY LIST (a)",
			"CREATE TABLE t PARTITION OF whole DEFAULT")
		c, _ := loader(t, db)
		c.must("BEGIN", "TRUNCATE ONLY t")
		other.must("SET lock_timeout = 20", "CREATE TABLE another (id int)", "RESET lock_timeout")
		indexed := make(chan string)
		go func() { indexed <- other.ask("CREATE INDEX ON whole (v)") }()
		synctest.Wait()
		if got := c.copyIn("COPY t FROM STDIN", lines(1, 50)); got != "COPY 50" {
			t.Error(got)
		}
		c.expect("COMMIT", "COMMIT")
		if got := <-indexed; got != "CREATE INDEX" {
			t.Error(got)
		}
		other.expect("SELECT count(*) FROM t WHERE v > 0", "50; SELECT 1")
		checkIndexes(other, db, "t")
	})
}

func TestATruncationOfAnEmptyTableStillRemovesWhatComesBeforeItsCommit(t *testing.T) {
	other, db := open(t, "CREATE TABLE t (id int)")
	c, _ := loader(t, db)
	c.must("BEGIN", "TRUNCATE t", "INSERT INTO t VALUES (1)")
	other.must("INSERT INTO t VALUES (2)")
	c.expect("COMMIT", "ERROR 40001")
}

func TestTheRowsOfALargeQueryGoIntoALoad(t *testing.T) {
	db := memkv.New()
	c, hook := loader(t, db)
	watcher := connect(t, c.engine)
	const rows = "SELECT i AS id, -i AS v FROM generate_series(1, 300) i"
	c.must("CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE); CREATE TABLE u (LIKE t INCLUDING ALL)",
		"CREATE MATERIALIZED VIEW m AS "+rows+" WITH NO DATA; CREATE UNIQUE INDEX ON m (v)")
	for table, statement := range map[string]string{
		"t": "INSERT INTO t " + rows, "u": "BEGIN; INSERT INTO u " + rows + "; COMMIT",
		"c": "CREATE TABLE c AS " + rows, "m": "REFRESH MATERIALIZED VIEW m",
	} {
		var looked atomic.Bool
		hook.commit = func(really func() error) error {
			if !looked.Swap(true) {
				watcher.expect("SELECT command, tuples_processed > 0 FROM pg_stat_progress_copy", "INSERT|t; SELECT 1")
			}
			return really()
		}
		c.must(statement)
		if !looked.Load() {
			t.Errorf("%s was one commit", statement)
		}
		c.expect("SELECT count(*), sum(v) FROM "+table, "300|-45150; SELECT 1")
		checkIndexes(c, db, table)
	}
}

func TestChangesThatWaitForTheTurnShareACommit(t *testing.T) {
	for _, meddle := range []string{"SELECT", "INSERT INTO t VALUES (1, 0)"} {
		faketime.Test(t, func(t *testing.T) {
			other, db := open(t, fmt.Sprintf(tablesAtRest, 30), "CREATE TABLE u AS TABLE t")
			c, _ := loader(t, db)
			db.Advance(restsAfter + time.Second)
			c.must("CREATE INDEX first ON p (id)", "CREATE INDEX second ON p (id)") // so that the node has spare spaces
			answers := map[string]string{
				"CREATE INDEX a ON t (v)": "CREATE INDEX", "ALTER TABLE u ADD PRIMARY KEY (v)": "ALTER TABLE",
				"COMMENT ON TABLE p IS 'x'": "COMMENT", "COMMENT ON TABLE missing IS 'x'": "ERROR 42P01",
				"CREATE UNIQUE INDEX b ON t ((v / 2))": "ERROR 23505 b", "CREATE UNIQUE INDEX c ON t (id)": "CREATE INDEX",
			}
			if meddle != "SELECT" {
				answers["CREATE UNIQUE INDEX c ON t (id)"] = "ERROR 23505 c"
			}
			other.must("BEGIN", "CREATE TABLE holds_the_turn ()")
			var sessions sync.WaitGroup
			for statement, want := range answers {
				session := connect(t, c.engine)
				sessions.Go(func() { session.expect(statement, want) })
			}
			time.Sleep(time.Second)
			connect(t, other.engine).must(meddle)
			other.must("COMMIT")
			sessions.Wait()
			checkIndexes(other, db, "t")
			checkNothingIsLeft(other, db)
			other.expect("SELECT count(*) FROM u WHERE v > 0", "30; SELECT 1")
			if meddle == "SELECT" && committed(t, db, "u").Written != committed(t, db, "p").Written {
				t.Error("the statements have committed one by one")
			}
		})
	}
}

// overloadedOnce turns away the first call of one transaction, after it has admitted so many.
type overloadedOnce struct {
	*memkv.DB
	admits atomic.Int64
}

type unadmittedTxn struct {
	kv.FullTxn
	admit func() error
}

func (db *overloadedOnce) Begin(options kv.Options) kv.FullTxn {
	return unadmittedTxn{db.DB.Begin(options), sync.OnceValue(func() error {
		if db.admits.Add(-1) == -1 {
			return kv.ErrOverloaded
		}
		return nil
	})}
}

func (t unadmittedTxn) Do(ctx context.Context, ops []kv.Op) error {
	if err := t.admit(); err != nil {
		return err
	}
	return t.FullTxn.Do(ctx, ops)
}

func (t unadmittedTxn) Commit(ctx context.Context) error {
	if err := t.admit(); err != nil {
		t.Rollback()
		return err
	}
	return t.FullTxn.Commit(ctx)
}

func TestASchemaChangeOutlastsABriefOverload(t *testing.T) {
	for change := range changesAhead {
		for admits, wasRefused := int64(0), true; wasRefused && !t.Failed(); admits++ {
			faketime.Test(t, func(t *testing.T) {
				db := &overloadedOnce{DB: memkv.New()}
				db.admits.Store(-1)
				e := newEngine(t, db, db.DB)
				e.loadSizes = tinyLoads
				c := connect(t, e)
				c.must(fmt.Sprintf(tablesAtRest, 10))
				time.Sleep(2 * restsAfter)
				db.admits.Store(admits)
				c.must(change)
				wasRefused = db.admits.Swap(-1) < 0
				time.Sleep(time.Minute) // for a refusal of whoever tidies up
			})
		}
	}
}
