package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
)

// staleRetry is how long a node leaves an index alone that it could not rebuild, for a fault of the rows.
const staleRetry = 10 * time.Minute

// watchStaleIndexes has the catalog mended after an unsafe recovery, and rebuilds the indexes that this marks.
func (e *Engine) watchStaleIndexes(ctx context.Context) {
	failedAt := map[catalog.ID]time.Time{}
	var clean *catalog.Snapshot // the last that had none
	for sleep.For(ctx, catalogPoll) == nil {
		if e.catalog.Mend(ctx) != nil || e.catalog.Current().Snapshot == clean {
			continue
		}
		current := e.catalog.Current().Snapshot
		clean = current
		for _, stale := range staleIndexes(current) {
			clean = nil
			if time.Since(failedAt[stale.index.ID]) < staleRetry {
				continue
			}
			err := e.rebuildStale(ctx, stale.table, stale.index.ID)
			if err != nil && !retry.IsTransient(err) && ctx.Err() == nil {
				failedAt[stale.index.ID] = time.Now()
				e.config.Log.Error("cannot rebuild an index after an unsafe recovery; mend the rows, and run REINDEX",
					"table", stale.table.Name, "index", stale.index.Name, "error", err)
			}
		}
	}
}

type staleIndex struct {
	table *catalog.Table
	index *catalog.Index
}

// staleIndexes returns those that need rebuilding, first the ones that writes wait for.
func staleIndexes(s *catalog.Snapshot) []staleIndex {
	var urgent, others []staleIndex
	for _, table := range catalog.All[*catalog.Table](s) {
		for _, index := range table.Indexes {
			switch {
			case !needsRebuilding(index):
			case index.Unique || index.Deferrable:
				urgent = append(urgent, staleIndex{table, index})
			default:
				others = append(others, staleIndex{table, index})
			}
		}
	}
	return append(urgent, others...)
}

func needsRebuilding(index *catalog.Index) bool { return index.Stale && !index.Building }

// rebuildStale rebuilds an index, unless another node is at it or has done so.
func (e *Engine) rebuildStale(ctx context.Context, table *catalog.Table, index catalog.ID) error {
	claim, got := e.claim(ctx, ddl.Job{ID: index})
	defer claim.Rollback()
	if !got {
		return nil
	}
	schema := catalog.Get[*catalog.Schema](e.catalog.Current().Snapshot, table.Parent)
	if schema == nil {
		return nil
	}
	step := func(change func(*Session, *catalog.Table) error) error {
		return e.contain("rebuilding an index", func() error {
			s := e.internalSession(ctx, schema.Parent)
			defer s.closeInternal()
			return s.alterIfStale(table, index, change)
		})
	}
	err := step(func(s *Session, t *catalog.Table) error { return ddl.Reindex(changer{s}, t.ID, t.Index(index)) })
	if err == nil || retry.IsTransient(err) {
		return err
	}
	// The writes that wait for it must be told.
	return cmp.Or(step(func(s *Session, t *catalog.Table) error {
		if !t.Index(index).Unmendable {
			t = t.Clone()
			t.Index(index).Unmendable = true
			s.pin.Change(s.pin.Snapshot().With(t))
		}
		return nil
	}), err)
}

func (s *Session) alterIfStale(table *catalog.Table, index catalog.ID, change func(*Session, *catalog.Table) error) error {
	return s.alter("REINDEX", func() error {
		now := catalog.Get[*catalog.Table](s.pin.Snapshot(), table.ID)
		isIt := func(x *catalog.Index) bool { return x.ID == index && needsRebuilding(x) }
		if now == nil || !slices.ContainsFunc(now.Indexes, isIt) {
			return nil
		}
		return change(s, now)
	})
}
