package sim

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
)

const (
	// noticeWithin is how long a node may take to notice a freeze. By then its older replies have expired.
	noticeWithin = 2500 * ms
	// maxUnnoticed is the most that it may never notice: the longest way between two regions, and the clock's margin.
	maxUnnoticed = 80 * ms
	// counterSkew is how far apart two time servers' counters may be. While a third is taken to be further than it is,
	// one node's Earliest may go by the higher of the two, and another's Latest by the lower.
	counterSkew = ms
)

// frozen is the last time that a node stood still together with its clock.
type frozen struct {
	from, length time.Duration
	unnoticed    time.Duration // the sum of the freezes so far that were too short to be noticed for certain
}

// lostTime returns by how much a node's Latest may be too low now.
func (c *cluster) lostTime(n *node) time.Duration {
	if n == nil {
		return 0
	}
	lost := n.frozen.unnoticed
	if c.frozeLately(n) {
		lost += n.frozen.length
	}
	if slices.ContainsFunc(c.nodes, c.frozeLately) {
		lost += counterSkew
	}
	return lost
}

func (c *cluster) frozeLately(n *node) bool {
	return n.frozen.length != 0 && c.Now() <= n.frozen.from+n.frozen.length+noticeWithin
}

// freeze stops a node and its clock, as a live migration does. It returns at once.
func (c *cluster) freeze(n *node, d time.Duration) {
	c.logEvent("%v and its clock stand still for %v", n, d)
	n.frozen = frozen{c.Now(), d, n.frozen.unnoticed}
	if d <= maxUnnoticed {
		n.frozen.unnoticed += d
	}
	p := n.process
	p.Freeze(d)
	c.After(d, p.Resume)
}

// mayFreeze reports whether a node is up, and the cluster's time does not rest on its clock alone.
func (c *cluster) mayFreeze(n *node) bool {
	if !n.up() || n.process.Paused() {
		return false
	}
	seats := 0
	for _, seat := range n.Clock().Status().Seats {
		if seat.Holder == n.ID {
			seats++
		}
	}
	return seats <= clock.Seats/2
}

// migrations freezes one node after another for up to base.MaxPause, while leases move and links fail. Clients turn to
// the node just before it wakes, so that their transactions race with the news that its clock is behind.
func migrations(c *cluster) {
	for range 2 + c.rand.IntN(2) {
		c.settle()
		if c.oneIn(2) {
			oneOf(c.rand, split, moveHome, drain, isolateSome, cutTraffic, cutLinks, strayRequests, stallDisk)(c)
			c.pass(c.upTo(1500 * ms))
		}
		if n := c.victim(); c.mayFreeze(n) {
			d := oneOf(c.rand, 100*ms, base.MaxPause, base.MaxPause, c.upTo(base.MaxPause))
			c.freeze(n, d)
			c.pass(d - time.Microsecond)
			for range 8 {
				c.send(n, c.nextOrder())
			}
		}
		c.pass(2 * second)
		c.heal()
		c.pass(2 * second) // a time server that has fallen behind starts again
	}
}
