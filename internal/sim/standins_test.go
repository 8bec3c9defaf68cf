package sim

// A stand-in is a node that joined because a machine started without its disk. Mounting that disk hides its folder.

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// admitStandIns has two machines start without their disks in turn, and returns the nodes that replace them.
func (c *cluster) admitStandIns(victims []*node, await func()) []*node {
	first := slices.Clone(c.nodes)
	for _, n := range victims {
		c.bootUnmounted(n)
		await()
	}
	return without(c.nodes, first...)
}

// hideACommit has a commit made on two stand-ins and a third node, after the other two have been cut off for a while. It
// then hides the stand-ins' folders, and puts the third back to a copy. The history shows whether the commit is kept.
func (c *cluster) hideACommit(cutOffFor time.Duration) {
	old := c.pin(world.USEast)
	others := without(c.nodes, old)
	standIns := c.admitStandIns(others[:2], c.settle)
	c.pass(5 * second)
	c.backUp(old)
	lift := c.sever(replication, others[2:]...)
	k := c.send(old, &order{statements: []statement{overwriting("new")}})
	c.watch("it commits", func() bool { return k.done && k.err == nil })
	c.pass(cutOffFor)
	c.restore(old)
	hidden := []hiddenFolder{c.hide(standIns[0]), c.hide(standIns[1])}
	lift()
	c.start(old)
	c.pass(30 * second)
	c.mendHidden(hidden)
}

func TestAnOldDiskBesideTwoHiddenStandInsLosesNoCommit(t *testing.T) {
	for _, cutOffFor := range []time.Duration{0, 5 * second} {
		runScenario(t, idle, func(c *cluster) { c.hideACommit(cutOffFor) })
	}
}

// The two folders are hidden at once, while a third machine reboots. Nobody can tell that from the case above.
func TestThreeMachinesRebootWithoutTheirDisksAndThenWithThem(t *testing.T) {
	for _, forced := range []bool{false, true} {
		runScenario(t, idle, func(c *cluster) {
			victims := slices.Clone(c.nodes[2:])
			standIns := c.admitStandIns(victims[:2], c.awaitRebuiltRegister)
			c.cutPower(victims[2])
			hidden := []hiddenFolder{c.hide(standIns[0]), c.hide(standIns[1])}
			c.pass(c.upTo(10 * second))
			c.start(victims[2])
			c.pass(10 * second)
			if len(c.nodes[0].Cluster().Nodes()) < 5 {
				c.fail("a node was removed, though no majority was left without it")
			}
			if verdict := c.nodes[0].picture().Report().Verdict; !strings.Contains(verdict, "unmount it") {
				c.fail("status says: %s", verdict)
			}
			if forced { // the folders are gone
				c.force(c.nodes[0])
				c.settle()
			} else {
				c.mendHidden(hidden)
			}
		})
	}
}

// The stand-ins have yet to be sent most ranges, which stop when the third machine starts without its disk. The disks are
// then mounted in the same order, each with a reboot.
func TestStandInsAreHiddenInTurnAndNoOperatorIsNeeded(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.starveNewcomers()
		c.filters[0].nodes = []base.NodeID{6, 7, 8, 9}
		victims := slices.Clone(c.nodes[2:])
		standIns := c.admitStandIns(victims[:2], c.awaitRebuiltRegister)
		c.cutPower(victims[2])
		mount := c.bootUnmounted(victims[2])
		c.pass(10 * second)
		for _, n := range standIns {
			c.hide(n)
			c.within(20*second, "it is replaced", func() bool { return !slices.Contains(c.nodes, n) })
			c.pass(12 * second)
		}
		mount()
		c.filters = nil
		c.settle()
	})
}

// Two voters take a node for a learner. The other two have made it a voter, and have a commit that only it shares.
func TestALearnerThatMayHaveVotedIsNotReplaced(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.must(leader.Cluster().Split, "d")
		c.settle()
		port := rpc.Port(reportAt(leader, "d").ID)
		if port == firstRangePort {
			return // the register must go on
		}
		ofRange := func(m world.Message) bool { return m.Port == port && replication(m) }
		others := without(c.nodes, leader)
		f := &filter{[]base.NodeID{6}, ofRange}
		c.filters = append(c.filters, f)
		standIn := c.admitStandIns(others[:1], c.awaitRebuiltRegister)[0]
		unaware := others[1]
		c.within(patience, "it is a learner", func() bool {
			return slices.ContainsFunc(reportAt(unaware, "d").Replicas, func(r directory.Replica) bool {
				return r.ID.Node() == standIn.ID
			})
		})
		f.nodes = ids(others[1:2])
		c.within(patience, "it is a voter", func() bool {
			r := reportAt(leader, "d")
			return len(r.Replicas) == 5 && !slices.ContainsFunc(r.Replicas, func(r directory.Replica) bool {
				return r.Role != directory.Voter
			})
		})
		f.nodes = ids(others[1:3])
		k := c.send(leader, &order{statements: []statement{overwriting("e0")}})
		c.watch("it commits", func() bool { return k.done && k.err == nil })
		c.kill(standIn)
		c.pass(3 * second)
		span := reportAt(leader, "d").Span
		c.atOnce(others[1:2], func(ctx context.Context, n *node) error {
			if n.RollCall(ctx, []base.NodeID{standIn.ID}, ids(others[:1]), []base.Span{span}) == 0 {
				c.fail("the range is said not to rely on %v", standIn)
			}
			return nil
		})
	})
}

// The ranges whose home is the new node would otherwise go first, at a pace that takes minutes.
func TestTheRegisterIsRebuiltBeforeOtherRanges(t *testing.T) {
	slow := func(p *plan) { idle(p); p.limits.Audits, p.limits.ChunkBytes, p.catchUpRate = 0, 4<<10, 16<<10 }
	runScenario(t, slow, func(c *cluster) {
		leader := c.pin(world.USEast)
		keys := numbered("z", 60)
		c.must(leader.Cluster().Split, "!")
		c.must(leader.Cluster().Split, keys...)
		for _, key := range keys {
			c.mustCommit(noise(4000, numbered(string(key), 8)...))
		}
		successor := c.replace(c.pinSpan(base.Span{Start: keys[0], End: base.MaxKey}, world.USWest))
		c.within(10*second, "the first range is rebuilt", func() bool {
			return slices.Contains(leader.Cluster().Ranges()[0].Voters[0], successor.ID)
		})
		c.within(5*patience, "all are", c.looksHealthy)
	})
}
