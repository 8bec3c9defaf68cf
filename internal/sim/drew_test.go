package sim

import (
	"fmt"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

func speculativeOrder(statements ...statement) *order {
	return &order{whole: true, speculative: true, statements: statements}
}

// drawing stands for a sequence's value, whose block has just been reserved.
func drawing(n *node, runs *int) statement {
	return func(s *session) error {
		*runs++
		now, _ := n.Clock().Now()
		s.txn.Drew("ids", now.Earliest)
		return nil
	}
}

// rewritingAsItIs leaves a new version of a row with the same contents, as a payment and its refund do.
func rewritingAsItIs(key base.Key) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Kind: kv.Lock, Key: key})
		if err == nil {
			s.put(key, ops[0].Row)
		}
		return err
	}
}

func TestARunThatHasDrawnDoesNotOutlastAWriteOfItsRow(t *testing.T) {
	write := rewritingAsItIs("a0")
	drawBeside(t, write, write)
	drawBeside(t, write, write, write)
}

// Each holder of an advisory lock deletes a key that has no row.
func TestARunThatHasDrawnDoesNotOutlastAnotherHolderOfItsAdvisoryLock(t *testing.T) {
	write := rewritingAsItIs("missing")
	drawBeside(t, write, write)
	drawBeside(t, write, write, write)
}

// An UPDATE that finds its rows by a scan locks them only when its statement ends.
func TestARunThatHasDrawnDoesNotOutlastAWriteOfARowThatItHasScanned(t *testing.T) {
	drawBeside(t, scanning(base.Prefix("a"), 0, false), rewritingAsItIs("a0"), rewritingAsItIs("a0"))
}

// drawBeside has a run draw after one statement, and another transaction commit a write before the run goes on.
func drawBeside(t *testing.T, before, write statement, after ...statement) {
	kinds := map[string]func(...statement) *order{"speculating": speculativeOrder, "shipped": shipped}
	for drawer, drawerOrder := range kinds {
		for writer, writerOrder := range kinds {
			t.Run(fmt.Sprint(drawer, " beside ", writer), func(t *testing.T) {
				runScenario(t, func(p *plan) { idle(p); p.lossy = true }, func(c *cluster) {
					n := c.pin(world.USEast)
					runs := 0
					slowAtFirst := func(s *session) error {
						if runs > 1 {
							return nil
						}
						return pausing(400 * ms)(s)
					}
					statements := append([]statement{before, drawing(n, &runs), slowAtFirst}, after...)
					drawn := c.send(n, drawerOrder(statements...))
					c.pass(100 * ms)
					written := c.send(n, writerOrder(write))
					c.within(5*second, "both commit", allCommitted(written, drawn))
					if runs == 1 {
						c.fail("the run has committed behind a later write")
					}
				})
			})
		}
	}
}

// A lock on a row that is not written leaves no version behind.
func TestARunThatHasDrawnDoesNotOutlastAnotherLockerOfItsRow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		runs := 0
		lock := doing(kv.Op{Kind: kv.Lock, Key: "a0"})
		drawn := c.send(n, speculativeOrder(lock, drawing(n, &runs), pausing(400*ms), overwriting("y")))
		c.pass(100 * ms)
		later := c.send(n, speculativeOrder(lock, drawing(n, new(int)), overwriting("z")))
		c.within(5*second, "the later one commits", allCommitted(later))
		passed := !drawn.done
		c.within(5*second, "the first one commits", allCommitted(drawn))
		if passed && runs == 1 {
			c.fail("it has committed with its first value, after a later holder of its lock")
		}
	})
}

// Each group's rows are newer than the block that its members draw from, but they are the previous group's.
func TestGroupsWhoseMembersDrawFromOneBlockAreNotRefused(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		reserved, _ := n.Clock().Now()
		draw := func(s *session) error {
			s.txn.Drew("ids", reserved.Earliest)
			return nil
		}
		waits := c.keepSending(n, 8, c.Now()+2*second, shipped(rewriting("a0"), draw))
		c.pass(3 * second)
		if refused := n.Stats().RefusedGroups; refused > 0 || len(*waits) < 40 {
			c.fail("%d groups were refused, and %d members committed", refused, len(*waits))
		}
	})
}
