package replica

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// This file decides which leftovers (see package storage) are made, kept and used.

const (
	sweepEvery = 2 * time.Second
	// maxSwept bounds the leftovers that one turn clears. A recovery may leave one for each range.
	maxSwept = 256
)

// leaveRows makes a leftover of the replica's rows from a key on, if a recovery may need them, and reports that. The
// caller has just put in the batch what takes those keys from the saved state.
func (r *replica) leaveRows(from base.Key) bool {
	s, d := r.shard, r.state.Descriptor
	span := base.Span{Start: from, End: d.Span.End}
	if span.Empty() || r.wiped() || !s.mayNeed(span) {
		return false
	}
	s.store.storage.Spans.Leave(d.ID, storage.Leftover{Span: span, Node: s.cfg.Self.Node, Generation: d.Generation, Applied: r.state.Applied}, &s.rows)
	return true
}

// leaveMergedRows makes leftovers of the rows in the merges that an unsafe recovery drops from the log, where this
// node has nothing newer of their keys. It may have dropped the merged range, or never have had it.
func (r *replica) leaveMergedRows() {
	s := r.shard
	for next := r.state.Applied + 1; next <= r.log.LastIndex(); {
		entries, err := r.log.Entries(next, r.log.LastIndex()+1, consensus.MaxAppendBytes)
		assert.NoError(err, "reading the log")
		next += uint64(len(entries))
		for i := range entries {
			if !storage.IsKind(&entries[i], state.Merge) {
				continue
			}
			right := storage.CommandOf(&entries[i]).MergePayload
			d := &directory.Descriptor{ID: state.NewRangeID(s.cfg.Host), Span: right.Descriptor.Span}
			merged := storage.Leftover{Span: d.Span, Node: s.cfg.Self.Node, Generation: right.Descriptor.Generation, Applied: right.Applied}
			newer := func(l storage.Leftover) bool { return storage.CompareAge(l, merged) > 0 }
			if !slices.ContainsFunc(s.store.storage.Spans.LeftWithin(d.Span), newer) && s.store.storage.Spans.Take(d) {
				s.rows.ImportMerged(right, right.Rows)
				s.store.storage.Spans.Leave(d.ID, merged, &s.rows)
				s.rows.ClearFrom(d.ID, d.Span.Start)
			}
		}
	}
}

// mayNeed reports whether a recovery is under way, or some of a span has no range that is known to have a majority. That
// knowledge may be old, as after a pause. So a node with room also keeps what it is due to get a snapshot of.
func (s *shard) mayNeed(span base.Span) bool {
	if o := s.store.unsafeRecovery.Load(); o != nil && s.loop.Now < o.until {
		return true
	}
	live := func(id directory.ReplicaID) bool { return s.peers.Live(id.Node()) }
	for _, e := range s.cfg.Directory.Within(span) {
		_, member := e.On(s.cfg.Self.Node)
		if e.Span.Start <= span.Start && e.HasMajority(live) && (!member || s.store.storage.Full.Load()) {
			span.Start = e.Span.End
		}
	}
	return !span.Empty()
}

// sweepLeftovers clears those that no recovery needs. One shard does that for all.
func (s *shard) sweepLeftovers() {
	if s != s.store.shards[0] || s.loop.Now < s.sweepAt {
		return
	}
	s.sweepAt = s.loop.Now + sweepEvery
	swept := 0
	for _, l := range s.store.storage.Spans.LeftWithin(base.Everything) {
		if s.mayNeed(l.Span) {
			continue
		} else if swept == maxSwept {
			s.sweepAt = s.loop.Now
			return
		}
		if s.store.storage.Spans.Sweep(l, &s.rows) {
			swept++
		}
	}
}

// sweepHeld does the same under a range's hold, between two of its snapshots. A full disk may need the room for the next.
func (s *shard) sweepHeld(d *directory.Descriptor) {
	for _, h := range s.store.storage.Spans.Within(d.Span) {
		for _, l := range s.store.storage.Spans.LeftWithin(h.Span) {
			if part := l.Intersect(h.Span); h.By == d.ID && !s.mayNeed(part) {
				s.rows.ClearUnowned(part)
			}
		}
	}
}

// onSalvage starts a range with a leftover's rows, once. It does so only under the order that has asked for it.
func (s *shard) onSalvage(m *wire.Message) {
	o, d := s.store.unsafeRecovery.Load(), m.Descriptor
	if o == nil || o.id != m.Nonce || d == nil || slices.Contains(s.salvaged, d.ID) || !s.abandoned(d.Span, o) {
		return
	}
	now, hasTime := s.cfg.Clock.Now()
	if !hasTime {
		return
	} else if !s.store.storage.Spans.Take(d) {
		return
	}
	s.salvaged = append(s.salvaged, d.ID)
	s.cfg.Logger.Warn("no survivor has a current replica of some keys; they carry on with the rows of an older one",
		"range", d.ID, "keys", d.Span)
	s.startAlone(d, now.Earliest)
}
