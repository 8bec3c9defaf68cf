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

// A rewrite keeps the turn while it waits for older transactions, though they use only another table.
func TestASchemaChangeDoesNotWaitForARewriteOfAnotherTable(t *testing.T) {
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
		work.Go(func() { rewriter.expect("ALTER TABLE t ALTER v TYPE text USING v || ''", "ALTER TABLE") })
		time.Sleep(time.Millisecond)
		began := time.Now()
		c.must("CREATE VIEW v AS SELECT 1")
		var symptom error
		if took := time.Since(began); took >= catalogDrainTime/2 {
			symptom = fmt.Errorf("a CREATE VIEW waited %v for the rewrite of another table", took)
		}
		knownbug.Expect(t, "KB46", symptom)
	})
}
