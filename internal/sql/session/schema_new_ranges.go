package session

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
)

// Each table begins a range. A split takes three times as long as the commit of CREATE TABLE, so a node that makes
// one table after another splits ahead of them. The ranges that no table takes are merged away again.

const (
	spacesAhead = 16
	// tablesInARow is how many must have been made, each within inARow of the last.
	tablesInARow, inARow = 3, time.Second
)

// tableRun is the tables that a node has made lately.
type tableRun struct {
	mu     sync.Mutex
	length int
	lastAt time.Time
	upTo   base.Key // where it has last split ahead
}

// boundsAhead counts a new table, which ends at a key, and returns where to split for those that may follow it.
func (r *tableRun) boundsAhead(end base.Key, in *catalog.Snapshot) (bounds []base.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.lastAt) > inARow {
		r.length = 0
	}
	r.length++
	r.lastAt = time.Now()
	if r.length < tablesInARow || end <= r.upTo {
		return nil
	}
	bounds = in.NextBounds(spacesAhead)
	r.upTo = bounds[len(bounds)-1]
	return bounds
}

// noteGarbage comes before the commit of a schema change. It returns the spans which that leaves with no owner, and has it
// store a note of each. So they are discarded even if this node never hears of the commit.
func (sc *schemaChanges) noteGarbage() []base.Span {
	s := sc.s
	var loads []*catalog.Load
	for _, l := range slices.Concat(s.txn.loads, s.txn.othersLoads) {
		loads = append(loads, l.Load)
	}
	garbage := s.pin.Garbage(loads)
	for _, span := range garbage {
		retention.Note(s.txn.kv, span)
	}
	s.runner.reprieve(garbage)
	return garbage
}

// commitSchemaChange gives the new tables their ranges while it commits. If the commit fails, the next tables get those.
func (sc *schemaChanges) commitSchemaChange() error {
	s := sc.s
	var splitting sync.WaitGroup
	defer splitting.Wait()
	if bounds, _ := catalog.Difference(s.pin.WithoutLoads(), s.pin.Snapshot()); len(bounds) > 0 {
		ahead := s.engine.newTables.boundsAhead(bounds[len(bounds)-1], s.pin.Snapshot())
		splitting.Go(func() { s.engine.splitForTables(bounds, ahead) })
	}
	return s.txn.kv.Commit(s.env.Context)
}

// splitForTables may fail, and the tables then share ranges.
func (e *Engine) splitForTables(bounds, ahead []base.Key) {
	_ = e.persist(2, func(ctx context.Context) error {
		if ahead != nil {
			if err := e.config.Cluster.Divide(ctx, append(ahead, bounds...)); err != nil {
				return err
			}
		}
		return e.config.Cluster.Split(ctx, bounds)
	})
}
