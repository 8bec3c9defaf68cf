package sim

import (
	"slices"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/sim/world"
)

// The check of the history makes no allowance for a machine that stops with its clock. The allowances here are for the
// check of each node's bare Latest. They hold a stopped node to getting its time back, and the others to being right.

const (
	// downtime is the longest that QEMU stops a machine for a live migration, by default.
	downtime = 300 * ms
	// noticeWithin is how long a node that hears from no other may go on after a freeze. Then its replies have expired.
	noticeWithin = 2*second + 2*second*clock.MaxRateError/1e6
	// noticeMargin, with the way from the nearest other time server, is the most that a node may never notice.
	noticeMargin = 5 * ms
	// coldJump is more than a cold start moves time by.
	coldJump = time.Minute
	// counterSkew is how far apart two time servers' counters may be. While a third is taken to be further than it is,
	// one node's Earliest may go by the higher of the two, and another's Latest by the lower.
	counterSkew = ms
)

// frozen is the last time that a node stood still together with its clock.
type frozen struct {
	from, length time.Duration
	run          *world.Process // a later run has lost nothing
	pauses       int64          // that the run had noticed before
	keptTime     bool
	setBack      bool          // with a second node or most seats, so that the time servers which it hears may all be behind
	lost         time.Duration // in this freeze, and in those before it that the run had not noticed
	unnoticed    time.Duration // the part of that which came in freezes too short to be noticed
}

// unaware reports whether the run of a node that froze last has noticed nothing since.
func (n *node) unaware() bool {
	return n.frozen.run == n.process && n.Clock().Pauses() == n.frozen.pauses
}

// lostTime returns by how much a node's Latest may be too low now.
func (c *cluster) lostTime(n *node) time.Duration {
	// Whoever takes its time anew from servers that were set back catches up once the others' old replies have expired.
	for _, stopped := range c.nodes {
		asksAnew := stopped == n || n.timelessAt > stopped.frozen.from
		if asksAnew && stopped.frozen.setBack && c.frozeWithin(2*noticeWithin, stopped) {
			return max(c.missedBy(stopped), c.missedBy(n))
		}
	}
	switch {
	case !n.unaware():
		return 0
	case c.frozeWithin(noticeWithin, n):
		return c.missedBy(n)
	}
	return n.frozen.unnoticed
}

// missedBy returns how far time may have gone on without a node, up to the end of its last freeze.
func (c *cluster) missedBy(n *node) time.Duration {
	hadNoTime := func(other *node) bool { return other != n && other.timelessAt >= n.frozen.from }
	if n.frozen.length > noticeWithin && slices.ContainsFunc(c.nodes, hadNoTime) {
		return n.frozen.lost + coldJump // time may have ended, and started again higher up
	}
	return n.frozen.lost
}

// skew returns by how much any node's Latest may be too low now, for a time server's freeze.
func (c *cluster) skew() (most time.Duration) {
	for _, n := range c.nodes {
		if n.frozen.keptTime && c.frozeWithin(noticeWithin, n) {
			most = counterSkew
		}
	}
	return most
}

func (c *cluster) frozeWithin(d time.Duration, n *node) bool {
	return n.frozen.length != 0 && c.Now() <= n.frozen.from+n.frozen.length+d
}

// machineOf returns a node's clock.Config.Machine.
func (c *cluster) machineOf(n *node) uint64 {
	if c.machinePerRegion {
		return uint64(n.region)
	}
	return uint64(n.ID)
}

func (c *cluster) abroadPolicyOf(n *node) clock.AbroadPolicy {
	if n.ID == c.nearNode {
		return clock.AbroadNever
	}
	return c.witnessAbroad
}

// freeze stops a node and its clock, as a live migration does. It returns at once.
func (c *cluster) freeze(n *node, d time.Duration) { c.freezeAll([]*node{n}, d) }

func (c *cluster) freezeAll(nodes []*node, d time.Duration) {
	c.logEvent("%v and their clocks stand still for %v", nodes, d)
	assert.That(!c.clocksNeverStop, "a clock stops, although the nodes were told that none would")
	seats := 0
	for _, n := range nodes {
		seats += n.seats()
	}
	for _, n := range nodes {
		p := n.process
		next := frozen{from: c.Now(), length: d, run: p, pauses: n.Clock().Pauses(), keptTime: n.seats() > 0}
		next.setBack = len(nodes) > 1 || seats > clock.Seats/2
		next.lost = c.lostTime(n) + d + d*clock.MaxRateError/1e6 // the others may run fast meanwhile
		if n.unaware() {
			next.unnoticed = n.frozen.unnoticed
		}
		if d < c.wayFromTimeServer(n)+noticeMargin {
			next.unnoticed += d
		}
		n.frozen = next
		p.Freeze(d)
		c.After(d, p.Resume)
	}
}

// wayFromTimeServer returns how long a message takes to a node from the nearest other time server.
func (c *cluster) wayFromTimeServer(n *node) time.Duration {
	way := downtime
	for _, seat := range n.Clock().Status().Seats {
		if holder := c.node(seat.Holder); holder != nil && holder != n {
			way = min(way, world.RoundTrip(n.region, holder.region)/2)
		}
	}
	return way
}

// seats returns how many of the time servers' seats a node holds.
func (n *node) seats() (held int) {
	for _, seat := range n.Clock().Status().Seats {
		if seat.Holder == n.ID {
			held++
		}
	}
	return held
}

// machinesToFreeze returns the nodes of one or two machines. Some other machine must be left to tell the time.
// With witnesses in other regions, it may return a whole region instead.
func (c *cluster) machinesToFreeze() (nodes []*node) {
	cannot := func(n *node) bool { return !n.up() || n.process.Paused() }
	if c.witnessAbroad != clock.AbroadNever && c.oneIn(2) {
		if region := c.in(c.victim().region); len(region) < len(c.nodes) {
			return slices.DeleteFunc(region, cannot)
		}
	}
	for range oneOf(c.rand, 1, 1, 2) {
		machine := c.machineOf(c.victim())
		elsewhere := func(n *node) bool { return c.machineOf(n) != machine }
		more := slices.DeleteFunc(without(c.nodes, nodes...), elsewhere)
		if len(nodes)+len(more) < len(c.nodes) {
			nodes = append(nodes, more...)
		}
	}
	return slices.DeleteFunc(nodes, cannot)
}

// freezeLength is from a millisecond to three minutes. Few are long, since the clients go on meanwhile.
func (c *cluster) freezeLength() time.Duration {
	long := oneOf(c.rand, 8*second, 8*second, 20*second, oneOf(c.rand, 20*second, 3*time.Minute))
	return ms + c.upTo(oneOf(c.rand, 10*ms, 100*ms, downtime, downtime, second, 3*second, long))
}

// migrations freezes one or two machines at a time, while leases move and links fail. Clients turn to them just before
// they wake, so that their transactions race with the news that the clocks are behind. Some wake cut off.
func migrations(c *cluster) {
	for range 2 + c.rand.IntN(2) {
		c.settle()
		if c.oneIn(2) {
			oneOf(c.rand, split, moveHome, drain, isolateSome, cutTraffic, cutLinks, strayRequests, stallDisk)(c)
			c.pass(c.upTo(1500 * ms))
		}
		if nodes := c.machinesToFreeze(); len(nodes) > 0 {
			d := c.freezeLength()
			c.freezeAll(nodes, d)
			if c.oneIn(3) {
				c.logEvent("%v are cut off until after they wake", nodes)
				others := ids(without(c.nodes, nodes...))
				c.Partition(ids(nodes), others, world.Drop)
				c.After(d+c.upTo(3*second), func() { c.Partition(ids(nodes), others, world.Open) })
			}
			c.pass(d - time.Microsecond)
			for range 8 {
				c.send(oneOf(c.rand, nodes...), c.nextOrder())
			}
		}
		c.pass(2 * second)
		c.heal()
		c.pass(2 * second) // a time server that has fallen behind starts again
	}
}
