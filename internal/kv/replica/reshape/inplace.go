package reshape

import (
	"slices"
	"time"

	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// A range whose rows do not fit in an entry merges in place. The decision is the same, and two steps come before it:
//
//  1. Before it freezes, the range takes the left's placement key, and so moves to the left's nodes.
//  2. Once it is frozen, each of its replicas flushes the frozen state with its rows, and says so. If one does not, the
//     left is told to decline, and the range thaws.
//
// So every node that is to apply the merge has the rows on its disk, and keeps them until then: see storage.Leftover. One
// that has lost them all the same gets a snapshot of the merged range.
const (
	// askSavedEvery is about what a trip and a flush take.
	askSavedEvery = 400 * time.Millisecond
	// maxAwaitSaved bounds how long a range stays frozen for a replica that does not answer.
	maxAwaitSaved = 2 * time.Second
)

// savedPoll is a leader's question, whether the replicas have saved its frozen state.
type savedPoll struct {
	into         *directory.Descriptor
	since, askAt time.Duration
	saved        []directory.ReplicaID
}

// onNodesOf reports whether a range has a replica on each node of another's.
func onNodesOf(d, other *directory.Descriptor) bool {
	return !slices.ContainsFunc(other.Replicas, func(r directory.Replica) bool {
		_, has := d.On(r.ID.Node())
		return !has
	})
}

// follows reports whether a range has taken the placement key of the one on its left, in order to merge.
func follows(left, right *directory.Descriptor) bool {
	return right.PlacementKey == left.PlacementKey && mergeable(left, right)
}

// isFollowed reports whether the range on the right is on its way to this one's nodes.
func (l *Range) isFollowed() bool {
	d := l.state.Descriptor
	right, _ := l.shard.Config.Directory.Find(d.Span.End)
	return right != nil && follows(d, right.Descriptor) && !onNodesOf(right.Descriptor, d)
}

// joinOrFollow takes the left's agreement to a merge in place.
func (l *Range) joinOrFollow(left *directory.Descriptor) {
	d := l.state.Descriptor
	isDown := func(r directory.Replica) bool { return !l.shard.Peers.Live(r.ID.Node()) }
	switch {
	case slices.ContainsFunc(d.Replicas, isDown) || slices.ContainsFunc(left.Replicas, isDown) || !l.leader.FullyReplicated():
	case onNodesOf(d, left):
		l.TakeAgreement(left)
	case d.PlacementKey != left.PlacementKey:
		probe.Hit("a range follows the one on its left")
		next := d.Next()
		next.PlacementKey = left.PlacementKey
		l.ProposeDescriptor(state.Describe, next)
		l.merging.eagerUntil = l.shard.Loop.Now + l.shard.node.mergeAge()
		l.askAgainSoon()
	}
}

// awaitsSaved asks the replicas of a frozen range, and reports whether it is too early to tell the left anything.
func (l *Range) awaitsSaved() bool {
	now := l.shard.Loop.Now
	if l.merging.poll == nil || l.merging.poll.into != l.state.Into {
		l.merging.poll = &savedPoll{into: l.state.Into, since: now}
	}
	poll := l.merging.poll
	if l.allHaveSaved() || now-poll.since >= maxAwaitSaved {
		return false
	}
	if now >= poll.askAt {
		poll.askAt = now + askSavedEvery
		for _, r := range l.state.Descriptor.Replicas {
			if !slices.Contains(poll.saved, r.ID) {
				m := l.leader.Message(wire.SaveFrozen, r.ID)
				m.Index = poll.into.Generation
				l.sendAcross(m)
			}
		}
	}
	return true
}

// OnFrozenSaved takes a replica's answer.
func (l *Range) OnFrozenSaved(m *wire.Message) {
	poll := l.merging.poll
	if poll != nil && m.Index == poll.into.Generation && !slices.Contains(poll.saved, m.Sender()) {
		poll.saved = append(poll.saved, m.Sender())
		l.leader.TickIn(0)
	}
}

// allHaveSaved reports whether each node of the left's has the frozen range's rows on its disk.
func (l *Range) allHaveSaved() bool {
	poll, d := l.merging.poll, l.state.Descriptor
	if poll == nil || poll.into != l.state.Into || !onNodesOf(d, poll.into) {
		return false
	}
	return !slices.ContainsFunc(d.Replicas, func(r directory.Replica) bool { return !slices.Contains(poll.saved, r.ID) })
}
