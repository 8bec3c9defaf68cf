package sim

// This shows what three disks at once can still do, and is expected to fail: see journal/bugs.

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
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

func TestABlackoutWithOneDeadNodeNeedsNoOperator(t *testing.T) {
	knownbug.Expect(t, "KB30", symptomOf(t, idle, func(c *cluster) (symptom error) {
		for _, n := range c.nodes {
			c.cutPower(n)
		}
		for _, n := range c.nodes[:4] {
			c.start(n)
		}
		if !c.RunUntil(30*second, c.nodes[0].Ready) {
			symptom = errors.New("four sound disks wait for the fifth")
		}
		c.startAll()
		c.settle()
		return symptom
	}))
}

func TestADeadRegionAndTwoRebootsNeedNoOperator(t *testing.T) {
	knownbug.Expect(t, "KB31", symptomOf(t, idle, func(c *cluster) (symptom error) {
		gateway, rebooted, dead := c.nodes[0], c.nodes[2:4], c.nodes[4]
		c.kill(dead)
		c.mustRecover(c.nodes[:4])
		for _, n := range rebooted {
			c.cutPower(n)
		}
		for _, n := range rebooted {
			c.start(n)
		}
		c.pass(30 * second)
		write := overwriting(probeKey(gateway.Cluster().Ranges()[0].Span))
		if err := c.outcome(gateway, &order{statements: []statement{write}}); errors.Is(err, kv.ErrUnavailable) {
			symptom = errors.New("a range takes no write, with four of five replicas up")
		} else if err != nil {
			c.fail("a write ended with %v", err)
		}
		c.start(dead)
		c.settle()
		c.mustRecover(c.nodes)
		return symptom
	}))
}
