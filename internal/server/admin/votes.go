package admin

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/health"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
)

// This file counts who can really vote now. That a range lists a replica on a live node is not enough. The replica
// may be a learner, or far behind. Its node may be in doubt about its disk, or out of space, or about to be stopped, or
// cut off from another that the majority would need.

// A test says whether a node counts. Each of these four is stricter than the one before.
type test func(kv.NodeStatus) bool

// replicates reports whether a node is up, and within reach of replication.
func replicates(n kv.NodeStatus) bool { return n.Live && !n.Health.Has(health.CannotReplicate) }

// stays reports whether, besides, nobody has been told that the node may be stopped.
func stays(n kv.NodeStatus) bool { return replicates(n) && !n.Stopping }

// votes reports whether, besides, it has time, and a disk that works and is known to be current.
func votes(n kv.NodeStatus) bool { return stays(n) && !n.InDoubt && !n.Unfit }

// dependable reports whether, besides, it has room for new rows, and could make its links again if they broke.
func dependable(n kv.NodeStatus) bool {
	return votes(n) && !n.Health.Has(health.DiskFull) && !n.Health.Has(health.CertificateExpired)
}

// except returns a test that also leaves out some nodes.
func (counts test) except(ids ...base.NodeID) test {
	return func(n kv.NodeStatus) bool { return counts(n) && !slices.Contains(ids, n.ID) }
}

func (p Picture) all(ids []base.NodeID, counts test) bool {
	return !slices.ContainsFunc(ids, func(id base.NodeID) bool { return !counts(p.nodes[id]) })
}

// hasMajority reports whether a majority of a range's voters count; while they change, of the old and of the new.
func (p Picture) hasMajority(r kv.RangeStatus, counts test) bool {
	for _, voters := range r.Voters {
		count := 0
		for _, id := range voters {
			if counts(p.nodes[id]) {
				count++
			}
		}
		if !isMajority(count, len(voters)) {
			return false
		}
	}
	return len(r.Voters) > 0
}

// hasCurrentMajority is hasMajority, of replicas that keep up and all reach each other.
func (p Picture) hasCurrentMajority(r kv.RangeStatus, counts test) bool {
	counts = counts.except(r.Behind...)
	for _, voters := range r.Voters {
		if !isMajority(p.mostLinked(voters, counts), len(voters)) {
			return false
		}
	}
	return len(r.Voters) > 0
}

// mostLinked returns the size of the largest set of some nodes that count, and have no broken link between them.
func (p Picture) mostLinked(ids []base.NodeID, counts test) int {
	if len(ids) == 0 {
		return 0
	}
	first := p.nodes[ids[0]]
	rest := ids[1:]
	if !counts(first) {
		return p.mostLinked(rest, counts)
	}
	cutOff := func(id base.NodeID) bool {
		other := p.nodes[id]
		return (slices.Contains(first.Unreached, id) || slices.Contains(other.Unreached, first.ID)) && counts(other)
	}
	if !slices.ContainsFunc(rest, cutOff) {
		return 1 + p.mostLinked(rest, counts)
	}
	return max(p.mostLinked(rest, counts), 1+p.mostLinked(slices.DeleteFunc(slices.Clone(rest), cutOff), counts))
}

// keepsMajority reports whether a range would have a current majority among the voters that remain, once some nodes
// have gone, and those that are on their way out. There may be no others to replace them.
func (p Picture) keepsMajority(r kv.RangeStatus, counts test, gone ...base.NodeID) bool {
	goes := func(id base.NodeID) bool {
		m, _ := p.view.Member(id)
		return m.Status != membership.Active || slices.Contains(gone, id)
	}
	var remaining [][]base.NodeID
	for _, voters := range r.Voters {
		if left := slices.DeleteFunc(slices.Clone(voters), goes); len(left) > 0 {
			remaining = append(remaining, left)
		}
	}
	r.Voters = remaining
	return len(remaining) == 0 || p.hasCurrentMajority(r, counts)
}

// rangesShort counts the ranges that have a replica on one of some nodes, and are not safe.
func (p Picture) rangesShort(ids []base.NodeID, safe func(kv.RangeStatus) bool) (short int) {
	named := func(id base.NodeID) bool { return slices.Contains(ids, id) }
	for _, r := range p.ranges {
		// A learner may have become a voter since the leaseholder's last word.
		if slices.ContainsFunc(r.Replicas, named) && !safe(r) {
			short++
		}
	}
	return short
}

// timeHasMajority reports whether most seats of the cluster's time have a time server running on a node that counts.
func (p Picture) timeHasMajority(counts test) bool {
	count := 0
	for _, seat := range p.clock.Seats {
		if seat.Speaking && counts(p.nodes[seat.Holder]) {
			count++
		}
	}
	return isMajority(count, clock.Seats)
}

// knowsEveryRange reports whether the picture has no gap.
func (p Picture) knowsEveryRange() bool {
	return len(p.ranges) > 0 && !slices.ContainsFunc(p.ranges, func(r kv.RangeStatus) bool { return r.ID == 0 })
}
