package repair

import (
	"math"
	"slices"

	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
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

// behindFloor is the minimum electable log that marks a replica as behind. Only a log of a later term meets it.
func behindFloor(term uint64) raftlog.Position {
	return raftlog.Position{Term: term, Index: math.MaxUint64}
}

func markBehind(log *raftlog.Group) {
	hard := log.State()
	floor := behindFloor(max(hard.Term, log.Last().Term))
	hard.MinElectableTerm, hard.MinElectableIndex = floor.Term, floor.Index
	log.SetState(hard)
}

func isBehind(log *raftlog.Group) bool {
	floor := MinElectableLog(log.State())
	return floor == behindFloor(floor.Term) && log.Last().Term <= floor.Term
}

// finishPoll ends a replica's recovery once all have answered.
func (s *Shard) finishPoll(r Replica) {
	d := s.recoveryOf(r)
	if !isBehind(r.Log()) || d.backed {
		s.finishRecovery(r, d.clearedTerm(), d.best)
		return
	}
	term := max(d.term, r.Log().State().MinElectableTerm)
	s.finishRecovery(r, term, behindFloor(term))
}

// hasLostItsPlace reports whether this node's disk lacks what it had as a member of a range. r may be nil.
func (s *Shard) hasLostItsPlace(d *directory.Descriptor, r Replica) bool {
	member, named := d.On(s.Config.Self.Node)
	log := s.Config.Log.Group(d.ID)
	switch hard := log.State(); {
	case !named:
		return false
	case r != nil:
		return isBehind(log) && s.recoveryOf(r) == nil
	case hard.Destroyed:
		return hard.Replica >= uint64(member.ID)
	}
	// No leader can send a sole voter its replica, so the range is from after the copy of its disk.
	return s.node.WasDoubted() && !slices.ContainsFunc(d.Replicas, func(other directory.Replica) bool {
		return other != member && other.Role != directory.Learner
	})
}
