package sim

import (
	"context"
	"fmt"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// An unsafe recovery takes each range back to a moment of its own, and half of one catalog does not fit half of another.
func TestTheCatalogsDefinitionsStayInOneRange(t *testing.T) {
	small := func(p *plan) { p.clients, p.splits, p.limits.RangeBytes = 0, 0, smallRange }
	runScenario(t, small, func(c *cluster) {
		await := func(what string, work func(context.Context, *node) error) {
			done := false
			c.command(work, func() { done = true })
			c.within(patience, what, func() bool { return done })
		}
		for i := range 40 {
			await("a definition is written", func(ctx context.Context, n *node) error {
				txn := n.DB().Begin(kv.Options{})
				defer txn.Rollback()
				definition := row.Field{Kind: row.Opaque, Bytes: make([]byte, smallRange/4)}
				for j := range definition.Bytes {
					definition.Bytes[j] = byte(c.newSerial().Int * 2654435761 >> 16) // so that it does not compress
				}
				txn.Put(kv.Definitions.Start+base.Key(fmt.Sprint(i)), row.Append(nil, definition))
				return txn.Commit(ctx)
			})
		}
		ranges := func() []kv.RangeStatus { return c.nodes[0].Cluster().Ranges() }
		c.within(patience, "the first range splits", func() bool { return len(ranges()) > 1 })
		c.pass(20 * second)
		for _, r := range ranges() {
			if r.Span.Overlaps(kv.Definitions) && !r.Span.Covers(kv.Definitions) {
				c.fail("the range %v has only some of the definitions", r.Span)
			}
		}
		await("they are dropped", func(ctx context.Context, n *node) error {
			return n.Cluster().Discard(ctx, kv.Definitions, base.MaxTimestamp)
		})
	})
}

func TestTheRowsOfTheCatalogsLeasesDoNotSplitForTheirLoad(t *testing.T) {
	busy := func(p *plan) { p.clients, p.splits, p.limits.RangeRate = 0, 0, 20 }
	runScenario(t, busy, func(c *cluster) {
		for i := range 4000 {
			c.command(func(ctx context.Context, n *node) error {
				txn := n.DB().Begin(kv.Options{})
				defer txn.Rollback()
				return txn.Do(ctx, []kv.Op{{Kind: kv.Get, Key: kv.CatalogLeases.Start + base.Key(fmt.Sprint("test ", i%100))}})
			}, func() {})
			c.pass(second / 200)
		}
		for _, r := range c.nodes[0].Cluster().Ranges() {
			if r.Span.Overlaps(kv.CatalogLeases) && !r.Span.Covers(kv.CatalogLeases) {
				c.fail("the range %v has only some of the leases", r.Span)
			}
		}
	})
}

// The gateway of a large transaction asks for splits among its keys.
func TestALargeMigrationLeavesTheDefinitionsInOneRange(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		await := func(what string, work func(context.Context, *node) error) {
			done := false
			c.command(work, func() { done = true })
			c.within(patience, what, func() bool { return done })
		}
		await("the migration commits", func(ctx context.Context, n *node) error {
			txn := n.DB().Begin(kv.Options{})
			defer txn.Rollback()
			for i := range 3 * c.limits.Sizes.PartItems() {
				txn.Put(kv.Definitions.Start+base.Key(fmt.Sprint(i)), row.Append(nil, padding(1)))
			}
			return txn.Commit(ctx)
		})
		c.pass(second)
		for _, r := range c.nodes[0].Cluster().Ranges() {
			if r.Span.Overlaps(kv.Definitions) && !r.Span.Covers(kv.Definitions) {
				c.fail("the range %v has only some of the definitions", r.Span)
			}
		}
		await("they are dropped", func(ctx context.Context, n *node) error {
			return n.Cluster().Discard(ctx, kv.Definitions, base.MaxTimestamp)
		})
	})
}
