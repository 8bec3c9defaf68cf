package sql

import (
	"context"
	"sync"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A slot of test_decoding sends every table, with no publication. While there is one, all tables need trails (see
// kv.Trail). Slots are not in the catalog, but its lease tells every node of a new one before that begins.

// textSlots is what a node knows of such slots.
type textSlots struct {
	mu    sync.RWMutex
	none  bool // for sure
	epoch int  // how often one may have been made
}

func (t *textSlots) mayExist() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return !t.none
}

func (t *textSlots) invalidate(writes *kv.Footprint) {
	if !writes.Overlaps(catalog.FeedChange()) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.none = false
	t.epoch++
}

// surveyTextSlots finds out whether there are none. Until it does, commits only write more trails than they need.
func (e *Engine) surveyTextSlots(ctx context.Context) {
	t := &e.textSlots
	t.mu.RLock()
	none, epoch := t.none, t.epoch
	t.mu.RUnlock()
	if none {
		return
	}
	found, err := e.feeds().AnySlotSendsAllTables(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.none = err == nil && !found && t.epoch == epoch
}

// announcing is a kv.DB that makes such slots. Every node has heard of each commit before it commits anything later.
type announcing struct {
	kv.DB
	lease kv.CatalogLease
}

func (db announcing) Begin(options kv.Options) kv.Txn {
	options.Guard = db.lease.Change(catalog.FeedChange())
	return db.DB.Begin(options)
}
