// Package state is a range's replicated state machine: what every replica computes from the log.
//
// A transaction passes through it in two steps:
//
//	Prepare --> record --Resolve--> outcome, and row versions --(nobody needs it)--> outcome GC threshold
//
// Only the row versions go to storage as they happen. The rest is short-lived, so it stays in memory
// and is written whole at each checkpoint; after a crash the log since then is applied again. That is
// harmless, because a version is an immutable fact, and writing it twice changes nothing.
package state

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
)

// A new range's log begins after this made-up entry, so that a replica with nothing needs a snapshot.
const (
	FirstIndex = 1
	FirstTerm  = 1
)

// State is a range, apart from its rows.
type State struct {
	Descriptor           *directory.Descriptor
	Applied, AppliedTerm uint64

	Records ByTxn[Record]
	// Outcomes has the commit timestamp of each resolved attempt, or zero for one that can never commit.
	Outcomes ByTxn[base.Timestamp]
	// OutcomeGCThreshold is the newest attempt whose outcome this replica has dropped. An unknown attempt at or below
	// it may have been prepared before, so must not be prepared now. Replicas drop outcomes each in
	// their own time; an outcome GC threshold is right for the outcomes that it is stored with.
	OutcomeGCThreshold base.Timestamp

	SchemaBarrier base.Timestamp // catalogs that were read before this are turned away

	// Into is the neighbour that this range is frozen for, or nil.
	Into *directory.Descriptor

	Written     int64 // bytes of rows, ever
	Overwritten int64 // versions that may have made an older one garbage, ever
	Writes

	// A commit touches nothing beyond LastWrite.

	InheritedMaxServed base.Timestamp // what was served before the last split, freeze or merge
	// Discarded is the generation at which rows were last dropped, which a snapshot's versions do not show.
	Discarded uint64

	// Born was past when the range split off, and Joined has the same for each member that was added since.
	Born   base.Timestamp
	Joined []JoinTime

	// CompleteThrough is a timestamp above which every version that is yet to be applied will be. Each replica raises it
	// in its own time, so it is only in the form that is Saved.
	CompleteThrough base.Timestamp

	// Young is not part of the binary form, as it is nearly always empty. Each replica shortens it in its own time.
	Young YoungRanges
}

// Warm has what a commit touches fetched from memory. The state may be nil.
func (s *State) Warm() {
	if s != nil {
		prefetch.Before(s, &s.LastDeletion)
	}
}

// Rows takes the row versions that commands write.
type Rows interface {
	Put(key base.Key, v base.Version, row []byte)
	PutTrail(key base.Key, v base.Version, trail string)
}

// New returns the state of a range with nothing in it.
func New(d *directory.Descriptor) *State {
	return &State{Descriptor: d, Applied: FirstIndex, AppliedTerm: FirstTerm}
}

// Resolve applies a command of that kind. The first outcome of an attempt stands.
func (s *State) Resolve(m *Command, rows Rows) {
	if !s.Outcomes.Add(m.Txn, m.Time) {
		probe.Hit("a second outcome is applied")
		return
	}
	r := s.Records.Take(m.Txn)
	if r != nil && m.Time != 0 {
		s.commit(r, m, rows)
	}
}

// Split applies a command of that kind, and returns the new ranges. Each gets its share of every record,
// and all the outcomes: an attempt that was refused for good must stay refused on both sides.
func (s *State) Split(m *Command) (born []*State) {
	records := s.SortedRecords()
	s.Descriptor = m.Descriptors[0]
	s.Records.Drop(func(base.TxnID, Record) bool { return true })
	for _, d := range m.Descriptors[1:] {
		right := New(d)
		right.Outcomes, right.OutcomeGCThreshold, right.SchemaBarrier = s.Outcomes.Clone(), s.OutcomeGCThreshold, s.SchemaBarrier
		right.Discarded, right.Born = s.Discarded, m.Past
		right.InheritedMaxServed, right.Overwritten = m.Time, s.Overwritten/int64(len(m.Descriptors))
		right.Writes = s.Writes.within(d.Span)
		right.CompleteThrough = s.CompleteThrough
		born = append(born, right)
		s.Young = append(s.Young, YoungRange{ID: d.ID, Start: d.Span.Start, Generation: d.Generation})
	}
	s.Writes = s.Writes.within(s.Descriptor.Span)
	for _, r := range records {
		rest := r.Footprint
		for _, half := range append([]*State{s}, born...) {
			share := *r
			share.Footprint, rest = rest.Cut(half.Descriptor.Span.End)
			if share.Empty() {
				continue
			}
			if !half.Descriptor.Span.Contains(r.Anchor) {
				share.AllKeys = nil
			}
			probe.HitIf(half != s, "a record goes to the new half of a split")
			half.Prepare(&share)
		}
	}
	return born
}

// Clone returns a state that commands can change apart from this one.
func (s *State) Clone() *State {
	clone := *s
	clone.Records, clone.Outcomes = s.Records.Clone(), s.Outcomes.Clone()
	clone.Joined, clone.Young = slices.Clone(s.Joined), slices.Clone(s.Young)
	return &clone
}

// Part returns the state of a range that would split off with some of the keys.
func (s *State) Part(d *directory.Descriptor) *State {
	before := &directory.Descriptor{Span: base.Span{End: d.Span.Start}}
	return s.Clone().Split(&Command{Descriptors: []*directory.Descriptor{before, d}})[0]
}

// Forget drops the outcomes that nobody can need again, and raises the outcome GC threshold over them.
func (s *State) Forget(finished func(id base.TxnID, outcome base.Timestamp) bool) {
	s.Outcomes.Drop(func(id base.TxnID, outcome base.Timestamp) bool {
		if !finished(id, outcome) {
			return false
		}
		s.OutcomeGCThreshold = max(s.OutcomeGCThreshold, id.Time)
		return true
	})
}

// outcomeSize bounds an outcome's binary form.
const outcomeSize = 32

// OutcomeBytes returns an upper bound on the length of the outcomes' binary form.
func (s *State) OutcomeBytes() int { return outcomeSize * s.Outcomes.Len() }

// SortedRecords returns the records in the order in which they were prepared.
func (s *State) SortedRecords() (records []*PreparedTxn) {
	for _, r := range s.Records.All() {
		records = append(records, r.Decode())
	}
	slices.SortStableFunc(records, func(a, b *PreparedTxn) int { return cmp.Compare(a.Time, b.Time) })
	return records
}

// Code is the state's form in a checkpoint or a snapshot.
func (s *State) Code(c *codec.Coder) {
	directory.CodeOptional(&s.Descriptor, c)
	codec.Uint(c, &s.Applied)
	codec.Uint(c, &s.AppliedTerm)
	codec.Uint(c, &s.OutcomeGCThreshold)
	codec.Uint(c, &s.SchemaBarrier)
	codec.Uint(c, &s.InheritedMaxServed)
	codec.Uint(c, &s.Written)
	codec.Uint(c, &s.Overwritten)
	s.Writes.code(c)
	codec.Uint(c, &s.Discarded)
	codec.Uint(c, &s.Born)
	codec.Slice(c, &s.Joined, func(b *JoinTime, c *codec.Coder) {
		codec.Uint(c, &b.Replica)
		codec.Uint(c, &b.Past)
	})
	directory.CodeOptional(&s.Into, c)

	s.codeRecords(c)
	s.codeOutcomes(c)
}

// codeOutcomes codes a list of attempts with their outcomes, in their order.
func (s *State) codeOutcomes(c *codec.Coder) {
	if c.Reading() {
		for range c.Count() {
			s.Outcomes.Set(codeOutcome(c, base.TxnID{}, 0))
		}
		return
	}
	count := s.Outcomes.Len()
	codec.Uint(c, &count)
	for id, at := range s.Outcomes.All() {
		codeOutcome(c, id, at)
	}
}

func codeOutcome(c *codec.Coder, id base.TxnID, at base.Timestamp) (base.TxnID, base.Timestamp) {
	c.Txn(&id)
	codec.Uint(c, &at)
	return id, at
}

// codeRecords codes a list of optional records, in any order.
func (s *State) codeRecords(c *codec.Coder) {
	if !c.Reading() {
		count := s.Records.Len()
		codec.Uint(c, &count)
		for _, r := range s.Records.All() {
			present := true
			c.Bool(&present)
			c.Put(r)
		}
		return
	}
	for range c.Count() {
		var r *PreparedTxn
		codec.Optional(c, &r, (*PreparedTxn).Code)
		if r != nil && c.Err() == nil {
			s.Prepare(r)
		}
	}
}
