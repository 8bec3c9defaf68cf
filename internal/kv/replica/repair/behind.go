package repair

import (
	"math"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/state"
)

// Most disks in recovery have only been through a reboot, so a range with one or two voters carries on from their logs.
// But a disk may be known to be an older copy: see config.Config.Behind. Its replicas are *behind*, and their logs show
// nothing of what was committed. If a poll finds no other voter with a log, the range's last commits are on no voter:
//
//	n1, sole voter:  entries 1..90, put back to 1..40
//	n2, learner:     entries 1..70, or none
//
// Were n1 to lead, it would silently drop 50 entries, and write others where n2 has applied the first. So it stays
// behind, and elects nobody. It keeps its rows for an unsafe recovery, in which the best log wins as usual.

// outlearned reports whether a learner has shown a commit that no voter's log has. The voters' disks are then known to be
// older copies too. They answer the second round after that commit, so a range that has a leader cannot seem so.
func (d *recovery) outlearned() bool { return d.learned.Compare(d.best) > 0 }

// isOvertakenAlone reports whether a sole voter's log lacks a split, a merge or a move that another node knows of. Nobody
// else can have committed that, so this disk is an older copy.
func (s *Shard) isOvertakenAlone(r Replica) bool {
	d, own := s.recoveryOf(r), r.State().Descriptor
	if len(d.hindsight.Later) == 0 || !slices.Equal(d.voters, []directory.ReplicaID{r.ID()}) || !isSoleVoter(own, r.ID()) {
		return false
	}
	h := s.hindsightOn(own, r)
	h.Later = d.hindsight.Later
	return h.overtakes()
}

func isSoleVoter(d *directory.Descriptor, id directory.ReplicaID) bool {
	return !slices.ContainsFunc(d.Replicas, func(other directory.Replica) bool {
		return other.ID != id && other.Role != directory.Learner
	})
}

// mayHaveForked reports whether a replica that is behind could have committed without a current disk since its own was
// copied: alone, or with one more copy. A machine's snapshot that is resumed does so, and after a reboot nothing tells
// it from a plain copy. Its entries then have the terms and the indexes of other entries, so no rule of Raft would
// notice them.
func (s *Shard) mayHaveForked(r Replica) bool {
	// The snapshot that replaces its rows leaves it behind, and may have as few voters.
	return isBehind(r.Log()) && !s.startedOver[rangeOf(r)] && len(settledVoters(s.newestMembers(r))) <= maxOldDisks
}

// settledVoters returns the nodes that have had a vote since before the last change of members began.
func settledVoters(d *directory.Descriptor) (nodes []base.NodeID) {
	for _, member := range d.Replicas {
		if member.Role != directory.Learner && member.Role != directory.Incoming {
			nodes = append(nodes, member.ID.Node())
		}
	}
	return nodes
}

// isHalfOfAFork reports whether another range has such a replica's first key, and has other voters. A half of that range
// would have them too, so this one has been split off in another history, whatever its generation is.
func (s *Shard) isHalfOfAFork(r Replica) bool {
	if !s.mayHaveForked(r) {
		return false
	}
	own := r.State().Descriptor
	e, _ := s.Config.Directory.Find(own.Span.Start)
	forkers := append(settledVoters(s.newestMembers(r)), r.ID().Node())
	return e != nil && e.ID != own.ID && e.Generation <= own.Generation && own.Generation < Leap &&
		slices.ContainsFunc(settledVoters(e.Descriptor), func(node base.NodeID) bool { return !slices.Contains(forkers, node) })
}

// startOver is for such a replica, once its range is known to have another voter with a log. That voter has every
// commit from before it got its vote. The replica becomes one of an empty disk, and a snapshot replaces its rows.
// The node has kept a copy of its folder.
func (s *Shard) startOver(r Replica) {
	if s.startedOver == nil {
		s.startedOver = map[base.RangeID]bool{}
	}
	s.startedOver[rangeOf(r)] = true
	log := r.Log()
	r.Forget()
	hard := log.State()
	hard.Commit = 0
	log.Reset(0, 0)
	log.SetState(hard)
}

// CommittedMembers returns the last descriptor that a replica's saved state and its log show to be committed.
func CommittedMembers(log *raftlog.Group, saved *state.State) *directory.Descriptor {
	return newestMembers(log, saved.Descriptor, saved.Applied, min(log.State().Commit, log.LastIndex()))
}

// lastCommitted returns the last entry that a replica knows to be committed.
func lastCommitted(r Replica) raftlog.Position {
	index := min(r.Log().State().Commit, r.Log().LastIndex())
	if term, err := r.Log().Term(index); err == nil && index > r.State().Applied {
		return raftlog.Position{Term: term, Index: index}
	}
	return raftlog.Position{Term: r.State().AppliedTerm, Index: r.State().Applied}
}

// These indexes of a minimum electable log say why a replica is barred. Only a log of a later term meets them.
const (
	behindIndex    = math.MaxUint64
	overtakenIndex = behindIndex - 1 // see overtaken.go
)

func markBehind(log *raftlog.Group) {
	hard := log.State()
	hard.MinElectableTerm, hard.MinElectableIndex = max(hard.Term, log.Last().Term), behindIndex
	log.SetState(hard)
}

// isBarred reports whether only a bid can give a replica a leader.
func isBarred(log *raftlog.Group) bool {
	floor := MinElectableLog(log.State())
	return floor.Index >= overtakenIndex && log.Last().Term <= floor.Term
}

func isBehind(log *raftlog.Group) bool {
	return log.State().MinElectableIndex == behindIndex && isBarred(log)
}

// finishPoll ends a replica's recovery once all have answered.
func (s *Shard) finishPoll(r Replica) {
	d := s.recoveryOf(r)
	if d.waived {
		d.hindsight.add(s.hindsightOn(d.hindsight.stretch(r.State().Descriptor), r))
	}
	term := max(d.term, r.Log().State().Term, r.Log().Last().Term)
	switch {
	case s.isHalfOfAFork(r):
		s.startOver(r)
	case isBehind(r.Log()) && !d.backed, !d.waived && (d.outlearned() || s.isOvertakenAlone(r)):
		s.finishRecovery(r, term, raftlog.Position{Term: term, Index: behindIndex})
	case d.waived && (d.outlearned() || d.hindsight.overtakes()):
		// If the range has a leader after all, the leap brings an election, whose term lifts the bar.
		s.finishRecovery(r, term+Leap, raftlog.Position{Term: term, Index: overtakenIndex})
	default:
		s.finishRecovery(r, d.clearedTerm(), d.best)
	}
}

// hasLostItsPlace reports whether this node's disk lacks what it had as a member of a range. r may be nil.
func (s *Shard) hasLostItsPlace(d *directory.Descriptor, r Replica) bool {
	member, named := d.On(s.Config.Self.Node)
	log := s.Config.Log.Group(d.ID)
	switch hard := log.State(); {
	case !named:
		return false
	case r != nil:
		return isBarred(log) && s.recoveryOf(r) == nil
	case hard.Destroyed:
		return hard.Replica >= uint64(member.ID)
	}
	// No leader can send a sole voter its replica, so the range is from after the copy of its disk.
	return s.node.WasDoubted() && isSoleVoter(d, member.ID)
}

// HasOrder reports whether an operator's order is in force.
func (n *Node) HasOrder() bool {
	o := n.order.Load()
	return o != nil && n.cfg.Host.Now() < o.Until
}
