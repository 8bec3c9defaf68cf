package replica

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
)

// A survivor that missed a split or a merge has a replica which an unsafe recovery cuts short or ends, as another
// survivor has a newer range among its keys. The ranges that have the rest of those keys may have no survivor:
//
//	n1, which lagged    [a ------------------------- g)
//	n2                  [a -- b)      [d -- e)
//	only n1 has                [b -- d)      [e ---- g)
//
// So the rows that a replica gives up stay on the disk while a recovery may need them: see mayNeed. If the search for
// gaps finds that no range has their keys, the survivor with the newest such rows starts a range with them.
// A restart forgets that they are there, and they are then cleared only if a range takes their keys.

const (
	sweepEvery = 2 * time.Second
	// maxSwept bounds the leftovers that one turn clears. A recovery may leave one for each range.
	maxSwept = 256
)

// leftover is some keys that no range holds on a node, and that still have the rows of a former replica.
type leftover struct {
	base.Span
	node                base.NodeID
	generation, applied uint64 // the replica's
}

func (l *leftover) Code(c *codec.Coder) {
	c.Span(&l.Span)
	codec.Uint(c, &l.node)
	codec.Uint(c, &l.generation)
	codec.Uint(c, &l.applied)
}

type leftovers []leftover

// without returns what lies outside a span.
func (all leftovers) without(span base.Span) (rest leftovers) {
	for _, l := range all {
		before, after := l, l
		before.End = min(l.End, span.Start)
		after.Start = max(l.Start, span.End)
		for _, part := range []leftover{before, after} {
			if !part.Empty() {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// divide cuts a gap into pieces, in order, each of which is from the newest leftover there. Where there is none, the
// piece's node is zero.
func (all leftovers) divide(gap base.Span) (pieces leftovers) {
	open := slices.DeleteFunc(slices.Clone(all), func(l leftover) bool { return !l.Overlaps(gap) })
	open = append(open, leftover{Span: gap})
	for len(open) > 0 {
		newest := slices.MaxFunc(open, func(a, b leftover) int {
			return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.applied, b.applied))
		})
		open = open.without(newest.Span)
		newest.Span = newest.Intersect(gap)
		if !newest.Empty() {
			pieces = append(pieces, newest)
		}
	}
	slices.SortFunc(pieces, func(a, b leftover) int { return cmp.Compare(a.Start, b.Start) })
	return pieces
}

// leaveRows makes a leftover of the replica's rows from a key on, if a recovery may need them. The caller goes on to
// clearFrom, which then finds nothing to clear.
func (r *replica) leaveRows(from base.Key) {
	s, d := r.shard, r.state.Descriptor
	span := base.Span{Start: from, End: d.Span.End}
	if span.Empty() || r.wiped() || !s.mayNeed(span) {
		return
	}
	s.clearFrom(d.ID, d.Span.End) // that much is only half a snapshot
	s.store.spans.leave(d.ID, leftover{span, s.cfg.Self.Node, d.Generation, r.state.Applied})
}

// leaveMergedRows makes leftovers of the rows in the merges that an unsafe recovery drops from the log, where this
// node has nothing else of their keys. It may have dropped the merged range, or never have had it.
func (r *replica) leaveMergedRows() {
	s := r.shard
	for next := r.state.Applied + 1; next <= r.log.LastIndex(); {
		entries, err := r.log.Entries(next, r.log.LastIndex()+1, consensus.MaxAppendBytes)
		assert.NoError(err, "reading the log")
		next += uint64(len(entries))
		for i := range entries {
			if !isKind(&entries[i], state.Merge) {
				continue
			}
			right := commandOf(&entries[i]).MergePayload
			d := &directory.Descriptor{ID: newRangeID(s.cfg.Host), Span: right.Descriptor.Span}
			if s.store.spans.leftWithin(d.Span) == nil && s.take(d) {
				s.importMerged(right, right.Rows)
				s.store.spans.leave(d.ID, leftover{d.Span, s.cfg.Self.Node, right.Descriptor.Generation, right.Applied})
			}
		}
	}
}

// mayNeed reports whether a recovery is under way, or some of a span has no range that is known to have a majority. That
// knowledge may be old, as after a pause. So a node with room also keeps what it is due to get a snapshot of.
func (s *shard) mayNeed(span base.Span) bool {
	if o := s.store.unsafeRecovery.Load(); o != nil && s.now < o.until {
		return true
	}
	live := func(id directory.ReplicaID) bool { return s.live(id.Node()) }
	for _, e := range s.cfg.Directory.Within(span) {
		_, member := e.On(s.cfg.Self.Node)
		if e.Span.Start <= span.Start && e.HasMajority(live) && (!member || s.store.diskFull.Load()) {
			span.Start = e.Span.End
		}
	}
	return !span.Empty()
}

// sweepLeftovers clears those that no recovery needs. One shard does that for all.
func (s *shard) sweepLeftovers() {
	if s != s.store.shards[0] || s.now < s.sweepAt {
		return
	}
	s.sweepAt = s.now + sweepEvery
	swept := 0
	for _, l := range s.store.spans.leftWithin(base.Everything) {
		if s.mayNeed(l.Span) {
			continue
		} else if swept == maxSwept {
			s.sweepAt = s.now
			return
		}
		swept++
		s.rows.commit()
		s.store.spans.dropLeftover(l, func() {
			s.rows.batch.Clear(l.Span)
			s.rows.commit()
		})
	}
}

// onSalvage starts a range with a leftover's rows, once. It does so only under the order that has asked for it.
func (s *shard) onSalvage(m *message) {
	o, d := s.store.unsafeRecovery.Load(), m.Descriptor
	if o == nil || o.id != m.Nonce || d == nil || slices.Contains(s.salvaged, d.ID) || !s.abandoned(d.Span, o) {
		return
	}
	now, hasTime := s.cfg.Clock.Now()
	if !hasTime {
		return
	} else if _, ok := s.store.spans.take(d); !ok {
		return
	}
	s.salvaged = append(s.salvaged, d.ID)
	s.cfg.Logger.Warn("no survivor has a current replica of some keys; they carry on with the rows of an older one",
		"range", d.ID, "keys", d.Span)
	s.startAlone(d, now.Earliest)
}
