package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// withProxy runs a script on one range, whose lease is in us-east. us-west has a second node, with no replica.
func withProxy(t *testing.T, script func(c *cluster, gateway, proxy, leaseholder *node)) {
	change := func(p *plan) {
		idle(p)
		p.nodes = append(p.nodes, world.USWest)
		p.alwaysUsesProxies = true
	}
	runScenario(t, withItsOwnRanges(change), func(c *cluster) {
		leaseholder := c.pin(world.USEast)
		c.pass(3 * second) // for the gossip
		west := c.in(world.USWest)
		if west[0].Stats().Replicas > 0 {
			slices.Reverse(west)
		}
		script(c, west[0], west[1], leaseholder)
	})
}

func (c *cluster) sendWhole(gateway *node, statements ...statement) *call {
	return c.send(gateway, &order{whole: true, statements: statements})
}

func TestAProxiedCommitTakesOneTripAndNoPacketBetweenStrangers(t *testing.T) {
	withProxy(t, func(c *cluster, gateway, proxy, _ *node) {
		replies := 0
		c.tap = func(m world.Message) {
			ofCommit := isRequest(m) || m.Port == host.ReplyPort
			if ofCommit && m.To == gateway.ID && m.From.Node == proxy.ID {
				replies++
			} else if ofCommit && (m.To == gateway.ID || m.From.Node == gateway.ID) {
				c.fail("n%d sent to port %d of n%d directly", m.From.Node, m.Port, m.To)
			}
		}
		k := c.sendWhole(gateway, adding("a0"))
		c.within(world.RoundTrip(world.USWest, world.USEast)+60*ms, "it commits", func() bool {
			return k.done && k.err == nil
		})
		c.pass(2 * second)
		c.tap = nil
		if replies != 2 {
			c.fail("the gateway had %d replies, for one prepare and one outcome", replies)
		}
	})
}

func TestTheLongestCommitsTakeNoProxy(t *testing.T) {
	withProxy(t, func(c *cluster, gateway, proxy, _ *node) {
		c.pin(world.EUCentral)
		c.pass(3 * second)
		c.tap = func(m world.Message) {
			if m.Port == host.DetourPort {
				c.fail("n%d sent a request by way of n%d", m.From.Node, m.To)
			}
		}
		c.mustAllCommit([]*node{gateway}, adding("a0"))
		c.tap = nil
	})
}

func TestAProxyAnswersOnlyForAQuorum(t *testing.T) {
	withProxy(t, func(c *cluster, gateway, proxy, _ *node) {
		lift := c.sever(replication, slices.Concat(c.in(world.EUCentral), c.in(world.USCentral), c.in(world.EUWest))...)
		k := c.sendWhole(gateway, adding("a0"))
		c.pass(second)
		if k.done {
			c.fail("two replicas of five have the prepare, and the client has been answered: %v", k.err)
		}
		lift()
		c.within(recovery, "it is answered", func() bool { return k.done })
	})
}

func TestAProxyThatFailsCostsLessThanAResend(t *testing.T) {
	withProxy(t, func(c *cluster, gateway, proxy, _ *node) {
		k := c.sendWhole(gateway, adding("a0"))
		c.pass(c.upTo(100 * ms))
		c.kill(proxy)
		c.within(1200*ms, "it commits", func() bool { return k.done && k.err == nil })
	})
}

func TestAProxyThatLosesRequestsIsAvoided(t *testing.T) {
	withProxy(t, func(c *cluster, gateway, proxy, _ *node) {
		c.sever(func(m world.Message) bool { return m.Port == host.DetourPort }, proxy)
		c.mustAllCommit([]*node{gateway}, adding("a0"))
		c.pass(second)
		k := c.sendWhole(gateway, adding("a0"))
		c.within(second, "the next commits at once", func() bool { return k.done && k.err == nil })
	})
}

// An abort that came first would find no record, and the prepare would then hold its row until a recovery.
func TestAProxiedPrepareIsNotOvertakenByItsAbort(t *testing.T) {
	withProxy(t, func(c *cluster, gateway, proxy, leaseholder *node) {
		c.pinSpan(base.Span{End: "c"}, world.USEast)
		c.pinSpan(base.Span{Start: "c", End: base.MaxKey}, world.USCentral)
		c.pass(3 * second)
		next := c.Intercept
		defer func() { c.Intercept = next }()
		c.Intercept = func(m world.Message) world.Fate {
			fate := next(m)
			if m.Port == host.DetourPort && m.To == leaseholder.ID {
				fate.Delay = 200 * ms
			}
			return fate
		}

		k := c.sendWhole(gateway, adding("a0"), adding("c-missing"))
		c.within(recovery, "it ends", func() bool { return k.done })
		read := c.send(leaseholder, readingOrder(doing(kv.Op{Key: "a0"})))
		c.within(second, "the row is read", func() bool { return read.done })
	})
}

// A gateway stops using a proxy that is late with a ping's answer, so its aborts overtake the prepares that wait there.
func TestPreparesAtAPausedProxyDoNotOutliveTheirAborts(t *testing.T) {
	withProxy(t, func(c *cluster, gateway, proxy, leaseholder *node) {
		c.pinSpan(base.Span{End: "c"}, world.USEast)
		c.pinSpan(base.Span{Start: "c", End: base.MaxKey}, world.EUCentral) // too far for a proxy
		c.pass(3 * second)
		proxy.process.Pause()
		for range 50 {
			c.sendWhole(gateway, adding("a0"), adding("c-missing"))
			c.pass(10 * ms)
		}
		c.pass(200 * ms)
		proxy.process.Resume()
		c.pass(500 * ms)
		read := c.send(leaseholder, readingOrder(doing(kv.Op{Key: "a0"})))
		c.within(second, "the row is read", func() bool { return read.done })
	})
}

func TestProxiesInAStorm(t *testing.T) {
	change := func(p *plan) {
		busy(transfer, keyedTransfer, read)(p)
		p.nodes = append(p.nodes, world.USWest, world.EUWest, world.USEast)
		p.alwaysUsesProxies = true
	}
	runScenario(t, change, striking(cutTraffic, killSome))
}
