package sim

import (
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

func (c *cluster) mustSay(n *node, words string) {
	c.within(20*second, n.String()+" says: "+words, func() bool {
		return slices.ContainsFunc(n.Waiting(), func(sentence string) bool { return strings.Contains(sentence, words) })
	})
}

// One survivor has every commit and the other lags, so the better log must win for the history to hold. The
// leader has no majority without that survivor, and no gateway outlives the loss to finish its commits.
func TestAnOverrideKeepsTheBestLog(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		c.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		survivors, lost := others[:2], []*node{leader, others[2], others[3]}
		lift := c.sever(replication, others[1], others[2])
		c.splitAt(leader, c.key())
		c.pass(2*second + c.upTo(second))
		for _, n := range c.nodes {
			c.kill(n)
		}
		lift()
		for _, n := range survivors {
			if c.oneIn(2) {
				c.cutPower(n)
			}
			c.start(n)
		}
		c.mustSay(survivors[0], "no majority; waiting for nodes")
		c.force(oneOf(c.rand, survivors...))
		c.mustServeAfterOverride(survivors)
		c.bringBack(lost)
	})
}

// bringBack starts lost nodes against the manual's advice. They are a majority of every old range, and must
// yet fall in line. If keys had no survivor, the recovery has removed them, and they do not start.
func (c *cluster) bringBack(lost []*node) {
	for _, n := range lost {
		if m, _ := c.running()[0].Membership().View().Member(n.ID); m.Status == membership.Removed {
			c.remove(n)
		}
		c.start(n)
	}
}

// With commits really lost the history means nothing, but every prepared transaction must still be settled, and
// the replicas must end up the same.
func TestAnOverrideSettlesWhatWasInFlight(t *testing.T) {
	runScenario(t, func(p *plan) { p.lossy, p.splits = true, 4 }, func(c *cluster) {
		cast := c.cast()
		lost, survivors := cast[:3], cast[3:]
		if c.oneIn(3) {
			lost, survivors = cast[:4], cast[4:]
		}
		lift := c.sever(replication, survivors...)
		c.splitAt(lost[0], c.key())
		c.pass(c.upTo(1500 * ms))
		for _, n := range lost {
			c.kill(n)
		}
		lift()
		c.pass(8 * second)
		c.force(oneOf(c.rand, survivors...))
		c.mustServeAfterOverride(survivors)
		c.bringBack(lost)
	})
}

func TestAnOverrideSparesRangesWithAMajority(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		cast := c.cast()
		c.kill(cast[0])
		c.kill(cast[1])
		c.pass(2 * second)
		c.force(cast[2])
		c.pass(second)
		c.kill(cast[2]) // not written off, as it was live at the time
		c.pass(10 * second)
		if cast[3].Stats().Overrides+cast[4].Stats().Overrides > 0 {
			c.fail("a range was overridden")
		}
	})
}

func TestReplicasInDoubtSayWhomTheyWaitFor(t *testing.T) {
	runScenario(t, func(p *plan) { p.clients = 0 }, func(c *cluster) {
		for _, n := range c.nodes {
			c.cutPower(n)
		}
		last := c.node(base.NodeID(5))
		for _, n := range without(c.nodes, last) {
			c.start(n)
		}
		c.mustSay(c.nodes[0], "in doubt, as its disk may be an old copy after a reboot; waiting for node 5")
		c.force(c.nodes[0])
		c.mustServeAfterOverride(without(c.nodes, last))
		c.within(15*second, "nothing waits", func() bool { return len(c.nodes[0].Waiting()) == 0 })
	})
}

// The survivors of the left half missed a split, whose right half (in half of the seeds) has since moved to the other nodes of their regions.
func TestAnOverrideStopsAtARangeThatSplitOff(t *testing.T) {
	runScenario(t, func(p *plan) { p.nodes, p.splits, p.clients, p.lossy = append(p.nodes, p.nodes...), 0, 2, true }, func(c *cluster) {
		leader := c.pin(world.USEast)
		members := leader.Cluster().Ranges()[0].Replicas
		survivors := append(c.in(world.EUWest), c.in(world.EUCentral)...)
		laggards := slices.DeleteFunc(slices.Clone(survivors), func(n *node) bool { return !slices.Contains(members, n.ID) })
		for _, n := range laggards {
			c.kill(n)
		}
		c.must(leader.Cluster().Split, "d")
		c.pass(8 * second)
		moved := slices.DeleteFunc(leader.Cluster().Ranges(), func(r kv.RangeStatus) bool { return slices.Contains(r.Replicas, laggards[0].ID) })
		lost := without(c.nodes, survivors...)
		for _, n := range lost {
			c.kill(n)
		}
		for _, n := range laggards {
			c.start(n)
		}
		c.pass(5 * second)
		c.force(laggards[0])
		c.pass(20 * second)
		for _, r := range moved {
			if !slices.ContainsFunc(c.inspect(), func(now replica.Report) bool { return now.ID == r.ID && now.Leads }) {
				c.fail("r%d did not survive", r.ID)
			}
		}
		c.bringBack(lost)
	})
}

// The survivors hear from the directory of merges that their logs never get.
func TestAnOverrideAmidMerges(t *testing.T) {
	runScenario(t, func(p *plan) { p.lossy, p.limits.MergeAfter, p.clients = true, 200*ms, 3 }, func(c *cluster) {
		c.churn(c.Now() + 6*second)
		c.pass(3*second + c.upTo(3*second))
		cast := c.cast()
		lost, survivors := cast[:3], cast[3:]
		lift := c.sever(replication, survivors[:c.rand.IntN(3)]...)
		c.pass(c.upTo(500 * ms))
		for _, n := range lost {
			c.kill(n)
		}
		lift()
		c.pass(8 * second)
		c.force(oneOf(c.rand, survivors...))
		c.mustServeAfterOverride(survivors)
		c.bringBack(lost)
	})
}

// The gateway survives, and goes on announcing a commit whose record was only on the nodes that are lost.
func TestAnOverrideLetsAGatewayFinishACommitWhoseRecordIsLost(t *testing.T) {
	slowtest.Skip(t)
	const mark = "a commit has lost its record with the majority"
	before := probe.Hits(mark)
	runScenario(t, func(p *plan) { idle(p); p.lossy = true }, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		survivors, lost := others[:2], []*node{leader, others[2], others[3]}
		lift := c.sever(replication, survivors...)
		c.drop(func(m world.Message) bool {
			q, ok := requestIn(m)
			return ok && q.Kind == rpc.Resolve && leader.up()
		})
		c.commitNow(survivors[0], writing(10, "a0"))
		for _, n := range lost {
			c.kill(n)
		}
		lift()
		c.pass(8 * second)
		c.force(survivors[0])
		c.mustServeAfterOverride(survivors)
		c.filters = nil
		c.bringBack(lost)
	})
	if probe.Hits(mark) == before {
		t.Errorf("no seed has reached %q", mark)
	}
}

// The order still stands when the survivor is cut off from the nodes that have replaced the lost ones.
func TestAnOverrideWritesOffNoNodeThatJoinsLater(t *testing.T) {
	runScenario(t, idleAndLossy, func(c *cluster) {
		survivor := c.pin(world.USEast)
		lost := without(c.nodes, survivor)
		for _, n := range lost {
			c.remove(n)
		}
		c.pass(8 * second)
		c.force(survivor)
		lapsesAt := c.Now() + repair.OrderTTL
		c.mustServeAfterOverride(c.nodes)
		for _, n := range lost {
			c.join([]world.Region{n.region}, n.Address)
		}
		c.settle()
		others := without(c.nodes, survivor)
		c.Partition(ids([]*node{survivor}), ids(others), world.Drop)
		overrides := survivor.Stats().Overrides
		c.mustRecover(others)
		c.mustAllCommit(others[:1], overwriting("x"))
		c.pass(8 * second)
		if c.Now() > lapsesAt {
			c.fail("the order lapsed too soon for this test")
		} else if survivor.Stats().Overrides > overrides {
			c.fail("the survivor has taken ranges from a sound majority")
		}
	})
}

// The missing nodes were only cut off. They have rejoined, and the order still stands, when the survivors are cut off.
func TestAnOverrideWritesOffNoNodeThatHasComeBack(t *testing.T) {
	runScenario(t, idleAndLossy, func(c *cluster) {
		survivors, missing := c.nodes[:2], c.nodes[2:]
		for _, n := range missing {
			c.Partition(ids([]*node{n}), ids(without(c.nodes, n)), world.Drop)
		}
		c.pass(8 * second)
		c.force(survivors[0])
		lapsesAt := c.Now() + repair.OrderTTL
		c.mustServeAfterOverride(survivors)
		c.Heal()
		c.settle()
		overrides := total(survivors, func(s core.Stats) int64 { return s.Overrides })
		c.Partition(ids(survivors), ids(missing), world.Drop)
		c.mustRecover(missing)
		c.pass(8 * second)
		if c.Now() > lapsesAt {
			c.fail("the order lapsed too soon for this test")
		} else if total(survivors, func(s core.Stats) int64 { return s.Overrides }) > overrides {
			c.fail("the survivors have taken ranges from a sound majority")
		}
	})
}
