package sim

import "testing"

// Every scrape of a node's metrics makes a report, on the cores that serve payments.
func TestAReportAllocatesNothingForEachRange(t *testing.T) {
	const ranges = 1000
	runScenarioUnder(t, *first, 1, idle, func(c *cluster) {
		allocations := func() float64 { return testing.AllocsPerRun(3, func() { c.nodes[0].picture().Report() }) }
		before := allocations()
		c.splitInto("r", ranges)
		if healthy := c.nodes[0].picture().Report().Ranges.Healthy; healthy < ranges {
			t.Errorf("%d ranges are healthy, want at least %d", healthy, ranges)
		}
		if after := allocations(); after > before+ranges/2 {
			t.Errorf("a report takes %.0f allocations, and took %.0f with %d ranges fewer", after, before, ranges)
		}
	})
}
