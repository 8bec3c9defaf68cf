package sim

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv/txn"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

const (
	// noticeWithin is how long a node that hears from no other may go on after a freeze. Then its replies have expired.
	noticeWithin = 2*second + 2*second*clock.MaxRateError/1e6
	// noticeMargin, with the way from the nearest other time server, is the most that a node may never notice.
	noticeMargin = 5 * ms
	// counterSkew is how far apart two time servers' counters may be. While a third is taken to be further than it is,
	// one node's Earliest may go by the higher of the two, and another's Latest by the lower.
	counterSkew = ms
)

// frozen is the last time that a node stood still together with its clock.
type frozen struct {
	from, length time.Duration
	run          *world.Process // a later run has lost nothing
	pauses       int64          // that the run had noticed before
	setBack      time.Duration  // what the cluster's time has lost, if it rested on this clock alone
	keptTime     bool
	lost         time.Duration // in this freeze, and in those before it that the run had not noticed
	unnoticed    time.Duration // the part of that which came in freezes too short to be noticed
}

// unaware reports whether the run of a node that froze last has noticed nothing since.
func (n *node) unaware() bool {
	return n.frozen.run == n.process && n.Clock().Pauses() == n.frozen.pauses
}

// lostTime returns by how much a node's Latest may be too low now, for its own freezes.
func (c *cluster) lostTime(n *node) time.Duration {
	switch {
	case !n.unaware():
		return 0
	case c.frozeLately(n):
		return n.frozen.lost
	}
	return n.frozen.unnoticed
}

// skew returns by how much any node's Latest may be too low now, for a time server's freeze.
func (c *cluster) skew() (most time.Duration) {
	for _, n := range c.nodes {
		most = max(most, n.frozen.setBack)
		if n.frozen.keptTime && c.frozeLately(n) {
			most = max(most, counterSkew)
		}
	}
	return most
}

func (c *cluster) frozeLately(n *node) bool {
	return n.frozen.length != 0 && c.Now() <= n.frozen.from+n.frozen.length+noticeWithin
}

// excuse gives a transaction that begins now the exceptions of docs/guarantees.md.
func (c *cluster) excuse(t *history.Txn, gateway *node) {
	t.Skew = c.skew()
	if gateway != nil {
		t.LostTime = c.lostTime(gateway)
		noteOwnLeases(t, gateway)
	}
}

// noteOwnLeases adds the leases that a transaction's gateway has now, if that had lost time. Its read leases
// excuse nothing after a short stop.
func noteOwnLeases(t *history.Txn, gateway *node) {
	if t.LostTime == 0 {
		return
	}
	for _, lease := range gateway.Inspector().Leases(nil) {
		t.OwnLeases = append(t.OwnLeases, lease.Span)
	}
	for _, lease := range gateway.DB().(*txn.Coordinator).ReadLeases() {
		if t.LostTime > base.MaxPause {
			t.OwnLeases = append(t.OwnLeases, lease.Span)
		}
	}
}

// freeze stops a node and its clock, as a live migration does. It returns at once.
func (c *cluster) freeze(n *node, d time.Duration) {
	c.logEvent("%v and its clock stand still for %v", n, d)
	p := n.process
	next := frozen{from: c.Now(), length: d, run: p, pauses: n.Clock().Pauses(), keptTime: n.seats() > 0}
	next.lost = c.lostTime(n) + d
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

// wayFromTimeServer returns how long a message takes to a node from the nearest other time server.
func (c *cluster) wayFromTimeServer(n *node) time.Duration {
	way := base.MaxPause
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

// mayFreeze reports whether a node is up, and the cluster's time does not rest on its clock alone.
func (c *cluster) mayFreeze(n *node) bool {
	return n.up() && !n.process.Paused() && n.seats() <= clock.Seats/2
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
