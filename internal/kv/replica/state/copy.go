package state

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Leap puts a recovered range's generation and term above any that the lost nodes reached. Whoever has the old
// range then takes itself for removed.
const Leap = 1 << 24

// Copy describes the rows that a node has from an earlier state, from where a range starts. A snapshot can then leave
// out the versions up to Through. The zero value is no copy.
type Copy struct {
	Through          base.Timestamp // see State.CompleteThrough
	End              base.Key
	Generation, Term uint64
	Written          int64 // of the state, if that is of the same range. It only serves estimates
}

// Code is the binary form.
func (old *Copy) Code(c *codec.Coder) {
	codec.Uint(c, &old.Through)
	codec.String(c, &old.End)
	codec.Uint(c, &old.Generation)
	codec.Uint(c, &old.Term)
	codec.Uint(c, &old.Written)
}

// Copy describes the rows that go with a state.
func (s *State) Copy() Copy {
	return Copy{
		Through: s.CompleteThrough, End: s.Descriptor.Span.End, Generation: s.Descriptor.Generation, Term: s.AppliedTerm,
		Written: s.Written,
	}
}

// LeadsTo reports whether a later state's rows come from the copy's by nothing but new versions. A discard and an unsafe
// recovery take rows away, and leave no version to show for it.
func (old Copy) LeadsTo(later *State) bool {
	generation := later.Descriptor.Generation
	recovered := generation/Leap != old.Generation/Leap || later.AppliedTerm >= old.Term+Leap/2
	return old.Through != 0 && generation >= old.Generation && later.Discarded <= old.Generation && !recovered
}

// Saved is a state as a replica stores it.
type Saved State

// Code is the binary form. Folders of format 15 lack its last field.
func (s *Saved) Code(c *codec.Coder) {
	(*State)(s).Code(c)
	if !c.Reading() || c.More() {
		codec.Uint(c, &s.CompleteThrough)
	}
}
