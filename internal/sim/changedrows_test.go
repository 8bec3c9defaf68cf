package sim

import (
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// Neither the stored rows nor the changes are too large by themselves, so only the count of their results refuses this.
func TestAnUpdateThatWidensRowsIsRefusedIfTheyCannotBeLogged(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m", 18)
		c.fill(largeRow, keys)
		wider := padding(largeRow)
		wider.Column++
		widen := kv.Op{Kind: kv.Delta, Delta: &row.Delta{Sets: []row.Field{wider}}}
		c.mustRunTo(kv.ErrTooLarge, c.nodes[1], onEach(widen, keys))
		c.mustRunTo(nil, c.nodes[1], onEach(widen, keys[:8]))
	})
}
