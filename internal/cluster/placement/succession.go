package placement

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// maxDetour is how much longer a commit may take through a successor than through the best one. The p99 of a transfer
// may rise from 200 to 300 ms while a region is down.
const maxDetour = 100 * time.Millisecond

// Unreachable is the round trip between two nodes of which nothing is known.
const Unreachable = time.Hour

// Measurements is what changes too often to be part of a Cluster.
type Measurements interface {
	// RoundTrip returns the lowest recent round trip between two different nodes, or Unreachable.
	RoundTrip(a, b base.NodeID) time.Duration
	// HasRoom reports whether a node has CPU to spare for a lost region's leases.
	HasRoom(base.NodeID) bool
}

// preference is how much a replica is wanted as a successor. Lower is better.
type preference int

const (
	atHome     preference = iota // in the range's home or, if it has none, in the old leaseholder's region
	spreadOver                   // near enough, and the lost region's clients do not go there
	hasClients                   // in the region that the lost region's clients go to
	tooFar                       // commits through it would be slow
	lastResort                   // it is the old leaseholder, or it is dead or unfit
)

// Successors returns a range's voters in the order in which they should stand for election if the leaseholder on node
// old is lost. Equally good ones are shuffled by the range's id, so that the leases of a lost node or region spread.
func (c *Cluster) Successors(d *directory.Descriptor, old base.NodeID, m Measurements) []directory.ReplicaID {
	return idsOf(c.lineOfSuccession(d, old, m))
}

// DealSuccessors is Successors for a leaseholder that numbers its leases. The first place goes to each of the best
// regions in turn. A shuffle is even only over thousands of ranges: of forty, it can give one region in three 60%.
func (c *Cluster) DealSuccessors(
	d *directory.Descriptor, old base.NodeID, m Measurements, number uint64,
) []directory.ReplicaID {
	line := c.lineOfSuccession(d, old, m)
	best := slices.DeleteFunc(slices.Clone(line), func(s successor) bool { return s.preference != line[0].preference })
	slices.SortFunc(best, func(a, b successor) int {
		return cmp.Or(cmp.Compare(c.Node(a.id.Node()).Region, c.Node(b.id.Node()).Region), cmp.Compare(a.id, b.id))
	})
	first := slices.Index(line, best[number%uint64(len(best))])
	line[0], line[first] = line[first], line[0]
	return idsOf(line)
}

// HotSuccessors is Successors for a range that is too busy to be one of many. Among equally good regions, the first is
// that through which commits from everywhere are quickest.
func (c *Cluster) HotSuccessors(d *directory.Descriptor, old base.NodeID, m Measurements) []directory.ReplicaID {
	line := c.lineOfSuccession(d, old, m)
	outage := c.newOutage(d, old, m)
	isAway := func(r directory.Replica) bool { return c.isDown(c.Node(r.ID.Node()).Region) }
	if n := c.Node(old); n.Live && n.Sick && !slices.ContainsFunc(d.Replicas, isAway) {
		for i := range line { // no region has another's clients
			if line[i].preference == hasClients {
				line[i].preference = spreadOver
			}
		}
	}
	total := func(s successor) time.Duration {
		sum := commitTime(outage.gateway.ID, s.id.Node(), outage.survivors, outage.quorum, m)
		for _, gateway := range outage.survivors {
			sum += commitTime(gateway.ID, s.id.Node(), outage.survivors, outage.quorum, m)
		}
		return sum
	}
	if outage.quorum > 0 {
		slices.SortStableFunc(line, func(a, b successor) int {
			return cmp.Or(cmp.Compare(a.preference, b.preference), cmp.Compare(total(a), total(b)))
		})
	}
	return idsOf(line)
}

// Relievers returns the voters that should take a lease off its holder, in order, while the range's home is down. There
// are none unless the holder is in the region that has the home's clients too. It may have had the lease from before
// the loss, or have had the only complete log.
func (c *Cluster) Relievers(d *directory.Descriptor, holder base.NodeID, m Measurements) []directory.ReplicaID {
	if d.Home == "" || !c.isDown(d.Home) {
		return nil
	}
	i := slices.IndexFunc(d.Replicas, func(r directory.Replica) bool { return c.Node(r.ID.Node()).Region == d.Home })
	// A holder that has restarted since does not know who is nearest. Its guess could send the lease back and forth.
	if i < 0 || m.RoundTrip(d.Replicas[i].ID.Node(), holder) == Unreachable {
		return nil
	}
	line := c.lineOfSuccession(d, d.Replicas[i].ID.Node(), m)
	if !slices.ContainsFunc(line, func(s successor) bool { return s.id.Node() == holder && s.preference == hasClients }) {
		return nil
	}
	return idsOf(slices.DeleteFunc(line, func(s successor) bool { return s.preference != spreadOver }))
}

// successor is a voter's claim to a place in line.
type successor struct {
	id         directory.ReplicaID
	preference preference
	shuffle    uint64 // orders those of the same preference
}

func (c *Cluster) lineOfSuccession(d *directory.Descriptor, old base.NodeID, m Measurements) []successor {
	outage := c.newOutage(d, old, m)
	home := cmp.Or(d.Home, c.Node(old).Region)
	line := make([]successor, 0, Copies)
	for _, r := range d.Replicas {
		if r.Role == directory.Learner {
			continue
		}
		s := successor{id: r.ID, shuffle: mix(uint64(d.ID) + mix(uint64(r.ID)))}
		switch n := c.Node(r.ID.Node()); {
		case n.ID == old || !n.Live || !n.Fit:
			s.preference = lastResort
		case n.Region == home:
			s.preference = atHome
		default:
			s.preference = outage.preferenceFor(n)
		}
		line = append(line, s)
	}
	slices.SortFunc(line, func(a, b successor) int {
		return cmp.Or(cmp.Compare(a.preference, b.preference), cmp.Compare(a.shuffle, b.shuffle))
	})
	return line
}

func idsOf(line []successor) []directory.ReplicaID {
	ids := make([]directory.ReplicaID, len(line))
	for i, s := range line {
		ids[i] = s.id
	}
	return ids
}

// preferenceFor is the policy for where a lost region's leases go. The nearest region gets all of that region's
// clients, so it is spared the leases if at least two other regions can share them. journal/spreading-leases.md
// compares this with giving them all to the nearest region.
func (o *outage) preferenceFor(n Node) preference {
	switch {
	case !slices.Contains(o.nearEnough, n.Region):
		return tooFar
	case n.Region == o.spared && len(o.nearEnough) > 2:
		return hasClients
	}
	return spreadOver
}

// outage is how a range would fare if the whole region of one of its nodes were lost.
type outage struct {
	survivors  []Node   // its live voters in other regions
	quorum     int      // of those
	gateway    Node     // the surviving voter nearest to that region, which stands for where its clients go
	spared     string   // the region that has a lost one's clients: the gateway's, unless the node is only sick
	nearEnough []string // the regions through which those clients' commits take at most maxDetour longer than the best
}

func (c *Cluster) newOutage(d *directory.Descriptor, lost base.NodeID, m Measurements) outage {
	survivors := make([]Node, 0, Copies)
	voters := 0
	for _, r := range d.Replicas {
		if r.Role == directory.Learner {
			continue
		}
		voters++
		if n := c.Node(r.ID.Node()); n.Live && n.Region != c.Node(lost).Region {
			survivors = append(survivors, n)
		}
	}
	if len(survivors) == 0 {
		return outage{}
	}
	nearestTo := func(node base.NodeID) Node {
		return slices.MinFunc(survivors, func(a, b Node) int {
			return cmp.Compare(m.RoundTrip(node, a.ID), m.RoundTrip(node, b.ID))
		})
	}
	o := outage{survivors: survivors, quorum: min(voters/2+1, len(survivors))}
	o.gateway = nearestTo(lost)
	o.spared = o.gateway.Region
	// A sick node's region is not lost. If another one is, its neighbour has twice the clients already.
	if n := c.Node(lost); n.Live && n.Sick {
		isAway := func(r directory.Replica) bool { return c.isDown(c.Node(r.ID.Node()).Region) }
		if i := slices.IndexFunc(d.Replicas, isAway); i >= 0 {
			o.spared = nearestTo(d.Replicas[i].ID.Node()).Region
		}
	}
	times := make([]time.Duration, 0, Copies)
	for _, n := range survivors {
		times = append(times, commitTime(o.gateway.ID, n.ID, survivors, o.quorum, m))
	}
	for i, n := range survivors {
		if times[i] <= slices.Min(times)+maxDetour && !slices.Contains(o.nearEnough, n.Region) {
			o.nearEnough = append(o.nearEnough, n.Region)
		}
	}
	return o
}

// commitTime returns how long the network makes a commit take. The prepare goes from the gateway to the leaseholder
// and on to the voters, and each voter acknowledges it straight to the gateway.
func commitTime(gateway, leaseholder base.NodeID, voters []Node, quorum int, m Measurements) time.Duration {
	oneWay := func(a, b base.NodeID) time.Duration {
		if a == b {
			return 0
		}
		return m.RoundTrip(a, b) / 2
	}
	acknowledged := make([]time.Duration, 0, Copies)
	for _, voter := range voters {
		acknowledged = append(acknowledged, oneWay(leaseholder, voter.ID)+oneWay(voter.ID, gateway))
	}
	slices.Sort(acknowledged)
	return oneWay(gateway, leaseholder) + acknowledged[quorum-1]
}

// mix is the finalizer of SplitMix64: each bit of the result depends on every bit of x.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Draws returns the region that a range's traffic should draw its lease to from the holder's node. While a region is
// down its clients use the nearest one, whose traffic would draw all the leases that Successors has spread. So that
// region draws a lease only if its node has room.
func (c *Cluster) Draws(d *directory.Descriptor, holder base.NodeID, traffic *Traffic, m Measurements) string {
	own := c.Node(holder).Region
	drawn := traffic.Draws(own)
	if drawn == own {
		return c.central(d, holder, traffic, m)
	}
	for _, r := range d.Replicas {
		if n := c.Node(r.ID.Node()); !n.Live && c.isDown(n.Region) {
			gateway := c.newOutage(d, n.ID, m).gateway
			if gateway.Region == drawn && !m.HasRoom(gateway.ID) {
				return own
			}
		}
	}
	return drawn
}

// isDown reports whether a region has nodes, and none of them is live.
func (c *Cluster) isDown(region string) bool {
	i := slices.IndexFunc(c.regions, func(nodes []*Node) bool { return nodes[0].Region == region })
	return i >= 0 && !slices.ContainsFunc(c.regions[i], func(n *Node) bool { return n.Live })
}
