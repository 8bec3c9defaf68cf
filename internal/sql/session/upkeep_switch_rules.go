package session

import (
	"context"
	"errors"
	"slices"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sqlerr"
)

// This file brings the cluster to this release's version of expressions, once the upgrade is finalized: see
// catalog/rules.go. Any node may do any step, and the catalog says how far they have come.

func (e *Engine) isFinalized() bool { return e.config.Finalized == nil || e.config.Finalized() }

// StillUses returns the previous version of expressions, if this release has another and the catalog is not rid of that.
func (e *Engine) StillUses() exprversion.Version {
	if exprversion.HasChanged() && e.catalog.Current().UsesFormerRules() {
		return exprversion.Previous
	}
	return exprversion.Version{}
}

// switchRules does the next steps.
func (e *Engine) switchRules(ctx context.Context, current *catalog.Snapshot, try tryWork) {
	if current.Untouched() {
		e.catalog.BeginWithLatestRules()
		return
	}
	for _, t := range catalog.All[*catalog.Table](current) {
		for _, index := range t.Indexes {
			if lacksCopy(current, t, index) {
				try(index.ID, func() error { return e.fillLatestCopy(ctx, current, t, index) },
					"cannot rebuild an index by the new release's expressions or time zones; mend the rows, and run REINDEX",
					"table", t.Name, "index", index.Name)
			}
		}
	}
	if current.Rules() == exprversion.Former && current.IsReadyToSwitch() {
		try(switchLock, func() error { return e.putLatestRulesInForce(ctx) },
			"cannot switch to the new release's expressions and time zones, and will try again")
	}
}

// switchLock is the ID whose LockKey stands for the switch. No object has it.
var switchLock = catalog.DoubtLock(0)

func lacksCopy(s *catalog.Snapshot, t *catalog.Table, x *catalog.Index) bool {
	isSound := !x.Building && !x.Stale && !x.Unmendable && t.Withholding == nil
	isCopy := func(other *catalog.Index) bool { return other.Replaces == x.ID }
	return isSound && !slices.ContainsFunc(t.Indexes, isCopy) && s.NeedsCopy(t, x)
}

// fillLatestCopy builds the copy of an index, unless another node is at it. If this node dies, the copy is an unfinished
// job like any other.
func (e *Engine) fillLatestCopy(ctx context.Context, in *catalog.Snapshot, table *catalog.Table, index *catalog.Index) error {
	claim, got := e.claim(ctx, ddl.Job{ID: index.ID})
	defer claim.Rollback()
	if !got {
		return nil
	}
	return e.contain("rebuilding an index", func() error {
		s := e.mendingSession(ctx, in, table, index)
		defer s.closeInternal()
		ifLacking := func(change func(*catalog.Table) error) error {
			return s.schema.alter(stepTag, func() error {
				now, x := s.pin.Snapshot().Index(index.ID)
				if x == nil || !lacksCopy(s.pin.Snapshot(), now, x) {
					return nil
				}
				defer s.schema.gentlyUnlessKeysRetire()
				return change(now)
			})
		}
		var job ddl.Job
		err := ifLacking(func(*catalog.Table) (err error) {
			job, err = ddl.BeginLatestCopy(changer{s}, ddl.Job{Table: table.ID, Rebuilds: index.ID})
			return err
		})
		if err != nil || job.ID == 0 {
			return err
		}
		e.config.Log.Info("rebuilding an index by the new release's expressions", "table", table.Name, "index", index.Name)
		if err = s.upkeep.ownJobUntilDropped(job); !isFaultOfRows(err) {
			return err
		}
		return errors.Join(err, ifLacking(func(t *catalog.Table) error {
			t = t.Clone()
			t.Index(index.ID).Unmendable = true
			s.pin.Change(s.pin.Snapshot().With(t))
			return nil
		}))
	})
}

// ownJobUntilDropped is ownJob for one that calls a user's routine, which may never return.
func (u *upkeep) ownJobUntilDropped(job ddl.Job) error {
	s := u.s
	defer func(ctx context.Context) { s.env.Context = ctx }(s.env.Context)
	ctx, stop := context.WithCancel(s.env.Context)
	defer stop()
	s.env.Context = ctx
	go func(store *catalog.Store) {
		for sleep.For(ctx, orphanPoll) == nil {
			if !slices.Contains(ddl.Unfinished(store.Current().Snapshot), job) {
				stop()
			}
		}
	}(s.engine.catalog)
	return s.schema.ownJob(job)
}

// isFaultOfRows reports whether a build would fail again, until somebody changes the rows or a routine.
func isFaultOfRows(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok || isPassing(err) {
		return false
	}
	class := e.Code[:2]
	return class != "40" && class != "53" && class != "57" && class != "58" // conflicts, resources, shutdowns and disks
}

// putLatestRulesInForce holds up the writers of only those tables that have results which may differ.
func (e *Engine) putLatestRulesInForce(ctx context.Context) error {
	claim, got := e.claim(ctx, ddl.Job{ID: switchLock})
	defer claim.Rollback()
	if !got {
		return nil
	}
	s := e.internalSession(ctx, catalog.DefaultDatabase)
	defer s.closeInternal()
	switched := false
	err := s.schema.alter(stepTag, func() error {
		before := s.pin.Snapshot()
		switched = before.Rules() == exprversion.Former && before.IsReadyToSwitch()
		if !switched {
			return nil
		}
		renewed := before.WithLatestRules()
		s.pin.Change(renewed)
		s.pin.NoteStatement(before, true)
		s.pin.Change(renewed.WithSwitchedTables())
		s.pin.NoteStatement(renewed, false)
		return nil
	})
	if err == nil && switched {
		e.notifyPeers(ctx, CatalogNews{Version: e.catalog.Current().Version()})
		e.config.Log.Info("the cluster now evaluates by the new release's expressions", "version", exprversion.Current.String())
	}
	return err
}
