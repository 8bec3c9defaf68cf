package replica

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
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
	s.repair.NoteReturns()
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
	var forLeaders, forOthers, forBound []base.NodeID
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
		if was.Lapsing != is.Lapsing {
			forBound = append(forBound, p.Node)
		}
	}
	var leading []*replica
	s.tickEach(func(r *replica) bool {
		switch {
		case r.lead != nil:
			leading = append(leading, r)
			return false
		case r.recovering() || r.voter.Releasing() || slices.Contains(forBound, r.voter.Promise().Leader.Node()):
			return true
		case len(forOthers) == 0 && !regrouped || r.bound():
			return false // as nearly all are, which is known without a look at their descriptors
		}
		return regrouped || sharedWith(r.state.Descriptor, forOthers) ||
			slices.Contains(forOthers, r.voter.Promise().Leader.Node())
	})
	s.tickLeaders(leading, forLeaders)
}

// A leader that has lost a follower, and still has its majority, has nothing urgent to do. So only the first
// promptTicks of a shard's are ticked at once, which puts the loss in the gossip. The others leave electionsTime to the
// elections, and then follow at a pace that takes a few hundredths of a core.
const (
	promptTicks                 = 128
	electionsTime, betweenTicks = time.Second, 400 * time.Microsecond
)

// tickLeaders is takeNews for the replicas that lead, given the nodes that have changed.
func (s *shard) tickLeaders(leading []*replica, changed []base.NodeID) {
	unhurried := !slices.ContainsFunc(changed, s.peers.Live) && !s.peers.MayLackMajority()
	var ticked time.Duration
	eachWarm(leading, func(r **replica) want { return wantOf(*r, statePart) }, func(_ **replica, r *replica) {
		switch shape := &r.lead.shape; {
		case !shape.InLine() && !shape.Settled(): // it has yet to move, and may be waiting for any node
			r.tickIn(0)
		case !sharedWith(r.state.Descriptor, changed):
		case unhurried && ticked >= promptTicks:
			r.tickIn(electionsTime + ticked*betweenTicks)
			ticked++
		default:
			r.tickIn(0)
			ticked++
		}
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

// inOrder returns some of the replicas, in an order that the simulator can repeat, and that is much the same on all nodes.
func (s *shard) inOrder(concerned func(*replica) bool) (due []*replica) {
	const ahead = 32 // slots, of which a quarter to a half have a replica
	slots := s.finder.slots
	for i := range slots {
		if i+ahead < len(slots) && slots[i+ahead].replica != nil {
			next := slots[i+ahead].replica
			prefetch.Before(next, &next.closed)
		}
		if r := slots[i].replica; r != nil && concerned(r) {
			due = append(due, r)
		}
	}
	return due
}

// everyLeader calls do for each of the shard's leaders, in the same order, with some parts of its memory fetched.
func (s *shard) everyLeader(needs parts, do func(*leader)) {
	leading := s.inOrder(func(r *replica) bool { return r.lead != nil })
	eachWarm(leading, func(r **replica) want { return wantOf(*r, needs) }, func(_ **replica, r *replica) { do(r.lead) })
}
