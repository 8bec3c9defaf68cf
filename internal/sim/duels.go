package sim

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// duels deposes each leader of one range soon after its election, when few or none have its first entry. That leaves
// logs which end in different terms, and entries that a majority has and that are not committed. Faults at random times
// seldom do.
func duels(c *cluster) {
	c.settle()
	d := &duel{cluster: c}
	c.onElected = d.strike
	for end := c.Now() + 12*second + c.upTo(8*second); c.Now() < end; c.pass(500 * ms) {
		if c.Now()-d.struckAt > 3*second { // the range has had peace, or has been merged away
			d.target = 0
			d.struckAt = c.Now()
			d.depose(c.leaseholder(c.key()), 0)
		}
	}
	c.onElected = nil
	c.heal()
}

// duel is the state of that episode.
type duel struct {
	*cluster
	target    base.RangeID // or zero, for the next that has an election
	elections int          // of the targets
	struckAt  time.Duration
	exile     *node // see banish; or nil
}

// strike is called as a leader is elected, before it sends its first append.
func (d *duel) strike(n *node, id base.RangeID) {
	if d.target != 0 && id != d.target {
		return
	}
	d.logEvent("%v is elected in r%d, and its log ends at %v", n, id, n.log.Group(id).Last())
	d.target = id
	d.elections++
	d.struckAt = d.Now()
	deaf := without(d.nodes, n, d.exile)
	switch d.rand.IntN(4) {
	case 0, 1:
		d.muffle(n, deaf)
		if d.exile == nil {
			d.banish(n)
			return
		}
	case 2:
		d.muffle(n, without(deaf, oneOf(d.rand, d.nodes...), oneOf(d.rand, d.nodes...)))
	}
	d.depose(n, d.syncTime+d.upTo(oneOf(d.rand, 100*ms, 600*ms)))
}

// depose ends a node's leases after a delay.
func (d *duel) depose(n *node, delay time.Duration) {
	switch d.rand.IntN(6) {
	case 0:
		d.after(delay, func() { d.severFor(1500*ms+d.upTo(second), allButTime, n) })
	case 1:
		d.after(delay, func() {
			d.cutPower(n)
			d.start(n)
		})
	default:
		d.after(delay, func() { d.bounce(n) })
	}
}

func (d *duel) bounce(n *node) {
	d.kill(n)
	d.start(n)
}

// ofTarget reports whether a message may be between two of the target's replicas.
func (d *duel) ofTarget(m world.Message) bool { return m.Port == rpc.Port(d.target) && replication(m) }

// muffle keeps a leader's appends from some nodes until the next election. Votes are on another class of traffic.
func (d *duel) muffle(n *node, deaf []*node) {
	d.logEvent("%v do not hear its appends", deaf)
	to := ids(deaf)
	own := d.elections
	d.severFor(3*second, func(m world.Message) bool {
		return d.elections == own && m.From.Node == n.ID && slices.Contains(to, m.To) && d.ofTarget(m) && m.Class != host.Control
	}, n)
}

// banish restarts a leader with an entry that no other has. It misses the whole next term, and votes in the one after.
func (d *duel) banish(n *node) {
	const longest = 6 * second
	d.logEvent("%v is to miss the next term", n)
	d.exile = n
	own := d.elections
	d.severFor(longest, func(m world.Message) bool {
		return d.ofTarget(m) && (d.elections == own || d.elections == own+1 && m.Class != host.Control)
	}, n)
	d.after(d.syncTime+5*ms, func() { d.bounce(n) })
	d.after(longest, func() { d.exile = nil })
}

// after does something later, unless the episode has ended by then.
func (d *duel) after(delay time.Duration, do func()) {
	d.After(delay, func() {
		if d.onElected != nil {
			do()
		}
	})
}

func (c *cluster) severFor(spell time.Duration, kind func(world.Message) bool, n *node) {
	lift := c.sever(kind, n)
	c.undo = append(c.undo, &lift)
	c.After(spell, func() { once(&lift) })
}
