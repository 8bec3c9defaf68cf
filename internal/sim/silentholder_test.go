package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/sim/world"
)

// The holder acknowledges nothing, and takes its first mark off. It is then left with one link, so it has no time
// but still seems to run.
func TestAViewChangesWithin10sBesideAHolderThatIsHalfCutOff(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, far := c.leaseEverywhere()
		cutAt := c.Now() + 2*second
		c.drop(func(m world.Message) bool {
			ends := []base.NodeID{m.From.Node, m.To}
			cut := c.Now() > cutAt && slices.Contains(ends, far.ID) && !slices.Contains(ends, west.ID) && m.From.Node != m.To
			return cut || unwrap(m).Port == host.CatalogPort && m.From.Node == far.ID
		})
		c.changeWhileReading(recovery, east, far)
		c.Intercept = c.intercept
	})
}
