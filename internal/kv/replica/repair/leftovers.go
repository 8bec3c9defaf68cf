package repair

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// This file decides which leftovers (see package storage) are made, kept and used.

const (
	SweepEvery = 2 * time.Second
	// MaxSwept bounds the leftovers that one turn clears. A recovery may leave one for each range.
	MaxSwept = 256
)

// LeaveRows makes a leftover of the replica's rows from a key on, if a recovery or a merge may need them, and reports
// that. The caller has just put in the batch what takes those keys from the saved state.
func (s *Shard) LeaveRows(r Replica, from base.Key) bool {
	d := r.State().Descriptor
	span := base.Span{Start: from, End: d.Span.End}
	awaitsMerge := r.State().Into != nil && s.mayMerge(span, d.Generation)
	if span.Empty() || r.Wiped() || !awaitsMerge && !s.mayNeed(span) {
		return false
	}
	l := storage.Leftover{Span: span, Node: s.Config.Self.Node, Generation: d.Generation, Applied: r.State().Applied}
	// A snapshot builds only on what has split off a replica that carries on, and never on a fork's rows.
	if from > d.Span.Start && !isBehind(r.Log()) {
		l.CompleteThrough = r.State().CompleteThrough
	}
	held := s.Storage.Spans.Within(span)
	if len(held) == 1 && held[0].By == d.ID && held[0].Covers(span) && logContinuesState(r) {
		s.playAndLeave(r, d.ID, l)
	} else {
		s.Storage.Spans.Leave(d.ID, s.Rows, l.Keeping(r.State()))
	}
	return true
}

// playAndLeave plays a replica's log on the keys of a leftover, which a range holds, and leaves them.
func (s *Shard) playAndLeave(r Replica, holder base.RangeID, whole storage.Leftover) {
	states, guessed := s.playLog(r, whole.Span)
	var left []storage.Leftover
	for _, st := range states {
		l := whole
		l.Span = st.Descriptor.Span.Intersect(whole.Span)
		if l.Empty() {
			continue
		}
		l = l.Keeping(st)
		if guessed {
			probe.Hit("a leftover has rows that its log only guesses")
			l = l.OnlyForRecovery()
		}
		left = append(left, l)
	}
	s.Storage.Spans.Leave(holder, s.Rows, left...)
}

// leaveMergedRows makes leftovers of the rows in the merges that an unsafe recovery does not apply, and of the log's
// later writes to them, wherever this node has nothing newer of their keys. It may have dropped the merged range, or
// never have had it. The log is committed up to an index.
func (s *Shard) leaveMergedRows(r Replica, committed uint64) {
	for e := range unappliedEntries(r) {
		if !storage.IsKind(e, state.Merge) {
			continue
		}
		command := storage.CommandOf(e)
		right := command.MergePayload
		merged := storage.Leftover{Node: s.Config.Self.Node, Generation: right.Descriptor.Generation, Applied: right.Applied}
		switch {
		case right.InPlace() && e.Index > committed:
			continue // the log has nothing of those keys
		case right.InPlace() && !s.Storage.Spans.HasRowsFor(right):
			merged.Generation, merged.Applied = 0, 1 // it has only the later writes, so any other leftover is better
		case e.Index <= committed: // it is newer than whatever is left of the right range
			merged.Generation, merged.Applied = command.Descriptors[0].Generation, r.Log().LastIndex()
		}
		for _, free := range storage.Holdings(s.Storage.Spans.Within(right.Descriptor.Span)).Gaps() {
			merged.Span = free.Intersect(right.Descriptor.Span)
			s.leaveUnlessOlder(r, merged)
		}
	}
}

// leaveUnlessOlder makes a leftover from a replica's log, of keys that no range holds.
func (s *Shard) leaveUnlessOlder(r Replica, l storage.Leftover) {
	newer := func(other storage.Leftover) bool { return storage.CompareAge(other, l) > 0 }
	if l.Empty() || slices.ContainsFunc(s.Storage.Spans.LeftWithin(l.Span), newer) {
		return
	}
	holder := &directory.Descriptor{ID: state.NewRangeID(s.Config.Host), Span: l.Span}
	if s.Storage.Spans.Take(holder) {
		s.playAndLeave(r, holder.ID, l)
		s.Rows.ClearFrom(holder.ID, l.Start)
	}
}

// mayNeed reports whether a recovery is under way, or some of a span has no range that is known to have a majority.
// That knowledge may be old, as after a pause. So a node with room also keeps what it is due to get a snapshot of.
func (s *Shard) mayNeed(span base.Span) bool {
	if o := s.node.order.Load(); o != nil && s.Loop.Now < o.Until {
		return true
	}
	live := func(id directory.ReplicaID) bool { return s.Peers.Live(id.Node()) }
	for _, e := range s.Config.Directory.Within(span) {
		_, member := e.On(s.Config.Self.Node)
		if e.Span.Start <= span.Start && e.HasMajority(live) && (!member || s.Storage.Full.Load()) {
			span.Start = e.Span.End
		}
	}
	return !span.Empty()
}

// mayMerge reports whether a replica on this node may yet take over the rows of a frozen range of some generation.
func (s *Shard) mayMerge(span base.Span, generation uint64) bool {
	e, _ := s.Config.Directory.Find(span.Start)
	if e == nil || e.Generation <= generation {
		return true
	}
	_, member := e.On(s.Config.Self.Node)
	return member
}

// keeps reports whether some keys of a leftover must stay.
func (s *Shard) keeps(l storage.Leftover, span base.Span) bool {
	return s.mayNeed(span) || l.Frozen() && s.mayMerge(l.Span, l.Generation)
}

// SweepLeftovers clears those that no recovery needs. One shard does that for all.
func (s *Shard) SweepLeftovers() {
	if s != s.node.shards[0] || s.Loop.Now < s.sweepAt {
		return
	}
	s.sweepAt = s.Loop.Now + SweepEvery
	swept := 0
	for _, l := range s.Storage.Spans.LeftWithin(base.Everything) {
		if s.keeps(l, l.Span) {
			continue
		} else if swept == MaxSwept {
			s.sweepAt = s.Loop.Now
			return
		}
		if s.Storage.Spans.Sweep(l, s.Rows) {
			swept++
		}
	}
}

// SweepHeld does the same under a range's hold, between two of its snapshots. A full disk may need the room for the
// next.
func (s *Shard) SweepHeld(d *directory.Descriptor) {
	for _, h := range s.Storage.Spans.Within(d.Span) {
		for _, l := range s.Storage.Spans.LeftWithin(h.Span) {
			if part := l.Intersect(h.Span); h.By == d.ID && !s.mayNeed(part) {
				s.Rows.ClearUnowned(part)
			}
		}
	}
}

// OnSalvage starts a range with a leftover's rows, once. It does so only under the order that has asked for it.
func (s *Shard) OnSalvage(m *wire.Message) {
	o, d := s.node.order.Load(), m.Descriptor
	if o == nil || o.ID != m.Nonce || d == nil || slices.Contains(s.salvaged, d.ID) || !s.abandoned(d.Span, o) {
		return
	}
	now, hasTime := s.Config.Clock.Now()
	if !hasTime {
		return
	} else if !s.Storage.Spans.Take(d) {
		return
	}
	s.salvaged = append(s.salvaged, d.ID)
	s.Config.Logger.Warn("no survivor has a current replica of some keys; they carry on with the rows of an older one",
		"range", d.ID, "keys", d.Span, lostAfter(s.Storage.Spans.LeftWithin(d.Span).Copy().Through))
	st := s.Storage.Spans.LeftWithin(d.Span).StateFor(d)
	s.dropOvertakenWrites(st)
	s.startAlone(st, now.Earliest)
}
