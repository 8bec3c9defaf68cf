package session

import (
	"slices"

	"regionfast/internal/sql/catalog"
)

// reopenSequences follows ROLLBACK TO, or an exception that is caught. It lets others draw again from the sequences
// whose changes that has undone.
func (d *draws) reopenSequences(staysClosed func(*catalog.Table) bool) error {
	s := d.s
	if !s.txn.tried || !s.pin.Locked() {
		return nil
	}
	next := s.pin.Committed()
	for _, closed := range next.Tried() {
		if closed.Kind == catalog.Sequence && !staysClosed(closed) {
			open := closed.Clone()
			open.PendingElements = nil
			next = next.With(open)
		}
	}
	if next == s.pin.Committed() {
		return nil
	}
	return changer{s}.Announce(next)
}

// mayYetMove reports whether the transaction could commit a change that it has made to a sequence, from here or from any
// of its savepoints.
func (d *draws) mayYetMove(committed *catalog.Table) bool {
	differs := func(in *catalog.Snapshot) bool {
		own := catalog.Get[*catalog.Table](in, committed.ID)
		return own == nil || *own.Sequence != *committed.Sequence
	}
	_, hasPosition := d.s.txn.positions[committed.SequenceKey()]
	return hasPosition || differs(d.s.pin.Snapshot()) ||
		slices.ContainsFunc(d.s.txn.savepoints, func(p savepoint) bool { return p.catalogLocked && differs(p.catalog) })
}
