package locks

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// A reservation is a record that never commits, and stands in for one that its owner has yet to compute. It is above all
// the reads and commits that its spans have had, and from its timestamp on nobody else reads or prepares there. So for as
// long as it lasts, its owner may prepare in them at any timestamp from that one on, however long ago that was.

// admitBesideReservations is the part of Admit that concerns the record's own reservation, and those of others.
func (t *Table) admitBesideReservations(r *state.PreparedTxn) bool {
	named := r.Footprint
	if r.HasBarrier() { // that changes no row, and turns the owner's prepare away if it has to
		named.SpanItems = slices.DeleteFunc(slices.Clone(r.SpanItems), func(s rpc.SpanItem) bool { return s.Barrier })
	}
	if t.ReservedAgainst(r.Owner, named, base.MaxTimestamp) {
		return false
	}
	return !r.Reserves() || t.isUnclaimed(r.SpanItems)
}

// isUnclaimed reports whether no lock and no record names a key of some spans.
func (t *Table) isUnclaimed(spans []rpc.SpanItem) bool {
	for _, span := range spans {
		if !t.eachKeyOf(span, func(s *keyState) bool { return len(s.held) == 0 && !s.hasRecords() }) {
			return false
		}
	}
	touches := func(p *Prepared) bool { return p.Touches(spans) }
	return !slices.ContainsFunc(t.spanning, touches) && !slices.ContainsFunc(t.ingesting, touches)
}

// ReservedAgainst reports whether another transaction may yet write some key of a request at or below a timestamp, by
// a reservation.
func (t *Table) ReservedAgainst(asker base.TxnID, part rpc.Footprint, at base.Timestamp) bool {
	for _, p := range t.reserving {
		if p.Owner != asker && p.Time <= at && part.Touches(p.SpanItems) {
			return true
		}
	}
	return false
}

// Reservations returns those that are undecided.
func (t *Table) Reservations() []*Prepared { return t.reserving }
