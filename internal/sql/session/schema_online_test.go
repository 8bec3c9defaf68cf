package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/sql/backfill"
	"regionfast/internal/sql/ddl"
)

// Each of these runs as a statement by itself, and in a migration.
var builds = []string{
	"CREATE INDEX ON t (v)", "CREATE UNIQUE INDEX ON t (v)", "CREATE INDEX ON t ((v / 1000))", "CREATE INDEX ON t (id) WHERE v % 3 = 0", "ALTER TABLE t ADD UNIQUE (v)",
	"CREATE INDEX ON t USING gin ((ARRAY[v, v % 7]))",
}

// One writer always has the newest catalog, and the other the oldest that the ranges let it use.
func TestAnIndexBuiltWhileRowsChangeMatchesItsTable(t *testing.T) {
	slowtest.Skip(t)
	const reindex = "REINDEX TABLE t"
	for i, build := range slices.Concat(builds, []string{reindex}) {
		for _, form := range []string{"%s", "BEGIN; ALTER TABLE t RENAME n TO m; %s; ALTER TABLE t RENAME m TO n; COMMIT"} {
			const rows = 4*backfill.ChunkRows + 100
			fresh, db := open(t, fmt.Sprintf("CREATE TABLE t (id int PRIMARY KEY, v int, n int); INSERT INTO t SELECT i, i, 0 FROM generate_series(1, %d) i", rows))
			if build == reindex {
				fresh.must("CREATE UNIQUE INDEX ON t ((v + 1)) WHERE v % 3 <> 0")
			}
			stale := connect(t, newEngine(t, db, db))
			builder, hook := meddled(t, db)
			random, next, written := rand.New(rand.NewPCG(1, uint64(i))), rows, 0
			for _, writer := range []conn{fresh, stale} {
				writer.must("SET statement_timeout = 20") // the build cannot let go of a lock meanwhile
			}
			hook.meddle = func() {
				fresh.engine.reloadCatalog()
				for range 12 {
					id := random.IntN([]int{8, rows}[random.IntN(2)])
					for _, writer := range []conn{fresh, stale} {
						next++
						got := writer.ask([]string{"UPDATE t SET v = %[2]d WHERE id = %[1]d", "DELETE FROM t WHERE id = %[1]d AND %[2]d > 0",
							"INSERT INTO t VALUES (%[1]d, %[2]d, 0) ON CONFLICT (id) DO NOTHING", "UPDATE t SET n = n + %[2]d WHERE id = %[1]d"}[random.IntN(4)], id, next)
						if strings.HasSuffix(got, " 1") {
							written++
						} else if strings.Contains(got, "ERROR") && got != "ERROR 57014" {
							t.Errorf("a writer got %s", got)
						}
					}
				}
			}
			builder.must(fmt.Sprintf(form, build))
			if hook.meddle = nil; written < 100 {
				t.Errorf("only %d writes got through", written)
			}
			if checkIndexes(builder, db, "t"); t.Failed() {
				t.Fatalf(form, build)
			}
		}
	}
}

func TestATruncationAtAnyStepOfABuildLeavesNoEntryBehind(t *testing.T) {
	slowtest.Skip(t)
	for _, build := range builds {
		for step, reached := 1, true; reached; step++ {
			other, db := open(t, threeRows, "SET lock_timeout = 20") // the build cannot let go of its turn meanwhile
			builder, hook := meddled(t, db)
			hook.meddle = func() {
				if hook.calls == step {
					other.ask("TRUNCATE t")
				}
			}
			got := builder.ask("%s", build)
			hook.meddle = nil
			reached = hook.calls >= step
			if strings.Contains(got, "ERROR") && got != "ERROR 40001" {
				t.Error(got)
			}
			if checkIndexes(builder, db, "t"); t.Failed() {
				t.Fatalf("%s, with TRUNCATE at step %d", build, step)
			}
		}
	}
}

func TestABuildHoldsUpNoWriterOfABusyRow(t *testing.T) {
	for _, build := range builds {
		writer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i * 1000 FROM generate_series(1, 240) i", "SET statement_timeout = '10s'")
		builder, hook := meddled(t, db)
		hook.meddle = func() { writer.expect("UPDATE t SET v = v + 1 WHERE id IN (1, 70, 140, 240)", "UPDATE 4") }
		builder.must(build)
		if checkIndexes(writer, db, "t"); db.Stats().Waits > 0 {
			t.Errorf("%s made a writer wait", build)
		}
	}
}

// onlineChanges has what each leaves behind, as shown by madeOf.
var onlineChanges = map[string]string{
	"CREATE INDEX ON t (v)": "1|0|f", "ALTER TABLE t ADD UNIQUE (v)": "1|1|f", "CREATE UNIQUE INDEX ON t (w)": nothingMade,
	"ALTER TABLE t ADD CHECK (v > 0)": "0|1|f", "ALTER TABLE t ADD CHECK (v > 1)": nothingMade,
	"ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES t": "0|1|f", "ALTER TABLE t ADD FOREIGN KEY (w) REFERENCES t": nothingMade,
	"ALTER TABLE t ALTER v SET NOT NULL": "0|0|t", "ALTER TABLE t ALTER w SET NOT NULL": nothingMade,
}

const (
	threeRows   = "CREATE TABLE t (id int PRIMARY KEY, v int, w int); INSERT INTO t VALUES (1, 1, 9), (2, 2, 9), (3, 3, NULL)"
	nothingMade = "0|0|f"
)

func madeOf(c conn) string {
	return strings.TrimSuffix(c.ask(`SELECT (SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass AND NOT indisprimary),
		(SELECT count(*) FROM pg_constraint WHERE conrelid = 't'::regclass AND contype <> 'p'),
		(SELECT bool_or(attnotnull) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 1)`), "; SELECT 1")
}

func unfinished(c conn) []ddl.Job {
	c.engine.reloadCatalog()
	return ddl.Unfinished(c.engine.catalog.Current().Snapshot)
}

// dieAt runs a statement on a node that dies at one of its steps, and reports whether there were so many.
func dieAt(c conn, hook *meddling, step int, sql string) (died bool) {
	hook.meddle = func() {
		if hook.calls >= step {
			panic("the node dies")
		}
	}
	defer func() {
		if died, hook.meddle = recover() != nil, nil; c.txn.kv != nil {
			c.txn.kv.Rollback() // as its ranges would
		}
	}()
	c.ask(sql)
	return false
}

func TestAnotherNodeFinishesOrRemovesWhatADeadOneBegan(t *testing.T) {
	slowtest.Skip(t)
	for change, want := range onlineChanges {
		adopted := 0
		for step, died := 1, true; died; step++ {
			survivor, db := open(t, threeRows)
			doomed, hook := meddled(t, db)
			died = dieAt(doomed, hook, step, change)
			survivor.must("UPDATE t SET v = 4 - v + 0 * id WHERE id = 2")
			for _, job := range unfinished(survivor) {
				survivor.engine.adopt(t.Context(), job)
				adopted++
			}
			if got := madeOf(survivor); got != want && (adopted > 0 || got != nothingMade) || unfinished(survivor) != nil {
				t.Fatalf("%s, with a death at step %d, left %s", change, step, got)
			}
			checkIndexes(survivor, db, "t")
		}
		if adopted < 3 {
			t.Errorf("%s was taken over only %d times", change, adopted)
		}
	}
}

func TestCreateIndexTakesOverOnlyTheIndexThatItAsksFor(t *testing.T) {
	const definitions = "SELECT indexname, indexdef LIKE '%%INCLUDE%%' FROM pg_indexes WHERE tablename = 't' AND indexname <> 't_pkey' ORDER BY 1"
	for _, c := range []struct{ begun, asked, want string }{
		{"CREATE INDEX a ON t (v)", "CREATE INDEX ON t (v) INCLUDE (w)", "a|f; t_v_w_idx|t; SELECT 2"},
		{"CREATE INDEX a ON t (v) INCLUDE (w)", "CREATE INDEX ON t (v)", "a|t; t_v_idx|f; SELECT 2"},
		{"ALTER TABLE t ADD CONSTRAINT a UNIQUE (v)", "CREATE UNIQUE INDEX ON t (v)", "a|f; t_v_idx|f; SELECT 2"},
		{"CREATE INDEX a ON t (v) INCLUDE (w)", "CREATE INDEX a ON t (v) INCLUDE (w)", "a|t; SELECT 1"},
	} {
		survivor, db := open(t, threeRows)
		for step := 1; unfinished(survivor) == nil; step++ {
			if doomed, hook := meddled(t, db); !dieAt(doomed, hook, step, c.begun) {
				t.Fatalf("%s was never left unfinished", c.begun)
			}
		}
		survivor.must(c.asked)
		for _, job := range unfinished(survivor) {
			survivor.engine.adopt(t.Context(), job)
		}
		if got := survivor.ask(definitions); got != c.want {
			t.Errorf("%s, beside an unfinished %s, left %s", c.asked, c.begun, got)
		}
		checkIndexes(survivor, db, "t")
	}
}

func TestAJobIsNotTakenFromALiveNode(t *testing.T) {
	other, db := open(t, threeRows)
	builder, hook := meddled(t, db)
	tried := false
	hook.meddle = func() {
		if table := committed(t, db, "t"); !tried && table.Indexes != nil && !table.Indexes[0].Clearing {
			tried = true
			if other.engine.adopt(t.Context(), unfinished(other)[0]); unfinished(other) == nil {
				t.Error("it was taken")
			}
		}
	}
	builder.must("CREATE INDEX ON t (v)")
}

// At each step in turn the statement is cancelled, perhaps after another node has finished its job.
func TestAnOnlineChangeReportsAnErrorExactlyIfItLeavesNothing(t *testing.T) {
	slowtest.Skip(t)
	for change, made := range onlineChanges {
		for _, overtaken := range []bool{false, true} {
			for step, reached := 1, true; reached; step++ {
				other, db := open(t, threeRows)
				slow, hook := meddled(t, db)
				hook.meddle = func() {
					if hook.calls != step {
						return
					}
					if jobs := unfinished(other); overtaken && jobs != nil && !slow.pin.Locked() && (slow.txn.kv == nil || !slow.txn.kv.Holds(base.Everything)) {
						_ = other.engine.internalSession(t.Context(), other.database).schema.carryOut(jobs[0])
					}
					slow.Cancel()
				}
				answer, want := slow.ask(change), made
				if reached = hook.calls >= step; strings.Contains(answer, "ERROR") {
					want = nothingMade
				}
				for _, job := range unfinished(other) {
					if other.engine.adopt(t.Context(), job); answer != "ERROR 40003" {
						t.Errorf("%s, cancelled at step %d, said %s and was left unfinished", change, step, answer)
					}
				}
				if got := madeOf(other); got != want {
					t.Fatalf("%s, cancelled at step %d, said %s and left %s", change, step, answer, got)
				}
			}
		}
	}
}

func TestAnOnlineChangeThatCannotBeUndoneSaysSo(t *testing.T) {
	_, db := open(t, threeRows)
	c, hook := meddled(t, db)
	hook.meddle = func() {
		if committed(t, db, "t").Indexes != nil {
			c.Cancel()
			db.FailCommits(kv.ErrUnavailable, kv.ErrUnavailable)
		}
	}
	c.expect("CREATE INDEX ON t (v)", "ERROR 40003")
}

func TestAnOnlineChangeThatFailsLeavesNothing(t *testing.T) {
	c, _ := open(t, "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 5), (2, 5), (3, NULL)")
	for change, code := range map[string]string{
		"CREATE UNIQUE INDEX ON t (v)": "23505", "ALTER TABLE t ADD UNIQUE (v)": "23505", "ALTER TABLE t ADD CHECK (v < 5)": "23514",
		"ALTER TABLE t ALTER v SET NOT NULL": "23502", "ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES p": "23503", "CREATE INDEX ON t ((1 / (v - 5)))": "22012",
	} {
		for _, form := range []string{"%s", "SELECT 1; %s"} {
			if got := c.ask(form, change); !strings.Contains(got, "ERROR "+code) {
				t.Errorf("%s: %s", change, got)
			}
			c.must("BEGIN", "INSERT INTO t VALUES (4, 5), (5, NULL)", "ROLLBACK")
		}
	}
}

func TestAnOnlineChangeFencesNobody(t *testing.T) {
	for change, made := range onlineChanges {
		c, db := open(t, threeRows)
		if fences := cost(db, func() { c.ask(change) }).Barriers; made != nothingMade && fences > 0 {
			t.Errorf("%s stopped its table %d times", change, fences)
		}
	}
}

func TestAnUnfinishedForeignKeyDeletesNothing(t *testing.T) {
	other, db := open(t, threeRows, "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2)")
	adder, hook := meddled(t, db)
	answer := ""
	hook.meddle = func() {
		if answer == "" && committed(t, db, "t").ForeignKeys != nil {
			other.engine.reloadCatalog()
			answer = other.ask("DELETE FROM p WHERE id = 1")
		}
	}
	adder.expect("ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES p ON DELETE CASCADE", "ERROR 23503 t_v_fkey")
	if other.expect("SELECT count(*) FROM t", "3; SELECT 1"); answer != "ERROR 40001" {
		t.Errorf("the deletion got %s", answer)
	}
}
