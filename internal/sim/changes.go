package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/history"
)

// changeReader follows the changes of all keys, as a change feed does, through any node and all faults. At the end
// every page that it got is compared with the serial order.
type changeReader struct {
	position base.Timestamp // it has read up to here
	pages    []changePage
}

type changePage struct {
	query kv.ChangeQuery
	kv.ChangePage
}

// followChanges starts the cluster's changeReader.
func (c *cluster) followChanges() {
	var reading *node
	var next func()
	next = func() {
		if c.closing {
			return
		}
		c.After(c.upTo(600*ms), next)
		running := c.running()
		if len(running) == 0 || reading != nil && reading.up() && !c.oneIn(10) { // its node may be paused
			return
		}
		n := oneOf(c.rand, running...)
		reading = n
		n.process.Go(func() {
			c.readChanges(n)
			reading = nil
		})
	}
	next()
}

func (c *cluster) readChanges(n *node) {
	now, ok := n.Clock().Now()
	if !ok {
		return
	}
	query := kv.ChangeQuery{
		Spans:    []base.Span{{Start: kv.FirstSQLKey, End: base.MaxKey}},
		After:    c.feed.position,
		Through:  now.Latest.Add(-oneOf[time.Duration](c.rand, 0, 300*ms, kv.ClosedAfter, kv.ClosedAfter)),
		Mode:     oneOf(c.rand, kv.EveryChangeWithPrevious, kv.EveryChangeWithPrevious, kv.NewestChange),
		MaxBytes: oneOf(c.rand, 1000, 1<<20, 1<<20),
	}
	if query.Mode == kv.NewestChange { // as an incremental backup does, from long ago
		query.After = query.After.Add(-c.upTo(10 * second))
	}
	page, err := n.Cluster().Changes(context.Background(), query)
	if err == nil {
		page.Changes = slices.DeleteFunc(page.Changes, func(change kv.Change) bool { return inTable(change.Key) })
		c.feed.pages = append(c.feed.pages, changePage{query, page})
	}
	switch {
	case query.Mode == kv.NewestChange:
	case err == nil:
		c.feed.position = max(c.feed.position, page.Through)
	case errors.Is(err, kv.ErrTooOld):
		c.feed.position = max(c.feed.position, query.Through)
	}
}

// checkChanges demands that each page has exactly the writes that the serial order has in its time.
func (c *cluster) checkChanges(order *history.Order) error {
	all := order.Changes()
	for _, page := range c.feed.pages {
		want := slices.DeleteFunc(slices.Clone(all), func(change kv.Change) bool {
			// A range may begin among the cluster's own keys, which no reader asks for, and a probe then writes there.
			unread := change.Key < kv.FirstSQLKey || len(page.Rest) > 0 && change.Key >= page.Rest[0].Start
			return unread || change.Version.Time <= page.query.After || change.Version.Time > page.Through
		})
		if page.query.Mode == kv.NewestChange {
			want = newestOfEachKey(want)
		}
		same := func(a, b kv.Change) bool {
			return a.Key == b.Key && a.Version == b.Version && history.Same(a.Row, b.Row) &&
				history.Same(a.Previous, b.Previous)
		}
		if !slices.EqualFunc(page.Changes, want, same) {
			return fmt.Errorf("the changes in (%d, %d], in mode %d, were read as%s\nand not%s",
				page.query.After, page.Through, page.query.Mode, showChanges(page.Changes), showChanges(want))
		}
		for i := 0; i < len(page.Changes) && page.query.Mode == kv.EveryChangeWithPrevious; i++ {
			if err := checkTrail(page.Changes[i], order); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkTrail demands that a change's trail has every row that its commit has overwritten.
func checkTrail(change kv.Change, order *history.Order) error {
	steps, err := kv.InSteps([]kv.Change{change})
	if err != nil {
		return err
	}
	var got []kv.Change
	for _, step := range steps {
		for _, change := range step.Changes {
			got = append(got, change.Applied())
		}
	}
	want := order.Steps(change.Key, change.Version)
	if !slices.EqualFunc(got, want, func(c kv.Change, row []byte) bool { return history.Same(c.Row, row) }) {
		return fmt.Errorf("a commit has written a key %d times, and its trail has%s", len(want), showChanges(got))
	}
	return nil
}

// tracing has all keys of a transaction leave trails. The guard that it wraps may be nil.
type tracing struct{ kv.Guard }

func (g tracing) BeginAttempt(ctx context.Context) (window kv.Window, err error) {
	if g.Guard != nil {
		window, err = g.Guard.BeginAttempt(ctx)
	}
	window.Traced = func(base.Key) bool { return true }
	return window, err
}

func (g tracing) EndAttempt(committed base.Timestamp, decided bool) {
	if g.Guard != nil {
		g.Guard.EndAttempt(committed, decided)
	}
}

func newestOfEachKey(changes []kv.Change) []kv.Change {
	for i := range changes {
		changes[i].Previous = nil
	}
	slices.Reverse(changes)
	slices.SortStableFunc(changes, func(a, b kv.Change) int {
		return kv.CommitOrder(kv.Change{Key: a.Key},
			kv.Change{Key: b.Key})
	})
	return slices.CompactFunc(changes, func(a, b kv.Change) bool { return a.Key == b.Key })
}

func showChanges(changes []kv.Change) (text string) {
	for _, c := range changes {
		text += fmt.Sprintf("\n\t%q at %d: %s to %s", c.Key, c.Version.Time, history.Show(c.Previous),
			history.Show(c.Row))
	}
	return text
}
