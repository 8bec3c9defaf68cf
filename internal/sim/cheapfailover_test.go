package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// returnBehind has a node miss some writes and come back, with its pings answered and its replication cut off.
func (c *cluster) returnBehind(back *node, meanwhile func()) {
	c.kill(back)
	c.mustCommit(noise(100, "z"))
	c.pass(20 * second)
	meanwhile()
	c.sever(replication, back)
	c.start(back)
}

// neverShowCurrent fails if, within 8 s, a node shows a range that has a lease and a current replica on back.
func (c *cluster) neverShowCurrent(back *node) {
	if err := c.showsCurrent(back); err != nil {
		c.fail("%v", err)
	}
}

// showsCurrent returns the failure of neverShowCurrent, if there is one.
func (c *cluster) showsCurrent(back *node) error {
	current := func(r kv.RangeStatus) bool {
		return r.Leaseholder != 0 && slices.Contains(r.Replicas, back.ID) && !slices.Contains(r.Behind, back.ID)
	}
	for start := c.Now(); c.Now() < start+8*second; c.pass(20 * ms) {
		for _, n := range without(c.running(), back) {
			if slices.ContainsFunc(n.Cluster().Ranges(), current) {
				return fmt.Errorf("%v shows %v as current, %v after its return", n, back, c.Now()-start)
			}
		}
	}
	return nil
}

func TestANodeThatIsBehindShowsSoAcrossItsLeadersRestart(t *testing.T) {
	symptom := searchFor(t, 40, manyRanges, func(c *cluster) error {
		leader := c.pin(world.USEast)
		back := c.in(world.EUWest)[0]
		c.returnBehind(back, func() {
			c.kill(leader)
			c.start(leader)
		})
		return c.showsCurrent(back)
	})
	if symptom != nil {
		t.Error(symptom)
	}
}

func TestANodeThatIsBehindShowsSoThoughGossipOvertakesTheDirectory(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.pin(world.USEast)
		back := c.in(world.EUWest)[0]
		c.returnBehind(back, func() {
			c.sever(func(m world.Message) bool { return m.Port == host.DirectoryPort }, c.in(world.USCentral)[0])
		})
		c.neverShowCurrent(back)
	})
}

func TestANodeThatIsBehindShowsSoAcrossAHandover(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.pin(world.USEast)
		back := c.in(world.EUWest)[0]
		c.returnBehind(back, func() {})
		c.command(func(ctx context.Context, n *node) error {
			return n.Cluster().SetHome(ctx, base.Everything, world.USCentral.String())
		}, func() {})
		c.neverShowCurrent(back)
		heir := c.in(world.USCentral)[0]
		if holder := heir.Cluster().Ranges()[0].Leaseholder; holder != heir.ID {
			c.fail("the lease is still on node %d", holder)
		}
	})
}

func TestANodeThatIsBehindShowsSoAcrossASplit(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.pin(world.USEast)
		back := c.in(world.EUWest)[0]
		c.returnBehind(back, func() {})
		split := false
		c.command(func(ctx context.Context, n *node) error {
			return n.Cluster().Split(ctx, []base.Key{"y"})
		}, func() { split = true })
		c.neverShowCurrent(back)
		c.within(patience, "the range is split", func() bool { return split })
	})
}

// One node's replicas campaign in vain against a leader that only they have lost. Then the others lose it too.
func TestCampaignsThatAreCutOffGiveUpTheirPlaces(t *testing.T) {
	runScenario(t, func(p *plan) { manyRanges(p); p.limits.Elections = 1 }, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.splitInto("m", 40)
		deaf := c.in(world.USCentral)[0]
		c.Partition(ids([]*node{leader}), ids([]*node{deaf}), world.Drop)
		c.pass(10 * second)
		c.kill(leader)
		c.mustRecover(c.running())
	})
}

func TestLeasesGoHomeAfterRepeatedLossesOfTime(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		home := c.pin(world.USEast)
		c.splitInto("m", 10)
		for range 4 {
			for _, n := range []*node{home, c.in(world.EUWest)[0], c.in(world.USCentral)[0]} {
				c.kill(n)
			}
			c.pass(10 * second)
			c.startAll()
			c.mustRecover(c.running())
		}
		c.settle()
	})
}
