package session

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/knownbug"
)

// waitBehindRewrite returns an error if a rewrite holds the turn. It then waits for older transactions, though they use
// only another table.
func waitBehindRewrite(t *testing.T, rewrite string) (symptom error) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t, "CREATE TABLE t (v int UNIQUE); CREATE TABLE u ()", "INSERT INTO t SELECT generate_series(1, 30000)")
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
		rewriter := connect(t, c.engine)
		work.Go(func() { rewriter.must(rewrite) })
		time.Sleep(time.Millisecond)
		began := time.Now()
		c.must("CREATE VIEW v AS SELECT 1")
		if took := time.Since(began); took >= catalogDrainTime/2 {
			symptom = fmt.Errorf("a CREATE VIEW waited %v for the rewrite of another table", took)
		}
	})
	return symptom
}

const retype = "ALTER TABLE t ALTER v TYPE text USING v || ''"

func TestASchemaChangeDoesNotWaitForARewriteOfAnotherTable(t *testing.T) {
	for _, rewrite := range []string{retype, "BEGIN; SET LOCAL lock_timeout = '9s'; " + retype + "; INSERT INTO u DEFAULT VALUES; COMMIT"} {
		if err := waitBehindRewrite(t, rewrite); err != nil {
			t.Errorf("%s: %v", rewrite, err)
		}
	}
}

func TestASchemaChangeDoesNotWaitForARewriteLateInABlock(t *testing.T) {
	knownbug.Expect(t, "KB46", waitBehindRewrite(t, "BEGIN; CREATE TABLE first (); "+retype+"; COMMIT"))
}

func TestASchemaChangeDoesNotWaitForARewriteThatDoesMore(t *testing.T) {
	for name, rewrite := range map[string]string{
		"a draw":       "ALTER TABLE t ADD id bigserial",
		"an index":     retype + ", ADD UNIQUE (v)",
		"a constraint": retype + ", ADD CHECK (v <> '')",
	} {
		t.Run(name, func(t *testing.T) { knownbug.Expect(t, "KB46", waitBehindRewrite(t, rewrite)) })
	}
}

func TestARewriteOfABusyTableHoldsUpNoOtherSchemaChange(t *testing.T) {
	for _, change := range []string{
		"ALTER TABLE t ALTER v TYPE numeric USING v + 0", "ALTER TABLE t ADD PRIMARY KEY (v)",
		"ALTER TABLE t ADD token uuid NOT NULL DEFAULT gen_random_uuid()",
	} {
		faketime.Test(t, func(t *testing.T) {
			other, db := open(t, fmt.Sprintf(tablesAtRest, 30), "SET lock_timeout = 20")
			c, hook := loader(t, db)
			var done atomic.Bool
			hook.commit = func(really func() error) error {
				if !done.Swap(true) {
					other.expect("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'", "CREATE FUNCTION")
					other.expect("SELECT count(*) FROM t", "30; SELECT 1")
				}
				return really()
			}
			c.must(change)
			if !done.Load() {
				t.Errorf("%s wrote no chunk", change)
			}
			other.expect("DELETE FROM t", "DELETE 30")
			checkNothingIsLeft(other, db)
		})
	}
}
