package sim

// This shows what three disks at once can still do, and is expected to fail: see journal/bugs.

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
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
