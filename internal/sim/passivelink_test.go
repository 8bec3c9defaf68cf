package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/sim/world"
)

func twoInEurope(p *plan) {
	idle(p)
	p.nodes = append(p.nodes, world.EUWest)
}

// gatewayWithoutRanges returns the node of twoInEurope that stores no data, once it is nobody's active peer.
func (c *cluster) gatewayWithoutRanges() *node {
	c.pass(5 * second)
	gateway := c.in(world.EUWest)[0]
	if gateway.Stats().Replicas > 0 {
		gateway = c.in(world.EUWest)[1]
	}
	return gateway
}

// passOnlyPings loses all but the pings and the time between two nodes.
func (c *cluster) passOnlyPings(a, b *node) (lift func()) {
	return c.sever(func(m world.Message) bool { return live(m) && (m.To == b.ID || m.From.Node == b.ID) }, a)
}

func TestAGatewayWithoutRangesGoesRoundALinkThatPassesOnlyPings(t *testing.T) {
	runScenario(t, twoInEurope, func(c *cluster) {
		holder := c.pin(world.USEast)
		gateway := c.gatewayWithoutRanges()
		lift := c.passOnlyPings(gateway, holder)
		c.pass(recovery)
		if err := c.outcome(gateway, &order{whole: true, statements: []statement{overwriting("a0")}}); err != nil {
			c.fail("its transaction failed: %v", err)
		}
		c.pass(3 * recovery) // the detour outlasts the suspicion
		c.mustAllCommit([]*node{gateway}, adding("a0"))
		lift()
		c.within(recovery, "the link counts as whole", func() bool { return len(gateway.Health().Report().BrokenLinks) == 0 })
	})
}

// The gateway sends that node no request, since the news of its leases is lost too.
func TestAGatewayWithoutRangesLearnsOfLeasesBeyondALinkThatPassesOnlyPings(t *testing.T) {
	runScenario(t, twoInEurope, func(c *cluster) {
		first, next := c.pin(world.USEast), c.in(world.USWest)[0]
		gateway := c.gatewayWithoutRanges()
		c.passOnlyPings(gateway, next)
		first.process.Go(func() { _ = first.Cluster().SetHome(t.Context(), base.Everything, next.Region) })
		c.pass(recovery / 2)
		c.mustAllCommit([]*node{gateway}, adding("a0"))
	})
}
