package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/health"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// fewClients keeps every disk and link in use.
func fewClients(p *plan) { p.programs, p.clients = []program{adjust}, 4 }

func (n *node) sick() bool { return n.Health().Report().Sick }

func (c *cluster) elections() (sum int64) {
	for _, n := range c.nodes {
		sum += n.Stats().Elections
	}
	return sum
}

// othersHaveAllLeases asks another node, as a sick one may be slow to notice what it has lost.
func (c *cluster) othersHaveAllLeases(than *node) bool {
	return !slices.ContainsFunc(without(c.nodes, than)[0].Cluster().Ranges(), func(r kv.RangeStatus) bool {
		return r.Leaseholder == 0 || r.Leaseholder == than.ID
	})
}

// mustSicken has a fault strike the node with all the leases. The others must have them, and know why, within the
// time that is promised for a lost region. They must keep them while the fault lasts, and give them back after it.
func mustSicken(t *testing.T, change func(*plan), kind health.Kind, strike func(*cluster, *node) (cure func())) {
	t.Helper()
	runScenario(t, change, func(c *cluster) {
		patient := c.pin(world.USEast)
		others := without(c.nodes, patient)
		cure := strike(c, patient)
		start := c.Now()
		c.within(recovery, "the others have its leases", func() bool { return c.othersHaveAllLeases(patient) })
		c.mustRecover(others)
		took := c.Now() - start
		if took > recovery {
			c.fail("every range took a write only after %v", took)
		}
		t.Logf("every range took a write after %v", took.Round(ms))

		c.pass(2 * second)
		before := c.elections()
		c.pass(10 * second)
		if moved := c.elections() - before; moved > 0 {
			c.fail("%d leases moved while the fault lasted", moved)
		}
		for _, status := range others[0].Cluster().Nodes() {
			wanted := status.ID == patient.ID
			if status.Health.Sick != wanted || status.Health.Has(kind) != wanted {
				c.fail("n%d is published as %+v", status.ID, status.Health)
			}
		}

		cure()
		c.within(15*second, "its leases are back", c.whole)
	})
}

func TestASickNodeWithAFullDiskGivesUpItsLeases(t *testing.T) {
	mustSicken(t, fewClients, health.DiskFull, func(_ *cluster, n *node) func() {
		n.SetDiskFull(true)
		return func() { n.SetDiskFull(false) }
	})
}

func TestTheLeasesOfASickNodeAvoidOverloadedOnes(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		var keys []base.Key
		for i := range 24 {
			keys = append(keys, base.Key([]byte{'a', 'a' + byte(i)}))
		}
		c.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().Split(ctx, keys) })
		patient := c.pin(world.USEast)
		others := without(c.nodes, patient)
		overloaded := c.in(world.USWest)[0]
		overloaded.Health().Set(health.Overloaded, "it has a merchant")
		c.pass(second)
		elections := overloaded.Stats().Elections
		patient.SetDiskFull(true)
		c.within(recovery, "the others have its leases", func() bool { return c.othersHaveAllLeases(patient) })
		if taken := overloaded.Stats().Elections - elections; taken > 0 {
			c.fail("the overloaded node has been given %d leases", taken)
		}

		busiest := slices.MaxFunc(others, func(a, b *node) int { return int(a.Stats().Leases - b.Stats().Leases) })
		busiest.Health().Set(health.Overloaded, "it has too many leases")
		c.within(recovery, "that node has passed them on", func() bool { return busiest.Stats().Leases == 0 })
		for _, n := range others {
			n.Health().Set(health.Overloaded, "")
		}
		patient.SetDiskFull(false)
	})
}

// Clients do not retry "the disk is full", so they must not get it in the moment before the leases have moved.
func TestASickNodeWithAFullDiskTakesWritesUntilItsLeasesHaveMoved(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		keys := []base.Key{"a0", "a1", "a2", "a3"} // in several ranges, since the first lease leaves at once
		c.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().Split(ctx, keys) })
		patient := c.pin(world.USEast)
		patient.SetDiskFull(true)
		c.pass(ms)
		if err := c.outcome(patient, &order{whole: true, statements: []statement{overwriting(keys...)}}); err != nil {
			c.fail("the write failed: %v", err)
		}
		patient.SetDiskFull(false)
	})
}

func TestWritesAreRefusedWhenAllDisksAreFull(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		for _, n := range c.nodes {
			n.SetDiskFull(true)
		}
		c.pass(recovery)
		if err := c.outcome(c.nodes[0], smallWrite()); !errors.Is(err, kv.ErrDiskFull) {
			c.fail("the write ended with %v", err)
		}
		for _, n := range c.nodes {
			n.SetDiskFull(false)
		}
	})
}

func TestASickNodeWithSlowSyncsGivesUpItsLeases(t *testing.T) {
	for _, sync := range []time.Duration{100 * ms, 1800 * ms} {
		mustSicken(t, fewClients, health.SlowDisk, func(_ *cluster, n *node) func() {
			n.slowSyncs = sync
			return func() { n.slowSyncs = 0 }
		})
	}
}

// Once its leases have gone, nothing is written that could show whether the disk is quick again.
func TestASickNodeFindsThatItsIdleDiskIsQuickAgain(t *testing.T) {
	mustSicken(t, idle, health.SlowDisk, func(c *cluster, n *node) func() {
		n.slowSyncs = 300 * ms
		c.mustCommit(overwriting("a0"))
		return func() { n.slowSyncs = 0 }
	})
}

func TestASickNodeThatCannotReplicateHasItsLeasesTaken(t *testing.T) {
	slowtest.Skip(t)
	data := func(m world.Message) bool { return m.Class != host.Control }
	large := func(m world.Message) bool { return len(m.Data) > 1400 }
	for _, lost := range []struct {
		kind    func(world.Message) bool
		out, in bool
	}{{data, true, false}, {data, false, true}, {large, true, false}, {large, false, true}, {data, true, true}} {
		mustSicken(t, fewClients, health.CannotReplicate, func(c *cluster, n *node) func() {
			cure := c.sever(func(m world.Message) bool {
				return lost.kind(m) && (lost.out && m.From.Node == n.ID || lost.in && m.To == n.ID)
			}, n)
			c.send(n, &order{whole: true, statements: []statement{func(s *session) error {
				s.put("y", row.Append(c.newRow(1), row.Field{Column: 99, Kind: row.Opaque, Bytes: make([]byte, 2000)}))
				return nil
			}}})
			return cure
		})
	}
}

func TestASickNodeBehindASlowLinkGivesUpItsLeases(t *testing.T) {
	mustSicken(t, fewClients, health.SlowNetwork, func(c *cluster, n *node) func() {
		return c.decide(func(m world.Message) (world.Fate, bool) {
			fate := c.intercept(m) // which also notes the commit timestamps for the history's check
			if live(m) && m.From.Node == n.ID && m.To != n.ID {
				fate.Delay += 800 * ms
			}
			return fate, true
		})
	})
}

// The probes pass, but the node hears from no follower, so it knows of none that is fit to take a lease over.
func TestASickNodeWhoseTransfersFailHasItsLeasesTaken(t *testing.T) {
	mustSicken(t, fewClients, health.DiskFull, func(c *cluster, n *node) func() {
		lift := c.sever(replication, n)
		c.send(n, smallWrite())
		c.pass(4 * second)
		n.SetDiskFull(true)
		return func() {
			n.SetDiskFull(false)
			lift()
		}
	})
}

func smallWrite() *order { return &order{whole: true, statements: []statement{overwriting("a0")}} }

func TestClientsLeaveAPoorGatewayOnlyForAHealthyOneInItsRegion(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes = append(p.nodes, world.USEast) }, func(c *cluster) {
		patient, other := c.in(world.USEast)[0], c.in(world.USEast)[1]
		if patient.Stats().Replicas == 0 {
			patient, other = other, patient
		}
		patient.SetDiskFull(true)
		if patient.clientsShouldLeave() {
			c.fail("clients are sent away for a full disk")
		}
		patient.SetDiskFull(false)
		c.sever(live, patient)
		c.within(recovery, "its clients are sent away", patient.clientsShouldLeave)
		c.kill(other)
		c.within(recovery, "the region's last node takes clients", func() bool { return !patient.clientsShouldLeave() })
	})
}

func TestOnlyAMinorityIsSick(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		for _, n := range c.nodes[1:] {
			n.SetDiskFull(true)
		}
		c.pass(2 * second)
		if sick := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.sick() }); len(sick) != 2 {
			c.fail("%v are sick", sick)
		}
		for _, n := range c.nodes {
			n.SetDiskFull(false)
		}
	})
}

func TestHiccupsAndSharedTroublesMakeNobodySick(t *testing.T) {
	for name, strike := range map[string]func(*cluster, *node){
		"pauses of 400 ms": func(c *cluster, n *node) {
			for range 8 {
				n.process.Pause()
				c.pass(400 * ms)
				n.process.Resume()
				c.pass(second + c.upTo(2*second))
			}
		},
		"a hundredth of the messages lost": func(c *cluster, _ *node) {
			c.Conditions.Loss = 0.01
			c.pass(20 * second)
			c.Conditions = calm
		},
		"every disk slow": func(c *cluster, _ *node) {
			for _, sync := range []time.Duration{200 * ms, 0} {
				for _, n := range c.nodes {
					n.slowSyncs = sync
				}
				c.pass(8 * second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, fewClients, func(c *cluster) {
				leader := c.pin(world.USEast)
				before, watching := c.elections(), true
				c.Every(100*ms, func() {
					if i := slices.IndexFunc(c.nodes, (*node).sick); watching && i >= 0 {
						c.fail("%v is sick: %s", c.nodes[i], c.nodes[i].Health().Report().Reasons())
					}
				})
				strike(c, leader)
				watching = false
				if moved := c.elections() - before; moved > 0 {
					c.fail("%d leases moved", moved)
				}
			})
		})
	}
}
