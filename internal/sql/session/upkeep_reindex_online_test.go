package session

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/slowtest"
)

// After a region's loss, the queue for the turn stands still for over 4 s, so nobody may be slow in it.
func TestASchemaChangeDoesNotWaitForARebuild(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t, "CREATE TABLE t (v int UNIQUE); CREATE TABLE u ()", "INSERT INTO t VALUES (1)")
		c.engine.config.Peers = &hearing{helpers{engine: c.engine}, func() {}}
		var work sync.WaitGroup
		var stopped atomic.Bool
		defer work.Wait()
		defer stopped.Store(true)
		for range 4 {
			reader := connect(t, c.engine)
			work.Go(func() {
				for !stopped.Load() {
					reader.expect("BEGIN; SELECT FROM u", "BEGIN; SELECT 0")
					time.Sleep(2 * time.Second)
					reader.expect("ROLLBACK", "ROLLBACK")
				}
			})
			time.Sleep(503 * time.Millisecond)
		}
		rebuilder := connect(t, c.engine)
		work.Go(func() { rebuilder.expect("REINDEX TABLE t", "REINDEX") })
		time.Sleep(time.Millisecond)
		began := time.Now()
		c.must("CREATE VIEW v AS SELECT 1")
		if took := time.Since(began); took >= catalogDrainTime {
			t.Errorf("it waited %v for a rebuild of one row", took)
		}
	})
}

// The migration behind it gets the turn between two steps. So it must commit, unlike that behind a REINDEX in a block.
func TestALoneRebuildWaitsOnceForATransactionAndNeverForThoseBehindIt(t *testing.T) {
	for bystander, drains := range map[string]time.Duration{"SELECT": 0, "BEGIN; SELECT FROM u": 1} {
		faketime.Test(t, func(t *testing.T) {
			c, _ := open(t, "CREATE TABLE t (v int UNIQUE); CREATE TABLE u ()", "INSERT INTO t VALUES (1)")
			connect(t, c.engine).must(bystander)
			behind := connect(t, c.engine)
			var queue sync.WaitGroup
			c.engine.config.Peers = &hearing{helpers{engine: c.engine}, sync.OnceFunc(func() {
				queue.Go(func() { behind.expect("CREATE VIEW v AS SELECT 1; COMMIT", "CREATE VIEW; COMMIT") })
				synctest.Wait()
			})}
			behind.must("BEGIN; SELECT FROM u")
			began := time.Now()
			c.must("REINDEX TABLE t")
			if took := time.Since(began); took/catalogDrainTime > drains {
				t.Errorf("beside %q it took %v", bystander, took)
			}
			queue.Wait()
			c.expect("TABLE v", "1; SELECT 1")
		})
	}
}

const (
	rebuiltTable = `CREATE TABLE t (id int, v int, w int UNIQUE DEFERRABLE); CREATE UNIQUE INDEX by_v ON t (v);
		INSERT INTO t SELECT i, i, i FROM generate_series(1, 3) i`
	rebuiltState = `SELECT * FROM t ORDER BY id + 0; SELECT indexdef FROM pg_indexes WHERE tablename = 't' ORDER BY 1;
		SELECT conname, condeferrable FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1`
)

func TestARebuildIsRightWhateverHappensAtAnyStep(t *testing.T) {
	slowtest.Skip(t)
	for _, meddle := range []string{
		"INSERT INTO t VALUES (0, 0, 0)", "INSERT INTO t VALUES (0, 2, 0)", "UPDATE t SET v = -v, w = 4 - w", "DELETE FROM t WHERE id = 2",
		"REINDEX TABLE t", "BEGIN; REINDEX TABLE t; COMMIT", "TRUNCATE t", "ALTER TABLE t ALTER v TYPE bigint USING v * 2",
		"DROP INDEX by_v", "ALTER TABLE t ADD PRIMARY KEY USING INDEX by_v", "ALTER TABLE t DROP w", "CREATE UNIQUE INDEX ON t (v)",
	} {
		t.Run(meddle, func(t *testing.T) {
			t.Parallel()
			plain, _ := open(t, rebuiltTable)
			without := plain.ask(rebuiltState)
			plain.ask("%s", meddle)
			with := plain.ask(rebuiltState)
			for step, reached := 1, true; reached; step++ {
				faketime.Test(t, func(t *testing.T) { reached = meddleInRebuild(t, meddle, step, without, with) })
			}
		})
	}
}

func meddleInRebuild(t *testing.T, meddle string, step int, without, with string) (reached bool) {
	other, db := open(t, rebuiltTable, "SET lock_timeout = 20")
	c, hook := meddled(t, db)
	meddled := "ERROR"
	var calls atomic.Int64
	hook.before = func() {
		if calls.Add(1) == int64(step) {
			meddled = other.ask("%s", meddle)
			other.must("ROLLBACK")
		}
	}
	c.expect("REINDEX TABLE t", "REINDEX")
	reached = calls.Swap(int64(step)) >= int64(step)
	if strings.Contains(meddled, "ERROR") {
		other.expect(rebuiltState, without)
	} else {
		other.expect(rebuiltState, with)
	}
	checkIndexes(other, db, "t")
	checkNothingIsLeft(other, db)
	if t.Failed() {
		t.Fatalf("at step %d, which gave %s", step, meddled)
	}
	return reached
}

func TestAFailedRebuildNamesItsIndexAndLeavesNoCopy(t *testing.T) {
	c, _ := open(t, "CREATE FUNCTION f(v int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN v; END'",
		"CREATE TABLE t AS SELECT generate_series(1, 3) AS v; CREATE UNIQUE INDEX by_f ON t (f(v)); CREATE INDEX by_v ON t (v)",
		"CREATE OR REPLACE FUNCTION f(v int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 0; END'")
	c.expect("REINDEX TABLE t", "ERROR 23505 by_f")
	c.expect("SELECT count(*) FROM pg_indexes WHERE tablename = 't'", "2; SELECT 1")
}

// A table that has a copy takes no load of any size.
func TestARebuildHasOneCopyAtATimeAndATruncationEndsIt(t *testing.T) {
	const copies = "SELECT count(*) FROM pg_index WHERE NOT indisvalid"
	other, db := open(t, rebuiltTable, "SET lock_timeout = 1")
	c, hook := meddled(t, db)
	truncated := false
	hook.meddle = func() {
		switch got := other.ask(copies); {
		case got == "1; SELECT 1" && !truncated:
			truncated = other.ask("TRUNCATE t") == "TRUNCATE TABLE"
			if truncated {
				other.expect(copies, "0; SELECT 1")
			}
		case got == "2; SELECT 1":
			t.Error("there are two copies")
		}
	}
	c.must("REINDEX TABLE t")
	if !truncated {
		t.Error("no truncation got in")
	}
}
