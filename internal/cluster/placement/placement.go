// Package placement decides where a range's replicas and its lease belong. It is pure functions, which
// each leaseholder calls for its own ranges; there is no master.
//
// Nodes have numbered buckets within their region, and a range has a placement key, a random number. The placement key
// picks a bucket by consistent hashing, and the same one in every region:
//
//	          bucket 0 bucket 1 bucket 2
//	us-east      n1       n6       n11        a range whose placement key picks bucket 1
//	eu-west      n4       n9       n14        lives on n6, n9, ...
//
// So a node shares ranges with only four others, however large the cluster, and its messages fill
// frames. Leaseholders agree without talking, nothing flaps, and a new bucket takes only its own share.
package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// Copies is how many replicas a range has, given enough nodes.
const Copies = 5

// Node is what placement knows of a node.
type Node struct {
	ID       base.NodeID
	Region   string
	Bucket   int
	Live     bool
	Unwanted bool // it is leaving, or has been dead for long, so its replicas should leave
	Leaving  bool // it is being decommissioned
	Fit      bool // it can hold leases, and wants to
	Sick     bool // it is not fit because it cannot commit as fast as its peers, so its leases should leave quickly
	// KeepsLeases says that it is unfit only because it is leaving. Each lease then goes with its replica, and not to
	// another region and back.
	KeepsLeases bool
	RoundTrip   time.Duration
}

// Cluster is the nodes that have not been removed.
type Cluster struct {
	nodes   map[base.NodeID]*Node
	regions [][]*Node // by name, each by bucket
	staying int       // the regions that have a node which is not leaving
}

// NewCluster arranges the nodes.
func NewCluster(nodes []Node) *Cluster {
	slices.SortFunc(nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.ID, b.ID))
	})
	c := &Cluster{nodes: map[base.NodeID]*Node{}}
	for i := range nodes {
		n := &nodes[i]
		c.nodes[n.ID] = n
		if i == 0 || n.Region != nodes[i-1].Region {
			c.regions = append(c.regions, nil)
		}
		c.regions[len(c.regions)-1] = append(c.regions[len(c.regions)-1], n)
	}
	for _, region := range c.regions {
		if slices.ContainsFunc(region, func(n *Node) bool { return !n.Leaving }) {
			c.staying++
		}
	}
	return c
}

// Node returns a node. One that has been removed is in no region, and neither live nor fit.
func (c *Cluster) Node(id base.NodeID) Node {
	if n := c.nodes[id]; n != nil {
		return *n
	}
	return Node{ID: id, Unwanted: true}
}

// Has reports whether a node is a member.
func (c *Cluster) Has(id base.NodeID) bool { return c.nodes[id] != nil }

// IDs returns every node, in order.
func (c *Cluster) IDs() []base.NodeID { return slices.Sorted(maps.Keys(c.nodes)) }

// Regions returns the nodes of each region, by bucket. The caller must not modify them.
func (c *Cluster) Regions() [][]*Node { return c.regions }

// SameBuckets reports whether the same nodes are wanted in the same buckets. If so, a range's targets differ only
// where one of its own nodes has come or gone.
func (c *Cluster) SameBuckets(other *Cluster) bool {
	return c == other || slices.EqualFunc(c.regions, other.regions, func(a, b []*Node) bool {
		return slices.EqualFunc(a, b, func(a, b *Node) bool {
			return a.ID == b.ID && a.Region == b.Region && a.Bucket == b.Bucket && a.Unwanted == b.Unwanted && a.Leaving == b.Leaving
		})
	})
}

// Targets returns the nodes on which a range belongs: one in each region, and with fewer regions than
// Copies, more in each in turn.
func (c *Cluster) Targets(d *directory.Descriptor) []base.NodeID {
	return c.targets(d, make([]base.NodeID, 0, Copies))
}

// Holds reports whether a range's replicas are voters on exactly its Targets.
func (c *Cluster) Holds(d *directory.Descriptor) bool {
	return Settled(d, c.targets(d, make([]base.NodeID, 0, Copies)))
}

// targets fills an empty slice, which can then be on the caller's stack.
func (c *Cluster) targets(d *directory.Descriptor, targets []base.NodeID) []base.NodeID {
	first := int(d.PlacementKey % uint32(len(c.regions)))
	if home := slices.IndexFunc(c.regions, func(r []*Node) bool { return r[0].Region == d.Home }); home >= 0 {
		first = home
	}
	share := Copies // the most that one region may have
	if c.staying >= 3 {
		share = Copies / 2
	}
	for round := range share {
		for i := 0; i < len(c.regions) && len(targets) < Copies; i++ {
			region := c.regions[(first+i)%len(c.regions)]
			if n := pick(region, d.PlacementKey, targets); n != nil {
				targets = append(targets, n.ID)
			} else if round == 0 {
				// A dead region keeps its replica. Four still commit on three, and copying a region's
				// data would hurt more than it helps; an operator can remove it.
				if j := slices.IndexFunc(region, func(n *Node) bool { _, has := d.On(n.ID); return has && !n.Live }); j >= 0 {
					targets = append(targets, region[j].ID)
				}
			}
		}
		if round == 0 && len(targets) == Copies {
			return targets // Each is in a region of its own.
		}
	}
	// Nor is a dead node's replica dropped with nothing to replace it: it may come back.
	for _, r := range d.Replicas {
		if n := c.nodes[r.ID.Node()]; n != nil && !n.Live && len(targets) < Copies && !slices.Contains(targets, n.ID) && c.countIn(n.Region, targets) < share {
			targets = append(targets, n.ID)
		}
	}
	// A further replica is no gain if it lets one region's loss take the majority with it.
	for c.staying >= 3 && len(targets) > 3 && c.lopsided(targets) {
		targets = targets[:len(targets)-1]
	}
	return targets
}

func (c *Cluster) lopsided(nodes []base.NodeID) bool {
	return slices.ContainsFunc(nodes, func(a base.NodeID) bool { return 2*c.countIn(c.nodes[a].Region, nodes) >= len(nodes) })
}

func (c *Cluster) countIn(region string, nodes []base.NodeID) (count int) {
	for _, id := range nodes {
		if c.Node(id).Region == region {
			count++
		}
	}
	return count
}

// pick returns the node for a placement key. If its bucket is empty or taken, the placement key is drawn again, which
// spreads a lost node's ranges over all the others.
func pick(region []*Node, lot uint32, taken []base.NodeID) *Node {
	free := func(n *Node) bool { return !n.Unwanted && !slices.Contains(taken, n.ID) }
	first := slices.IndexFunc(region, free)
	if first < 0 {
		return nil
	}
	for draw := range uint64(64) {
		seat := jump(draw<<32|uint64(lot), region[len(region)-1].Bucket+1)
		if i, ok := slices.BinarySearchFunc(region, seat, func(n *Node, seat int) int { return n.Bucket - seat }); ok && free(region[i]) {
			return region[i]
		}
	}
	return region[first]
}

// KeyOfBucket returns a placement key that picks some bucket in every region that has it, and has at most 256.
func KeyOfBucket(bucket int) (key uint32) {
	const buckets = 256
	for jump(uint64(key), buckets) != bucket%buckets {
		key++
	}
	return key
}

// jump is the consistent hash of Lamping and Veach (2014): one more bucket moves only its share of keys.
func jump(key uint64, seats int) (seat int) {
	key = (key ^ key>>31) * 0x9e3779b97f4a7c15
	for next := 0; next < seats; {
		seat = next
		key = key*2862933555777941757 + 1
		next = int(float64(seat+1) * (1 << 31) / float64(key>>33+1))
	}
	return seat
}
