package sim

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// An episode is some seconds of faults, which have all ended when it returns.
type episode func(*cluster)

// storm is faults that lose nothing which was synced, in any number.
func storm(c *cluster) { c.strike(c.faults) }

func (c *cluster) strike(faults []fault) {
	end := c.Now() + 4*second + c.upTo(5*second)
	if c.limits.MergeAfter > 0 {
		c.churn(end)
	}
	for ; c.Now() < end; c.pass(c.upTo(c.gap)) {
		oneOf(c.rand, faults...)(c)
	}
	c.heal()
}

// losers waits for the cluster to say that it is healthy, and picks as many nodes as may then lose data: a minority.
func (c *cluster) losers() (losers []*node) {
	c.settleUntil("every range is healthy", c.looksHealthy)
	copies := placement.Copies
	for _, r := range c.nodes[0].Cluster().Ranges() {
		copies = min(copies, len(r.Replicas))
	}
	for range (copies - 1) / 2 {
		if n := c.victim(); !slices.Contains(losers, n) {
			losers = append(losers, n)
		}
	}
	return losers
}

// oldDisks is a storm in which some nodes go back to earlier copies of their folders, again and again, or to the
// folders that they left on their former machines.
func oldDisks(c *cluster) {
	losers := c.losers()
	if len(losers) == 0 {
		storm(c)
		return
	}
	backUp := func(c *cluster) { c.backUp(oneOf(c.rand, losers...)) }
	restore := func(c *cluster) {
		n := oneOf(c.rand, losers...)
		c.restart(oneOf(c.rand, c.kill, c.cutPower), []*node{n})
		c.restore(n)
		if c.oneIn(4) {
			c.logEvent("%v's rows are from the copy before, as when a running node's folder is copied", n)
			n.disk.rows = n.earlier.synced().rows
		}
		if c.oneIn(2) {
			c.start(n)
		}
	}
	move := func(c *cluster) {
		n := oneOf(c.rand, losers...)
		if len(n.left) == 0 || c.oneIn(3) {
			c.restart(c.move, []*node{n})
		} else {
			c.restart(c.moveBack, []*node{n})
		}
		if c.oneIn(2) {
			c.start(n)
		}
	}
	if c.oneIn(2) {
		backUp(c)
	}
	goBack := []fault{restore, restore, backUp}
	if c.oneIn(3) {
		for _, n := range losers {
			c.move(n)
			c.start(n)
			c.pass(c.upTo(4 * second))
		}
		goBack = []fault{move, move, oneOf(c.rand, move, restore, backUp)}
	}
	c.strike(append(slices.Repeat(goBack, 1+len(c.faults)/4), c.faults...))
}

// wipes is a storm in which some nodes lose their folders, and come back as new ones. Another may be leaving meanwhile.
// Once they have been replaced, any number of machines may lose power.
func wipes(c *cluster) {
	var losers []*node
	if len(c.nodes) < placement.Copies && c.oneIn(2) {
		c.growToFiveVoters()
		for _, n := range c.byTimeSeats()[:2] {
			c.wipe(n) // at once, since the time servers would soon have moved apart anyway
		}
	} else {
		losers = c.losers()
	}
	if leaver := c.victim(); len(losers) > 0 && len(c.nodes) > 3 && !slices.Contains(losers, leaver) && c.oneIn(2) {
		// The operator accepts whatever safety the command says is left, and the cluster must then have that much.
		left := leaver.picture().SafetyWithout(leaver.ID)
		losers = losers[:min(len(losers), left.LostDisks)]
		c.decommission(leaver)
		c.pass(c.upTo(3 * second))
	}
	c.wiping = true
	c.powerStaysOn = true
	wipe := func(c *cluster) {
		if len(losers) > 0 {
			c.wipe(losers[0])
			losers = losers[1:]
		}
	}
	c.strike(append(slices.Repeat([]fault{wipe}, 1+len(c.faults)/2), c.faults...))
	c.within(patience, "the wiped nodes are replaced", func() bool { return c.joining == 0 })
	c.powerStaysOn = false
	if c.oneIn(2) {
		oneOf(c.rand, rebootSome, blackout)(c) // at once, while the successors are being filled
		c.strike(append([]fault{rebootSome, blackout}, c.faults...))
	}
	c.settle()
	c.wiping = false
}

// fillEveryRegion gives a node to each region that has none.
func (c *cluster) fillEveryRegion() {
	c.settle()
	var regions []world.Region
	for region := range world.Region(world.Regions) {
		if len(c.in(region)) == 0 {
			regions = append(regions, region)
		}
	}
	c.join(regions, "")
}

// growToFiveVoters gives every region a node, and returns the moment that every replica knows of five voters. It
// does not ask whether the cluster is healthy.
func (c *cluster) growToFiveVoters() {
	c.fillEveryRegion()
	notVoter := func(r directory.Replica) bool { return r.Role != directory.Voter }
	c.within(patience, "every range has five voters", func() bool {
		return !slices.ContainsFunc(c.inspect(), func(r replica.Report) bool {
			return len(r.Replicas) < placement.Copies || slices.ContainsFunc(r.Replicas, notVoter)
		})
	})
}

// byTimeSeats returns the nodes, those with the most seats of time first.
func (c *cluster) byTimeSeats() []*node {
	seats := map[base.NodeID]int{}
	for _, seat := range c.nodes[0].Clock().Status().Seats {
		seats[seat.Holder]++
	}
	nodes := slices.Clone(c.nodes)
	slices.SortStableFunc(nodes, func(a, b *node) int { return seats[b.ID] - seats[a.ID] })
	return nodes
}

func (c *cluster) wipe(n *node) {
	c.logEvent("%v is wiped", n)
	c.remove(n)
	c.later(func() { c.join([]world.Region{n.region}, n.Address) })
}

// recovery is the promise: after the loss of a region, every range takes writes again within this.
const recovery = 10 * time.Second

func regionLoss(c *cluster) {
	c.settle()
	lost := c.in(c.victim().region)
	if c.regions() < 3 { // one of them has a majority
		storm(c)
		return
	}
	c.logEvent("%v is lost", lost[0].region)
	survivors := without(c.nodes, lost...)
	switch c.rand.IntN(3) {
	case 0:
		c.Partition(ids(lost), ids(survivors), oneOf(c.rand, world.Drop, world.Hold))
	case 1:
		for _, n := range lost {
			n.process.Pause()
		}
	default:
		for _, n := range lost {
			c.cutPower(n)
		}
	}
	c.recoveries = append(c.recoveries, c.mustRecover(survivors))
	c.pass(c.upTo(3 * second))
	c.logEvent("%v is back", lost[0].region)
	c.Heal()
	for _, n := range lost {
		n.process.Resume()
		c.start(n)
	}
}

// mustRecover demands that every range takes a write through some nodes in time, and returns how long that took.
func (c *cluster) mustRecover(survivors []*node) time.Duration {
	start := c.Now()
	c.timingRecovery = true
	defer func() { c.timingRecovery = false }()
	ranges := survivors[0].Cluster().Ranges()
	// A late copy of a Discard would take the probe's row with it, and nobody writes to a dropped table.
	ranges = slices.DeleteFunc(ranges, func(r kv.RangeStatus) bool { return inTable(r.Span.Start) })
	probes := make([]*call, len(ranges))
	c.within(recovery, "every range takes a write", func() bool {
		all := true
		for i, r := range ranges {
			if k := probes[i]; k == nil || k.done && k.err != nil {
				probes[i] = c.send(oneOf(c.rand, survivors...), &order{statements: []statement{probing(r.Span)}})
			}
			all = all && probes[i].done && probes[i].err == nil
		}
		return all
	})
	return c.Now() - start
}

// probing writes to a range. One for attestations takes no rows, so it is read.
func probing(span base.Span) statement {
	if span.Start >= rpc.FirstAttestationKey {
		return getting(probeKey(span))
	}
	return overwriting(probeKey(span))
}

// probeKey is a row of a range that no client writes.
func probeKey(span base.Span) base.Key { return span.Start + "!" }

func getting(key base.Key) statement { return doing(kv.Op{Key: key}) }
