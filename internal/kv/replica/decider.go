package replica

import (
	"math"
	"time"

	"regionfast/internal/cluster/directory"
)

// A commit ends with the acknowledgement of the follower that completes its majority. A node's ranges mostly share their
// members, so that is nearly always one node: its decider. The shards take that node's messages at once, and not at the
// next beat. This costs a turn, but no sync and no frame. journal/longer-beats.md has the measurements.

// deciderEvery is how many acknowledgements a shard takes for each look at who the decider is.
const deciderEvery = 61

// tripTo returns the round trip to a member, or a very long one if it is dead, or is catching up and gets no live appends.
func (l *leader) tripTo(id directory.ReplicaID) time.Duration {
	if !l.takesPart(id) {
		return math.MaxInt64 / 2
	}
	return l.shard.peers.View.Peers[id.Node()].RoundTrip
}

// tripToQuorum returns the bare round trip to the nearest majority.
func (l *leader) tripToQuorum() time.Duration {
	closeness := func(id directory.ReplicaID) int64 { return -int64(l.tripTo(id)) }
	return time.Duration(-l.state.Descriptor.Majority(closeness))
}

// sampleDecider is called for each ordinary acknowledgement.
func (l *leader) sampleDecider() {
	s := l.shard
	s.acks++
	if s.acks%deciderEvery != 1 {
		return
	}
	toQuorum := l.tripToQuorum()
	for _, f := range l.followers {
		if l.tripTo(f.id) == toQuorum {
			s.store.decider.Store(uint32(f.id.Node()))
		}
	}
}
