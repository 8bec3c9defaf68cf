package sql

import (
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
		for _, table := range catalog.All[*catalog.Table](current) {
			for _, index := range table.Indexes {
				if !needsRebuilding(index) {
					continue
				}
				clean = nil
				if time.Since(failedAt[index.ID]) < staleRetry {
					continue
				}
				if err := e.rebuildStale(ctx, table, index.ID); err != nil && !retry.IsTransient(err) && ctx.Err() == nil {
					failedAt[index.ID] = time.Now()
					e.config.Log.Error("cannot rebuild an index after an unsafe recovery, so no query uses it; "+
						"mend the rows, and run REINDEX", "table", table.Name, "index", index.Name, "error", err)
				}
			}
		}
	}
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
	return e.contain("rebuilding an index", func() error {
		s := e.internalSession(ctx, schema.Parent)
		defer s.closeInternal()
		return s.reindexIfStale(table, index)
	})
}

func (s *Session) reindexIfStale(table *catalog.Table, index catalog.ID) error {
	return s.alter("REINDEX", func() error {
		now := catalog.Get[*catalog.Table](s.pin.Snapshot(), table.ID)
		isIt := func(x *catalog.Index) bool { return x.ID == index && needsRebuilding(x) }
		if now == nil || !slices.ContainsFunc(now.Indexes, isIt) {
			return nil
		}
		return ddl.Reindex(changer{s}, now.ID, now.Index(index))
	})
}
