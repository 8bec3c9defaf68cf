package session

import (
	"context"
	"errors"
	"slices"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file computes the generated columns again that another version of expressions has filled: see
// catalog/outdated.go. It keeps no note of how far it has come. After a failure it reads the table again, and finds
// nothing to write in the part that it has done.

// regeneratedRows is how many rows share a transaction, which locks those that change for two or three trips.
const regeneratedRows = 1024

// maxRegenerations bounds the rounds over a table. A row's new key may be free only once another row has moved, but a
// long chain of such rows must not cost a round for each: see followChains.
const maxRegenerations = 4

// regeneration is the work on one table.
type regeneration struct {
	*Session
	table *catalog.Table
	rules exprversion.Rules // that were in force when it began
	// In the latest pass, kept is how many values could not be renewed, and refusals says why, by column.
	kept      int
	refusals  map[row.Column]*refusedValues
	blockers  map[string]bool // the constraints that have refused values
	spared    map[string]bool // the columns that call a routine
	differing map[string]bool // those that keep values which no known change of ours has made wrong
}

type refusedValues struct {
	rows  int
	first error
}

func (e *Engine) regenerate(ctx context.Context, table catalog.ID) error {
	return e.whileDoubted(ctx, table, (*catalog.Table).HasOutdatedColumns, func(s *Session, t *catalog.Table) error {
		r := &regeneration{Session: s, table: t, spared: map[string]bool{}, differing: map[string]bool{}}
		r.rules = e.catalog.Current().Rules()
		for round, before := 1, 0; ; round++ {
			if err := r.pass(ctx, t.Primary, false); err != nil {
				return err
			}
			if r.kept == 0 || r.kept == before || round == maxRegenerations {
				break
			}
			before = r.kept
			if err := r.followChains(ctx); err != nil {
				return err
			}
		}
		r.report()
		return s.schema.alter(stepTag, r.finish)
	})
}

// awaitsParents reports whether a table refers to another whose keys may be about to change.
func awaitsParents(in *catalog.Snapshot, t *catalog.Table) bool {
	var isOutdated func(*catalog.Table) bool
	isOutdated = func(parent *catalog.Table) bool {
		return parent.ID != t.ID && parent.HasOutdatedColumns() || slices.ContainsFunc(in.Partitions(parent), isOutdated)
	}
	return slices.ContainsFunc(t.ForeignKeys, func(key *catalog.ForeignKey) bool {
		return isOutdated(catalog.Get[*catalog.Table](in, key.Parent))
	})
}

// followChains is for rows that each want their neighbour's unique key, as when all days move by one. If they move up, each
// finds its key free in a pass down that index, and if they move down, in a pass up it.
func (r *regeneration) followChains(ctx context.Context) error {
	blockers := r.blockers
	for _, index := range r.table.AllIndexes() {
		if !blockers[index.Name] || index.Recorded { // its keys then are not only entries
			continue
		}
		for _, reverse := range []bool{true, false} {
			if err := r.pass(ctx, index, reverse); err != nil {
				return err
			} else if r.kept == 0 {
				break
			}
		}
	}
	return nil
}

// pass renews the rows of an index, in its order or against it.
func (r *regeneration) pass(ctx context.Context, index *catalog.Index, reverse bool) error {
	r.kept = 0
	r.blockers = map[string]bool{}
	r.refusals = map[row.Column]*refusedValues{}
	var columns []row.Column
	for _, c := range r.table.Columns {
		if c.Outdated {
			columns = append(columns, c.ID)
		}
	}
	progress := monitor.Progress{Table: r.table.ID}
	for rest := index.Span(); !rest.Empty(); {
		err := retry.ThroughFailover(ctx, func() error {
			txn := r.engine.config.DB.Begin(kv.Options{})
			defer txn.Rollback()
			rows, after, err := r.table.ScanRows(ctx, txn, index, rest, regeneratedRows, reverse)
			if err == nil && len(rows) > 0 {
				err = r.renew(columns, rows)
			}
			if err == nil {
				rest = after
				progress.Rows += int64(len(rows))
				r.presence.showProgress(new(progress))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// present returns the table as the transaction has it, if its rows are still where the pass reads them.
func (r *regeneration) present() (*catalog.Table, error) {
	now := catalog.Get[*catalog.Table](r.pin.Snapshot(), r.table.ID)
	if now == nil || now.Primary.Number != r.table.Primary.Number || r.pin.Snapshot().Rules() != r.rules {
		return nil, ddl.ErrRewritten
	}
	return now, nil
}

// renew gives some rows their new values in some columns. It leaves out any value that is at fault.
func (r *regeneration) renew(columns []row.Column, rows []kv.Pair) error {
	err := r.renewAtOnce(columns, rows)
	if _, isOwn := errors.AsType[*sqlerr.Error](err); !isOwn && !errors.Is(err, kv.ErrTooLarge) || isPassing(err) {
		return err
	}
	if half := len(rows) / 2; half > 0 {
		if err := r.renew(columns, rows[:half]); err != nil {
			return err
		}
		return r.renew(columns, rows[half:])
	}
	// The columns of the primary key go last and together, since the row is elsewhere afterwards.
	i := slices.IndexFunc(columns, func(id row.Column) bool { return !slices.Contains(r.table.Primary.Uses, id) })
	if i >= 0 && len(columns) > 1 {
		if err := r.renew(columns[i:i+1], rows); err != nil {
			return err
		}
		return r.renew(slices.Concat(columns[:i], columns[i+1:]), rows)
	}
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Code == sqlerr.UniqueViolation {
		r.blockers[e.Constraint] = true
	}
	for _, id := range columns {
		if r.refusals[id] == nil {
			r.refusals[id] = &refusedValues{first: err}
		}
		r.refusals[id].rows++
		r.kept++
	}
	return r.env.Context.Err()
}

func (r *regeneration) renewAtOnce(columns []row.Column, rows []kv.Pair) error {
	return r.schema.ownTransaction(func() error {
		now, err := r.present()
		if err != nil {
			return err
		}
		p, err := plan.Regenerate(r.Scope(), now, columns, rows)
		if err != nil {
			return err
		}
		root := p.Root.(*exec.Regenerate)
		for _, i := range root.Skipped {
			r.spared[now.Columns[i].Name] = true
		}
		root.Keep = func(i int) { r.differing[now.Columns[i].Name] = true }
		r.txn.wrote = true
		return changer{r.Session}.As(now.OwnerID(), func() error {
			return r.asStatement(func() error { return changer{r.Session}.Run(p, func([]types.Value) error { return nil }) })
		})
	})
}

func (r *regeneration) report() {
	for column := range r.spared {
		r.engine.config.Log.Warn("a generated column keeps its values, as it calls a routine; "+
			"to renew them, run UPDATE ... SET column = DEFAULT", "table", r.table.Name, "column", column)
	}
	for column := range r.differing {
		r.engine.config.Log.Warn("a generated column keeps values that its expression does not give, as after a change of type; "+
			"to renew them, run UPDATE ... SET column = DEFAULT", "table", r.table.Name, "column", column)
	}
	const message = "rows keep the old values of a generated column, as the new ones do not fit; " +
		"mend what the error names, and run UPDATE ... SET column = DEFAULT"
	for id, refused := range r.refusals {
		r.engine.config.Log.Error(message,
			"table", r.table.Name, "column", r.table.Column(id).Name, "rows", refused.rows, "error", refused.first)
	}
}

func (r *regeneration) finish() error {
	now, err := r.present()
	if err != nil {
		return err
	}
	now = now.Clone()
	now.Doubted = now.Doubted || r.kept > 0 // so the log goes on complaining until the rows are mended
	for _, c := range now.Columns {
		c.Outdated = false
	}
	r.pin.Change(r.pin.Snapshot().With(now))
	return nil
}
