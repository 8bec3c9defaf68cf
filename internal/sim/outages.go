package sim

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// partialOutage takes the majority from some ranges for a long time, while others carry on. The records of transactions
// that span both kinds then stay open in ranges that cut their logs, split, merge and are rebuilt. The absent nodes come
// back one at a time, so each may catch up, and lead, while those records are still open.
//
// Five nodes cannot show that, since all their ranges have a majority or none has. So it begins by growing the cluster.
func partialOutage(c *cluster) {
	c.growToTwoInEachRegion()
	c.scatterAccounts()
	absent := c.awkwardAbsentees()
	if absent == nil {
		storm(c)
		return
	}
	c.logEvent("%v are away for long", absent)
	comeBack := c.takeAway(absent)
	c.pass(3*second + c.upTo(3*second))
	c.writeToEveryRange(2*second + c.upTo(6*second))
	if c.limits.MergeAfter > 0 && c.oneIn(2) {
		c.churn(c.Now() + 6*second)
	}
	c.splitEveryRangeOf(absent[0])
	c.writeToEveryRange(2*second + c.upTo(4*second))
	for i, n := range absent {
		c.logEvent("%v is back", n)
		comeBack(n)
		if i == 0 {
			c.pass(6*second + c.upTo(6*second))
		} else {
			c.pass(c.upTo(2 * second))
		}
	}
	c.Heal()
	c.settle()
}

func (c *cluster) growToTwoInEachRegion() {
	c.settle()
	var regions []world.Region
	for region := range world.Region(world.Regions) {
		regions = append(regions, slices.Repeat([]world.Region{region}, max(2-len(c.in(region)), 0))...)
	}
	if len(regions) > 0 {
		c.join(regions, "")
		c.settle()
	}
}

// scatterAccounts cuts the accounts into ranges, each of which picks its own nodes, and gives them all one home.
func (c *cluster) scatterAccounts() {
	var keys []base.Key
	for group := range groups {
		keys = append(keys, account(group * perGroup)[:1])
	}
	home := oneOf(c.rand, c.nodes...).Region
	done := false
	c.command(func(ctx context.Context, n *node) error {
		if err := n.Cluster().Split(ctx, keys); err != nil {
			return err
		}
		return n.Cluster().SetHome(ctx, accounts, home)
	}, func() { done = true })
	c.within(patience, "the accounts are scattered", func() bool { return done })
	c.settle()
}

// awkwardAbsentees returns nodes without which some accounts have no majority, while the cluster still has time. The
// first is the leaseholder of accounts that do keep theirs. It returns nil if it finds no such nodes.
func (c *cluster) awkwardAbsentees() []*node {
	ranges := slices.DeleteFunc(rangesOfRows(c.nodes[0]), func(r kv.RangeStatus) bool { return !r.Span.Overlaps(accounts) })
	for range 100 {
		lasting, lost := oneOf(c.rand, ranges...), oneOf(c.rand, ranges...)
		absent := []base.NodeID{lasting.Leaseholder}
		for _, i := range c.rand.Perm(len(lost.Copies)) {
			if hasMajorityWithout(lost, absent) && !slices.Contains(absent, lost.Copies[i]) {
				absent = append(absent, lost.Copies[i])
			}
		}
		if !hasMajorityWithout(lasting, absent) || !hasMajorityWithout(lost, absent[:1]) || !c.hasTimeWithout(absent) {
			continue
		}
		nodes := make([]*node, len(absent))
		for i, id := range absent {
			nodes[i] = c.node(id)
		}
		// The first to come back must not end the outage.
		if !slices.Contains(nodes, nil) && !hasMajorityWithout(lost, absent[1:]) {
			return nodes
		}
	}
	return nil
}

func hasMajorityWithout(r kv.RangeStatus, absent []base.NodeID) bool {
	present := slices.DeleteFunc(slices.Clone(r.Copies), func(id base.NodeID) bool { return slices.Contains(absent, id) })
	return len(present) > len(r.Copies)/2
}

func (c *cluster) hasTimeWithout(absent []base.NodeID) bool {
	left := 0
	for _, seat := range c.nodes[0].Clock().Status().Seats {
		if !slices.Contains(absent, seat.Holder) {
			left++
		}
	}
	return left > clock.Seats/2
}

// takeAway cuts off, pauses or kills some nodes amid a burst of transfers, and returns what brings one of them back.
func (c *cluster) takeAway(absent []*node) (comeBack func(*node)) {
	for range 12 {
		from := oneOf(c.rand, absent...)
		c.send(from, &order{whole: true, speculative: true, statements: []statement{
			changing(true, c.anyAccount(), c.add(-1)), changing(true, c.anyAccount(), c.add(1)),
		}})
		c.pass(c.upTo(30 * ms))
	}
	c.pass(c.upTo(120 * ms))
	how := c.rand.IntN(3)
	for _, n := range absent {
		switch how {
		case 0:
			c.Partition(ids([]*node{n}), ids(without(c.nodes, n)), world.Drop)
		case 1:
			n.process.Pause()
		default:
			c.kill(n)
		}
	}
	away := slices.Clone(absent)
	return func(n *node) {
		away = without(away, n)
		c.Partition(ids([]*node{n}), ids(without(without(c.nodes, n), away...)), world.Open)
		n.process.Resume()
		c.start(n)
	}
}

// present returns a node that runs and has time.
func (c *cluster) present() *node {
	ready := slices.DeleteFunc(c.running(), func(n *node) bool { return !n.Ready() })
	if len(ready) == 0 {
		ready = c.running()
	}
	return oneOf(c.rand, ready...)
}

// writeToEveryRange makes logs grow, as the clients no longer do once they all wait for open records.
func (c *cluster) writeToEveryRange(length time.Duration) {
	for end := c.Now() + length; c.Now() < end; c.pass(400 * ms) {
		n := c.present()
		for _, r := range rangesOfRows(n) {
			if r.Leaseholder != 0 && r.Span.Overlaps(accounts) {
				c.send(n, &order{whole: true, timeout: second, statements: []statement{probing(r.Span)}})
			}
		}
	}
}

// splitEveryRangeOf moves the accounts of a node's ranges into new halves.
func (c *cluster) splitEveryRangeOf(absent *node) {
	n := c.present()
	for _, r := range rangesOfRows(n) {
		if slices.Contains(r.Replicas, absent.ID) && r.Span.Overlaps(accounts) {
			keys := []base.Key{max(r.Span.Start, accounts.Start) + "#"}
			c.logEvent("a split at %q", keys)
			n.process.Go(func() { _ = n.Cluster().Split(context.Background(), keys) })
		}
	}
}
