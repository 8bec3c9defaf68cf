package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/sim/world"
)

// withRelay runs a script on ranges whose leases are in us-east. us-west has five nodes, of which the stranger is
// neither the relay nor has a replica.
func withRelay(t *testing.T, script func(c *cluster, publisher, relay, stranger *node)) {
	change := func(p *plan) {
		idle(p)
		p.nodes = append(p.nodes, world.USWest, world.USWest, world.USWest, world.USWest)
	}
	runScenario(t, change, func(c *cluster) {
		publisher := c.pin(world.USEast)
		c.pass(15 * second) // whoever has just joined gets its own copies
		west := c.in(world.USWest)
		stranger := west[1]
		if stranger.Stats().Replicas > 0 {
			stranger = west[2]
		}
		script(c, publisher, west[0], stranger)
	})
}

func leaseholderShown(by *node) base.NodeID { return by.Cluster().Ranges()[0].Leaseholder }

func TestTheDirectoryReachesALargeRegionThroughOneNode(t *testing.T) {
	withRelay(t, func(c *cluster, _, relay, stranger *node) {
		c.tap = func(m world.Message) {
			if m.Port == host.DirectoryPort && m.To == stranger.ID && m.From.Node != relay.ID {
				c.fail("n%d sent the directory to %v directly", m.From.Node, stranger)
			}
		}
		next := c.pin(world.EUWest)
		c.within(200*ms, "the stranger knows", func() bool { return leaseholderShown(stranger) == next.ID })
		c.tap = nil
	})
}

func TestANodeThatItsRelayDoesNotReachGetsTheDirectoryAllTheSame(t *testing.T) {
	withRelay(t, func(c *cluster, publisher, relay, stranger *node) {
		c.sever(func(m world.Message) bool { return m.Port == host.DirectoryPort && m.From.Node == relay.ID }, stranger)
		next := c.pin(world.EUWest)
		c.within(2*second, "the stranger asks", func() bool { return leaseholderShown(stranger) == next.ID })
		c.pass(second)
		c.tap = func(m world.Message) {
			if m.Port == host.DirectoryPort && m.From.Node == stranger.ID {
				c.fail("%v had to ask again", stranger)
			}
		}
		c.pin(world.USEast)
		c.within(200*ms, "it has its own copy", func() bool { return leaseholderShown(stranger) == publisher.ID })
		c.tap = nil
	})
}
