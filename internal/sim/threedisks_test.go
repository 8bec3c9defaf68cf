package sim

// These show what three disks at once can still do. Two are expected to fail: see journal/bugs.

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

func TestABlackoutWithOneEmptyDiskNeedsNoOperator(t *testing.T) {
	knownbug.Expect(t, "K33", symptomOf(t, idle, func(c *cluster) (symptom error) {
		wiped := c.nodes[4]
		for _, n := range c.nodes {
			c.cutPower(n)
		}
		c.wipe(wiped)
		c.heal()
		c.startAll()
		if !c.RunUntil(30*second, c.nodes[0].Ready) {
			symptom = errors.New("the four wait for the fifth, which cannot be replaced without them")
			c.force(c.nodes[0])
		}
		c.settle()
		return symptom
	}))
}

// hideACommit has a commit made on two stand-ins and a third node, after the other two have been cut off for a while. It
// then hides the stand-ins' folders, and puts the third back to a copy. It returns what undoes that last step.
func (c *cluster) hideACommit(cutOffFor time.Duration) (undo func()) {
	first := slices.Clone(c.nodes)
	old := c.pin(world.USEast)
	others := without(c.nodes, old)
	for _, n := range others[:2] {
		c.bootUnmounted(n)
		c.settle()
	}
	c.pass(5 * second)
	c.backUp(old)
	lift := c.sever(replication, others[2:]...)
	k := c.send(old, &order{statements: []statement{overwriting("new")}})
	c.watch("it commits", func() bool { return k.done && k.err == nil })
	c.pass(cutOffFor)
	c.kill(old)
	current := old.disk.written()
	c.restore(old)
	for _, n := range without(c.nodes, first...) {
		c.hide(n)
	}
	lift()
	c.start(old)
	return func() {
		c.kill(old)
		old.disk = current
		c.start(old)
	}
}

func TestStandInsAreNotDisplacedWhileTheOthersAreKnownToBeBehind(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		undo := c.hideACommit(5 * second)
		c.pass(30 * second)
		undo()
		c.pass(5 * second)
		c.force(c.nodes[0])
	})
}

func TestAnOldDiskBesideTwoHiddenStandInsLosesNoCommit(t *testing.T) {
	lossy := func(p *plan) { idle(p); p.lossy = true }
	knownbug.Expect(t, "displaced-stand-ins", symptomOf(t, lossy, func(c *cluster) error {
		c.hideACommit(0)
		c.settle()
		ops := []kv.Op{{Kind: kv.Get, Key: "new"}}
		c.mustRun(func(ctx context.Context, n *node) error {
			txn := n.DB().Begin(kv.Options{})
			defer txn.Rollback()
			return txn.Statement(ctx, func() error { return txn.Do(ctx, ops) })
		})
		if ops[0].Row == nil {
			return errors.New("the range has gone on without the commit")
		}
		return nil
	}))
}
