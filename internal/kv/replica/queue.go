package replica

// This file has a shard's elections take turns, first where requests wait: see lease.Queue.

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/wire"
)

// wantEvery spaces what a node says of one range, however many of its requests wait for that.
const wantEvery = 400 * time.Millisecond

// elections is a shard's side of them.
type elections struct {
	lease.Queue[*replica]
	called *replica // its turn has come, for the length of one tick

	wanted      map[base.RangeID]bool // by this node's requests, as their replicas have been told
	wantedSince time.Duration
}

// startElections ticks the replicas whose turn to stand has come.
func (s *shard) startElections() {
	e := &s.elections
	for {
		r, found := e.Next(s.loop.Now)
		if !found {
			return
		}
		if !r.gone && r.voter.LeaveQueue() {
			s.work.Visits++
			e.called = r
			r.tick()
			e.called = nil
		}
	}
}

// Want tells a range's replicas that a request waits for them to elect a leader.
func (st *Store) Want(d *directory.Descriptor) {
	s := st.shard(d.ID)
	s.loop.Post(func() { s.want(d) })
}

func (s *shard) want(d *directory.Descriptor) {
	e := &s.elections
	if e.wanted == nil || s.loop.Now-e.wantedSince >= wantEvery {
		e.wanted = map[base.RangeID]bool{}
		e.wantedSince = s.loop.Now
	}
	if e.wanted[d.ID] {
		return
	}
	e.wanted[d.ID] = true
	for _, member := range d.Replicas {
		if node := member.ID.Node(); s.peers.Live(node) {
			m := wire.Message{Kind: wire.Wanted, Range: d.ID}
			m.To = uint64(wire.AnyReplica(node))
			s.loop.Send(node, &m)
		}
	}
}

func (r *replica) onWanted() {
	if r.voter.Hurry(r.shard.loop.Now) {
		r.tickIn(0)
	}
}

// merelySlow reports whether a leader that has no lease would probably get one by waiting. Another election would then
// only add to the work that makes it slow. supported says that a majority of the range has acknowledged it.
func (l *leader) merelySlow(supported bool) bool {
	s := l.shard
	nodesAnswer := l.state.Descriptor.HasMajority(func(id directory.ReplicaID) bool {
		peer := s.peers.View.Peers[id.Node()]
		return id == l.r.id || peer.Live && peer.Received.Epoch != 0
	})
	if !nodesAnswer || l.r.stall != nil {
		return false
	}
	// Pings may pass where appends do not, so a leader that nobody has acknowledged does not wait for a whole failover.
	hopeful := supported || s.loop.Now-l.electedAt < lease.SlowTimeout
	return s.elections.Advancing(s.loop.Now) || hopeful && s.peers.FailoverUnderWay()
}
