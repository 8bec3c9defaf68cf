package sim

import (
	"context"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

func TestAChangeIsReadThoughItsTwoRowsExceedAMessage(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		const key, size = base.Key("large"), shortMessage * 6 / 10
		c.mustCommit(filling(size, key))
		start, _ := c.nodes[0].Clock().Now()
		c.pass(second)
		c.mustCommit(filling(size+1, key))
		var page kv.ChangePage
		var err error
		done := false
		c.command(func(ctx context.Context, n *node) error {
			now, _ := n.Clock().Now()
			page, err = kv.WholeChanges(ctx, n.DB(), n.Cluster(), kv.ChangeQuery{Spans: []base.Span{base.Point(key)},
				After: start.Latest, Through: now.Latest, Mode: kv.EveryChangeWithPrevious, MaxBytes: 1 << 20})
			return nil
		}, func() { done = true })
		c.within(patience, "the changes are read", func() bool { return done })
		if err != nil || len(page.Changes) != 1 || len(page.Changes[0].Previous) != len(page.Changes[0].Row)-1 {
			t.Errorf("it read %d changes: %v", len(page.Changes), err)
		}
	})
}
