package sim

import (
	"slices"
	"testing"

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
	runScenario(t, func(p *plan) { idleAndLossy(p); p.nodes, p.splits = p.nodes[:1], 0 }, func(c *cluster) {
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
