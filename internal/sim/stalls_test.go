package sim

// Scenarios for the stalls in journal/bugs.md that took tens of thousands of seeds to show.

import (
	"context"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// threeIdle has three nodes, so two of them keep two seats of time each.
func threeIdle(p *plan) { idle(p); p.nodes = p.nodes[:3] }

// decide overrules the fate of some messages, until it is lifted.
func (c *cluster) decide(fate func(world.Message) (world.Fate, bool)) (lift func()) {
	c.Intercept = func(m world.Message) world.Fate {
		if f, decided := fate(m); decided {
			return f
		}
		return c.intercept(m)
	}
	return func() { c.Intercept = c.intercept }
}

func TestALateAppendBindsNobodyToTheNextRun(t *testing.T) {
	runScenario(t, threeIdle, func(c *cluster) {
		leader := c.pin(world.USEast)
		old := leader.process.ID()
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Drop: m.From != old, Delay: 8 * second}, replication(m) // and nobody is elected meanwhile
		})
		c.send(leader, &order{whole: true, statements: []statement{overwriting("a0")}})
		c.pass(200 * ms)
		c.kill(leader)
		c.start(leader)
		c.pass(9 * second)
		lift()
		c.sever(rangesOnly, leader) // or its campaign would release them
		c.mustRecover(without(c.nodes, leader))
	})
}

func TestASnapshotReachesALogThatWasCutAtAnUnannouncedCommit(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); p.limits.Checkpoints = 700 * ms }, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.pass(2 * second)
		c.backUp(leader)
		c.mustCommit(overwriting("a0"))
		c.pass(100 * ms)
		c.sever(replication, leader)
		c.pass(4 * second) // only it gets the outcome, and only it knows that the prepare has committed
		for _, n := range c.nodes {
			c.cutPower(n)
		}
		leader.disk.rows = leader.backup.synced().rows
	})
}

func TestAnEndedRangeMakesWayForOneWithTheSameStart(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); merging(p); p.limits.LogBytes, p.limits.Checkpoints = 0, 700*ms }, func(c *cluster) {
		leader, other, late := c.pin(world.USEast), c.nodes[1], c.nodes[2]
		c.must(leader.Cluster().Split, "d")
		c.settle()
		c.pass(2 * second)
		lift := c.sever(allButTime, late)
		c.must(leader.Cluster().Unpin, "d")
		c.mustStartAt("")
		c.must(leader.Cluster().Split, "d")
		for range 100 { // fills the log's segments, so that it is cut
			c.send(leader, &order{statements: []statement{overwriting("a0")}})
			c.pass(100 * ms)
		}
		c.pass(4 * second)
		// The left half sends it a snapshot, so it never sees the merge; the right half's leader dies first.
		c.sever(func(m world.Message) bool {
			return m.Port == host.DirectoryPort || rangesOnly(m) && m.Port != firstRangePort
		}, late)
		lift()
		c.pass(3 * second)
		c.kill(leader)
		c.filters = nil
		c.mustRecover([]*node{other})
	})
}

func TestAnAbandonedSnapshotGivesItsKeysBack(t *testing.T) {
	runScenario(t, withItsOwnRanges(func(p *plan) {
		idle(p)
		p.nodes, p.deadAfter, p.limits.ChunkBytes = append(p.nodes, world.USWest), 2*second, 100
	}), func(c *cluster) {
		c.pin(world.USEast)
		c.pass(2 * second)
		twins := c.in(world.USWest)
		if twins[0].Stats().Replicas == 0 {
			slices.Reverse(twins)
		}
		member, spare := twins[0], twins[1]
		chunks := 0
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			if m.To != spare.ID || !bulk(m) || !replication(m) {
				return world.Fate{}, false
			}
			chunks++
			return world.Fate{Drop: true}, chunks > 1
		})
		c.kill(member)
		c.within(patience, "a snapshot is under way", func() bool { return chunks > 0 })
		c.start(member)
		c.within(patience, "the spare is dropped", func() bool {
			return !slices.ContainsFunc(c.inspect(), func(r replica.Report) bool { return r.Leads && len(r.Replicas) > 5 })
		})
		lift()
		c.must(c.nodes[0].Cluster().Split, "b", "c", "d", "e", "f", "g")
		c.pass(second)
		c.within(20*second, "the cluster is whole", c.whole)
	})
}

func TestARestartDoesNotBringTheOldVotersBack(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes, p.limits.Checkpoints = p.nodes[:1], time.Minute }, func(c *cluster) {
		c.grow(world.USCentral, world.USWest, world.EUWest, world.EUCentral)
		c.settle()
		for _, n := range c.nodes {
			c.kill(n)
		}
		for _, n := range c.nodes[1:] {
			c.start(n)
		}
		c.mustRecover(c.running())
	})
}

// ghost admits a node that does not get the answer.
func (c *cluster) ghost() (a membership.Applicant, id base.NodeID) {
	a, n := membership.Applicant{Token: 7, Member: membership.Member{Region: world.EUWest.String(), Address: "ghost"}}, c.nodes[0]
	c.must(func(ctx context.Context, _ []base.Key) error {
		admitted, all, err := membership.Admit(ctx, n.DB(), n.Membership().View(), nil, a)
		if err == nil {
			id = admitted[0].ID
			n.Membership().Announce(all...)
		}
		return err
	})
	c.pass(2 * second)
	return a, id
}

func TestAnApplicantThatMissedItsAnswerJoinsWithoutTime(t *testing.T) {
	runScenario(t, threeIdle, func(c *cluster) {
		a, _ := c.ghost()
		blackout(c)
		c.admit([]world.Region{world.EUWest}, []membership.Applicant{a})
	})
}

func TestARemovalOutlivesABlackout(t *testing.T) {
	runScenario(t, threeIdle, func(c *cluster) {
		_, id := c.ghost()
		done := false
		c.command(func(ctx context.Context, n *node) error { return n.SetStatus(ctx, membership.Removed, id) }, func() {
			blackout(c)
			done = true
		})
		c.within(patience, "it is removed", func() bool { return done })
	})
}

func TestARefusedCommitDoesNotLeaveItsRowsToRecovery(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.splitAt(c.nodes[0], "f")
		c.pass(2 * second)
		holder, gateway := c.pin(world.EUCentral), c.in(world.USWest)[0]
		overdraft := c.send(gateway, &order{whole: true, statements: []statement{changing(true, "a0", c.add(1)), changing(true, "f2", c.add(-1000))}})
		c.pass(100 * ms) // the prepares have arrived, and the refusal has not
		lift := c.sever(isRequest, gateway)
		c.pass(200 * ms)
		lift()
		reader := c.send(holder, &order{statements: []statement{doing(kv.Op{Key: "a0"})}})
		if c.pass(3 * second); !reader.done {
			c.fail("a read still waits for %v", overdraft.record)
		}
	})
}

func TestARefusedSnapshotProvesASplit(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); shortLogs(p) }, func(c *cluster) {
		c.hideASplit()
		c.filters = nil
		c.mustRecover(c.running())
	})
}

// The new leader loses a voter before it can commit, and then needs the replica that refuses its snapshot.
func TestARefusedSnapshotDoesNotStallALeader(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); shortLogs(p) }, func(c *cluster) {
		unaware, successor := c.hideASplit(), -1
		c.watch("one of them is elected", func() bool {
			successor = slices.IndexFunc(unaware, func(n *node) bool { return reportAt(n, "d").Leads })
			return successor >= 0
		})
		c.kill(unaware[(successor+1)%len(unaware)])
		c.filters = nil
		c.mustRecover(c.running())
	})
}

func shortLogs(p *plan) { p.limits.LogBytes, p.limits.Checkpoints = 0, 700*ms }

func reportAt(n *node, start base.Key) replica.Report {
	reports := n.Inspector().Reports(nil)
	return reports[slices.IndexFunc(reports, func(r replica.Report) bool { return r.Span.Start == start })]
}

// watch is within, for a moment that is soon over.
func (c *cluster) watch(what string, holds func() bool) {
	for end := c.Now() + recovery; !holds(); c.pass(ms) {
		if c.Now() > end {
			c.fail("not within %v: %s\n%s", recovery, what, c.describe())
		}
	}
}

// hideASplit kills the only node that knows a split of the range at "d" to be committed, and returns those that have
// it in their logs. One more has only the right half, so it will refuse any snapshot of the whole, once the filters go.
func (c *cluster) hideASplit() (unaware []*node) {
	leader, late := c.pin(world.USEast), c.nodes[2]
	lift := c.sever(allButTime, late)
	c.splitAt(leader, "d")
	for range 100 { // fills the log's segments, so that it is cut
		c.send(leader, &order{statements: []statement{overwriting("a0")}})
		c.pass(100 * ms)
	}
	c.pass(4 * second)
	before := reportAt(leader, "d")
	c.sever(func(m world.Message) bool { return m.Port == rpc.Port(before.ID) }, late)
	lift()
	c.pass(3 * second)
	c.splitAt(leader, "f")
	c.watch("the split is sent", func() bool { return reportAt(leader, "d").Last > before.Last })
	lift = c.decide(func(m world.Message) (world.Fate, bool) {
		return world.Fate{Drop: true}, replication(m) && m.To != leader.ID && m.To != late.ID
	})
	c.pass(8 * second)
	c.kill(leader)
	lift()
	return without(c.running(), late)
}
