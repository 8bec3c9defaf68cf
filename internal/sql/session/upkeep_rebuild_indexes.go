package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
)

// staleRetry is how long a node leaves some work alone that it could not finish, for a fault of the rows.
const staleRetry = 10 * time.Minute

// watchRecoveries has the catalog mended after an unsafe recovery, and does the work that this leaves. It does the same
// work for what another version of expressions has stored.
func (e *Engine) watchRecoveries(ctx context.Context) {
	failedAt := map[workID]time.Time{}
	var clean *catalog.Snapshot // the last that had none
	wasFinalized := false
	for sleep.For(ctx, catalogPoll) == nil {
		if !wasFinalized && e.isFinalized() {
			wasFinalized = true
			clean = nil
		}
		if e.catalog.Mend(ctx) != nil || e.catalog.Current().Snapshot == clean {
			continue
		}
		if current := e.catalog.Current().Snapshot; !e.doWork(ctx, current, failedAt) {
			clean = current
		}
	}
}

// workID names the work on one sequence, index or table, after one mending.
type workID struct {
	object catalog.ID
	leaps  int64
}

// tryWork does some work on an object, unless that has lately failed. It logs a failure that will not pass by itself.
type tryWork func(object catalog.ID, work func() error, failure string, details ...any)

// doWork does the most urgent kind of work that the catalog asks for, and reports whether it asks for any.
// Writes wait for entry records, sequences and unique indexes, and some of those for generated columns. The checks of foreign keys are
// quicker with the indexes.
func (e *Engine) doWork(ctx context.Context, current *catalog.Snapshot, failedAt map[workID]time.Time) (found bool) {
	tried := false
	try := func(object catalog.ID, work func() error, failure string, details ...any) {
		found = true
		id := workID{object, current.Leaps()}
		if time.Since(failedAt[id]) < staleRetry {
			return
		}
		tried = true
		err := work()
		if err != nil && !isPassing(err) && ctx.Err() == nil {
			failedAt[id] = time.Now()
			e.config.Log.Error(failure, append(details, "error", err)...)
		}
	}
	for _, legacy := range unrecordedIndexes(current) {
		try(legacy.index.ID, func() error { return e.recordEntries(ctx, legacy.table, legacy.index) },
			"cannot record an index's entries after an upgrade, so deletions from its table wait; run REINDEX",
			"table", legacy.table.Name, "index", legacy.index.Name)
	}
	if tried {
		return true
	}
	tables := slices.DeleteFunc(catalog.All[*catalog.Table](current), func(t *catalog.Table) bool {
		return t.Withholding != nil // its work comes with the catalog that releases it
	})
	for _, t := range tables {
		if t.Kind == catalog.Sequence && t.HasDoubts() {
			try(t.ID, func() error { return e.advance(ctx, t.ID) },
				"cannot move a sequence on after an unsafe recovery; run ALTER SEQUENCE ... RESTART", "sequence", t.Name)
		}
	}
	if tried {
		return true
	}
	rebuild := func(indexes []staleIndex) {
		for _, stale := range indexes {
			try(stale.index.ID, func() error { return e.rebuildStale(ctx, stale.table, stale.index.ID) },
				"cannot rebuild an index after an upgrade or an unsafe recovery; mend the rows, and run REINDEX",
				"table", stale.table.Name, "index", stale.index.Name)
		}
	}
	urgent, others := staleIndexes(current)
	rebuild(urgent)
	if tried {
		return true
	}
	for _, inCircle := range []bool{false, true} { // parents go first, for as long as some table waits for none
		for _, t := range tables {
			if t.Kind == catalog.Stored && t.HasOutdatedColumns() && awaitsParents(current, t) == inCircle {
				try(t.ID, func() error { return e.regenerate(ctx, t.ID) },
					"cannot compute generated columns again after an upgrade, and will try again", "table", t.Name)
			}
		}
		if tried {
			return true
		}
	}
	rebuild(others)
	if tried {
		return true
	}
	for _, t := range slices.Backward(tables) { // a partition is usually newer than its parent, which waits for it
		if t.Kind == catalog.Stored && t.HasDoubts() {
			try(t.ID, func() error { return e.recheck(ctx, t.ID) },
				"a table stays in doubt after an upgrade or an unsafe recovery, and will be checked again",
				"table", t.Name)
		}
	}
	if !tried && exprversion.HasChanged() && e.isFinalized() {
		e.switchRules(ctx, current, try)
	}
	return found
}

// isPassing reports whether work that has failed may succeed at once if it is begun again.
func isPassing(err error) bool {
	return retry.IsTransient(err) || errors.Is(err, ddl.ErrGone) || errors.Is(err, ddl.ErrRewritten)
}

type staleIndex struct {
	table *catalog.Table
	index *catalog.Index
}

// staleIndexes returns those that can be rebuilt now: the ones that writes wait for, and the others.
func staleIndexes(s *catalog.Snapshot) (urgent, others []staleIndex) {
	for _, table := range catalog.All[*catalog.Table](s) {
		for _, index := range table.Indexes {
			switch {
			case !needsRebuilding(index) || table.IsAnyOutdated(index.Uses) || table.Withholding != nil:
			case index.Unique || index.Deferrable:
				urgent = append(urgent, staleIndex{table, index})
			default:
				others = append(others, staleIndex{table, index})
			}
		}
	}
	return urgent, others
}

func needsRebuilding(index *catalog.Index) bool { return index.Stale && !index.Building }

// rebuildStale rebuilds an index, unless another node is at it or has done so.
func (e *Engine) rebuildStale(ctx context.Context, table *catalog.Table, index catalog.ID) error {
	claim, got := e.claim(ctx, ddl.Job{ID: index})
	defer claim.Rollback()
	if !got {
		return nil
	}
	current := e.catalog.Current().Snapshot
	table = catalog.Get[*catalog.Table](current, table.ID)
	if table == nil || table.Index(index) == nil {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	step := func(change func(*Session, *catalog.Table) error) error {
		return e.contain("rebuilding an index", func() error {
			s := e.mendingSession(ctx, current, table, table.Index(index))
			defer s.closeInternal()
			defer s.schema.endYielding()
			return s.upkeep.alterIfStale(table, index, change)
		})
	}
	err := step(func(s *Session, t *catalog.Table) error {
		if ddl.CallsRoutines(changer{s}.Scope(), t, t.Index(index)) {
			s.schema.yieldTurn(t.OwnerID(), stop)
		}
		return ddl.MendIndex(changer{s}, t.ID, t.Index(index))
	})
	if err == nil || retry.IsTransient(err) || ctx.Err() != nil {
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

func (u *upkeep) alterIfStale(table *catalog.Table, index catalog.ID, change func(*Session, *catalog.Table) error) error {
	return u.s.schema.alter("REINDEX", func() error {
		now := catalog.Get[*catalog.Table](u.s.pin.Snapshot(), table.ID)
		isIt := func(x *catalog.Index) bool { return x.ID == index && needsRebuilding(x) }
		if now == nil || !slices.ContainsFunc(now.Indexes, isIt) {
			return nil
		}
		return change(u.s, now)
	})
}
