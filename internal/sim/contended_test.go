package sim

import (
	"slices"
	"testing"
)

// A gateway ships all runs of a statement for as long as the executor says that they are contended.
func TestMereAdditionsDoNotCountAsContended(t *testing.T) {
	for want, change := range map[bool]statement{false: adding("a0"), true: rewriting("a0")} {
		runScenario(t, idle, func(c *cluster) {
			for _, n := range slices.Repeat(c.nodes, 2) {
				c.keepSendingOneOf(n, c.Now()+3*second, func() *order { return shipped(change) })
			}
			c.pass(5 * second)
			got := slices.ContainsFunc(c.shipments, func(s *shipment) bool { return s.contended })
			if got != want || len(c.shipments) < 20 {
				c.fail("of %d shipments, whether any was contended is %v", len(c.shipments), got)
			}
		})
	}
}
