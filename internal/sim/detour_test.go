package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// mustAllCommit demands that each of some nodes commits an order soon after a cut, at its first try.
func (c *cluster) mustAllCommit(gateways []*node, statements ...statement) {
	var calls []*call
	for _, n := range gateways {
		calls = append(calls, c.send(n, &order{whole: true, statements: statements}))
	}
	c.within(recovery/2, "every gateway commits", func() bool {
		return !slices.ContainsFunc(calls, func(k *call) bool { return !k.done || k.err != nil })
	})
}

func adding(key base.Key) statement {
	return changing(true, key, &row.Delta{Adds: []row.Add{integer(balance, 1)}})
}

// Each side has a lease and keeps its majority, and every transfer needs both.
func TestABridgeHoldsUpNoGateway(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pinSpan(base.Span{End: "c"}, world.USEast)
		c.pinSpan(base.Span{Start: "c", End: base.MaxKey}, world.EUCentral)
		west, east := append(c.in(world.USEast), c.in(world.USWest)...), append(c.in(world.EUWest), c.in(world.EUCentral)...)
		c.Partition(ids(west), ids(east), oneOf(c.rand, world.Drop, world.Hold))
		c.mustAllCommit(c.nodes, adding("a0"), adding("c0"))
		c.mustAllCommit(c.nodes, doing(kv.Op{Key: "a0"}, kv.Op{Key: "c0"}))
	})
}

// No node's gossip names this gateway, and it must also learn of a lease that moves beyond the cut.
func TestAGatewayWithoutReplicasTakesADetour(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes = append(p.nodes, world.USWest) }, func(c *cluster) {
		first, next := c.pin(world.USEast), c.in(world.EUWest)[0]
		gateway := slices.DeleteFunc(c.in(world.USWest), func(n *node) bool { return n.Stats().Replicas > 0 })
		c.pass(3 * second) // until it is nobody's active peer
		c.CutOneWay(ids([]*node{first, next}), ids(gateway), world.Drop)
		c.mustAllCommit(gateway, adding("a0"))
		first.process.Go(func() { _ = first.Cluster().SetHome(t.Context(), base.Everything, next.Region) })
		c.pass(second)
		c.mustAllCommit(gateway, adding("a0"))
	})
}

// It still answers by way of one other region, but has no time, so its clients can neither go on nor be told so for ten seconds.
func TestAGatewayWithoutTimeLosesItsLocks(t *testing.T) {
	for _, lease := range []world.Region{world.USEast, world.EUWest} {
		runScenario(t, idle, func(c *cluster) {
			c.pin(lease)
			lonely, locked := c.in(world.USCentral)[0], false
			txn := lonely.DB().Begin(kv.Options{})
			lonely.process.Go(func() { locked = txn.Do(t.Context(), []kv.Op{{Kind: kv.Lock, Key: "a0"}}) == nil })
			c.within(recovery, "the row is locked", func() bool { return locked })
			c.Partition(ids([]*node{lonely}), ids(without(without(c.nodes, lonely), c.in(world.EUWest)[0])), world.Drop)
			c.mustAllCommit(c.in(world.USEast), doing(kv.Op{Kind: kv.Lock, Key: "a0"}))
			c.Heal()
			txn.Rollback()
		})
	}
}

// The leaseholder keeps a quorum and is not sick, but two gateways hear nothing from it except pings.
func TestGatewaysGoRoundLinksThatPassOnlyPings(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		deprived := append(c.in(world.USWest), c.in(world.USCentral)...)
		outward := c.oneIn(2)
		c.sever(func(m world.Message) bool {
			from, to := m.From.Node, m.To
			if !outward {
				from, to = to, from
			}
			return m.Class != host.Control && from == leader.ID && slices.Contains(ids(deprived), to)
		}, leader)
		c.pass(3500 * ms)
		c.mustAllCommit(c.nodes, adding("a0"))
		if leader.Stats().Leases == 0 {
			c.fail("it has lost its leases")
		}
	})
}

// The link breaks once the right range has proposed its freeze. Both leaseholders keep their majorities, so no election
// ends that.
func TestAMergeTakesADetourBetweenItsLeaseholders(t *testing.T) {
	runScenario(t, func(p *plan) { merging(p); p.clients, p.nodes = 0, append(p.nodes, p.nodes...) }, func(c *cluster) {
		var left, right *node
		for left == right {
			c.must(c.nodes[0].Cluster().Unpin, "d")
			c.mustStartAt("")
			c.must(c.nodes[0].Cluster().Split, "d")
			c.settle()
			left, right = c.leaseholder("a"), c.leaseholder("d")
		}
		c.must(c.nodes[0].Cluster().Unpin, "d")
		isFreezing := func(r replica.Report) bool { return r.Span.Start == "d" && r.Leads && (r.Frozen || r.Last > r.Applied) }
		for end := c.Now() + patience; !slices.ContainsFunc(c.inspect(), isFreezing); c.pass(5 * ms) {
			if c.Now() > end {
				c.fail("no range froze")
			}
		}
		c.Partition(ids([]*node{left}), ids([]*node{right}), world.Drop)
		c.pass(2 * second)
		c.mustAllCommit(c.nodes, overwriting("d0"))
	})
}

// A rival waits at the leaseholder, so that it looks at the lock's owner in every tick.
func TestOneBrokenLinkTakesNoLock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader, gateway := c.pin(world.USEast), c.in(world.EUCentral)[0]
		holder := c.send(gateway, teller(6*second, "a0"))
		c.pass(second)
		rival := c.send(leader, teller(0, "a0"))
		c.pass(c.upTo(second))
		c.Partition(ids([]*node{leader}), ids([]*node{gateway}), oneOf(c.rand, world.Drop, world.Hold))
		c.pass(3500 * ms)
		if rival.done {
			c.fail("the rival has not waited for the lock: %v", rival.err)
		}
		c.within(recovery, "both commit", allCommitted(holder, rival))
	})
}
