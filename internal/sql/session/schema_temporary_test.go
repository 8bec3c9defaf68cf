package session

import (
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
)

// removing is a cluster from which a node can be removed.
type removing struct {
	kv.Cluster
	removed atomic.Uint32
}

func (c *removing) Removed(id base.NodeID) bool { return uint32(id) == c.removed.Load() }

func TestTheTemporaryTablesOfARemovedNodeAreDropped(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, db := open(t, "CREATE TEMP TABLE scratch (n int)")
		cluster := &removing{Cluster: db}
		survivor := NewEngine(Config{DB: db, Cluster: cluster, Node: 2})
		if err := survivor.Start(t.Context()); err != nil {
			t.Fatal(err)
		}
		c := connect(t, survivor)
		const count = "SELECT count(*) FROM pg_class WHERE relname = 'scratch'"
		time.Sleep(time.Minute)
		c.expect(count, "1; SELECT 1")
		cluster.removed.Store(1)
		time.Sleep(time.Minute)
		c.expect(count, "0; SELECT 1")
	})
}
