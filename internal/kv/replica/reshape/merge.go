package reshape

import (
	"cmp"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// A cold range ends by leaving all that it has to the range on its left:
//
//	right                                   left, at generation g
//	asks                            ---->   agrees if it is cold too; this binds nobody
//	logs "frozen for left at g",
//	and sends its state and rows    ---->   logs the merge as the successor of g, or else any other successor
//	is evicted, or thaws            <----   the directory shows which
//
// So the decision is one entry in the left's log. If the rows are few, that entry carries them, and the two ranges need
// not share a node. Otherwise they stay where they are: see inplace.go. The right thaws only on seeing a later descriptor
// that still has it for a neighbour: ids are never reused, so there is none after a merge.
const (
	// mergeAgreementTTL is how long an agreement is good for, and how often a merge payload is sent.
	mergeAgreementTTL = time.Second
	// Two ranges merge if they have at most one part in mergedShare of the size at which a range splits. So those of an idle
	// table have over half of that on average. One with hardly any rows also joins a range that is up to half full.
	mergedShare = 4
)

// merging is what a leader needs for merges.
type merging struct {
	warmAt    time.Duration // when it was last busy, new or too large
	requestAt time.Duration // when to ask the left, or send it the merge payload; zero if never
	hostUntil time.Duration // it has agreed to take in its right, so does not offer itself
	// Until eagerUntil it asks again soon, and not only at the shard's next search. A row of ranges merges in pairs, and
	// so takes many rounds.
	eagerUntil time.Duration
	poll       *savedPoll // or nil

	into      *directory.Descriptor // has agreed
	intoUntil time.Duration
}

// Cold reports whether the range could merge into its left, and is not about to ask.
func (l *Range) Cold() bool { return l.MayEnd() && l.merging.requestAt == 0 }

// SeekMerge has a cold range ask the one on its left, if those two may merge.
func (l *Range) SeekMerge() {
	s := l.shard
	left := s.Config.Directory.Before(l.state.Descriptor.Span.Start)
	if left != nil && mergeable(left.Descriptor, l.state.Descriptor) && !l.servesOtherRegionThan(left) {
		// In a row of such ranges, each would otherwise agree to its right just as it is agreed to.
		l.merging.requestAt = s.Loop.Now + 1 + s.Loop.Jitter(s.node.mergeSearchInterval())
		l.merging.eagerUntil = max(l.merging.eagerUntil, l.merging.warmAt+2*s.node.mergeAge())
		l.leader.TickIn(l.merging.requestAt - s.Loop.Now)
	}
}

// askAgainSoon has the range ask the one on its left, if it is eager to.
func (l *Range) askAgainSoon() {
	s := l.shard
	if s.Loop.Now < l.merging.eagerUntil && l.merging.requestAt == 0 && !l.state.Descriptor.Pinned {
		l.merging.requestAt = s.Loop.Now + s.node.mergeRetryInterval()/2 + s.Loop.Jitter(s.node.mergeRetryInterval())
		l.leader.TickIn(l.merging.requestAt - s.Loop.Now)
	}
}

// beginMerging is for a new leader, which knows nothing of the range's load. But a range that follows its neighbour was
// found cold, and its move has brought it this leader.
func (l *Range) beginMerging() {
	s := l.shard
	d := l.state.Descriptor
	l.merging.warmAt = s.Loop.Now
	if d.Pinned || s.node.mergeAge() == 0 {
		return
	}
	if left := s.Config.Directory.Before(d.Span.Start); left != nil && follows(left.Descriptor, d) {
		l.merging.warmAt -= s.node.mergeAge() - s.node.mergeAge()/64
		l.merging.eagerUntil = s.Loop.Now + s.node.mergeAge()
		l.merging.requestAt = s.Loop.Now + s.node.mergeRetryInterval()
	}
}

// servesOtherRegionThan reports whether the range is in use by its leaseholder's region, and a neighbour's lease is in
// another. Merged, they would have one lease for both regions, and would soon split again.
func (l *Range) servesOtherRegionThan(neighbour *directory.Entry) bool {
	s := l.shard
	region := s.Peers.Cluster.Node(l.id.Node()).Region
	inUse := l.usedAt != 0 && s.Loop.Now-l.usedAt < s.node.mergeAge()
	return inUse && l.traffic.MostlyFrom(region) && s.Peers.Cluster.Node(neighbour.Publisher.Node).Region != region
}

func (l *Range) atRest() bool {
	return l.leader.Open() && l.changing == 0 && !l.moving && !l.state.Descriptor.Joint() && l.lease.Leased() &&
		l.shard.Loop.Now-l.merging.warmAt > l.shard.node.mergeAge()
}

// MayEnd reports whether the range may offer itself to the one on its left.
func (l *Range) MayEnd() bool {
	return !l.state.Descriptor.Pinned && l.atRest() && l.shard.Loop.Now >= l.merging.hostUntil &&
		len(l.state.Young) == 0 && l.hasFewLocks()
}

func mergeable(left, right *directory.Descriptor) bool {
	return left.Neighbour == right.ID && left.Span.End == right.Span.Start && left.Home == right.Home && !right.Pinned
}

// measureForMerge returns the range's bytes in the files, which may have shrunk with no write.
func (l *Range) measureForMerge() int64 {
	l.bytes = l.shard.Rows.Size(l.state.Descriptor.Span)
	return l.bytes
}

// carriedRows returns the range's rows, or nil if they are too many for an entry.
func (l *Range) carriedRows() []byte {
	s := l.shard
	if l.measureForMerge() > state.MergeableBytes {
		return nil
	}
	s.Rows.Commit()
	export := s.Config.Rows.Export(l.state.Descriptor.Span)
	defer export.Close()
	most := cmp.Or(s.Config.Limits.CarriedBytes, state.MaxMergePayload)
	rows, all, err := export.Next(int(min(most, s.Config.Limits.RangeBytes/mergedShare)))
	assert.NoError(err, "reading rows for a merge")
	if !all || !l.fitsInAnEntry(rows) { // a chunk has at least one version, however large that is
		return nil
	}
	return rows
}

func (l *Range) fitsInAnEntry(rows []byte) bool {
	return len(rows)+l.state.OutcomeBytes() <= l.shard.Config.Limits.Sizes.Page()
}

// MergePayload returns all that the range has. If it cannot be merged, that has nil Rows, and no outcomes.
func (l *Range) MergePayload() *state.MergePayload {
	b := &state.MergePayload{State: l.state, GCThreshold: l.shard.Storage.GC.Threshold()}
	if !l.allHaveSaved() {
		b.Rows = l.carriedRows()
	} else if l.fitsInAnEntry(nil) {
		b.LeaveRowsInPlace()
	}
	if b.Rows == nil || l.state.MergeCalledOff() {
		b.State, b.Rows = &state.State{Descriptor: l.state.Descriptor, Into: l.state.Into}, nil
	}
	return b
}

// sendToRange sends a message to the leaseholder of another range.
func (l *Range) sendToRange(kind wire.Kind, id base.RangeID, node base.NodeID, body []byte) {
	l.sendAcross(l.messageToRange(kind, id, node, body))
}

func (l *Range) messageToRange(kind wire.Kind, id base.RangeID, node base.NodeID, body []byte) *wire.Message {
	m := l.leader.Message(kind, wire.AnyReplica(node))
	m.Range = id
	m.Descriptor = l.state.Descriptor
	m.Body = body
	return m
}

// sendAcross sends a message for another range, which may be on another shard. A frozen range waits for the answer, and
// neither range would elect another leader for a link that only they share. So the message takes a detour if it must.
func (l *Range) sendAcross(m *wire.Message) {
	l.shard.Config.Detours.Send(m.Receiver().Node(), host.Live, rpc.Port(m.Range), codec.AppendSized(nil, m))
}

// TickMerge does the right range's part, and asks for the ticks that it needs.
func (l *Range) TickMerge() {
	s := l.shard
	d := l.state.Descriptor
	switch {
	case l.state.Into != nil:
		l.tickFrozen()
	case l.merging.into != nil:
		if s.Loop.Now > l.merging.intoUntil || !l.MayEnd() || !mergeable(l.merging.into, d) {
			l.merging.into = nil
			l.leader.TickIn(0) // it may be due to ask again
		} else {
			l.leader.ProposeDeferred()
			if l.leader.Txns().Attempts() > 0 {
				l.leader.TickIn(20 * time.Millisecond)
			} else {
				// Followers have read up to the closed timestamp, as the leader has up to its read high-water mark.
				l.pauseFor(&state.Command{
					Kind: state.Freeze, Time: max(l.lease.MaxServed(), l.leader.NextClosed()),
					Descriptors: []*directory.Descriptor{l.merging.into},
				})
				l.merging.into = nil
				l.merging.requestAt = 0
			}
		}
	case l.merging.requestAt > s.Loop.Now:
		l.leader.TickIn(l.merging.requestAt - s.Loop.Now)
	case l.merging.requestAt != 0:
		l.merging.requestAt = 0
		l.askLeft()
		l.askAgainSoon()
	}
}

func (l *Range) askLeft() {
	s := l.shard
	d := l.state.Descriptor
	left := s.Config.Directory.Before(d.Span.Start)
	if left == nil || !left.Leased || !l.MayEnd() || !mergeable(left.Descriptor, d) || l.servesOtherRegionThan(left) {
		return
	}
	if l.measureForMerge() > s.Config.Limits.RangeBytes/mergedShare || !l.fitsInAnEntry(nil) {
		l.merging.warmAt, l.merging.eagerUntil = s.Loop.Now, 0
	} else if !l.isFollowed() {
		m := l.messageToRange(wire.MergeRequest, left.ID, left.Publisher.Node, nil)
		m.Index = uint64(l.bytes)
		l.sendAcross(m)
	}
}

// pauseFor proposes a command, and serves nothing until it is applied.
func (l *Range) pauseFor(command *state.Command) {
	l.leader.Propose(command)
	l.changing = l.raft.LastProposed()
	l.splitting = true
	l.leader.QueueUpdate()
}

func (l *Range) tickFrozen() {
	s := l.shard
	l.leader.TickIn(20 * time.Millisecond) // requests are waiting
	left := s.Config.Directory.Before(l.state.Descriptor.Span.Start)
	switch {
	case left == nil || !l.leader.Txns().Started() || l.changing != 0 || l.lease.Transferee() != 0:
	case left.Generation > l.state.Into.Generation &&
		(left.Neighbour == l.state.Descriptor.ID || l.state.MergeCalledOff()):
		probe.Hit("a frozen range thaws")
		s.Count.Thaws.Add(1)
		l.pauseFor(&state.Command{Kind: state.Freeze})
		if l.merging.poll != nil && !l.allHaveSaved() { // clients should not wait so long again soon
			l.merging.warmAt = s.Loop.Now
		}
		l.merging.requestAt, l.merging.poll = 0, nil
	case left.ID == l.state.Into.ID && left.Leased && s.Loop.Now >= l.merging.requestAt:
		l.sendPayload(left)
	}
}

func (l *Range) sendPayload(left *directory.Entry) {
	if l.merging.poll != nil && l.awaitsSaved() {
		return
	}
	b := l.MergePayload()
	if b.Rows == nil && !l.state.MergeCalledOff() && onNodesOf(l.state.Descriptor, l.state.Into) && l.awaitsSaved() {
		return
	}
	l.merging.requestAt = l.shard.Loop.Now + mergeAgreementTTL
	l.sendLocksLeft(left)
	l.sendToRange(wire.MergePayload, left.ID, left.Publisher.Node, codec.Append(nil, b))
}

// OnNeighbour takes a message from the leaseholder of the next range on either side.
func (l *Range) OnNeighbour(m *wire.Message) {
	s := l.shard
	d := l.state.Descriptor
	other := m.Descriptor
	switch {
	case other == nil:
	case m.Kind == wire.MergePayload:
		if b := new(state.MergePayload); codec.Decode(m.Body, b) == nil && b.State != nil && b.Into != nil {
			l.Inherit(b)
		}
	case m.Kind == wire.MergeAccept:
		switch {
		case !l.MayEnd() || !mergeable(other, d):
		case l.carriedRows() != nil:
			l.TakeAgreement(other)
		default:
			l.joinOrFollow(other)
		}
	case l.atRest() && mergeable(d, other) && l.hasRoomFor(int64(m.Index)) && l.hasFewLocks():
		l.merging.hostUntil = s.Loop.Now + 2*mergeAgreementTTL
		l.sendToRange(wire.MergeAccept, other.ID, m.Sender().Node(), nil)
	}
}

// hasRoomFor reports whether the range may take in one of some size.
func (l *Range) hasRoomFor(bytes int64) bool {
	full := l.shard.Config.Limits.RangeBytes
	if bytes <= min(state.MaxMergePayload, full/mergedShare)/4 { // that little is carried, even if it was compressed
		return l.measureForMerge() <= full/2
	}
	return l.Settled() && l.measureForMerge()+bytes <= full/mergedShare
}

// TakeAgreement notes that the range on the left will take this one in, so that the next tick may freeze it.
func (l *Range) TakeAgreement(left *directory.Descriptor) {
	l.merging.into = left
	l.merging.intoUntil = l.shard.Loop.Now + mergeAgreementTTL
	l.leader.TickIn(0)
}

// Merged is called when the range has taken in the one on its right.
func (l *Range) Merged() {
	l.merging.hostUntil = 0
	l.merging.eagerUntil = l.shard.Loop.Now + l.shard.node.mergeAge()
	l.askAgainSoon()
}

// Inherit settles a frozen neighbour's fate, one way or the other, if this is the generation that it waits for.
func (l *Range) Inherit(b *state.MergePayload) {
	d := l.state.Descriptor
	right := b.Descriptor
	if !l.leader.Open() || l.changing != 0 || b.Into.ID != d.ID || b.Into.Generation != d.Generation {
		return
	}
	// An outcome of the right's would pass for that of a record here, whose rows would then never be written.
	entangled := l.leader.Txns().AnyAttempt(func(id base.TxnID) bool {
		_, resolved := b.Outcomes.Lookup(id)
		return resolved
	})
	next := d.Next()
	if entangled || b.Rows == nil {
		l.ProposeDescriptor(state.Describe, next)
		return
	}
	next.Generation = max(d.Generation, right.Generation) + 1
	next.Span.End = right.Span.End
	next.Neighbour = right.Neighbour
	l.pauseFor(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{next}, MergePayload: b})
}

// sendLocksLeft is called when a frozen range is about to send its rows to the range that is to take it in.
func (l *Range) sendLocksLeft(left *directory.Entry) {
	if l.leader.Txns().HoldsLocks() {
		m := l.messageToRange(wire.HeldLocks, left.ID, left.Publisher.Node, l.leader.TransferableLocks())
		m.Index = l.state.Into.Generation
		l.sendAcross(m)
	}
}
