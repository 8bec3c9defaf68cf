package sim

import (
	"context"
	"errors"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sim/world"
)

func TestRetiringACatalogWaitsForItsWritesAndHoldsUpNobody(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		retired := base.Span{Start: "a", End: "c"}
		west, far := c.pinSpan(retired, world.USWest), c.pinSpan(base.Span{Start: "c", End: "g"}, world.EUCentral)
		east, central := c.in(world.USEast)[0], c.in(world.USCentral)[0]
		planned := func(n *node, keys ...base.Key) *call {
			return c.send(n, &order{planned: true, statements: []statement{overwriting(keys...)}})
		}
		await := func(what string, k *call) { c.within(second, what, func() bool { return k.done && k.err == nil }) }
		await("a gateway has a catalog", planned(east, "a0"))
		await("so has another", planned(central, "a1"))

		lift := c.sever(isRequest, far)
		old := planned(east, "a0", "c0") // prepared in the west only
		c.pass(300 * ms)
		var before base.Timestamp
		done := false
		west.process.Go(func() {
			before, _ = west.DB().Begin(kv.Options{}).Snapshot(t.Context(), 0)
			if err := west.Cluster().RaiseBarrier(t.Context(), retired, before); err != nil || !old.done {
				c.fail("a catalog was retired with a write under way: %v", err)
			}
			done = true
		})
		c.pass(300 * ms)
		lift()
		if await("others go on writing", planned(central, "a1")); central.catalog.readAt < before {
			c.fail("a retired catalog was used")
		}
		c.within(recovery, "the catalog is retired", func() bool { return done })
	})
}

// The check of the history holds each result to the place of its transaction.
// This is what stops an index build from writing entries into keys that have been discarded.
func TestABlockIsRefusedUnderARetiredCatalog(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n, done := c.nodes[0], false
		n.process.Go(func() {
			span := base.Span{Start: "x", End: "y"}
			at, _ := kv.Now(t.Context(), n.DB())
			var entry sorted.Builder
			entry.Add("x1", c.newRow(1), 0)
			txn := n.DB().Begin(kv.Options{At: at, Optimistic: true, Catalog: retiredCatalog(at - 1)})
			err := errors.Join(n.Cluster().RaiseBarrier(t.Context(), span, at), n.Cluster().Discard(t.Context(), span, at),
				txn.Ingest(entry.Sort().Block, kv.UnwrittenKeys))
			if err == nil {
				err = txn.Commit(t.Context())
			}
			if !errors.Is(err, errRetired) {
				c.fail("the block gave %v", err)
			}
			done = true
		})
		c.within(recovery, "the commit has ended", func() bool { return done })
	})
}

var errRetired = errors.New("the index is gone")

// retiredCatalog is a kv.Catalog that no later one can stand in for.
type retiredCatalog base.Timestamp

func (c retiredCatalog) ReadAt() base.Timestamp { return base.Timestamp(c) }

func (retiredCatalog) Refresh(context.Context, base.Timestamp) error { return errRetired }

func TestAChangeLearnsWhatItMadeOfAHotRow(t *testing.T) {
	returning := func(c *cluster, o *order) {
		for range 2 {
			key, change := c.key(), c.add(c.amount()*oneOf[int64](c.rand, -1, 1))
			o.statements = append(o.statements, func(s *session) error {
				_, err := s.do(kv.Op{Kind: kv.Delta, Key: key, Delta: change, After: new([]byte)})
				return err
			})
		}
	}
	runScenario(t, busy(returning, returning, returning, transfer, read), func(c *cluster) {
		peace(c)
		c.kill(c.cast()[0])
		peace(c)
	})
}

// This is what stops an index build from making the entry of a row that has since moved.
func TestAKeyWhoseNothingWasDeletedIsNotUnwritten(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n, done := c.nodes[0], false
		n.process.Go(func() {
			reader := n.DB().Begin(kv.Options{})
			at, _ := reader.Snapshot(t.Context(), 0)
			_ = reader.Do(t.Context(), []kv.Op{{Key: "a0"}}) // the row, as a build reads it
			s := &session{c: c, ctx: t.Context(), process: n.process, db: n.DB()}
			err := s.run(&order{statements: []statement{func(s *session) error { s.put("x", nil); return nil }}}, false)
			_ = host.Sleep(t.Context(), n.process, second) // or its record would be in the way
			txn := n.DB().Begin(kv.Options{At: at, Optimistic: true})
			if err == nil {
				var entry sorted.Builder
				entry.Add("x", c.newRow(1), 0)
				err = txn.Ingest(entry.Sort().Block, kv.UnwrittenKeys)
			}
			if err == nil {
				err = txn.Commit(t.Context())
			}
			if !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrWrongAssumption) { // either way it has not committed
				c.fail("the deletion was missed: %v", err)
			}
			done = true
		})
		c.within(recovery, "all have ended", func() bool { return done })
	})
}

func TestAResultFromADiscardedTableIsNotMadeUp(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.lossy = true }, func(c *cluster) {
		c.pin(world.USWest)
		gateway := c.in(world.USEast)[0]
		lift := c.sever(func(m world.Message) bool {
			var q rpc.Request
			m = unwrap(m)
			return isRequest(m) && codec.Decode(slices.Clone(m.Data[1:]), &q) == nil && q.Kind == rpc.Get && q.Txn.Time != 0
		}, gateway)
		k := c.send(gateway, &order{statements: []statement{func(s *session) error {
			_, err := s.do(kv.Op{Kind: kv.Delta, Key: "a0", Delta: &row.Delta{Adds: []row.Add{integer(balance, 1)}}, After: new([]byte)})
			return err
		}}})
		c.pass(2 * second)
		c.discard(accounts)
		lift()
		c.within(recovery, "the commit says that it cannot tell", func() bool { return k.done && errors.Is(k.err, kv.ErrAmbiguous) })
	})
}

// It has committed, and only the trip for its results is left.
func TestATimeoutAfterTheCommitLeavesNoDoubt(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.lossy = true }, func(c *cluster) {
		c.pin(world.USWest)
		c.decide(func(m world.Message) (world.Fate, bool) {
			var q rpc.Request
			fate := c.intercept(m)
			m = unwrap(m)
			if isRequest(m) && codec.Decode(slices.Clone(m.Data[1:]), &q) == nil && q.Kind == rpc.Get && q.Txn.Time != 0 {
				fate.Delay = 700 * ms
			}
			return fate, true
		})
		c.mustEndWith(c.send(c.in(world.USEast)[0], &order{timeout: 700 * ms, statements: []statement{func(s *session) error {
			_, err := s.do(kv.Op{Kind: kv.Delta, Key: "a0", Delta: &row.Delta{Adds: []row.Add{integer(balance, 1)}}, After: new([]byte)})
			return err
		}}}), nil)
	})
}
