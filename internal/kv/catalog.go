package kv

import (
	"context"
	"slices"

	"regionfast/internal/base"
)

// Footprint is a set of entries of the catalog: those that a transaction has read, or those that a schema change
// writes. An entry is a number that SQL derives from an object's id or from a name. The zero Footprint is empty.
type Footprint struct {
	All bool // it holds every entry
	// AllBut has sets outside each of which it holds every entry too. Only a lease's answer has any, and only Overlaps,
	// with that as its receiver, looks at them.
	AllBut []*Footprint

	entries []uint64            // oldest first
	later   map[uint64]struct{} // those after the first searchedEntries
}

// searchedEntries is how many entries are found by going through them. A transfer has about fifteen, which take two
// cache lines, and each transaction would otherwise fill a map and empty it again.
const searchedEntries = 32

// Entries returns the entries that have been added, oldest first. The caller must not modify them.
func (f *Footprint) Entries() []uint64 { return f.entries }

// Lists reports whether an entry has been added, whatever All says.
func (f *Footprint) Lists(entry uint64) bool {
	if len(f.entries) <= searchedEntries {
		return slices.Contains(f.entries, entry)
	}
	_, ok := f.later[entry]
	return ok || slices.Contains(f.entries[:searchedEntries], entry)
}

// Add puts an entry in the set.
func (f *Footprint) Add(entry uint64) {
	if f.Lists(entry) {
		return
	}
	if len(f.entries) >= searchedEntries {
		if f.later == nil {
			f.later = map[uint64]struct{}{}
		}
		f.later[entry] = struct{}{}
	}
	f.entries = append(f.entries, entry)
}

// Truncate takes out all entries but the oldest n.
func (f *Footprint) Truncate(n int) {
	for i := max(n, searchedEntries); i < len(f.entries); i++ {
		delete(f.later, f.entries[i])
	}
	f.entries = f.entries[:n]
}

// Merge puts all of another set in this one.
func (f *Footprint) Merge(other *Footprint) {
	f.All = f.All || other.All
	for _, entry := range other.entries {
		f.Add(entry)
	}
}

// Empty reports whether the set holds nothing. A nil set is empty.
func (f *Footprint) Empty() bool { return f == nil || !f.All && len(f.entries) == 0 && f.AllBut == nil }

// Overlaps reports whether two sets share an entry.
func (f *Footprint) Overlaps(other *Footprint) bool {
	if f.Empty() || other.Empty() {
		return false
	}
	if f.All || other.All || slices.ContainsFunc(f.AllBut, other.Exceeds) {
		return true
	}
	if len(f.entries) > len(other.entries) {
		f, other = other, f
	}
	return slices.ContainsFunc(f.entries, other.Lists)
}

// Exceeds reports whether the set holds an entry that another does not list.
func (f *Footprint) Exceeds(other *Footprint) bool {
	return f.All || slices.ContainsFunc(f.entries, func(entry uint64) bool { return !other.Lists(entry) })
}

// CatalogLease tells a node, without a trip to a range, that its cached catalog is still the catalog. Package cataloglease
// implements it and explains it. It is safe for concurrent use. Every wait is bounded, and ends in ErrUnavailable.
type CatalogLease interface {
	// Attach names the cache that the lease is for. It is called once, before any of the methods that use the cache.
	Attach(CatalogCache)
	// Renew takes or extends the lease now. The lease also renews itself in the background.
	Renew(ctx context.Context) error
	// Moment, Witness and Witnessed are as in base.WitnessedClock.
	Moment() base.Moment
	Witness(ctx context.Context, moment base.Moment) error
	Witnessed(moment base.Moment) bool
	// Now returns a timestamp that is above that of every commit which has been acknowledged. If this machine has been
	// stopped with its clock, that holds only up to the last moment that has been witnessed.
	Now(ctx context.Context) (base.Timestamp, error)
	// Confirm returns once the cache has loaded every change to reads that commits at or below a timestamp.
	// The cache may still lack changes to the entries in unsure, which is nil if there are none.
	Confirm(ctx context.Context, at base.Timestamp, reads *Footprint) (unsure *Footprint, _ error)
	// Hold is Confirm for an attempt to commit, whose timestamp is not known yet. If the attempt commits before
	// the returned timestamp, it precedes every change to reads that the cache has not loaded. The caller must
	// not modify reads until it has called Release.
	Hold(ctx context.Context, reads *Footprint) (before base.Timestamp, _ error)
	// Extend returns a timestamp that may stand in for the one that Hold returned, and is no lower.
	Extend(reads *Footprint) (before base.Timestamp)
	// Release ends a Hold. If the attempt is not decided, changes to reads wait until it can no longer commit.
	Release(reads *Footprint, decided bool)
	// OutwaitLost waits as a change would for the leases of nodes that are known to be lost. A changer may call it
	// before it takes locks that others need. It promises nothing.
	OutwaitLost(ctx context.Context) error
	// Change returns the Guard for one transaction that writes some entries of the catalog.
	Change(writes *Footprint) Guard
	// Define is Change for entries of which CatalogCache.Invalidate need not be told. It is faster for changes in a row.
	Define(writes *Footprint) Guard
}

// CatalogCache is a node's copy of the catalog, as its lease sees it.
type CatalogCache interface {
	// ReadAt returns a timestamp up to which the cache has every change. It must not wait.
	ReadAt() base.Timestamp
	// Load reads the catalog in a transaction of its own. expectChange is only a hint.
	Load(ctx context.Context, expectChange bool) error
	// Invalidate says that some entries may have been written. It is called before Confirm or Hold returns to
	// anyone who reads them. It must not wait, nor call the lease.
	Invalidate(*Footprint)
}

// Guard sets conditions on each of a transaction's attempts to commit. A transaction that writes nothing makes none.
type Guard interface {
	// BeginAttempt may wait. Its error fails the commit, and EndAttempt is then not called.
	BeginAttempt(ctx context.Context) (Window, error)
	// EndAttempt gives the attempt's timestamp, which is past, or zero if it has not committed. If it is not
	// decided, it may yet commit at any timestamp in its window.
	EndAttempt(committed base.Timestamp, decided bool)
}

// OrderedGuard is a Guard whose transaction must show its place among those that commit in one group, at one timestamp.
type OrderedGuard interface {
	// TakePlace is called after BeginAttempt, for one member at a time and in their serial order. It may change the
	// transaction's blind writes, and must not wait.
	TakePlace()
}

// Window is the conditions under which an attempt may commit. The zero Window has none.
type Window struct {
	// The commit's timestamp is above After and, unless that is zero, below Before.
	After, Before base.Timestamp
	// Nothing in Unchanged, which may be empty, has been written between UnchangedSince and the commit.
	Unchanged      base.Span
	UnchangedSince base.Timestamp
	// UnchangedKeys have not been written since KeysSince either. They count only if Unchanged is not empty.
	UnchangedKeys []base.Key
	KeysSince     base.Timestamp
	// Rewritten says that the guard has changed the transaction's writes, to make them suit the window.
	Rewritten bool
	// Traced, if not nil, picks the keys that a change feed may read: see Trail. Any task may call it.
	Traced func(base.Key) bool
	// Extender, which may be nil, moves Before while the attempt waits, as it does in a failover.
	Extender Extender
}

// Extender is the source of a Window's end. Any task may use it until the guard's EndAttempt.
type Extender interface {
	// Extend returns a timestamp that may stand in for Before, and is no lower.
	Extend() (before base.Timestamp)
}
