package replica

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/health"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/loop"
)

// takeNews has the replicas ticked that a change among the nodes concerns. A region's death is a dozen such
// changes in a row, and in a large cluster nearly all are of nodes that share no range with this one.
func (s *shard) takeNews(view *liveness.View, cluster *placement.Cluster) {
	oldView := s.peers.View
	oldCluster := s.peers.Cluster
	s.peers.View = view
	s.peers.Cluster = cluster
	if view.Changes == oldView.Changes && cluster == oldCluster {
		return
	}
	s.peers.NoteFullDisks()
	if self := s.cfg.Self.Node; oldCluster == nil || cluster.Node(self) != oldCluster.Node(self) {
		s.tickAll()
		return
	}
	regrouped := !cluster.SameBuckets(oldCluster)
	if regrouped {
		s.placeAgain()
	}
	var forLeaders, forOthers []base.NodeID
	for _, p := range s.loop.Peers() {
		was := oldView.Peers[p.Node]
		is := view.Peers[p.Node]
		changed := was.Live != is.Live || was.Incarnation != is.Incarnation ||
			was.Received.Epoch != is.Received.Epoch || oldCluster.Node(p.Node) != cluster.Node(p.Node)
		hasRoomAgain := was.Gossip.Health.Has(health.DiskFull) && !is.Gossip.Health.Has(health.DiskFull)
		if changed || hasRoomAgain || was.Shaky && !is.Shaky {
			forLeaders = append(forLeaders, p.Node)
		}
		if changed || was.Given != is.Given {
			forOthers = append(forOthers, p.Node)
		}
	}
	s.tickEach(func(r *replica) bool {
		switch l := r.lead; {
		case l != nil:
			// One that has yet to move may be waiting for any node, unless it is in line.
			return sharedWith(r.state.Descriptor, forLeaders) ||
				!l.shape.InLine() && !l.shape.Settled()
		case r.recovering() || r.voter.Releasing():
			return true
		case len(forOthers) == 0 && !regrouped || r.bound():
			return false // as nearly all are, which is known without a look at their descriptors
		}
		return regrouped || sharedWith(r.state.Descriptor, forOthers) ||
			slices.Contains(forOthers, r.voter.Promise().Leader.Node())
	})
}

// placeAgain has every leader look where its range now belongs. That is in no hurry, as moves wait for their turn
// anyway, and nodes that join together would each set off a tick of every leader.
func (s *shard) placeAgain() {
	job := &loop.Job[replica]{
		Items: s.inOrder(func(r *replica) bool { return r.lead != nil && !r.lead.shape.InLine() }),
	}
	job.Each = func(r *replica) {
		if r.lead != nil && !r.lead.shape.InLine() && r.lead.shape.PlacedFor() != s.peers.Cluster {
			r.tickIn(0)
		}
	}
	s.jobs.Add(job)
}

func sharedWith(d *directory.Descriptor, nodes []base.NodeID) bool {
	return len(nodes) > 0 && slices.ContainsFunc(d.Replicas, func(r directory.Replica) bool {
		return slices.Contains(nodes, r.ID.Node())
	})
}

// tickAll has every replica ticked that is not just following a leader.
func (s *shard) tickAll() {
	s.tickEach(func(r *replica) bool { return r.lead != nil || r.voter.Releasing() || !r.bound() })
}

func (s *shard) tickEach(concerned func(*replica) bool) {
	for _, r := range s.inOrder(concerned) {
		r.tickIn(0)
	}
}

// inOrder returns some of the replicas, in an order that the simulator can repeat.
func (s *shard) inOrder(concerned func(*replica) bool) (due []*replica) {
	for _, r := range s.replicas {
		if concerned(r) {
			due = append(due, r)
		}
	}
	slices.SortFunc(due, func(a, b *replica) int { return cmp.Compare(a.of, b.of) })
	return due
}
