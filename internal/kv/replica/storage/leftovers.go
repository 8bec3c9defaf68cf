package storage

import (
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
)

// A survivor that missed a split or a merge has a replica which an unsafe recovery cuts short or ends, as another
// survivor has a newer range among its keys. The ranges that have the rest of those keys may have no survivor:
//
//	n1, which lagged    [a ------------------------- g)
//	n2                  [a -- b)      [d -- e)
//	only n1 has                [b -- d)      [e ---- g)
//
// So the rows that a replica gives up stay on the disk while a recovery may need them: see mayNeed in package repair.
// If the search for gaps finds that no range has their keys, the survivor with the newest such rows starts a range with
// them.
//
// Each leftover has a note among the store's metadata, which is written and removed in one batch with the state that
// gives up or takes its keys. A snapshot or a merge replaces its rows as they come, and ends it only once it has them
// all. If that breaks off, each key has its old row or the new one.

// A frozen replica always leaves its rows, since a merge in place takes them from there. Its leftover names the range that
// it was frozen for, until a snapshot writes among those rows.

// leftoverPrefix begins the name of a leftover's note.
const leftoverPrefix = "leftover up to "

func leftoverName(end base.Key) string { return leftoverPrefix + string(end) }

func isLeftoverName(name string) bool { return strings.HasPrefix(name, leftoverPrefix) }

// Leftover is some keys that no replica has on a node, and that still have the rows of a former one.
type Leftover struct {
	base.Span
	Node                base.NodeID
	Generation, Applied uint64 // the replica's
	// CompleteThrough is that of the replica's state. It is not in the binary form, so a restart forgets it.
	CompleteThrough base.Timestamp
	// unresolved is a state with the replica's records and outcomes, or empty if it had none. It follows the binary form
	// in the note, and is never sent.
	unresolved string
	frozenFor  mergeName // zero unless the rows are just those of a frozen replica. That state has it too
}

// mergeName is the left range of a merge, and the generation that the merge follows.
type mergeName struct {
	id         base.RangeID
	generation uint64
}

func nameOfMerge(into *directory.Descriptor) mergeName {
	if into == nil {
		return mergeName{}
	}
	return mergeName{into.ID, into.Generation}
}

// Frozen reports whether a merge in place may be counting on the rows.
func (l Leftover) Frozen() bool { return l.frozenFor != mergeName{} }

// thawed returns the leftover as one that no merge can use.
func (l Leftover) thawed() Leftover {
	st := Leftovers{l}.StateFor(&directory.Descriptor{Span: l.Span})
	l.unresolved, l.frozenFor = "", mergeName{}
	return l.Keeping(st)
}

// OnlyForRecovery returns the leftover as one that nothing but an unsafe recovery builds on. There are two other ways in
// which its rows could enter a replica, a partial snapshot and a merge in place. Both then replace them instead.
func (l Leftover) OnlyForRecovery() Leftover {
	l.CompleteThrough = 0
	if l.Frozen() {
		return l.thawed()
	}
	return l
}

// Keeping returns the leftover with its share of a state's records and outcomes.
func (l Leftover) Keeping(st *state.State) Leftover {
	if st.Records.Len()+st.Outcomes.Len() > 0 || st.Into != nil {
		part := st.Part(&directory.Descriptor{Span: l.Span})
		assert.That(part.Into == nil, "a part of a range is frozen")
		part.Into = st.Into
		l.unresolved, l.frozenFor = string(codec.Append(nil, part)), nameOfMerge(st.Into)
	}
	return l
}

func decodeLeftover(note []byte) (l Leftover, _ error) {
	var c codec.Coder
	c.Borrow(slices.Clone(note))
	l.Code(&c)
	l.unresolved = string(c.Rest())
	if c.Err() != nil || l.unresolved == "" {
		return l, c.Err()
	}
	kept := new(state.State)
	err := codec.Decode(c.Rest(), kept)
	l.frozenFor = nameOfMerge(kept.Into)
	return l, err
}

// Code is the binary form.
func (l *Leftover) Code(c *codec.Coder) {
	c.Span(&l.Span)
	codec.Uint(c, &l.Node)
	codec.Uint(c, &l.Generation)
	codec.Uint(c, &l.Applied)
}

// CompareAge orders leftovers from the oldest to the newest.
func CompareAge(a, b Leftover) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Applied, b.Applied))
}

// Leftovers are in the order of their keys, unless they are from several nodes.
type Leftovers []Leftover

// StateFor returns the state with which a range starts from the one of them that has all its keys.
func (all Leftovers) StateFor(d *directory.Descriptor) *state.State {
	if len(all) != 1 || all[0].unresolved == "" {
		return state.New(d)
	}
	kept := new(state.State)
	assert.NoError(codec.Decode([]byte(all[0].unresolved), kept), "decoding a leftover's records")
	return kept.Part(d)
}

// Copy describes the first of them, for a range that has split off from its replica.
func (all Leftovers) Copy() state.Copy {
	if len(all) == 0 {
		return state.Copy{}
	}
	l := all[0]
	return state.Copy{Through: l.CompleteThrough, End: l.End, Generation: l.Generation, Term: state.FirstTerm}
}

// around returns the parts of a span that none of them has. They are in order, and all overlap it.
func (all Leftovers) around(span base.Span) (parts []base.Span) {
	for _, l := range all {
		if span.Start < l.Start {
			parts = append(parts, base.Span{Start: span.Start, End: l.Start})
		}
		span.Start = l.End
	}
	if !span.Empty() {
		parts = append(parts, span)
	}
	return parts
}

// Without returns what lies outside a span.
func (all Leftovers) Without(span base.Span) (rest Leftovers) {
	for _, l := range all {
		before, after := l, l
		before.End = min(l.End, span.Start)
		after.Start = max(l.Start, span.End)
		for _, part := range []Leftover{before, after} {
			if !part.Empty() {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// Divide cuts a gap into pieces, in order, each of which is from the newest leftover there. Where there is none, the
// piece's node is zero.
func (all Leftovers) Divide(gap base.Span) (pieces Leftovers) {
	open := slices.DeleteFunc(slices.Clone(all), func(l Leftover) bool { return !l.Overlaps(gap) })
	open = append(open, Leftover{Span: gap})
	for len(open) > 0 {
		newest := slices.MaxFunc(open, CompareAge)
		open = open.Without(newest.Span)
		newest.Span = newest.Intersect(gap)
		if !newest.Empty() {
			pieces = append(pieces, newest)
		}
	}
	slices.SortFunc(pieces, func(a, b Leftover) int { return cmp.Compare(a.Start, b.Start) })
	return pieces
}
