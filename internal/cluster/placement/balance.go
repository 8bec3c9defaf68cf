package placement

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// Buckets even out the number of ranges, and not their work. So a node that is clearly busier than the others of its
// region sheds ranges: it hands a lease to a replica in its own region, or else gives the range a new placement key,
// which moves it to quieter nodes. It goes by the CPU that the nodes really use, so a slower machine gets less.
//
// Each node decides alone, from gossip. Two rules keep that steady:
//
//   - Every node that gains work must stay below the one that sheds it. So a range that is hotter than the gap between
//     them stays where it is, and the other work leaves it.
//   - A node sheds only what it has above its region's mean. So all of them together shed no more than the rest can take.
//
// journal/balancing-load.md has the alternatives and the measurements.
const (
	// BalanceEvery is how often Balancer.Due is to be called, and the period over which utilization is measured.
	BalanceEvery = 10 * time.Second

	// A node below this part of its region's mean is refilled by all that are above the mean. Its hot range has cooled.
	idleRatio = 0.65
	// roundsToStart is for how many rounds in a row a node must be too busy. A compaction or a backup takes fewer.
	roundsToStart = 2
	// roundsToRest follow any moves or outage. They are for the utilization to be measured anew, and gossiped.
	roundsToRest = 1

	// leaseShare is the part of a node's CPU that is put down to its leases, and followerShare what a range costs each
	// follower beside that. Both are on the high side, so that a round moves too little rather than too much.
	leaseShare, followerShare = 0.5, 0.25

	// A round moves at most one in maxRelocatedShare of a node's leases, or fewRelocations if that is more.
	maxRelocatedShare, fewRelocations = 6, 64
	// It moves at most so many bytes, and no range that has under leastRelief of the node's work.
	maxRelocatedBytes, leastRelief = 2 << 30, 0.00005
	// moveOverhead is the cost of moving an empty range, as a number of bytes.
	moveOverhead = 16 << 20
	// A node takes no more ranges once it stores maxBytesRatio times its region's mean, and spareBytes on top.
	maxBytesRatio, spareBytes = 1.25, 1 << 30
	// keysTried is how many placement keys are drawn for each range.
	keysTried = 12
)

// threshold is how busy a node is that sheds ranges.
type threshold struct {
	utilization float64
	ratio       float64 // of its utilization to the mean of its region's other nodes
}

// Moves lengthen the slowest waits while they last, so a node starts shedding only when it is near to queueing. It then
// goes on further, so that it does not start again at once.
var (
	startShedding = threshold{utilization: 0.65, ratio: 1.25}
	keepShedding  = threshold{utilization: 0.55, ratio: 1.1}
)

// NodeLoad is what a node gossips of its work in the last BalanceEvery.
type NodeLoad struct {
	Utilization float64 // the CPU time that it used, as a part of what it could have had
	Requests    float64 // a second, at its leaseholders
}

// Loads has the load of each node that has reported one.
type Loads map[base.NodeID]NodeLoad

// RangeLoad is a range that its leaseholder could shed.
type RangeLoad struct {
	*directory.Descriptor
	Requests float64 // a second
	Bytes    int64
}

// Relocation sheds one range.
type Relocation struct {
	Range        *directory.Descriptor
	Leaseholder  base.NodeID // the replica to hand the lease to; if zero, the range moves
	PlacementKey uint32      // with which it moves
}

// Balancer decides when one node sheds ranges. The zero Balancer is ready.
type Balancer struct {
	busyRounds int // in a row, in which the node was too busy
	restRounds int // left, in which it does nothing
}

// Due reports whether a node should shed ranges now. unsettled says that ranges or leases near it are on the move, for
// whatever reason, so that the loads say little of what is to come.
func (b *Balancer) Due(c *Cluster, self base.NodeID, loads Loads, unsettled bool) bool {
	if slices.ContainsFunc(c.regions, func(nodes []*Node) bool { return c.isDown(nodes[0].Region) }) {
		*b = Balancer{restRounds: roundsToRest}
		return false
	}
	if unsettled {
		b.restRounds = roundsToRest
		return false
	}
	if b.restRounds > 0 {
		b.restRounds--
		return false
	}
	limit := startShedding
	if b.busyRounds >= roundsToStart {
		limit = keepShedding
	}
	if !c.loadOf(c.Node(self).Region, loads).tooBusy(loads[self], limit) || !c.Node(self).Fit {
		b.busyRounds = 0
		return false
	}
	b.busyRounds++
	if b.busyRounds < roundsToStart {
		return false
	}
	b.restRounds = roundsToRest
	return true
}

// regionLoad sums up the nodes of a region that can take work.
type regionLoad struct {
	nodes    int
	mean     NodeLoad
	quietest float64 // the lowest utilization
}

// takesWork reports whether a node's load is known, and it could be given more.
func (loads Loads) takesWork(n Node) bool {
	_, known := loads[n.ID]
	return known && n.Live && n.Fit
}

func (c *Cluster) loadOf(region string, loads Loads) regionLoad {
	r := regionLoad{quietest: 1}
	for _, n := range slices.Concat(c.regions...) {
		if id := n.ID; n.Region == region && loads.takesWork(*n) {
			r.nodes++
			r.mean.Utilization += (loads[id].Utilization - r.mean.Utilization) / float64(r.nodes)
			r.mean.Requests += (loads[id].Requests - r.mean.Requests) / float64(r.nodes)
			r.quietest = min(r.quietest, loads[id].Utilization)
		}
	}
	return r
}

// ByRequests returns the loads that the nodes would have if all machines of a region were alike. Only the ranges' own
// traffic then makes them move. A host that takes a machine's CPU has often given it back before a move has ended.
func (c *Cluster) ByRequests(loads Loads) Loads {
	alike := Loads{}
	for _, nodes := range c.regions {
		mean := c.loadOf(nodes[0].Region, loads).mean
		for _, n := range nodes {
			load, known := loads[n.ID]
			if !known {
				continue
			}
			load.Utilization = mean.Utilization * (1 - leaseShare + leaseShare*load.Requests/max(mean.Requests, 1))
			alike[n.ID] = load
		}
	}
	return alike
}

// tooBusy reports whether one of the region's nodes should shed ranges.
func (r regionLoad) tooBusy(load NodeLoad, limit threshold) bool {
	used := load.Utilization
	mean := r.mean.Utilization
	if r.nodes < 2 || used < limit.utilization {
		return false
	}
	others := (mean*float64(r.nodes) - used) / float64(r.nodes-1)
	return used > limit.ratio*others || used > mean && r.quietest < idleRatio*mean
}

// Shed chooses the ranges that a node gives up in one round. stored is the bytes of each node's replicas.
func (c *Cluster) Shed(
	self base.NodeID, loads Loads, stored map[base.NodeID]int64, ranges []RangeLoad, random func() uint64,
) (relocations []Relocation) {
	own := c.loadOf(c.Node(self).Region, loads)
	if own.mean.Requests == 0 {
		return nil
	}
	used := loads[self].Utilization
	perRequest := leaseShare * own.mean.Utilization / own.mean.Requests
	excess := used - own.mean.Utilization
	room := c.rooms(self, loads, own.mean.Utilization)
	p := &shedding{Cluster: c, self: c.Node(self), room: room, space: c.spaces(stored)}

	// Most relief for the least copying comes first.
	worth := func(r RangeLoad) float64 { return r.Requests / float64(r.Bytes+moveOverhead) }
	slices.SortFunc(ranges, func(a, b RangeLoad) int {
		return cmp.Or(cmp.Compare(worth(b), worth(a)), cmp.Compare(a.ID, b.ID))
	})
	bytes := int64(0)
	for _, r := range ranges {
		if len(relocations) == max(len(ranges)/maxRelocatedShare, fewRelocations) || bytes >= maxRelocatedBytes {
			break
		}
		cost := r.Requests * perRequest
		if cost > excess || cost < leastRelief*used {
			continue
		}
		relocation, ok := p.handOver(r, cost)
		if !ok {
			relocation, ok = p.move(r, cost, random)
		}
		if !ok {
			continue
		}
		relocations = append(relocations, relocation)
		excess -= cost
		if relocation.Leaseholder == 0 {
			bytes += r.Bytes
		}
	}
	return relocations
}

// rooms returns the utilization that a node may add to each of the others in one round. It fills none beyond halfway
// between its own and its region's mean.
func (c *Cluster) rooms(self base.NodeID, loads Loads, mean float64) map[base.NodeID]float64 {
	ceiling := (loads[self].Utilization + mean) / 2
	room := map[base.NodeID]float64{}
	for id, n := range c.nodes {
		if id != self && loads.takesWork(*n) {
			room[id] = ceiling - loads[id].Utilization
		}
	}
	return room
}

// spaces returns the bytes that each node may still be given.
func (c *Cluster) spaces(stored map[base.NodeID]int64) map[base.NodeID]int64 {
	space := map[base.NodeID]int64{}
	for _, nodes := range c.regions {
		sum := int64(0)
		for _, n := range nodes {
			sum += stored[n.ID]
		}
		most := int64(maxBytesRatio*float64(sum)/float64(len(nodes))) + spareBytes
		for _, n := range nodes {
			space[n.ID] = most - stored[n.ID]
		}
	}
	return space
}

// shedding is one node's round, with what is left of the others' room.
type shedding struct {
	*Cluster
	self  Node
	room  map[base.NodeID]float64
	space map[base.NodeID]int64
}

// handOver looks for a replica in the same region to take the lease. With five regions there is none.
func (p *shedding) handOver(r RangeLoad, cost float64) (Relocation, bool) {
	var best base.NodeID
	for _, replica := range r.Replicas {
		id := replica.ID.Node()
		if p.Node(id).Region == p.self.Region && p.room[id] >= cost && (best == 0 || p.room[id] > p.room[best]) {
			best = id
		}
	}
	if best == 0 {
		return Relocation{}, false
	}
	p.room[best] -= cost
	return Relocation{Range: r.Descriptor, Leaseholder: best}, true
}

// move tries some placement keys, and takes the one that leaves most room where the lease will be.
func (p *shedding) move(r RangeLoad, cost float64, random func() uint64) (Relocation, bool) {
	var best []gain
	var bestKey uint32
	bestRoom := 0.0
	moved := *r.Descriptor
	for range keysTried {
		moved.PlacementKey = uint32(random())
		gains, roomLeft := p.gains(r, cost, p.Targets(&moved))
		if roomLeft > bestRoom {
			best = gains
			bestKey = moved.PlacementKey
			bestRoom = roomLeft
		}
	}
	for _, g := range best {
		p.room[g.node] -= g.utilization
		p.space[g.node] -= g.bytes
	}
	return Relocation{Range: r.Descriptor, PlacementKey: bestKey}, best != nil
}

// gain is what a move adds to one node.
type gain struct {
	node        base.NodeID
	utilization float64
	bytes       int64
}

// gains returns what moving a range to some nodes adds to them, and the least room that is then left on those that may
// get the lease. That is zero if the move does not fit, or is no relief.
func (p *shedding) gains(r RangeLoad, cost float64, targets []base.NodeID) (gains []gain, roomLeft float64) {
	if slices.Contains(targets, p.self.ID) || len(targets) < len(r.Replicas) || p.countIn(p.self.Region, targets) == 0 {
		return nil, 0
	}
	roomLeft = 1
	for _, id := range targets {
		g := gain{node: id}
		if _, has := r.On(id); !has {
			g.utilization = followerShare * cost
			g.bytes = r.Bytes
		}
		if p.Node(id).Region == p.self.Region {
			g.utilization = cost
			roomLeft = min(roomLeft, p.room[id]-cost)
		}
		if g.utilization > 0 && (g.utilization > p.room[id] || g.bytes > p.space[id]) {
			return nil, 0
		}
		gains = append(gains, g)
	}
	return gains, roomLeft
}
