package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// A small, cold range ends by leaving all that it has to the range on its left:
//
//	right                                   left, at generation g
//	asks                            ---->   agrees if it is cold too; this binds nobody
//	logs "frozen for left at g",
//	and sends its state and rows    ---->   logs the merge as the successor of g, or else any other successor
//	is evicted, or thaws            <----   the directory shows which
//
// So the decision is one entry in the left's log. That entry carries the rows, and the two ranges need not share a
// node. The right thaws only on seeing a later descriptor that still has it for a neighbour: ids are never reused,
// so there is none after a merge.
const (
	// mergeAgreementTTL is how long an agreement is good for, and how often a merge payload is sent.
	mergeAgreementTTL = time.Second
)

// merging is what a leader needs for merges.
type merging struct {
	warmAt    time.Duration // when it was last busy, new or too large
	requestAt time.Duration // when to ask the left, or send it the merge payload; zero if never
	hostUntil time.Duration // it has agreed to take in its right, so does not offer itself

	into      *directory.Descriptor // has agreed
	intoUntil time.Duration
}

// mergeSearchInterval is how often a shard looks for ranges to merge.
func (st *Store) mergeSearchInterval() time.Duration { return time.Duration(st.mergeAfter.Load()) / 8 }

func (st *Store) lookForMerges(ctx context.Context) {
	for ; ctx.Err() == nil; st.retuned.Wait(ctx, st.mergeSearchInterval()) {
		st.everyShard((*shard).findMergeCandidates)
	}
}

func (s *shard) findMergeCandidates() {
	var cold []*leader
	for _, r := range s.replicas {
		if l := r.lead; l != nil && l.mayEnd() && l.merging.requestAt == 0 {
			cold = append(cold, l)
		}
	}
	slices.SortFunc(cold, func(a, b *leader) int { return cmp.Compare(a.state.Descriptor.ID, b.state.Descriptor.ID) })
	for _, l := range cold {
		left := s.cfg.Directory.Before(l.state.Descriptor.Span.Start)
		if left != nil && mergeable(left.Descriptor, l.state.Descriptor) && !l.servesOtherRegionThan(left) {
			// In a row of such ranges, each would otherwise agree to its right just as it is agreed to.
			l.merging.requestAt = s.loop.Now + 1 + s.loop.Jitter(s.store.mergeSearchInterval())
			l.r.tickIn(l.merging.requestAt - s.loop.Now)
		}
	}
}

// servesOtherRegionThan reports whether the range is in use by its leaseholder's region, and a neighbour's lease is in
// another. Merged, they would have one lease for both regions, and would soon split again.
func (l *leader) servesOtherRegionThan(neighbour *directory.Entry) bool {
	s := l.shard
	region := s.peers.Cluster.Node(l.r.id.Node()).Region
	inUse := l.shape.usedAt != 0 && s.loop.Now-l.shape.usedAt < time.Duration(s.store.mergeAfter.Load())
	return inUse && l.shape.traffic.MostlyFrom(region) && s.peers.Cluster.Node(neighbour.Publisher.Node).Region != region
}

func (l *leader) atRest() bool {
	return l.open() && l.shape.changing == 0 && !l.shape.moving && !l.state.Descriptor.Joint() && l.lease.Leased() && l.shard.loop.Now-l.merging.warmAt > time.Duration(l.shard.store.mergeAfter.Load())
}

func (l *leader) mayEnd() bool {
	return !l.state.Descriptor.Pinned && l.atRest() && l.shard.loop.Now >= l.merging.hostUntil && len(l.state.Young) == 0
}

func mergeable(left, right *directory.Descriptor) bool {
	return left.Neighbour == right.ID && left.Span.End == right.Span.Start && left.Home == right.Home && !right.Pinned
}

// within reports whether the range's files hold at most so many bytes.
func (l *leader) within(bytes int64) bool {
	size, err := l.shard.cfg.Rows.Size(l.state.Descriptor.Span)
	assert.NoError(err, "measuring a range")
	return size <= bytes
}

// mergePayload returns all that the range has. If that is too much for one entry it has nil Rows, and no outcomes.
func (l *leader) mergePayload() *state.MergePayload {
	s := l.shard
	s.rows.Commit()
	export := s.cfg.Rows.Export(l.state.Descriptor.Span)
	defer export.Close()
	rows, all, err := export.Next(int(min(state.MaxMergePayload, s.cfg.Limits.RangeBytes/4)))
	assert.NoError(err, "reading rows for a merge")
	b := &state.MergePayload{State: l.state, GCThreshold: s.store.storage.GC.Threshold()}
	// A chunk has at least one version, however large that is.
	small := len(rows)+l.state.OutcomeBytes() <= s.cfg.Limits.Sizes.Page()
	if all && small && !l.r.mergeCalledOff() {
		b.Rows = rows
	} else {
		b.State = &state.State{Descriptor: l.state.Descriptor, Into: l.state.Into}
	}
	return b
}

// sendToRange sends a message to the leaseholder of another range.
func (l *leader) sendToRange(kind wire.Kind, id base.RangeID, node base.NodeID, body []byte) {
	l.sendAcross(l.messageToRange(kind, id, node, body))
}

func (l *leader) messageToRange(kind wire.Kind, id base.RangeID, node base.NodeID, body []byte) *wire.Message {
	m := l.r.message(kind, wire.AnyReplica(node))
	m.Range = id
	m.Descriptor = l.state.Descriptor
	m.Body = body
	return m
}

// sendAcross sends a message for another range, which may be on another shard.
func (l *leader) sendAcross(m *wire.Message) {
	l.shard.cfg.Network.Send(m.Receiver().Node(), host.Live, rpc.Port(m.Range), codec.Append(nil, m))
}

// tickMerge does the right range's part, and asks for the ticks that it needs.
func (l *leader) tickMerge() {
	s := l.shard
	d := l.state.Descriptor
	switch {
	case l.state.Into != nil:
		l.tickFrozen()
	case l.merging.into != nil:
		if s.loop.Now > l.merging.intoUntil || !l.mayEnd() || !mergeable(l.merging.into, d) {
			l.merging.into = nil
		} else {
			l.proposeDeferred()
			if l.txns.Attempts() > 0 {
				l.r.tickIn(20 * time.Millisecond)
			} else {
				// Followers have read up to the closed timestamp, as the leader has up to its read high-water mark.
				l.pauseFor(&state.Command{Kind: state.Freeze, Time: max(l.lease.MaxServed(), s.closing.nextClosed), Descriptors: []*directory.Descriptor{l.merging.into}})
				l.merging.into = nil
				l.merging.requestAt = 0
			}
		}
	case l.merging.requestAt > s.loop.Now:
		l.r.tickIn(l.merging.requestAt - s.loop.Now)
	case l.merging.requestAt != 0:
		left := s.cfg.Directory.Before(d.Span.Start)
		l.merging.requestAt = 0
		if left == nil || !left.Leased || !l.mayEnd() {
			return
		}
		if l.within(state.MergeableBytes) && l.mergePayload().Rows != nil {
			l.sendToRange(wire.MergeRequest, left.ID, left.Publisher.Node, nil)
		} else {
			l.merging.warmAt = s.loop.Now
		}
	}
}

// pauseFor proposes a command, and serves nothing until it is applied.
func (l *leader) pauseFor(command *state.Command) {
	l.propose(command)
	l.shape.changing = l.r.raft.LastProposed()
	l.shape.splitting = true
	l.queueUpdate()
}

func (l *leader) tickFrozen() {
	s := l.shard
	l.r.tickIn(20 * time.Millisecond) // requests are waiting
	left := s.cfg.Directory.Before(l.state.Descriptor.Span.Start)
	switch {
	case left == nil || !l.txns.Started() || l.shape.changing != 0 || l.lease.Transferee() != 0:
	case left.Generation > l.state.Into.Generation && (left.Neighbour == l.state.Descriptor.ID || l.r.mergeCalledOff()):
		s.count.thaws.Add(1)
		l.pauseFor(&state.Command{Kind: state.Freeze})
		l.merging.requestAt = 0
	case left.ID == l.state.Into.ID && left.Leased && s.loop.Now >= l.merging.requestAt:
		l.merging.requestAt = s.loop.Now + mergeAgreementTTL
		l.sendLocksLeft(left)
		l.sendToRange(wire.Bequeathing, left.ID, left.Publisher.Node, codec.Append(nil, l.mergePayload()))
	}
}

// onNeighbour takes a message from the leaseholder of the next range on either side.
func (l *leader) onNeighbour(m *wire.Message) {
	s := l.shard
	d := l.state.Descriptor
	other := m.Descriptor
	switch {
	case other == nil:
	case m.Kind == wire.Bequeathing:
		if b := new(state.MergePayload); codec.Decode(m.Body, b) == nil && b.State != nil && b.Into != nil {
			l.inherit(b)
		}
	case m.Kind == wire.MergeAccept:
		if l.mayEnd() && mergeable(other, d) {
			l.merging.into = other
			l.merging.intoUntil = s.loop.Now + mergeAgreementTTL
			l.r.tickIn(0)
		}
	case l.atRest() && mergeable(d, other) && l.within(s.cfg.Limits.RangeBytes/2):
		l.merging.hostUntil = s.loop.Now + 2*mergeAgreementTTL
		l.sendToRange(wire.MergeAccept, other.ID, m.Sender().Node(), nil)
	}
}

// inherit settles a frozen neighbour's fate, one way or the other, if this is the generation that it waits for.
func (l *leader) inherit(b *state.MergePayload) {
	d := l.state.Descriptor
	right := b.Descriptor
	if !l.open() || l.shape.changing != 0 || b.Into.ID != d.ID || b.Into.Generation != d.Generation {
		return
	}
	// An outcome of the right's would pass for that of a record here, whose rows would then never be written.
	entangled := l.txns.AnyAttempt(func(id base.TxnID) bool {
		_, resolved := b.Outcomes.Lookup(id)
		return resolved
	})
	next := d.Next()
	if entangled || b.Rows == nil {
		l.proposeDescriptor(state.Describe, next)
		return
	}
	next.Generation = max(d.Generation, right.Generation) + 1
	next.Span.End = right.Span.End
	next.Neighbour = right.Neighbour
	l.pauseFor(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{next}, MergePayload: b})
}

// canApply is false only for a merge, until this replica holds the new keys on its node. It evicts what the
// merge has ended. A holder that is newer stays: this replica is then far behind, and needs a snapshot.
func (r *replica) canApply(e *raftpb.Entry) bool {
	if r.stall != nil {
		return false
	} else if !storage.IsKind(e, state.Merge) {
		return true
	}
	// A snapshot that has some of those keys gives way only if the merge can be applied. Otherwise it is the cure.
	merged := storage.CommandOf(e).Descriptors[0]
	if r.shard.store.storage.Spans.Owner(r.state.Descriptor.Span.End) == r.of {
		if !r.shard.hold(merged) {
			return false
		}
		r.shedSnapshot()
	}
	return r.shard.hold(merged)
}

func (r *replica) applyMerge(command *state.Command) {
	s := r.shard
	s.rows.ImportMerged(command.MergePayload, command.MergePayload.Rows)
	r.state.Merge(command)
	// Saved at once, or a restart might find the ranges that later split off, and this one yet to merge.
	s.rows.Save(r.state)
	s.store.storage.Spans.CutLeftovers(r.state.Descriptor.Span, &s.rows)
	s.rows.Commit()
	if l := r.lead; l != nil && l.txns.Started() {
		s.count.merges.Add(1)
		l.lease.Serve(r.state.InheritedMaxServed)
		l.merging.hostUntil = 0
		l.txns.NoteMerge(command.MergePayload.Descriptor.Span.Start)
		l.takeUpRecords(mergeInto(command.MergePayload.Into.Generation))
	}
}
