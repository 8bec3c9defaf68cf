package replica

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// This file tells the operator's commands which replicas are up and yet add nothing to a majority.

// behind returns the nodes of the followers that do not keep up. One that the directory has as behind stays so until
// it is current, as a new leader would otherwise begin by thinking well of all. A leader that cannot know who was
// behind counts each follower so until it has shown its log.
func (l *leader) behind() (nodes []base.NodeID) {
	if !slices.ContainsFunc(l.followers, func(f *follower) bool { return !f.current }) {
		return nil
	}
	last := l.lastPublished()
	unreported := l.unreported
	if last != nil && l.published == nil {
		unreported = l.shard.store.unreportedBy(last.Publisher)
	}
	uninformed := !l.knowsGossipOf(last)
	for _, f := range l.followers {
		wasBehind := last != nil && slices.Contains(last.Behind, f.id.Node()) || slices.Contains(unreported, f.id.Node())
		unproven := uninformed && f.Match() < f.goal
		if !l.keepsUp(f.id) || (wasBehind || unproven) && !f.current {
			nodes = append(nodes, f.id.Node())
		}
	}
	return nodes
}

// knowsGossipOf reports whether there is an entry, and this process can have heard what its publisher left unreported.
func (l *leader) knowsGossipOf(e *directory.Entry) bool {
	switch self := l.shard.cfg.Self; {
	case e == nil:
		return false
	case e.Publisher.Node == self.Node:
		return e.Publisher == self
	}
	return l.shard.peers.View.Peers[e.Publisher.Node].Incarnation != 0
}

// warnEvery spaces a shard's warnings, which are too few to compete with a failover.
const warnEvery = 50 * time.Millisecond

// warnsAtOnce reports whether an entry is published ahead of other news of health, which waits for some seconds after
// a node has died. It is, if it tells of a follower that has fallen behind although it is up, as nothing else shows
// that.
func (l *leader) warnsAtOnce(last, next *directory.Entry) bool {
	s := l.shard
	isNews := func(node base.NodeID) bool {
		return !slices.Contains(l.unreported, node) && !slices.Contains(last.Behind, node)
	}
	if s.loop.Now < s.warnAt || !slices.ContainsFunc(next.Behind, isNews) {
		return false
	}
	s.warnAt = s.loop.Now + warnEvery
	return true
}

// lastPublished returns the last word on the range's followers, by this leader or an earlier one, or nil.
func (l *leader) lastPublished() *directory.Entry {
	if l.published != nil {
		return l.published
	}
	start := l.state.Descriptor.Span.Start
	e, _ := l.shard.cfg.Directory.Find(start)
	if e == nil { // after a split, only the left half has an entry
		e = l.shard.cfg.Directory.Before(start)
	}
	return e
}

// InDoubt reports whether some of the node's replicas may not vote, as its disk may be an older copy.
func (st *Store) InDoubt() bool {
	if st.cfg.Recovering && !st.mayVote.Load() {
		return true // its replicas may not all have been opened and counted yet
	}
	for _, s := range st.shards {
		if s.repair.Count.Recovering.Load() > 0 {
			return true
		}
	}
	return false
}
