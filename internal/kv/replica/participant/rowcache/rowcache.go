// Package rowcache spares a leaseholder most of its look-ups in the store, which take some 15 µs each.
//
//	Get --> a filter says that the key has no version --> no row          (filter.go: inserts)
//	    --> the key's newest version is in memory -------> that row        (newest.go: updates and reads)
//	    --> otherwise the store answers, and the cache learns from it
//
// Scans leap over long runs of deleted keys (cleared.go).
//
// The promise: Get returns exactly what the store would, and Scan the same rows. That rests on three facts.
//
//   - All that a Range knows was read from the store while its replica led, with all earlier entries applied.
//   - From then on the range's keys get versions only through Put. The collector removes none that a read may see.
//   - Whatever else changes a range's rows either ends its leader's term (a snapshot, a wipe, an unsafe recovery) or
//     gives it a new descriptor (a split, a merge, a discard). Both make the Range forget everything.
//
// Nothing is saved or handed on, so a new leaseholder starts with nothing. Writes that are not yet applied are package
// locks's business.
package rowcache

import (
	"bytes"
	"time"

	"github.com/cespare/xxhash/v2"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
)

// Config is how a Cache works. With the zero Config it keeps nothing.
type Config struct {
	// Bytes bounds its memory, half for rows and half for filters.
	Bytes int
	// FiltersAfter is how long a range is led before it builds filters, so that a failover does not pay for them.
	FiltersAfter time.Duration
	// Checked has each answer from memory compared with the store's. It is for the simulator.
	Checked bool
}

// Cache is the memory that the ranges of one shard share. Only the shard's task may use it.
type Cache struct {
	Config
	store locks.Stored
	now   func() time.Duration

	eras   uint64 // how many there have been: see Range.era
	newest newestRows

	filtered    []*Range // the ranges that have filters
	hand        int      // the next of those to give up its unused filters
	filterBytes int
	hashes      []uint64 // of the keys of the filter that is being built

	walk walk
}

// New returns a cache of a store's rows.
func New(store locks.Stored, now func() time.Duration) *Cache { return &Cache{store: store, now: now} }

// Range is one leader's way to its stored rows. It implements locks.Stored, and must not be copied once it is open.
type Range struct {
	cache *Cache
	state *state.State

	descriptor *directory.Descriptor // under which it has learned all that it knows
	era        uint64                // marks its rows in the cache, so that it can forget them all at once
	openedAt   time.Duration

	filters []filter // in order, and apart
	place   int      // in Cache.filtered, if it has filters
	credit  int      // what it may spend on building a filter, in keys read
	reach   int      // how many keys the next filter may take in on each side of a new one

	cleared []cleared // in no order

	prefix      [15]byte // see notePrefix
	prefixBytes uint8
}

// Open readies the Range of a leader that has applied all the entries of earlier terms.
func (r *Range) Open(cache *Cache, replicated *state.State) {
	r.cache = cache
	r.state = replicated
	r.openedAt = cache.now()
	r.forget()
}

// Close frees the filters, at the end of the term. No Get may follow.
func (r *Range) Close() {
	r.dropFilters(every)
	*r = Range{}
}

func every(*filter) bool { return true }

func (r *Range) forget() {
	r.dropFilters(every)
	r.cleared = nil
	r.cache.eras++
	r.era = r.cache.eras
	r.descriptor = r.state.Descriptor
	r.notePrefix(r.descriptor.Span)
	r.credit = 0
	r.reach = min(firstReach, r.cache.maxReach())
}

func hashOf(key base.Key) uint64 { return xxhash.Sum64String(string(key)) }

// Get returns a copy of a row's newest version with Time <= at. The key must be one of the range's.
func (r *Range) Get(key base.Key, at base.Timestamp) ([]byte, base.Version) {
	c := r.cache
	if r.descriptor != r.state.Descriptor {
		r.forget()
	}
	hash := hashOf(key)
	place, covered := r.filterOf(key)
	if covered && r.filters[place].excludes(hash) {
		probe.Hit("a filter says that a key is new")
		c.check(key, nil, base.Version{})
		r.earn()
		return nil, base.Version{}
	}
	stored, newest, cached := c.newest.get(hash, r.era, key, c.Bytes/2)
	if cached {
		probe.Hit("a row comes from the cache")
		c.check(key, stored, newest)
		stored = bytes.Clone(stored)
	} else {
		stored, newest = c.store.Get(key, base.MaxTimestamp)
		c.newest.set(hash, r.era, key, newest, stored, c.Bytes/2)
	}
	if newest == (base.Version{}) && !covered {
		r.earn()
		r.buildIfEarned(key, place)
	}
	if newest.Time > at {
		return c.store.Get(key, at)
	}
	return stored, newest
}

func (c *Cache) check(key base.Key, claimed []byte, version base.Version) {
	if c.Checked {
		stored, newest := c.store.Get(key, base.MaxTimestamp)
		assert.That(newest == version && bytes.Equal(stored, claimed) && (stored == nil) == (claimed == nil),
			"the cache has %q as %x at %v, but the store as %x at %v", key, claimed, version, stored, newest)
	}
}

// Put must be told of each version that the range writes, before the next Get. It ignores those that come before Open.
func (r *Range) Put(key base.Key, v base.Version, written []byte) {
	c := r.cache
	if c == nil {
		return
	}
	if len(r.cleared) > 0 {
		r.divideCleared(key)
	}
	hash := hashOf(key)
	if place, covered := r.filterOf(key); covered && r.addKey(place, hash) {
		return // it had no version, so none is cached
	}
	// Only a row that has been asked for is kept. Most of those that are inserted are never read again.
	if _, cached, found := c.newest.get(hash, r.era, key, c.Bytes/2); found && v.Compare(cached) > 0 {
		c.newest.set(hash, r.era, key, v, written, c.Bytes/2)
	}
}

// Before asks the store, as ChangedAfter does.
func (r *Range) Before(key base.Key, v base.Version) []byte { return r.cache.store.Before(key, v) }

func (r *Range) ChangedAfter(spans []base.Span, only row.TableFilter, t base.Timestamp) bool {
	return r.cache.store.ChangedAfter(spans, only, t)
}
