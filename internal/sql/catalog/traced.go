package catalog

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// This file says which keys a change feed may read, and so which need trails: see kv.Trail.

// FeedChange is written by whatever makes feeds read a table that they did not: a change of the publications, or a
// new slot. A commit that may need trails waits for such a change, but does not conflict with it.
func FeedChange() *kv.Footprint {
	change := new(kv.Footprint)
	change.Add(entry(feedEntry, 0, ""))
	return change
}

// UseFeeds comes before BeginAttempt, if Traced is to follow.
func (p *Pin) UseFeeds() { p.reads.note(feedEntry, 0, "") }

// tracedKeys is what Traced has worked out for one catalog.
type tracedKeys struct {
	once  sync.Once
	holds func(base.Key) bool
}

// Traced follows BeginAttempt, and returns its kv.Window.Traced. allTables says that a slot may send every table.
func (p *Pin) Traced(allTables bool) func(base.Key) bool {
	if p.private != nil && !p.private.Same(p.cached.Snapshot) {
		return p.traced
	}
	s := p.store.Current().Snapshot
	cache := &s.publishedKeys
	if allTables {
		cache = &s.publishableKeys
	}
	cache.once.Do(func() { cache.holds = keysOf(s.readByFeeds(allTables)) })
	return cache.holds
}

// readByFeeds returns the tables of all databases that a feed may send.
func (s *Snapshot) readByFeeds(allTables bool) (tables []*Table) {
	for id, object := range s.all() {
		if t, ok := object.(*Table); ok {
			if e := exposureOf(s, id); e.publications != nil || allTables && e.name != "" {
				tables = append(tables, t)
			}
		}
	}
	return tables
}

// publishesMore reports whether a catalog publishes a table that an earlier one had, and did not publish.
func (s *Snapshot) publishesMore(before *Snapshot) bool {
	return slices.ContainsFunc(s.readByFeeds(false), func(t *Table) bool {
		return before.byID(t.ID) != nil && exposureOf(before, t.ID).publications == nil
	})
}

// keysOf returns a test for the keys that feeds read of some tables: their rows, and the entries of their unique indexes.
// It is nil if there are none.
func keysOf(tables []*Table) func(base.Key) bool {
	var sets []kv.KeySet
	for _, t := range tables {
		sets = append(sets, kv.KeySet{Span: t.Primary.Span(), Only: t.Primary.TableFilter()})
		for _, index := range t.Indexes {
			if index.Unique {
				sets = append(sets, kv.KeySet{Span: index.EntrySpan()})
			}
		}
	}
	if sets == nil {
		return nil
	}
	// Any two of the spans are the same or apart.
	slices.SortFunc(sets, func(a, b kv.KeySet) int {
		return cmp.Or(cmp.Compare(a.Span.Start, b.Span.Start), a.Only.Compare(b.Only))
	})
	sets = slices.Compact(sets)
	return func(key base.Key) bool {
		i := sort.Search(len(sets), func(i int) bool { return sets[i].Span.End > key })
		for ; i < len(sets) && sets[i].Span.Start <= key; i++ {
			if sets[i].Only.Holds(key) {
				return true
			}
		}
		return false
	}
}
