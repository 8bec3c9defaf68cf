package directory

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// ReplicaID is a replica's id in Raft: a serial number within its range, and its node. A node that
// leaves a range and comes back is a new replica.
type ReplicaID uint64

// Node returns the replica's node.
func (id ReplicaID) Node() base.NodeID { return base.NodeID(id) }

// Role is a replica's part in its Raft group.
type Role uint8

// The roles. Incoming and Outgoing exist only in a joint configuration, where every decision needs a
// majority both of the old voters and of the new.
const (
	Voter Role = iota
	Learner
	Incoming
	Outgoing
)

// Replica is one member of a range.
type Replica struct {
	ID   ReplicaID
	Role Role
}

// Descriptor says what a range holds and where it lives. It changes only by entries in the range's own
// log, and a value is never modified: a change makes a new one.
type Descriptor struct {
	ID base.RangeID
	// Generation rises with every change, the halves of a split inherit it, and a merge tops both. So of two
	// descriptors that share a key, the higher is the newer.
	Generation   uint64
	Span         base.Span
	Replicas     []Replica
	Serial       uint32       // of the newest replica
	PlacementKey uint32       // picks the range's node in each region: see package placement
	Home         string       // the region that should hold the lease, if any
	Pinned       bool         // its start was asked for, so it is never merged into the range before it
	Neighbour    base.RangeID // the range that starts where this one ends
}

// On returns the replica on a node.
func (d *Descriptor) On(node base.NodeID) (Replica, bool) {
	for _, r := range d.Replicas {
		if r.ID.Node() == node {
			return r, true
		}
	}
	return Replica{}, false
}

// Has reports whether the replica is a member.
func (d *Descriptor) Has(id ReplicaID) bool {
	r, ok := d.On(id.Node())
	return ok && r.ID == id
}

// Joint reports whether the voters are changing.
func (d *Descriptor) Joint() bool {
	return slices.ContainsFunc(d.Replicas, func(r Replica) bool { return r.Role == Incoming || r.Role == Outgoing })
}

// Growing reports whether the voters are changing to a larger number.
func (d *Descriptor) Growing() bool {
	if !d.Joint() {
		return false
	}
	voters := d.Voters()
	return len(voters[0]) < len(voters[1])
}

// Next returns a copy of the next generation, for the caller to change.
func (d *Descriptor) Next() *Descriptor {
	next := *d
	next.Generation++
	next.Replicas = slices.Clone(d.Replicas)
	return &next
}

// Add adds a new replica on a node to a descriptor that is not yet shared.
func (d *Descriptor) Add(node base.NodeID, role Role) {
	d.Serial++
	d.Replicas = append(d.Replicas, Replica{ReplicaID(d.Serial)<<32 | ReplicaID(node), role})
}

// Majority returns the highest value that a majority of the voters reach; in a joint configuration,
// a majority of the old and of the new.
func (d *Descriptor) Majority(value func(ReplicaID) int64) int64 {
	half := func(without Role) int64 {
		values := make([]int64, 0, 8)
		for _, r := range d.Replicas {
			if r.Role != Learner && r.Role != without {
				values = append(values, value(r.ID))
			}
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	if d.Joint() {
		return min(half(Incoming), half(Outgoing))
	}
	return half(Outgoing)
}

// HasMajority reports whether ok holds for a majority of the voters.
func (d *Descriptor) HasMajority(ok func(ReplicaID) bool) bool {
	return d.Majority(func(id ReplicaID) int64 {
		if ok(id) {
			return 1
		}
		return 0
	}) == 1
}

// Voters returns the nodes of which a decision needs a majority: one set, or two in a joint configuration.
func (d *Descriptor) Voters() [][]base.NodeID {
	half := func(without Role) []base.NodeID {
		nodes := make([]base.NodeID, 0, len(d.Replicas))
		for _, r := range d.Replicas {
			if r.Role != Learner && r.Role != without {
				nodes = append(nodes, r.ID.Node())
			}
		}
		return nodes
	}
	if d.Joint() {
		return [][]base.NodeID{half(Incoming), half(Outgoing)}
	}
	return [][]base.NodeID{half(Outgoing)}
}

// FewestVoters returns the size of the smaller of the sets that Voters returns.
func (d *Descriptor) FewestVoters() int {
	var count [Outgoing + 1]int
	for _, r := range d.Replicas {
		count[r.Role]++
	}
	return count[Voter] + min(count[Incoming], count[Outgoing])
}

// Code is the descriptor's binary form.
func (d *Descriptor) Code(c *codec.Coder) {
	codec.Uint(c, &d.ID)
	codec.Uint(c, &d.Generation)
	c.Span(&d.Span)
	codec.Slice(c, &d.Replicas, func(r *Replica, c *codec.Coder) {
		codec.Uint(c, &r.ID)
		codec.Uint(c, &r.Role)
	})
	codec.Uint(c, &d.Serial)
	codec.Uint(c, &d.PlacementKey)
	codec.String(c, &d.Home)
	c.Bool(&d.Pinned)
	codec.Uint(c, &d.Neighbour)
}
