package sql

import (
	"cmp"
	"context"
	"errors"

	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file computes the generated columns again that another version of expressions has filled: see
// catalog/outdated.go. It keeps no note of how far it has come. After a failure it reads the table again, and finds
// nothing to write in the part that it has done.

// regeneratedRows is how many rows share a transaction, which locks those that change for two or three trips.
const regeneratedRows = 1024

// regeneration is one pass over a table.
type regeneration struct {
	*Session
	table *catalog.Table
	kept  map[string]int // by column, how many values differ from the expression's and are meant to stay
	// failed is how many rows could not take their new values, and failure is the first one's error.
	failed  int
	failure error
}

func (e *Engine) regenerate(ctx context.Context, table catalog.ID) error {
	return e.whileDoubted(ctx, table, (*catalog.Table).HasOutdatedColumns, func(s *Session, t *catalog.Table) error {
		r := &regeneration{Session: s, table: t, kept: map[string]int{}}
		for rest := t.Primary.Span(); !rest.Empty(); {
			err := retry.ThroughFailover(ctx, func() error {
				txn := e.config.DB.Begin(kv.Options{})
				defer txn.Rollback()
				rows, after, err := t.Primary.Scan(ctx, txn, rest, regeneratedRows)
				if err == nil {
					err = r.renew(rows)
				}
				if err == nil {
					rest = after
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		r.report()
		return s.alter(stepTag, r.finish)
	})
}

// present returns the table as the transaction has it, if its rows are still where the pass reads them.
func (r *regeneration) present() (*catalog.Table, error) {
	now := catalog.Get[*catalog.Table](r.pin.Snapshot(), r.table.ID)
	if now == nil || now.Primary.Number != r.table.Primary.Number {
		return nil, ddl.ErrRewritten
	}
	return now, nil
}

// renew gives some rows their new values. It leaves out any that is at fault.
func (r *regeneration) renew(rows []kv.Pair) error {
	err := r.renewAtOnce(rows)
	if _, isOwn := errors.AsType[*sqlerr.Error](err); !isOwn && !errors.Is(err, kv.ErrTooLarge) || isPassing(err) {
		return err
	}
	if len(rows) <= 1 {
		r.failed += len(rows)
		r.failure = cmp.Or(r.failure, err)
		return r.env.Context.Err()
	}
	if err := r.renew(rows[:len(rows)/2]); err != nil {
		return err
	}
	return r.renew(rows[len(rows)/2:])
}

func (r *regeneration) renewAtOnce(rows []kv.Pair) error {
	var work *exec.Regenerate
	err := r.ownTransaction(func() error {
		now, err := r.present()
		if err != nil {
			return err
		}
		p, err := plan.Regenerate(r.Scope(), now, rows)
		if err != nil {
			return err
		}
		work = p.Root.(*exec.Regenerate)
		r.txn.wrote = true
		return changer{r.Session}.As(now.OwnerID(), func() error {
			return r.asStatement(func() error { return changer{r.Session}.Run(p, func([]types.Value) error { return nil }) })
		})
	})
	if err != nil {
		return err
	}
	for i, count := range work.Kept {
		if count > 0 {
			r.kept[work.Target.Table.Columns[i].Name] += count
		}
	}
	return nil
}

func (r *regeneration) report() {
	log := r.engine.config.Log
	const remedy = "; to renew them, run UPDATE ... SET column = DEFAULT"
	for column, rows := range r.kept {
		log.Error("a generated column keeps values that its expression no longer gives"+remedy,
			"table", r.table.Name, "column", column, "rows", rows)
	}
	if r.failed > 0 {
		log.Error("rows keep the old values of their generated columns, as the new ones do not fit"+remedy,
			"table", r.table.Name, "rows", r.failed, "error", r.failure)
	}
}

func (r *regeneration) finish() error {
	now, err := r.present()
	if err != nil {
		return err
	}
	now = now.Clone()
	for _, c := range now.Columns {
		c.Outdated = false
	}
	r.pin.Change(r.pin.Snapshot().With(now))
	return nil
}
