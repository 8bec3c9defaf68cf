package session

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/feed"
)

// A slot is wide if it may send any table: see feed.Slot.IsWide. While there is one, all tables need trails (see
// kv.Trail). Slots are not in the catalog, but its lease tells every node of a new one before that begins, and of a
// publication that loses its name.

// wideSlots is what a node knows of such slots.
type wideSlots struct {
	mu    sync.Mutex
	none  atomic.Bool // for sure; every commit reads it, without mu
	epoch int         // how often one may have been made
}

func (t *wideSlots) mayExist() bool { return !t.none.Load() }

func (t *wideSlots) invalidate(writes *kv.Footprint) {
	if !writes.Overlaps(catalog.FeedChange()) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.none.Store(false)
	t.epoch++
}

// surveyWideSlots finds out whether there are none. Until it does, commits only write more trails than they need.
func (e *Engine) surveyWideSlots(ctx context.Context) {
	t := &e.wideSlots
	t.mu.Lock()
	none, epoch := t.none.Load(), t.epoch
	t.mu.Unlock()
	if none {
		return
	}
	found, err := e.anySlotIsWide(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.none.Store(err == nil && !found && t.epoch == epoch)
}

func (e *Engine) anySlotIsWide(ctx context.Context) (bool, error) {
	slots, err := e.feeds().Slots(ctx)
	isWide := func(slot *feed.Slot) bool { return !slot.Lost && slot.IsWide(e.catalog.Current().Snapshot) }
	if err == nil && len(slots) > 0 && !slices.ContainsFunc(slots, isWide) {
		_, err = e.catalog.Reload(ctx) // a publication may just have gone
		return slices.ContainsFunc(slots, isWide), err
	}
	return len(slots) > 0, err
}

// announcing is a kv.DB that makes slots. Every node has heard of each commit before it commits anything later.
type announcing struct {
	kv.DB
	lease kv.CatalogLease
}

func (db announcing) Begin(options kv.Options) kv.FullTxn {
	options.Guard = db.lease.Change(catalog.FeedChange())
	return db.DB.Begin(options)
}
