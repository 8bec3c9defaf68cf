package sql

import (
	"errors"
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// execute runs a portal, or goes on with one that was suspended.
func (s *Session) execute(p *portal, at *step) error {
	limit := at.request.MaxRows
	switch {
	case p.statement.class == classEmpty:
		s.client.EmptyQuery()
		return nil
	case p.cursor != nil:
		return s.resume(p, limit)
	case p.done && p.returnsRows:
		s.complete(countedTag("SELECT", 0))
		return nil
	case p.done:
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal %q cannot be run", at.request.Portal)
	}
	p.done, s.freshForRun = true, false
	if p.statement.class != classQuery {
		return s.utility(p, at)
	}
	if limit > 0 && p.returnsRows {
		if err := s.openCursor(p); err != nil {
			return err
		}
		return s.resume(p, limit)
	}
	return s.query(p)
}

// query runs a portal's query to its end, and sends the result.
func (s *Session) query(p *portal) error {
	return s.replanning(func() error {
		plan, err := s.currentPlan(p)
		if err != nil {
			return err
		}
		if p.simple && plan.ReturnsRows {
			s.sendColumns(plan.Columns, p.formats)
		}
		rows, err := s.runPlan(plan, p.values, nil, func(row []types.Value) int {
			s.client.DataRow(s.encode(plan.Columns, p.formats, row))
			return 0
		})
		if err == nil {
			s.complete(countedTag(plan.Command, rows))
		}
		return err
	})
}

// replanning runs a statement, and again if it turns out to have been planned with a stale catalog.
func (s *Session) replanning(run func() error) error {
	mark, flushes := s.client.Buffered(), s.out.flushes
	for tries := 1; ; tries++ {
		err := run()
		// A whole transaction starts over instead, which renews the descriptions that the client gets too.
		if err == nil || !errors.Is(err, catalog.ErrReplan) || tries == maxAttempts || s.out.flushes != flushes || s.attempt.whole {
			return err
		}
		s.client.Truncate(mark)
	}
}

// currentPlan is planFor for a statement that is about to run.
func (s *Session) currentPlan(p *portal) (*exec.Plan, error) {
	plan, err := s.planFor(&p.prepared)
	if err != nil || !plan.ReadsCatalog {
		return plan, err
	}
	if err := s.freshCatalog(); err != nil {
		return nil, err
	}
	return s.planFor(&p.prepared)
}

// freshCatalog makes sure of the catalog, for a statement that no range will check.
func (s *Session) freshCatalog() (err error) {
	if !s.freshForRun {
		_, err = s.pin.Reload(s.env.Context)
		s.freshForRun = err == nil
	}
	return err
}

// runPlan runs a plan as a statement, and returns its count of rows. Each row of the result goes to send,
// if that is not nil, which writes it to the client's buffer or says how many bytes of it it has kept.
func (s *Session) runPlan(plan *exec.Plan, params, input []types.Value, send func([]types.Value) (kept int)) (rows int64, err error) {
	t := &s.txn
	if err := s.permitPlan(plan); err != nil {
		return 0, err
	}
	if plan.Writes != "" {
		if err := s.mayWrite(plan.Writes); err != nil {
			return 0, err
		}
	} else if a := &s.attempt; t.kv == nil && a.whole && a.implicit && a.work == 1 && !a.guess && !plan.Volatile {
		t.stale = s.settings.current.MaxStaleness > 0
	}
	t.queried = true
	mark, deferred, restarted := s.client.Buffered(), len(t.deferred), false
	emit := func() error {
		if rows++; send == nil || !plan.ReturnsRows {
			return nil
		}
		s.out.row = s.out.row[:0]
		for _, c := range plan.Columns {
			s.out.row = append(s.out.row, s.run.Value(c.Slot))
		}
		before := s.client.Buffered()
		if kept := send(s.out.row); kept > 0 || plan.Writes != "" { // it may yet start over, so nothing can be sent
			return s.run.Grow(kept + s.client.Buffered() - before)
		}
		return s.stream()
	}
	flushes, key := s.out.flushes, t.key
	run := func() error {
		if restarted {
			if s.out.flushes != flushes {
				return sqlerr.New(sqlerr.SerializationFailure, "could not serialize access due to concurrent update")
			}
			s.client.Truncate(mark)
			t.key = key // if this statement set it, that write has been undone
		}
		restarted, rows, t.deferred, s.splits, s.run.Params = true, 0, t.deferred[:deferred], nil, params
		return s.run.Run(plan, input, emit)
	}
	if stored(plan) {
		err = s.Txn().Statement(s.env.Context, run)
	} else {
		err = run()
	}
	if err != nil {
		if plan.Writes != "" {
			s.client.Truncate(mark)
		}
		return 0, s.unlessStale(plan, err)
	}
	t.wrote = t.wrote || plan.Writes != "" && plan.Writes != exec.ForUpdate
	return rows, s.applySplits()
}

func stored(plan *exec.Plan) bool {
	return slices.ContainsFunc(plan.Uses, func(t *catalog.Table) bool { return t.Kind == catalog.Stored })
}

// unlessStale checks an error that a statement met before any range had checked its catalog: it may come
// from a constraint that has since been dropped.
func (s *Session) unlessStale(plan *exec.Plan, err error) error {
	if _, ours := err.(*sqlerr.Error); !ours || s.run.Contacted || s.attempt.guessing || plan.Writes == "" {
		return err
	}
	if changed, reloadErr := s.pin.Reload(s.env.Context); reloadErr != nil {
		return reloadErr
	} else if changed {
		return catalog.ErrReplan
	}
	return err
}

// collect runs a plan as a statement, and returns its rows.
func (s *Session) collect(plan *exec.Plan, params []types.Value) (rows [][]types.Value, err error) {
	count, err := s.runPlan(plan, params, nil, func(row []types.Value) int {
		rows = append(rows, slices.Clone(row))
		return exec.SizeOf(row)
	})
	return rows[max(0, len(rows)-int(count)):], err // a statement that started over has sent some twice
}
