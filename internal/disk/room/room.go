// Package room shares out a disk's free space, so that a node never writes itself into a corner.
//
// Some writes cannot wait: the log's, and the flush of what the log already has. A DROP frees nothing without them.
// So all other work claims its bytes before it begins, and is refused if they would take the disk below its floor.
//
//	free:  0 --- 4 MiB --- 8 MiB --------- 3/8 ------- 1/2 ---------------- 3/4 ------ the reserve
//	             Defining  Freeing         Collecting  Deleting, Copying    Adding
//
// A deletion frees its room in three steps, each of which first takes some: it is written, then collected, then merged.
// Each step has a lower floor than the one before, so none can leave the next without room.
//
// When a disk counts as full, and how large the reserve is, is package datadir's to say.
package room

import "sync/atomic"

// Use is what some bytes are wanted for.
type Use uint8

// The uses, from the first to be refused to the last.
const (
	Adding     Use = iota // new rows
	Copying               // of the log or of files, which leaves as much as there was
	Deleting              // deletions of rows
	Collecting            // removals of old versions
	Freeing               // work that gives back more than it takes
	Defining              // changes of the catalog that drop nothing
	Essential             // never refused
)

const (
	// lastBytes are enough for the log, the flushes and the MANIFEST while tables are dropped. They are half a ballast.
	lastBytes = 8 << 20
	// FewBytes is the most that a claim may be for to have the floor of Freeing in place of one between that and Adding's.
	FewBytes = 256 << 10
)

// Ledger is safe for concurrent use. A nil one has no end of room.
type Ledger struct {
	reserve atomic.Int64
	free    atomic.Int64 // as measured, less the claims since
	held    atomic.Int64 // by work that is under way
}

// Measured takes the bytes that will be free once all that is in memory has been written. It settles the claims so far.
func (l *Ledger) Measured(free, reserve int64) {
	l.reserve.Store(reserve)
	l.free.Store(free)
}

func (l *Ledger) floor(use Use, bytes int64) int64 {
	eighth := l.reserve.Load() / 8
	switch {
	case use == Adding:
		return 6 * eighth
	case use == Defining:
		return min(eighth, lastBytes) / 2
	case use == Freeing || bytes <= FewBytes:
		return min(eighth, lastBytes)
	case use == Collecting:
		return 3 * eighth
	}
	return 4 * eighth
}

// Claim reports whether there is room for some bytes that are about to be written or buffered, and if so takes it.
func (l *Ledger) Claim(use Use, bytes int64) bool {
	if l == nil || l.free.Add(-bytes)-l.held.Load() >= l.floor(use, bytes) || use == Essential {
		return true
	}
	l.free.Add(bytes)
	return false
}

// Fits reports whether Claim would succeed.
func (l *Ledger) Fits(use Use, bytes int64) bool {
	return l == nil || l.free.Load()-l.held.Load()-bytes >= l.floor(use, bytes) || use == Essential
}

// Hold is Claim for work that may outlast a measurement. If it succeeds, Release must follow.
func (l *Ledger) Hold(use Use, bytes int64) bool {
	if l == nil || l.free.Load()-l.held.Add(bytes) >= l.floor(use, bytes) || use == Essential {
		return true
	}
	l.held.Add(-bytes)
	return false
}

// Release ends a Hold. Its bytes count as used until the next measurement.
func (l *Ledger) Release(bytes int64) {
	if l != nil {
		l.free.Add(-bytes)
		l.held.Add(-bytes)
	}
}

// Short reports whether less than twice the reserve is free, so that room is worth more than speed.
func (l *Ledger) Short() bool { return l != nil && l.free.Load() < 2*l.reserve.Load() }
