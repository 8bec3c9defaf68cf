package state

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
)

const (
	// MaxMergePayload bounds the rows in a merge's entry, which travels with live traffic.
	MaxMergePayload = 1 << 20
	// MergeableBytes is the most in its files for which a range is read, to see whether it has so few.
	MergeableBytes = 2 * MaxMergePayload
)

// MergePayload is all that a frozen range has.
type MergePayload struct {
	*State
	GCThreshold base.Timestamp // below which its versions may have been collected
	Rows        []byte         // one chunk of storage's, unless they are InPlace
}

// rowsInPlace stands for the rows. No chunk is so short.
const rowsInPlace = "\x00"

// LeaveRowsInPlace has the payload say that each of the left's nodes has the frozen range's rows.
func (b *MergePayload) LeaveRowsInPlace() { b.Rows = []byte(rowsInPlace) }

// InPlace reports whether it says so.
func (b *MergePayload) InPlace() bool { return string(b.Rows) == rowsInPlace }

// Code is the merge payload's binary form.
func (b *MergePayload) Code(c *codec.Coder) {
	codec.Optional(c, &b.State, (*State).Code)
	codec.Uint(c, &b.GCThreshold)
	c.Bytes(&b.Rows)
}

// Freeze applies a command of that kind.
func (s *State) Freeze(m *Command) {
	s.Into = nil
	s.InheritedMaxServed = max(s.InheritedMaxServed, m.Time)
	if len(m.Descriptors) > 0 {
		s.Into = m.Descriptors[0]
	}
}

// Merge applies a command of that kind, but for its rows. The right range has no records, and no outcome of an
// attempt that has one here.
func (s *State) Merge(m *Command) {
	right := m.MergePayload
	s.Descriptor = m.Descriptors[0]
	for id, at := range right.Outcomes.All() {
		probe.Hit("a merge brings outcomes")
		// They differ only if one side forgot a commit, and was asked again.
		s.Outcomes.Set(id, max(s.Outcomes.Get(id), at))
	}
	s.OutcomeGCThreshold = max(s.OutcomeGCThreshold, right.OutcomeGCThreshold)
	s.SchemaBarrier = max(s.SchemaBarrier, right.SchemaBarrier)
	s.InheritedMaxServed = max(s.InheritedMaxServed, right.InheritedMaxServed)
	s.Discarded = max(s.Discarded, right.Discarded)
	s.Writes.merge(right.Writes)
	s.Written += right.Written
	s.Overwritten += right.Overwritten
}

// CallOffMerge marks a frozen range that has lost its majority. It gives its rows to nobody from then on. So it may
// thaw beside any later range that ends where it starts, and need not wait to be named by one, whose survivor may be
// older than itself. If the merge did happen, the directory still shows that, or else this range's generation prevails.
func (s *State) CallOffMerge() {
	if s.Into != nil {
		into := *s.Into
		into.Neighbour = 0
		s.Into = &into
	}
}

// MergeCalledOff reports whether CallOffMerge has marked the range.
func (s *State) MergeCalledOff() bool { return s.Into != nil && s.Into.Neighbour == 0 }
