package sim

// Scenarios for the guarantors of the catalog's lease. As in catalog_test.go, each ends with the check of the history.

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/cataloglease"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

func guarantorMessages(m world.Message) bool { return unwrap(m).Port == host.GuarantorPort }

// changeWhileReading has one node replace a view, while another keeps reading it until a second after that.
func (c *cluster) changeWhileReading(limit time.Duration, changer, reader *node) {
	change := c.send(changer, replacing("v0"))
	c.within(limit, "the change commits", func() bool {
		c.send(reader, using("v0"))
		c.pass(100 * ms)
		return change.done && change.err == nil
	})
	for range 10 {
		c.send(reader, using("v0"))
		c.pass(100 * ms)
	}
}

func TestAViewChangesWithin10sOfARegionsLoss(t *testing.T) {
	losses := map[string]func(*cluster, *node){
		"killed":  (*cluster).kill,
		"paused":  func(_ *cluster, n *node) { n.process.Pause() },
		"cut off": func(c *cluster, n *node) { c.sever(func(world.Message) bool { return true }, n) },
		"deaf":    func(c *cluster, n *node) { c.drop(func(m world.Message) bool { return m.To == n.ID }) },
		"no time": func(c *cluster, n *node) { c.sever(onlyTime, n) },
	}
	for name, lose := range losses {
		for _, region := range []world.Region{world.USEast, world.EUCentral} { // with the catalog's range, and without
			t.Run(fmt.Sprint(region, " ", name), func(t *testing.T) {
				runScenario(t, idle, func(c *cluster) {
					_, west, _ := c.leaseEverywhere()
					c.pass(c.upTo(second))
					lost := c.in(region)[0]
					c.send(lost, using("v0", overwriting("a0")))
					c.pass(c.upTo(100 * ms))
					lose(c, lost)
					c.within(recovery, "a change commits", func() bool {
						change := c.send(west, replacing("v0"))
						return c.RunUntil(recovery, change.ended) && change.err == nil
					})
					c.Intercept = c.intercept
				})
			})
		}
	}
}

// cutAllButGuarantors leaves a node its time and its guarantors, so that only they can end its lease early.
func (c *cluster) cutAllButGuarantors(n *node) {
	c.sever(func(m world.Message) bool { return allButTime(m) && !guarantorMessages(m) }, n)
}

func TestAViewsGuarantorsStopGrantingToAMarkedHolder(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.cutAllButGuarantors(far)
		c.changeWhileReading(recovery, east, far)
		c.pass(cataloglease.Term) // in which the guarantors forget it, and its last readers still wait
	})
}

func TestAViewsGuarantorsRefuseAMarkedHolderAfterTheirRestart(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, far := c.leaseEverywhere()
		c.cutAllButGuarantors(far)
		c.drop(func(m world.Message) bool { // one guarantor never hears of the mark
			return guarantorMessages(m) && m.From.Node == east.ID && m.To == c.in(world.EUWest)[0].ID
		})
		c.changeWhileReading(recovery, east, far)
		for _, n := range []*node{west, c.in(world.USCentral)[0]} {
			c.kill(n)
			c.start(n)
		}
		for range 50 {
			c.send(far, using("v0"))
			c.pass(100 * ms)
		}
		c.Intercept = c.intercept
	})
}

func TestAViewOutwaitsAHolderWhoseGuarantorsItCannotReach(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.cutAllButGuarantors(far)
		c.drop(func(m world.Message) bool { // so the changer hears two guarantors of five
			return guarantorMessages(m) && m.From.Node == east.ID && m.To != far.ID
		})
		c.changeWhileReading(leaseRunsOut, east, far)
		c.Intercept = c.intercept
	})
}

// Its prepare is lost for longer than a grant lasts, as in a slow failover.
func TestAViewsUserCommitsInOneAttemptAcrossAFailover(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		_, west, far := c.leaseEverywhere()
		attempts := map[any]bool{}
		end := c.Now() + 5*second
		lift := c.drop(func(m world.Message) bool {
			q, ok := requestIn(m)
			if !ok || q.Kind != rpc.Prepare || q.First() != "a0" {
				return false
			}
			attempts[q.Txn] = true
			return c.Now() < end
		})
		k := c.send(far, using("v0", func(s *session) error { s.put("a0", c.newRow(1)); return nil }))
		c.keepReading(west, "a1", 8*second)
		lift()
		if !k.done || k.err != nil || len(attempts) != 1 {
			c.fail("it took %d attempts: %v", len(attempts), k.err)
		}
	})
}

// The gateway gives up on its prepare, which arrives while its window is still open.
func TestAViewChangesOnlyAfterTheCommitsThatTheirGatewaysGaveUpOn(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, far := c.leaseEverywhere()
		c.holdPrepares(far, west, 2800*ms)
		c.sever(func(m world.Message) bool { return isRequest(m) && !prepares(m) && m.To == west.ID }, far)
		user := using("v0", func(s *session) error { s.put("a0", c.newRow(1)); return nil })
		user.timeout = 100 * ms
		user.prompt = true
		c.within(2*second, "the gateway gives up", c.send(far, user).ended)
		change := c.send(east, replacing("v0"))
		c.keepReading(west, "a1", 3*second)
		c.within(recovery, "the change commits", func() bool { return change.done && change.err == nil })
	})
}

// The prepare is lost until a change has committed, which its node has either acknowledged or missed.
func TestAViewsUserDoesNotHaveItsWindowExtendedPastAChange(t *testing.T) {
	for _, missed := range []bool{false, true} {
		runScenario(t, idle, func(c *cluster) {
			east, west, far := c.leaseEverywhere()
			toWest := func(m world.Message) bool { return prepares(m) && unwrap(m).To == west.ID }
			lift := c.sever(func(m world.Message) bool { return toWest(m) || missed && allButTime(m) }, far)
			k := c.send(far, using("v0", func(s *session) error { s.put("a0", c.newRow(1)); return nil }))
			c.pass(10 * ms)
			c.mustEnd(7*second, "a change commits", east, replacing("v0"))
			liftRest := c.sever(toWest, far)
			lift()
			c.keepReading(west, "a1", 2500*ms)
			liftRest()
			c.keepReading(west, "a1", 4*second)
			c.within(2*recovery, "the user's commit ends", k.ended)
		})
	}
}

// The change's prepares are slow, so its windows grow. Its node dies early in one of 14 s or more.
func TestAViewIsUsedSoonAfterItsChangerHasDiedWithALongWindow(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.orphanedAfter = 25 * second }, func(c *cluster) {
		east, west, far := c.leaseEverywhere()
		attempts := map[any]time.Duration{} // when each one's prepares arrive
		c.decide(func(m world.Message) (world.Fate, bool) {
			fate := c.intercept(m)
			if q, ok := requestIn(m); ok && q.Kind == rpc.Prepare && m.From.Node == far.ID && q.Before != 0 {
				attempts[q.Txn] = cmp.Or(attempts[q.Txn], c.Now()+8500*ms)
				fate.Delay = max(attempts[q.Txn]-c.Now(), 0)
			}
			return fate, true
		})
		c.send(far, replacing("v0"))
		c.within(3*recovery, "there is a third attempt", func() bool {
			c.send(east, &order{statements: []statement{doing(kv.Op{Key: "v1"})}})
			c.pass(100 * ms)
			return len(attempts) > 2
		})
		c.kill(far)
		c.mustEnd(6*second, "the view is read", west, using("v0"))
		for range 30 {
			c.send(west, using("v0"))
			c.pass(200 * ms)
		}
		c.Intercept = c.intercept
	})
}
