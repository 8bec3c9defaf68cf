package replica

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/health"
	"regionfast/internal/disk/room"
	"regionfast/internal/kv/replica/transfer"
)

// A node whose disk is full must keep what room it has left, or it could not even store the DROP that would cure it.
//
//   - A range takes new rows only while a majority of its voters are up and have room. For deletions, half of
//     the reserve is room enough, and beyond that each leaseholder takes a few small ones.
//   - It holds back a follower that has none from the first row or deletion on, as if that were away.
//   - Now and then it offers that follower a snapshot, which is refused. But the offer says how large the range is, and
//     a follower whose own copy is far larger drops that. So a DROP or a DELETE gives it room too.
//
// A follower that the range cannot commit without is still sent what it lacks, from its reserve.

// offerEvery spaces the offers. Each costs about 0.2 ms, so 60,000 held ranges take half a core between their leaders.
const offerEvery = 20 * time.Second

// SetRoom says how much of the disk is free, and how much should stay so. Catching up must not overshoot that.
func (st *Store) SetRoom(free, reserve int64) {
	st.links.Receiver.SetRoom(free - reserve)
	st.storage.ReserveSpent.Store(free < reserve/2)
}

// waitsFor reports whether the range may be unable to commit, or to elect a leader, until a member has caught up.
func (r *replica) waitsFor(id directory.ReplicaID) bool {
	if r.lead == nil {
		return !r.bound()
	}
	f := r.lead.follower(id)
	return f != nil && r.lead.needs(f)
}

// diskFull reports whether a node says that its disk is full.
func (s *shard) diskFull(node base.NodeID) bool {
	if node == s.cfg.Self.Node {
		return s.store.storage.Full.Load()
	}
	return s.peers.SomeAreFull && s.peers.View.Peers[node].Gossip.Health.Has(health.DiskFull)
}

// unclaimedBytes is the most that one record takes of a disk that has refused it, for the sake of the others' majority.
const unclaimedBytes = 4 << 20

// claimDisk reports whether the range may take a record.
func (l *leader) claimDisk(use room.Use, bytes int64) bool {
	s := l.shard
	ownIsFull := s.store.storage.Full.Load()
	if ownIsFull || s.peers.SomeAreFull {
		switch {
		case use == room.Adding && (ownIsFull && !s.store.sick.Load() || l.dependsOn(s.diskFull)):
			return false
		case use == room.Deleting && !l.mayDelete(bytes):
			return false
		}
	} else if s.store.lateDeletions.Load() != 0 {
		s.store.lateDeletions.Store(0)
	}
	if s.cfg.Room.Claim(use, bytes) {
		return true
	}
	// Clients do not retry a refusal, and the lease is about to move to a node that has room.
	short := func(node base.NodeID) bool { return node == s.cfg.Self.Node || s.diskFull(node) }
	return bytes <= unclaimedBytes && !l.dependsOn(short)
}

// maxLateDeletions bounds what a node's small deletions claim while reserves are spent. It is some 20,000 narrow rows.
// More would leave the collector no room to free any of them.
const maxLateDeletions = 4 << 20

// mayDelete reports whether the range's replicas, of which some are full, can take some deletions.
func (l *leader) mayDelete(bytes int64) bool {
	s := l.shard
	late := &s.store.lateDeletions
	if l.dependsOn(s.reserveSpent) {
		return bytes <= room.FewBytes && late.Add(bytes) <= maxLateDeletions
	}
	if late.Load() != 0 && !s.peers.SomeAreSpent && !s.reserveSpent(s.cfg.Self.Node) {
		late.Store(0)
	}
	return true
}

// dependsOn reports whether the range has a majority that is up, but none without the nodes of some kind.
func (l *leader) dependsOn(kind func(base.NodeID) bool) bool {
	d := l.state.Descriptor
	up := func(id directory.ReplicaID) bool { return l.shard.peers.Live(id.Node()) }
	return d.HasMajority(up) && !d.HasMajority(func(id directory.ReplicaID) bool { return up(id) && !kind(id.Node()) })
}

// reserveSpent reports whether a node says that it has less than half of its reserve left.
func (s *shard) reserveSpent(node base.NodeID) bool {
	if node == s.cfg.Self.Node {
		return s.store.storage.ReserveSpent.Load()
	}
	return s.peers.View.Peers[node].Gossip.Health.Has(health.ReserveSpent)
}

// spared reports whether a follower is sent no rows, for lack of room.
func (l *leader) spared(f *follower) bool { return l.shard.diskFull(f.id.Node()) && !l.needs(f) }

// spareFullDisks is called before new rows are proposed.
func (l *leader) spareFullDisks() {
	for _, f := range l.followers {
		if !f.lagging && l.spared(f) {
			l.hold(f)
			f.offerAt = l.shard.loop.Now + l.shard.loop.Jitter(offerEvery)
			l.r.tickIn(0)
		}
	}
}

// offer begins a snapshot for a follower that is spared, if it is time for one.
func (l *leader) offer(f *follower) *transfer.Outgoing {
	s := l.shard
	if s.loop.Now < f.offerAt {
		return nil
	}
	f.offerAt = s.loop.Now + offerEvery
	o := l.r.startSnapshot(f.id, f)
	if o != nil {
		o.RangeBytes = s.rows.Size(l.state.Descriptor.Span) + 1
	}
	return o
}
