package catalog

import (
	"context"
	"encoding/json"
	"time"

	"regionfast/internal/base/assert"
)

// A lone statement that fills a materialized view reads at a snapshot, and commits later. Whoever learned in between that
// the view does not exist, or is not populated, would come both before and after it. There are no rows to close yet. So the
// view's definition is announced as forthcoming, and a transaction waits if it would have been told otherwise with that.
// The announcement ends as a PendingElement does.

// WithForthcoming returns a snapshot that announces a definition.
func (s *Snapshot) WithForthcoming(view *Table) *Snapshot {
	text, err := json.Marshal(view)
	assert.NoError(err, "encoding a table")
	next := s.withObjects(s.objects)
	next.counters.Forthcoming = string(text)
	return next
}

func (s *Snapshot) withoutForthcoming() *Snapshot {
	if s.counters.Forthcoming == "" {
		return s
	}
	next := s.withObjects(s.objects)
	next.counters.Forthcoming = ""
	return next
}

// forthcoming returns the definition that has been announced, or nil.
func (s *Snapshot) forthcoming() (view *Table) {
	if text := s.counters.Forthcoming; text != "" {
		assert.NoError(json.Unmarshal([]byte(text), &view), "decoding a table")
	}
	return view
}

// HasAnnouncements reports whether there is a pending element or a forthcoming view.
func (s *Snapshot) HasAnnouncements() bool { return s.counters.Forthcoming != "" || len(s.Tried()) > 0 }

// future returns a committed catalog as it will be with its forthcoming view, or nil if it has none.
func (c *Cached) future() *Cached {
	if c.counters.Forthcoming == "" {
		return nil
	}
	c.futureOnce.Do(func() {
		next := c.With(c.forthcoming())
		next.version = -c.version // which no commit has, since comparisons are remembered by versions
		c.withForthcoming = &Cached{Snapshot: next}
	})
	return c.withForthcoming
}

func (s *Snapshot) isFuture() bool { return s.version < 0 }

// isAffectedByForthcoming reports whether the transaction has read what a catalog's forthcoming view will change.
func (p *Pin) isAffectedByForthcoming(in *Cached) bool {
	return in.future() != nil && p.private == nil && p.changedIn(in.future())
}

// Future returns the pin's catalog as it will be with its forthcoming view, or nil if there is none.
func (p *Pin) Future() *Snapshot {
	if future := p.cached.future(); future != nil {
		return future.Snapshot
	}
	return nil
}

// Disregard says that the running query, which reads the whole catalog, has the same result in a Future. Nil ends that.
func (p *Pin) Disregard(future *Snapshot) { p.disregarded = future }

// awaitForthcoming ends a Confirm. If it has to wait for a view, it then fails as that does after a change.
func (p *Pin) awaitForthcoming(ctx context.Context, in *Cached) error {
	if in.future() == nil || in.future().Snapshot == p.disregarded || !p.isAffectedByForthcoming(in) {
		return nil
	}
	var timeout time.Duration
	if p.Client != nil {
		timeout = p.Client.LockTimeout()
	}
	if err := p.store.AwaitNewer(ctx, in.Snapshot, p.Client, timeout); err != nil {
		return err
	}
	if err := p.adopt(p.store.Current()); err != nil {
		return err
	}
	return p.awaitForthcoming(ctx, p.cached) // the view has failed, and may have been announced again
}
