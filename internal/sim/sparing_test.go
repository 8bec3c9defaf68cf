package sim

import (
	"context"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/server/admin"
	"regionfast/internal/sim/world"
)

// starveNewcomers lets the next few nodes be sent the first range, which has the register, but not every other.
func (c *cluster) starveNewcomers() {
	c.must(c.nodes[0].Cluster().Split, "a", "b", "c", "d", "e", "f")
	c.settle()
	next := base.NodeID(len(c.nodes) + 1)
	c.filters = append(c.filters, &filter{[]base.NodeID{next, next + 1, next + 2}, func(m world.Message) bool {
		return replication(m) && m.Port != firstRangePort
	}})
}

// awaitRebuiltRegister waits until the first range and time could lose two more nodes.
func (c *cluster) awaitRebuiltRegister() {
	c.within(patience, "the first range is rebuilt", func() bool {
		return c.joining == 0 && c.nodes[0].Cluster().Ranges()[0].Healthy
	})
}

// atOnce runs a command on each of some nodes, and returns those on which it succeeded.
func (c *cluster) atOnce(nodes []*node, command func(context.Context, *node) error) (succeeded []*node) {
	ended := 0
	for _, n := range nodes {
		n.process.Go(func() {
			if command(context.Background(), n) == nil {
				succeeded = append(succeeded, n)
			}
			ended++
		})
	}
	c.within(patience, "the commands end", func() bool { return ended == len(nodes) })
	return succeeded
}

func spare(ctx context.Context, n *node) error { return n.steward().Spare(ctx) }

func (c *cluster) killAndStart(nodes ...*node) {
	for _, n := range nodes {
		c.kill(n)
		c.start(n)
	}
}

func TestAThirdUnmountedDiskIsNotReplaced(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.starveNewcomers()
		victims := slices.Clone(c.nodes[2:])
		for _, n := range victims[:2] {
			c.bootUnmounted(n)
			c.awaitRebuiltRegister()
		}
		mount := c.bootUnmounted(victims[2])
		c.pass(10 * second)
		mount()
		c.mustRecover(c.nodes[:2])
	})
}

// All three apply before anybody has missed them, and the first range is on other nodes.
func TestThreeUnmountedDisksAtOnceAreNotAllReplaced(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes = append(p.nodes, p.nodes...) }, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l")
		c.settle()
		withRegister := c.nodes[0].Cluster().Ranges()[0].Replicas
		victims := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(withRegister, n.ID) })
		var mounts []func()
		for _, n := range victims[:3] {
			mounts = append(mounts, c.bootUnmounted(n))
		}
		c.pass(10 * second)
		for _, mount := range mounts {
			mount()
		}
	})
}

func TestLearnersAreNoVotes(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.starveNewcomers()
		for _, n := range slices.Clone(c.nodes[3:]) {
			c.bootUnmounted(n)
			c.awaitRebuiltRegister()
		}
		c.mustNotSpare(c.nodes[2])
	})
}

func (c *cluster) mustNotSpare(n *node) {
	if report := n.picture().Report(); report.Survives {
		c.fail("status says: %s", report.Verdict)
	}
	if len(c.atOnce([]*node{n}, spare)) > 0 {
		c.fail("%v may be stopped", n)
	}
}

func TestReplicasThatAreBehindAreNoVotes(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		// The first range is spared, so that only the count can refuse the drain.
		c.must(leader.Cluster().Split, "a", "b", "c", "d", "e", "f")
		c.sever(func(m world.Message) bool { return replication(m) && m.Port != firstRangePort }, others[:2]...)
		c.pass(8 * second)
		c.mustNotSpare(others[2])
	})
}

// The directory says nothing new of a follower for some seconds after it has died.
func TestReplicasInDoubtAreNoVotes(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		c.sever(replication, others[:2]...)
		for _, n := range others[:2] {
			c.cutPower(n)
			c.start(n)
		}
		c.atOnce([]*node{leader}, func(ctx context.Context, n *node) error { return n.Canvass(ctx) })
		doubted := slices.DeleteFunc(leader.Cluster().Nodes(), func(n kv.NodeStatus) bool { return !n.InDoubt })
		if len(doubted) != 2 {
			c.fail("the nodes in doubt are %+v", doubted)
		}
		c.mustNotSpare(leader)
	})
}

func TestOnlyAMinorityMayDrain(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		spared := c.atOnce(c.nodes, spare)
		if len(spared) != 2 {
			c.fail("%v may be stopped", spared)
		}
		c.mustNotSpare(without(c.nodes, spared...)[0])
		c.killAndStart(spared...)
	})
}

func TestANodeThatHasJustDiedIsMissed(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.kill(c.nodes[4])
		c.atOnce(c.nodes[:1], func(ctx context.Context, n *node) error { return n.Canvass(ctx) })
		if ranges := c.nodes[0].picture().Report().Ranges; ranges.Healthy > 0 {
			c.fail("status says: %+v", ranges)
		}
	})
}

func TestTwoRemovalsAtOnceLeaveARegionItsLastNode(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes = append(p.nodes, world.USEast) }, func(c *cluster) {
		targets := map[*node]*node{
			c.in(world.USWest)[0]:    c.in(world.USEast)[0],
			c.in(world.EUCentral)[0]: c.in(world.USEast)[1],
		}
		hosts := append(c.in(world.USWest), c.in(world.EUCentral)...)
		succeeded := c.atOnce(hosts, func(ctx context.Context, n *node) error {
			_, err := n.steward().Retire(ctx, admin.DecommissionRequest{Nodes: []base.NodeID{targets[n].ID}})
			return err
		})
		if len(succeeded) != 1 {
			c.fail("the command succeeded on %v", succeeded)
			return
		}
		c.decommission(targets[succeeded[0]])
	})
}

func TestANodeOfAnotherRegionDoesNotReplaceARegionsLast(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		old := c.nodes[4]
		c.kill(old)
		a := membership.Applicant{Token: 7, Member: membership.Member{Region: "default", Address: old.Address}}
		admitted := c.atOnce(c.nodes[:1], func(ctx context.Context, n *node) error {
			_, _, err := n.steward().Admit(ctx, a)
			return err
		})
		if len(admitted) > 0 {
			c.fail("%v is gone", old.region)
		}
	})
}

// In an idle cluster, no leaseholder sees any of these as a follower that is behind.
func TestNodesThatCannotTakePartAreNoVotes(t *testing.T) {
	for _, strike := range []func(*cluster){
		func(c *cluster) { c.nodes[3].stalledUntil = c.Now() + 12*second },
		func(c *cluster) { c.sever(onlyTime, c.nodes[3]) },
		func(c *cluster) { c.Partition(ids(c.nodes[1:2]), ids(c.nodes[3:4]), world.Drop) },
	} {
		runScenario(t, idle, func(c *cluster) {
			c.pin(world.USEast)
			c.kill(c.nodes[4])
			strike(c)
			c.pass(6 * second)
			c.mustNotSpare(c.nodes[2])
		})
	}
}

func TestAFollowerThatFallsBehindJustAfterADeathIsNoVote(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		c.kill(others[0])
		c.sever(replication, others[1])
		c.pass(4500 * ms)
		if report := leader.picture().Report(); report.Survives {
			c.fail("status says: %s", report.Verdict)
		}
	})
}
