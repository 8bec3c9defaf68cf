package replica

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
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
//
// Each leftover has a note among the store's metadata, which is written and removed in one batch with the state that
// gives up or takes its keys. A snapshot or a merge replaces its rows as they come, and ends it only once it has them
// all. If that breaks off, each key has its old row or the new one.

const (
	sweepEvery = 2 * time.Second
	// maxSwept bounds the leftovers that one turn clears. A recovery may leave one for each range.
	maxSwept = 256
	// leftoverPrefix begins the name of a leftover's note.
	leftoverPrefix = "leftover up to "
)

func leftoverName(end base.Key) string { return leftoverPrefix + string(end) }

func isLeftoverName(name string) bool { return strings.HasPrefix(name, leftoverPrefix) }

// leftover is some keys that no replica has on a node, and that still have the rows of a former one.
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

// compareAge orders leftovers from the oldest to the newest.
func compareAge(a, b leftover) int {
	return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.applied, b.applied))
}

type leftovers []leftover

// around returns the parts of a span that none of them has. They are in order, and all overlap it.
func (all leftovers) around(span base.Span) (parts []base.Span) {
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
		newest := slices.MaxFunc(open, compareAge)
		open = open.without(newest.Span)
		newest.Span = newest.Intersect(gap)
		if !newest.Empty() {
			pieces = append(pieces, newest)
		}
	}
	slices.SortFunc(pieces, func(a, b leftover) int { return cmp.Compare(a.Start, b.Start) })
	return pieces
}

// loadLeftovers takes up the notes that a restart has found, once the saved states have their spans. It clears the rows
// that are in neither, as those of half a snapshot are.
func (st *Store) loadLeftovers(noted leftovers) error {
	for _, l := range noted {
		st.spans.left.Set(l.End, l)
	}
	batch := st.cfg.Rows.NewBatch()
	held := holdings(st.spans.within(base.Everything)).joined()
	for _, run := range held {
		assert.That(st.spans.leftWithin(run.Span) == nil, "the keys %v are both a replica's and left over", run.Span)
	}
	for _, gap := range held.gaps() {
		for _, stray := range st.spans.leftWithin(gap.Span).around(gap.Span) {
			batch.Clear(stray)
			if err := batch.Commit(); err != nil {
				return err
			}
		}
	}
	return nil
}

// leaveRows makes a leftover of the replica's rows from a key on, if a recovery may need them, and reports that. The
// caller has just put in the batch what takes those keys from the saved state.
func (r *replica) leaveRows(from base.Key) bool {
	s, d := r.shard, r.state.Descriptor
	span := base.Span{Start: from, End: d.Span.End}
	if span.Empty() || r.wiped() || !s.mayNeed(span) {
		return false
	}
	s.store.spans.leave(d.ID, leftover{span, s.cfg.Self.Node, d.Generation, r.state.Applied}, &s.rows)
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
			if !isKind(&entries[i], state.Merge) {
				continue
			}
			right := commandOf(&entries[i]).MergePayload
			d := &directory.Descriptor{ID: newRangeID(s.cfg.Host), Span: right.Descriptor.Span}
			merged := leftover{d.Span, s.cfg.Self.Node, right.Descriptor.Generation, right.Applied}
			newer := func(l leftover) bool { return compareAge(l, merged) > 0 }
			if !slices.ContainsFunc(s.store.spans.leftWithin(d.Span), newer) && s.store.spans.take(d) {
				s.importMerged(right, right.Rows)
				s.store.spans.leave(d.ID, merged, &s.rows)
				s.clearFrom(d.ID, d.Span.Start)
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
		if e.Span.Start <= span.Start && e.HasMajority(live) && (!member || s.store.diskFull.Load()) {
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
	for _, l := range s.store.spans.leftWithin(base.Everything) {
		if s.mayNeed(l.Span) {
			continue
		} else if swept == maxSwept {
			s.sweepAt = s.loop.Now
			return
		}
		if s.store.spans.sweep(l, &s.rows) {
			swept++
		}
	}
}

// sweepHeld does the same under a range's hold, between two of its snapshots. A full disk may need the room for the next.
func (s *shard) sweepHeld(d *directory.Descriptor) {
	for _, h := range s.store.spans.within(d.Span) {
		for _, l := range s.store.spans.leftWithin(h.Span) {
			if part := l.Intersect(h.Span); h.by == d.ID && !s.mayNeed(part) {
				s.clearUnowned(part)
			}
		}
	}
}

// clearUnowned drops the rows and the leftovers of some keys that one of the shard's ranges holds, but has yet to own.
func (s *shard) clearUnowned(span base.Span) {
	s.rows.commit()
	s.rows.batch.Clear(span)
	s.store.spans.cutLeftovers(span, &s.rows)
	s.rows.commit()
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
	} else if !s.store.spans.take(d) {
		return
	}
	s.salvaged = append(s.salvaged, d.ID)
	s.cfg.Logger.Warn("no survivor has a current replica of some keys; they carry on with the rows of an older one",
		"range", d.ID, "keys", d.Span)
	s.startAlone(d, now.Earliest)
}
