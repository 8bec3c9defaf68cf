package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

// awaitLearner returns as soon as a node has been given the first range, and has yet to vote in it.
func (c *cluster) awaitLearner(n *node) {
	learns := func(r directory.Replica) bool { return r.ID.Node() == n.ID && r.Role == directory.Learner }
	c.watch("it is a learner", func() bool {
		return slices.ContainsFunc(n.Inspector().Reports(nil), func(r replica.Report) bool {
			return r.ID == 1 && slices.ContainsFunc(r.Replicas, learns)
		})
	})
}

func (c *cluster) mustHaveTheNewRow(n *node) {
	c.mustAllCommit([]*node{n}, func(s *session) error {
		ops, err := s.do(kv.Op{Key: "new"})
		if err == nil && ops[0].Row == nil {
			c.fail("a row that the learner had is gone")
		}
		return err
	})
}

// The copy knows of the second node, so only that node's replica shows it to be old.
func TestASoleVoterThatLacksWhatItsLearnerHasWaitsForAnOverride(t *testing.T) {
	runScenario(t, loneAndLossy, func(c *cluster) {
		founder := c.nodes[0]
		lift := c.sever(replication, founder)
		c.grow(world.USCentral, world.USWest)
		c.pass(2 * second)
		c.backUp(founder)
		c.mustAllCommit([]*node{founder}, overwriting("new"))
		lift()
		c.sever(replication, c.nodes[2])
		c.awaitLearner(c.nodes[1])
		c.restore(founder)
		c.filters = nil
		c.start(founder)
		c.mustSay(founder, "this disk is an old copy")
		c.force(founder)
		c.mustServeAfterOverride(c.nodes)
		c.mustHaveTheNewRow(founder)
	})
}

// putBackAmidGrowth copies a founder that knows of two new nodes, which are given no range. It commits the row "new", lets
// more happen, and starts the founder from the copy.
func (c *cluster) putBackAmidGrowth(more func()) (founder *node) {
	founder = c.nodes[0]
	c.sever(bulk, founder)
	c.grow(world.USCentral, world.USWest)
	c.pass(5 * second)
	c.backUp(founder)
	c.mustAllCommit([]*node{founder}, overwriting("new"))
	more()
	c.restore(founder)
	c.filters = nil
	c.start(founder)
	return founder
}

func loneAndLossy(p *plan) { idleAndLossy(p); p.nodes, p.splits = p.nodes[:1], 0 }

func TestASoleVoterThatLacksASplitWaitsForAnOverride(t *testing.T) {
	runScenario(t, loneAndLossy, func(c *cluster) {
		founder := c.putBackAmidGrowth(func() {
			c.must(c.nodes[0].Cluster().Split, "d", "p")
			c.pass(2 * second)
		})
		c.mustSay(founder, "this disk is an old copy")
		c.force(founder)
		c.mustServeAfterOverride(c.nodes)
	})
}

func TestASoleVoterThatLacksOnlyRowsWaitsForAnOverride(t *testing.T) {
	runScenario(t, func(p *plan) { loneAndLossy(p); p.handshakes = true }, func(c *cluster) {
		founder := c.putBackAmidGrowth(func() {})
		c.mustSay(founder, "this disk is an old copy")
		c.force(founder)
		c.mustServeAfterOverride(c.nodes)
	})
}

// The last transaction before the stop uses a range that has spread, and one that has not. Nothing but its commit gives
// the founder cause or time to take a step. The gateway of a distant node counts the acknowledgements by itself.
func TestASoleVotersCopyNeverServesHalfOfItsLastTransaction(t *testing.T) {
	for name, gateway := range map[string]int{"through the founder": 0, "through another region": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) { loneAndLossy(p); p.handshakes = true }, func(c *cluster) {
				founder, right := c.nodes[0], c.splitOffAPort()
				c.sever(func(m world.Message) bool { return replication(m) && m.Port == right }, founder)
				c.grow(world.USCentral, world.USWest)
				c.within(patience, "the left half has spread", func() bool { return votersOfFirstRange(founder) == 3 })
				c.pass(5 * second)
				c.backUp(founder)
				k := c.send(c.nodes[gateway], &order{statements: []statement{overwriting("new"), overwriting("x")}})
				for !k.done {
					c.pass(ms / 10)
				}
				if k.err != nil {
					c.fail("the transaction has failed: %v", k.err)
				}
				c.restore(founder)
				c.pass(second) // until what the founder has sent is lost
				c.filters = nil
				c.start(founder)
				c.mustSay(founder, "this disk is an old copy")
				c.force(founder)
				c.mustServeAfterOverride(c.nodes)
			})
		})
	}
}

func TestASoleVoterCommitsNothingWhileNoOtherMemberHearsOfIt(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"until that is back": func(c *cluster) { c.start(c.nodes[1]) },
		"or is given up":     func(c *cluster) { c.force(c.nodes[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) { loneAndLossy(p); p.handshakes, p.clocksNeverStop = true, true }, func(c *cluster) {
				founder := c.nodes[0] // it keeps most time servers, and needs no witness
				c.sever(bulk, founder)
				c.grow(world.USCentral)
				c.pass(5 * second)
				c.kill(c.nodes[1])
				k := c.send(founder, &order{statements: []statement{overwriting("new")}})
				c.pass(10 * second)
				if k.done && k.err == nil {
					c.fail("a commit was acknowledged, and no other node could tell if it were lost")
				}
				end(c)
				c.mustAllCommit([]*node{founder}, overwriting("later"))
				c.filters = nil
				c.startAll()
			})
		})
	}
}

// No disk is old, so no range may wait for an operator.
func TestRebootsAmidGrowthSplitsAndMergesNeedNoOverride(t *testing.T) {
	runScenario(t, func(p *plan) { p.nodes, p.limits.MergeAfter, p.clients = p.nodes[:1], 200*ms, 3 }, func(c *cluster) {
		c.churn(c.Now() + 15*second)
		c.pass(c.upTo(2 * second))
		if c.oneIn(2) {
			c.severFor(c.upTo(10*second), bulk, c.nodes[0])
		}
		c.grow([]world.Region{world.USCentral, world.USWest}[c.rand.IntN(2):]...)
		for range 3 {
			c.pass(c.upTo(3 * second))
			for _, n := range c.nodes {
				if c.oneIn(2) {
					c.cutPower(n)
				}
			}
			c.startAll()
		}
		c.settle()
	})
}

// Of the range's voters, one is missing and four are older copies. Its learner has never failed.
func TestAnOverrideCarriesOnFromALearnerThatIsAheadOfTheVoters(t *testing.T) {
	runScenario(t, func(p *plan) { twoInEachRegion(p); p.nodes = p.nodes[:6] }, func(c *cluster) {
		c.pass(10 * second)
		members, others := c.membersOf(rangesOfRows(c.nodes[0])[0])
		learner := others[0]
		twin := without(c.in(learner.region), learner)[0]
		missing := without(members, twin)[0]
		old := without(members, missing)
		for _, n := range old {
			c.backUp(n)
		}
		c.mustAllCommit([]*node{missing}, overwriting("new"))
		c.decommission(twin)
		c.awaitLearner(learner)
		c.remove(missing)
		for _, n := range old {
			c.restore(n)
		}
		c.startAll()
		c.pass(8 * second)
		c.force(learner)
		c.mustServeAfterOverride([]*node{learner})
		c.mustHaveTheNewRow(learner)
		c.removeForGood([]*node{missing})
	})
}

// Both nodes stop while the second gains its vote, and the founder goes back to when it was alone. The snapshot that
// then replaces its replica may still have it as the only voter of the old members.
func TestAFoundersCopyServesAgainWhereverItsPartnersVoteHadGot(t *testing.T) {
	slowtest.Skip(t)
	for step := range 12 {
		runScenarioUnder(t, *first+uint64(step), 1, func(p *plan) { loneAndLossy(p); p.handshakes = true }, func(c *cluster) {
			founder := c.nodes[0]
			c.splitOffAPort()
			early := c.imageOf(founder)
			c.join([]world.Region{world.USCentral}, "")
			c.watch("the second node is gaining its vote", func() bool {
				return slices.ContainsFunc(founder.Inspector().Reports(nil), func(r replica.Report) bool { return r.Joint() })
			})
			c.pass(time.Duration(step) * 10 * ms)
			c.kill(c.nodes[1])
			c.putBack(founder, early)
			c.cutPower(founder)
			c.forced = true // the founder's disk was the only one with some entries
			c.pass(second)
			c.startAll()
			c.pass(15 * second)
			c.force(founder)
			c.mustServeAfterOverride(c.nodes)
		})
	}
}
