// Package memkv is package kv in one process's memory, for testing what stands on it.
//
// It keeps kv's contract with the plainest means: one mutex, every version of every row, and a
// recheck of all reads at commit. Unlike a cluster it has no escrow, so of two changes that cannot
// both be made, the second to commit fails with ErrConflict instead of having waited.
package memkv

import (
	"context"
	"fmt"
	"regionfast/internal/base/prefetch"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/cataloglease"
)

// Regions are the regions of the pretended cluster, which has one node in each.
var Regions = []string{"us-east", "us-central", "us-west", "eu-west", "eu-central"}

// DB is a kv.DB and a kv.Cluster.
type DB struct {
	mu       sync.Mutex
	rows     btree.Map[base.Key, []version]
	now      base.Timestamp
	barriers []barrier
	locks    map[base.Key]map[*txn]lockMode
	released chan struct{}               // closed and replaced whenever locks are released
	homes    btree.Map[base.Key, string] // by the start of each range
	stats    Stats
	failNext []error
	leases   []*cataloglease.Lease // node i has leases[i-1]
	clock    atomic.Int64          // now, for the leases, which must not take mu

	lagging    []laggingSpan // see FreezeReplica
	recoveries atomic.Uint64 // see LoseCommits
	waiver     atomic.Uint64
	pieceKeys  atomic.Int64 // see DivideEvery
}

// Stats counts what would cost time on a cluster.
type Stats struct {
	Trips     int // reads, locks and commits that a gateway could not answer itself
	Scanned   int // rows returned by scans
	Sweeps    int // scans that several goroutines have shared
	SweptGets int // keys that such goroutines have looked up
	Locks     int // exclusive locks taken before commit
	Barriers  int // spans that commits have fenced
	Blocks    int // that commits have ingested
	Waits     int // times that a transaction began to wait for a lock
}

type version struct {
	at  base.Timestamp
	row []byte
}

type barrier struct {
	span base.Span
	at   base.Timestamp
}

// New returns an empty database.
func New() *DB {
	db := &DB{now: 1, locks: map[base.Key]map[*txn]lockMode{}, released: make(chan struct{})}
	db.homes.Set("", "")
	db.clock.Store(1)
	return db
}

// Begin implements kv.DB.
func (db *DB) Begin(options kv.Options) kv.FullTxn {
	return &txn{db: db, options: options, snapshot: options.At}
}

// Stats returns the counts so far.
func (db *DB) Stats() Stats {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.stats
}

// FailCommits makes the next commits that write fail with these errors, one each, and write nothing.
func (db *DB) FailCommits(errs ...error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.failNext = errs
}

func visible(versions []version, at base.Timestamp) version {
	for _, v := range slices.Backward(versions) {
		if v.at <= at {
			return v
		}
	}
	return version{}
}

func (db *DB) read(key base.Key, at base.Timestamp) version {
	versions, _ := db.rows.Get(key)
	return visible(versions, at)
}

func (db *DB) write(key base.Key, row []byte) {
	versions, _ := db.rows.Get(key)
	db.rows.Set(key, append(versions, version{db.now, row}))
}

// changedSince reports whether any of the spans was written after a timestamp.
func (db *DB) changedSince(reads []read, at base.Timestamp) (changed bool) {
	for _, r := range reads {
		db.rows.Ascend(r.span.Start, func(key base.Key, versions []version) bool {
			changed = changed || key < r.span.End && r.only.Holds(key) && versions[len(versions)-1].at > at
			return !changed && key < r.span.End
		})
	}
	return changed
}

// Split implements kv.Cluster.
func (db *DB) Split(_ context.Context, keys []base.Key) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, key := range keys {
		db.split(key)
	}
	return nil
}

// Unpin implements kv.Cluster. Nothing merges here.
func (db *DB) Unpin(context.Context, []base.Key) error { return nil }

func (db *DB) split(key base.Key) {
	var home string
	db.homes.Descend(key, func(_ base.Key, h string) bool { home = h; return false })
	db.homes.Set(key, home)
}

// SetHome implements kv.Cluster.
func (db *DB) SetHome(_ context.Context, span base.Span, region string) error {
	if !slices.Contains(Regions, region) {
		return fmt.Errorf("%w: %q", kv.ErrUnknownRegion, region)
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	db.split(span.Start)
	db.split(span.End)
	for _, start := range db.homes.Keys() {
		if span.Contains(start) {
			db.homes.Set(start, region)
		}
	}
	return nil
}

// Discard implements kv.Cluster.
func (db *DB) Discard(_ context.Context, span base.Span, _ base.Timestamp) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, key := range db.rows.Keys() {
		if span.Contains(key) {
			db.rows.Delete(key)
		}
	}
	db.split(span.End)
	for _, start := range db.homes.Keys() {
		if span.Contains(start) {
			db.homes.Delete(start)
		}
	}
	db.homes.Set(span.Start, "")
	return nil
}

// Advance moves the time on, which otherwise only commits do.
func (db *DB) Advance(d time.Duration) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.now = db.now.Add(d)
}

// AwaitPast implements kv.Cluster.
func (db *DB) AwaitPast(context.Context, base.Timestamp) error { return nil }

// ClockEpoch implements kv.Cluster.
func (db *DB) ClockEpoch() uint32 { return 1 }

// RaiseBarrier implements kv.Cluster.
func (db *DB) RaiseBarrier(_ context.Context, span base.Span, before base.Timestamp) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.barriers = append(db.barriers, barrier{span, before})
	return nil
}

// Removed implements kv.Cluster.
func (db *DB) Removed(base.NodeID) bool { return false }

// Nodes implements kv.Cluster.
func (db *DB) Nodes() []kv.NodeStatus {
	nodes := make([]kv.NodeStatus, len(Regions))
	for i, region := range Regions {
		nodes[i] = kv.NodeStatus{ID: base.NodeID(i + 1), Region: region, Live: true,
			Address: fmt.Sprintf("node%d:7000", i+1), SQLAddress: fmt.Sprintf("node%d:5432", i+1)}
	}
	return nodes
}

// SpanAround implements kv.Cluster.
func (db *DB) SpanAround(key base.Key) base.Span {
	db.mu.Lock()
	defer db.mu.Unlock()
	span := base.Everything
	db.homes.Descend(key, func(start base.Key, _ string) bool { span.Start = start; return false })
	db.homes.Ascend(key.Next(), func(end base.Key, _ string) bool { span.End = end; return false })
	return span
}

// Ranges implements kv.Cluster.
func (db *DB) Ranges() []kv.RangeStatus {
	db.mu.Lock()
	defer db.mu.Unlock()
	starts, homes := db.homes.KeyValues()
	starts = append(starts, base.MaxKey)
	ranges := make([]kv.RangeStatus, len(homes))
	for i, home := range homes {
		holder := max(0, slices.Index(Regions, home))
		ranges[i] = kv.RangeStatus{ID: base.RangeID(i + 1), Span: base.Span{Start: starts[i], End: starts[i+1]},
			Leaseholder: base.NodeID(holder + 1), LeaseholderRegion: Regions[holder], Home: home, Pinned: true,
			Replicas: []base.NodeID{1, 2, 3, 4, 5}, Copies: []base.NodeID{1, 2, 3, 4, 5}, CopyRegions: Regions, Healthy: true}
	}
	return ranges
}

// NewTicket returns a ticket that admits everything.
func (db *DB) NewTicket(func() uint64) kv.Ticket { return freeTicket{} }

type freeTicket struct{}

func (freeTicket) Enter(context.Context) error            { return nil }
func (freeTicket) BeginShipment(context.Context) error    { return nil }
func (freeTicket) NoteRunning(kv.Holdup)                  {}
func (freeTicket) ShouldScout() bool                      { return false }
func (freeTicket) SetRole(uint64)                         {}
func (freeTicket) Age() time.Duration                     { return 0 }
func (freeTicket) Release()                               {}
func (freeTicket) EndShipment(context.Context, kv.Holdup) {}
func (freeTicket) ListMemory(*prefetch.List)              {}
func (freeTicket) End(error)                              {}

// Changes implements kv.Cluster. It returns the whole answer in one page.
func (db *DB) Changes(_ context.Context, query kv.ChangeQuery) (kv.ChangePage, error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	page := kv.ChangePage{Through: max(query.Through, query.After)}
	for _, span := range query.Spans {
		db.rows.Ascend(span.Start, func(key base.Key, versions []version) bool {
			if key < span.End {
				page.Changes = append(page.Changes, changesOf(key, versions, query)...)
			}
			return key < span.End
		})
	}
	if query.Mode != kv.NewestChange {
		slices.SortFunc(page.Changes, kv.CommitOrder)
	}
	return page, nil
}

func changesOf(key base.Key, versions []version, query kv.ChangeQuery) (changes []kv.Change) {
	for i, v := range versions {
		if v.at <= query.After || v.at > query.Through {
			continue
		}
		change := kv.Change{Key: key, Version: base.Version{Time: v.at}, Row: v.row}
		if i > 0 && query.Mode == kv.EveryChangeWithPrevious {
			change.Previous = versions[i-1].row
		}
		if query.Mode == kv.NewestChange {
			changes = nil
		}
		changes = append(changes, change)
	}
	return changes
}

// Lockers implements kv.Cluster. It lists none.
func (db *DB) Lockers() []kv.Locker { return nil }
