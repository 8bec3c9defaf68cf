package session

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
)

// hearing is the peers of a lone node.
type hearing struct {
	helpers
	before func()
}

func (h *hearing) Tell(ctx context.Context, news CatalogNews) {
	h.before()
	_ = h.engine.Hear(ctx, news)
}

// A REINDEX in a block holds the turn through two steps, after each of which older transactions get time to finish.
func TestARebuildWaitsOnceForATransactionAndNeverForThoseBehindIt(t *testing.T) {
	for bystander, drains := range map[string]time.Duration{"SELECT": 0, "BEGIN; SELECT FROM u": 1} {
		faketime.Test(t, func(t *testing.T) {
			c, _ := open(t, "CREATE TABLE t (v int UNIQUE); CREATE TABLE u ()", "INSERT INTO t VALUES (1)")
			connect(t, c.engine).must(bystander)
			behind := connect(t, c.engine)
			var queue sync.WaitGroup
			c.engine.config.Peers = &hearing{helpers{engine: c.engine}, sync.OnceFunc(func() {
				queue.Go(func() { behind.expect("CREATE VIEW v AS SELECT 1", "CREATE VIEW") })
				synctest.Wait()
			})}
			behind.must("BEGIN; SELECT FROM u")
			began := time.Now()
			c.must("BEGIN; REINDEX TABLE t", "COMMIT")
			if took := time.Since(began); took/catalogDrainTime != drains {
				t.Errorf("beside %q it took %v", bystander, took)
			}
			queue.Wait()
		})
	}
}
