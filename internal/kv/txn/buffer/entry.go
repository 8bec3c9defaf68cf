package buffer

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// Entry is all that the transaction knows, relies on and will do about one key.
type Entry struct {
	Key  base.Key
	Only *row.TableFilter // see kv.Op.Only

	// The stored row, if it has been read at the snapshot, under a lock, or by a peek.
	Read     bool
	Peeked   bool
	LockedAt base.Timestamp
	Stored   []byte
	Written  base.Timestamp

	// What has been assumed or reported of the stored row without reading it. The client has seen the
	// results, so these stay even if the write is undone.
	Absent, Exists bool
	Tests          []row.Test
	ReportedAt     base.Timestamp // the latest at which a leaseholder has said that these hold; zero for an assumption

	Asked     bool // for a lock or a turn, which may have been granted
	ReadBack  bool // the transaction has read the row after writing it
	Viewed    bool // it has asked for the row, and not only for a change of it; for a place key, it needs the lock
	Inserting bool // it is expected to have no row
	Selected  bool // a Lock has had a use for its row: see kv.Op.Selects
	ForUpdate bool // it would have been locked, had the transaction not speculated

	// An operation has named it, and another has. A check that the row exists does not count. See txn/requeue.go.
	Used, UsedAgain bool

	// See txn/drew.go.
	DrewBehind base.Timestamp // if not zero, the peeked row may have no later version
	Joins      uint64         // how many members had joined when a member peeked, or when a group's last writer had

	// See txn/places.go.
	Claim   int    // its position among the transaction's claims, from 1; zero if it is not among them
	PlaceOf *Entry // the row, if this is a place key
	// HeldSince, if not zero, is above the commits of all who had the row's lock before this transaction.
	HeldSince  base.Timestamp
	LockOrders bool // the commit relies on that lock in place of the row's place key

	// See txn/share.go.
	Shared     bool // it has asked for the shared lock, which a speculative run does not really take
	MustRetain bool // it has drawn since

	Retained bool // it must keep its lock, shared or exclusive, until it commits: see txn/retain.go

	Write
	everWritten bool // so the undo log may name it, although Hide has taken its write away
}

// Write is what a transaction will do to a key: put a row, or nil for none, or else change the row by a delta.
type Write struct {
	Put   bool
	Step  kv.Step
	Row   []byte
	Delta *row.Delta   // its own tests do not count: see Entry.Tests
	after kv.Savepoint // the first that includes it
}

// Known reports whether Stored is set.
func (e *Entry) Known() bool { return e.Read || e.LockedAt != 0 || e.Peeked }

// Current returns the row as the transaction sees it, if that takes no trip.
func (e *Entry) Current() (_ []byte, ok bool) {
	switch {
	case e.Put:
		return e.Row, true
	case e.Known():
		return e.Stored, true
	}
	return nil, e.Absent
}

// Agrees reports whether a stored row is as the transaction has assumed.
func (e *Entry) Agrees(stored []byte) bool {
	if stored == nil {
		return !e.Exists
	}
	return !e.Absent && e.Pending().Fits(stored)
}

// Pending returns the entry's tests and its change, as one. The caller must not modify that.
func (e *Entry) Pending() *row.Delta {
	if d := e.Delta; d != nil && len(d.Tests) == len(e.Tests) && (len(e.Tests) == 0 || &d.Tests[0] == &e.Tests[0]) {
		return d // as after a first change
	}
	c := &row.Delta{Tests: e.Tests}
	if e.Delta != nil {
		c.Adds = e.Delta.Adds
		c.Sets = e.Delta.Sets
	}
	return c
}

// MaterializeDelta turns a change into a plain write, once the row that it changes is known.
func (e *Entry) MaterializeDelta() {
	if e.Delta != nil && e.Known() {
		e.Write = Write{Put: true, Step: e.Step, Row: e.Delta.Apply(e.Stored), after: e.after}
	}
}

func (w *Write) isWrite() bool { return w.Put || w.Delta != nil }

// Matters reports whether the commit must name the key.
func (e *Entry) Matters() bool { return e.Put || e.Known() || e.Absent || e.Exists || e.KeepsLock() }

// KeepsLock reports whether the transaction must fail if it has lost the key's lock.
func (e *Entry) KeepsLock() bool { return e.MustRetain || e.Retained }

// ClaimsWrite reports whether the entry keeps other writers out.
func (e *Entry) ClaimsWrite() bool { return e.Put || e.ForUpdate || e.LockedAt != 0 }

// SkipsSharedLock reports whether a speculative run should have waited for the holder of a row's exclusive lock. It has read
// the row FOR SHARE, or found it in the way of an insert.
func (e *Entry) SkipsSharedLock() bool {
	return e.Peeked && (e.Shared || e.Inserting && e.Stored != nil) && e.Key >= kv.FirstTableKey
}

// IsUsed reports whether a speculative transaction, or a recall, relies on the entry or writes it.
func (e *Entry) IsUsed() bool { return e.Peeked || e.ClaimsWrite() }

// Reported reports whether the transaction relies on something about a row that it has not read.
func (e *Entry) Reported() bool { return !e.Known() && (e.Absent || e.Exists) }

// Combined returns what the entry's change would be with another after it.
func (e *Entry) Combined(next *row.Delta) (*row.Delta, bool) {
	if e.Delta == nil && len(e.Tests) == 0 {
		return next, true
	}
	return e.Pending().Then(next)
}

// NeedsNoGet reports whether a row is known, or has just been changed. That one must be locked to be read, which the
// next trip does.
func (e *Entry) NeedsNoGet() bool { return e.Known() || e.Delta != nil }

// OnlyAdded reports whether a claim, which may be nil, is for a change that still commutes.
func (e *Entry) OnlyAdded() bool { return e != nil && e.Exists && !e.Known() && !e.Put }

// OrdersDraws reports whether a run has seen a row, or would have locked a key that has none, as an advisory lock does.
// It holds for a place key too.
func (e *Entry) OrdersDraws() bool {
	return e.Peeked && (e.Stored != nil || e.ForUpdate || e.PlaceOf != nil)
}

// NoteRead follows a request for the row.
func (e *Entry) NoteRead() {
	e.Viewed = true
	e.ReadBack = e.ReadBack || e.Put || e.Delta != nil
}

// ReportedColumns returns a row of just some columns, or nil unless the entry's tests say what they all are.
func (e *Entry) ReportedColumns(columns []row.Column) []byte {
	if !e.Exists {
		return nil
	}
	fields := []byte{}
	for _, column := range columns {
		i := e.SameTest(column)
		if i < 0 {
			return nil
		}
		if f := e.Tests[i].Operand; f.Kind != row.Null {
			fields = row.Append(fields, f)
		}
	}
	return fields
}

// SameTest returns the position of the test that says what a column is, or -1.
func (e *Entry) SameTest(column row.Column) int {
	return slices.IndexFunc(e.Tests, func(t row.Test) bool {
		return t.Comparison == row.Same && t.Operand.Column == column
	})
}
