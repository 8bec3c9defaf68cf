package sim

// A scenario for each bug in journal/bugs.md that the simulator can show. planted_test.go puts each back.

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

func TestNothingIsAcknowledgedBeforeItsSync(t *testing.T) {
	runScenario(t, func(p *plan) { busy(blindPair)(p); p.syncTime = 300 * ms }, func(c *cluster) {
		for _, n := range c.nodes {
			c.cutPower(n)
		}
	})
}

func TestASnapshotKeepsAFollowersPromise(t *testing.T) {
	runScenario(t, func(p *plan) { p.limits.LogBytes, p.limits.Checkpoints = 0, 700*ms }, func(c *cluster) {
		c.pin(world.USWest)
		c.sever(replication, c.in(world.EUCentral)...)
		c.pass(8 * second)
		c.closing = true
		c.pass(second)
	})
}

func TestABlindWriteKeepsTheConditionsOfAnEarlierChange(t *testing.T) {
	runScenario(t, busy(func(c *cluster, o *order) {
		key := c.key()
		o.statements = []statement{changing(false, key, c.add(-c.amount())), overwriting(key)}
	}), peace)
}

func TestAGetBesideAChangeLosesNoWrite(t *testing.T) {
	runScenario(t, busy(func(c *cluster, o *order) { o.statements = []statement{changingAndGetting(c.key(), c.add(1))} }), peace)
}

func TestAFailedLockLeavesNoMixedState(t *testing.T) {
	runScenario(t, busy(blindPair, lockAndRewrite, func(c *cluster, o *order) {
		key := c.key()
		o.whole, o.persists, o.statements = false, true, []statement{
			doing(kv.Op{Key: c.key()}),
			doing(kv.Op{Kind: kv.Lock, Key: key}),
			doing(kv.Op{Key: key}),
		}
	}), peace)
}

func TestAReadOnlyCommitNoticesAFailedLock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		wait := func(s *session) error { return host.Sleep(s.ctx, s.process, 2*second) }
		c.send(c.nodes[0], &order{persists: true, statements: []statement{
			scanning(accounts, 0, false), wait, changing(false, "a0", &row.Delta{}), doing(kv.Op{Kind: kv.Lock, Key: "a0"}),
		}})
		c.pass(second)
		c.mustCommit(deleting("a0"))
		c.pass(6 * second)
	})
}

func TestALongWaitIsNotDeclinedOnACollectedRow(t *testing.T) {
	runScenario(t, func(p *plan) {
		busy(transfer, transfer, adjust, lockAndRewrite)(p)
		p.limits.Retention, p.limits.Checkpoints, p.hotRows, p.clients, p.splits = 500*ms, 700*ms, 1, 32, 0
	}, func(c *cluster) { c.pass(12 * second) })
}

func TestADeclineIsNotKeptIfTheKeyWasUsed(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		wait := func(s *session) error { return host.Sleep(s.ctx, s.process, 3*second) }
		debit := changing(false, "a0", c.add(-1))
		c.send(c.nodes[0], &order{key: "k1", persists: true, statements: []statement{wait, debit, debit}})
		c.pass(second)
		c.send(c.nodes[1], &order{key: "k1", statements: []statement{deleting("a0")}})
		c.pass(5 * second)
	})
}

func TestALockNoticesACollectedDeletion(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.Retention, p.limits.Checkpoints = 500*ms, 700*ms }, func(c *cluster) {
		wait := func(s *session) error { return host.Sleep(s.ctx, s.process, 10*second) }
		c.send(c.nodes[0], &order{statements: []statement{doing(kv.Op{Key: "a1"}), wait, doing(kv.Op{Kind: kv.Lock, Key: "a0"})}})
		c.pass(second)
		c.mustCommit(overwriting("a1"))
		c.mustCommit(deleting("a0"))
		for range 8 { // enough garbage to be worth collecting
			c.mustCommit(overwriting("b0", "b1", "b2", "c0", "c1", "c2"))
		}
		c.pass(10 * second)
	})
}

func TestARecordIsRecoveredThoughItsLeaseKeepsMoving(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		gateway := c.in(world.USWest)[0]
		c.pin(world.USEast)
		c.filters = append(c.filters, &filter{ids([]*node{gateway}), func(m world.Message) bool {
			return isRequest(m) && c.Label() == nil // its prepare gets through, and its outcome never
		}})
		c.send(gateway, &order{whole: true, statements: []statement{overwriting("a0")}})
		for _, region := range []world.Region{world.USCentral, world.USEast, world.USCentral, world.USEast} {
			c.pass(2 * second)
			n := c.in(region)[0]
			n.process.Go(func() { _ = n.Cluster().SetHome(t.Context(), base.Everything, n.Region) })
		}
		if slices.ContainsFunc(c.inspect(), func(r replica.Report) bool { return len(r.Records) > 0 }) {
			c.fail("the record is still there")
		}
	})
}

func TestAReplicaWithTheBestLogAndNoRowsGetsASnapshot(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes = p.nodes[:3] }, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.backUp(leader)
		c.mustCommit(overwriting("a0"))
		c.pass(4 * second) // until the log has been cut beyond the copy's rows
		c.sever(replication, leader)
		c.send(leader, &order{whole: true, statements: []statement{overwriting("a1")}}) // an entry that only it gets
		c.pass(200 * ms)
		for _, n := range c.nodes {
			c.cutPower(n)
		}
		leader.disk.rows = leader.backup.synced().rows
	})
}

func TestAGetAfterADeclineReadsTheSnapshot(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		wait := func(s *session) error { return host.Sleep(s.ctx, s.process, 2*second) }
		k := c.send(c.nodes[0], &order{statements: []statement{
			scanning(accounts, 0, false), wait, changing(false, "a0", &row.Delta{}), doing(kv.Op{Key: "a0"}),
		}})
		c.pass(second)
		c.mustCommit(deleting("a0"))
		if c.pass(4 * second); len(k.record.Steps) > 2 {
			c.fail("a row has gone from the snapshot of %v", k.record)
		}
	})
}

func TestALearnersLogSetsNoFloor(t *testing.T) {
	runScenario(t, func(p *plan) { busy(adjust)(p); p.nodes, p.syncTime = p.nodes[:1], 200*ms }, func(c *cluster) {
		founder := c.nodes[0]
		c.grow(world.USEast)
		c.within(patience, "it has a learner", func() bool { return c.nodes[1].Stats().Replicas > 0 })
		founder.stalledUntil = c.Now() + second // the learner gets entries that the only voter never syncs
		c.pass(900 * ms)
		c.cutPower(founder)
	})
}

func TestAHeldRequestDoesNotUpsetAHandover(t *testing.T) {
	runScenario(t, withItsOwnRanges(idle), func(c *cluster) {
		// The first follower in line is nearer than the transferee, and holds the requests of one that lags.
		leader, laggard := c.pin(world.USEast), c.in(world.USWest)[0]
		transferee := c.in(world.EUCentral)[0]
		c.Partition(ids([]*node{laggard}), ids([]*node{leader, transferee}), world.Drop)
		c.mustCommit(overwriting("a0"))
		c.pass(4 * second)
		c.sever(func(m world.Message) bool { return m.Port == host.DirectoryPort }, laggard)
		for range 12 {
			before := leader.Stats().Elections + transferee.Stats().Elections
			to := transferee
			to.process.Go(func() { _ = to.Cluster().SetHome(t.Context(), base.Everything, to.Region) })
			c.pass(2*second + c.upTo(second))
			if n := leader.Stats().Elections + transferee.Stats().Elections - before; n > 1 || c.nodes[1].Stats().Elections+c.nodes[3].Stats().Elections > 0 {
				c.fail("one handover took more than one election")
			}
			leader, transferee = transferee, leader
		}
	})
}

func TestAHandoverToANewVoterCompletes(t *testing.T) {
	runScenario(t, func(p *plan) { p.clients, p.splits = 0, 4 }, func(c *cluster) {
		c.pin(world.USEast)
		c.grow(world.USEast, world.USEast)
		for range 30 {
			c.within(second, "every range has a lease", func() bool { return len(c.leases) == len(c.nodes[0].Cluster().Ranges()) })
			c.pass(100 * ms)
		}
	})
}

func TestAStalledHandoverIsGivenUp(t *testing.T) {
	runScenario(t, func(p *plan) { p.clients = 0 }, func(c *cluster) {
		leader := c.pin(world.USEast)
		lift := c.sever(replication, leader)
		leader.process.Go(func() { _ = leader.Drain(t.Context()) })
		c.pass(second)
		lift()
		c.within(5*second, "the leases have left", func() bool { return leader.Stats().Leases == 0 })
		c.kill(leader)
	})
}

func TestRangesThatMovedSinceTheCheckpointOutliveABlackout(t *testing.T) {
	runScenario(t, func(p *plan) { p.limits.Checkpoints, p.splits, p.clients = 12*second, 4, 2 }, func(c *cluster) {
		c.grow(world.USEast, world.USWest, world.EUWest)
		c.settle()
		for _, n := range c.nodes {
			c.cutPower(n)
		}
	})
}

func TestACopyFromWhenTheFounderWasAloneDoesNotLead(t *testing.T) {
	runScenario(t, func(p *plan) { p.nodes = p.nodes[:1] }, func(c *cluster) {
		founder := c.nodes[0]
		lift := c.sever(rangesOnly, founder)
		c.grow(world.USCentral, world.USWest)
		c.pass(1200 * ms)
		c.backUp(founder)
		lift()
		c.settle()
		c.pass(2 * second)
		c.restore(founder)
		c.sever(replication, founder)
		c.start(founder)
		c.pass(8 * second)
	})
}

func TestAFloorThatNoLogReachesIsLowered(t *testing.T) {
	runScenario(t, func(p *plan) { busy(blindPair)(p); p.nodes, p.splits = p.nodes[:3], 0 }, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.backUp(leader)
		c.sever(replication, leader)
		c.send(leader, &order{whole: true, statements: []statement{overwriting(probeKey(accounts))}}) // an entry that only it gets
		c.pass(200 * ms)
		for _, n := range c.nodes {
			c.cutPower(n)
		}
		c.filters = nil
		c.startAll()
		c.within(patience, "the others have polled it", func() bool {
			return c.nodes[1].Stats().Replicas > 0 && c.nodes[1].Stats().ReplicasInDoubt+c.nodes[2].Stats().ReplicasInDoubt == 0
		})
		c.restore(leader)
	})
}

func TestAVoterThatMissedASplitIsStartedWithoutALeader(t *testing.T) {
	missASplit(t, func(*cluster) {})
}

// The new half is younger than the reboot, so its replica has nothing that it could have forgotten.
func TestAReplicaBornAfterARebootIsNotInDoubt(t *testing.T) {
	missASplit(t, func(c *cluster) {
		blackout(c)
		c.heal()
		c.settle()
	})
}

func missASplit(t *testing.T, before episode) {
	runScenario(t, func(p *plan) { p.nodes, p.splits, p.limits.LogBytes, p.limits.Checkpoints = p.nodes[:3], 0, 0, 700*ms }, func(c *cluster) {
		before(c)
		leader, late := c.pin(world.USEast), c.nodes[2]
		lift := c.sever(allButTime, late)
		c.splitAt(leader, "d")
		c.pass(8 * second) // until the log with the split has been cut
		// The left half sends it a snapshot; the right half's leader dies first.
		c.filters = append(c.filters, &filter{ids([]*node{late}), func(m world.Message) bool {
			return rangesOnly(m) && m.Port != firstRangePort
		}})
		lift()
		c.pass(3 * second)
		c.kill(leader)
		c.filters = nil
		c.mustRecover(c.running())
	})
}

func TestAFullDiskTakesDeletions(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		setFull := func(full bool) {
			for _, n := range c.nodes {
				n.Core.SetDiskFull(full)
			}
		}
		setFull(true)
		c.mustCommit(deleting("a0"))
		setFull(false)
	})
}
