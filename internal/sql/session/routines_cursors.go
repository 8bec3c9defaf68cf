package session

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is what routines do to their session's cursors and transaction. None of it can be undone for another run.

// openedByRoutine stands for the statement of a cursor that a routine has opened.
var openedByRoutine = &statement{class: classQuery}

func (h host) OpenCursor(name string, q routine.CursorQuery) (string, error) {
	if err := h.cannotRunAgain(); err != nil {
		q.Rows.Close()
		return name, err
	} else if q.Failure != nil && !isOwnError(q.Failure) {
		q.Rows.Close()
		return name, q.Failure
	}
	if name == "" {
		name = h.portals.newCursorName()
	}
	p, err := h.portals.newPortal(name)
	if err != nil {
		q.Rows.Close()
		return name, err
	}
	p.prepared = prepared{statement: openedByRoutine, columns: q.Columns, returnsRows: true}
	if q.Finish != nil {
		err = h.portals.cursorInStages(p, q.Rows, q.Finish, q.Params)
	} else {
		err = h.portals.cursorOverQueue(p, "SELECT", q.Rows)
	}
	p.cursor.endWith(q.Failure)
	p.cursor.forward = q.ForwardOnly
	p.cursor.overran = q.Overran
	p.cursor.readAhead = q.ReadAhead
	return name, err
}

// endWith has an error, which may be nil, wait for the fetch that goes past the cursor's last row.
func (c *cursor) endWith(failure error) {
	if failure == nil {
		return
	}
	next := c.next
	if next == nil {
		c.err = failure
		return
	}
	c.next = func() ([]types.Value, error, bool) {
		if row, err, ok := next(); ok {
			return row, err, true
		}
		return nil, failure, true
	}
}

func (h host) MoveCursor(
	c *exec.Context, name string, direction pg.FetchDirection, count int64,
) (moved int64, last []types.Value, _ []exec.Output, _ error) {
	if err := h.cannotRunAgain(); err != nil {
		return 0, nil, nil, err
	}
	p, err := h.portals.portalNamed(name)
	if err != nil {
		return 0, nil, nil, err
	}
	if p.cursor == nil || p.cursor.running || p.cursor.failed {
		return 0, nil, nil, errCannotRun(name)
	}
	cursor := p.cursor
	cursor.fetcher = c
	defer func() { cursor.fetcher = nil }()
	err = h.portals.asReader(p.cursor, func() (err error) {
		moved, err = p.cursor.move(direction, count, func(row []types.Value) error {
			last = row
			return nil
		})
		return err
	})
	cursor.failed = err != nil
	return moved, last, p.columns, err
}

func (h host) CloseCursor(name string) error {
	if err := h.cannotRunAgain(); err != nil {
		return err
	}
	p, err := h.portals.portalNamed(name)
	if err != nil || p.cursor == nil || p.cursor.running {
		return cmp.Or[error](err, sqlerr.New(sqlerr.InvalidCursorState, "cannot drop active portal %q", name))
	}
	if err := p.mayClose(); err != nil {
		return err
	}
	h.portals.closePortal(name)
	return nil
}

// BeforeEnd implements routine.Session.
func (h host) BeforeEnd(finish func() error) (forget func()) {
	h.routines.loops = append(h.routines.loops, finish)
	return func() {
		h.routines.loops = slices.Delete(h.routines.loops, len(h.routines.loops)-1, len(h.routines.loops))
	}
}

// EndTransaction implements routine.Session.
func (h host) EndTransaction(commit, chain bool) (err error) {
	s := h.Session
	// Under its caller's key, the rest of a procedure would commit without that key.
	if s.txn.explicit || s.batch.inQueryBlock || s.routines.calledUnderKey || s.routines.enclosures > 0 {
		return routine.ErrCannotEndTransaction
	}
	if err := s.cannotRepeat(); err != nil {
		return err
	}
	for _, finish := range s.routines.loops {
		if err := finish(); err != nil {
			return err
		}
	}
	if commit {
		if err := s.auditor.beforeCommitMidway(); err != nil {
			return err
		}
	}
	// The portal that is running the procedure outlives the transaction.
	unnamed := s.portals.swapUnnamedPortal(portal{})
	running := maps.Clone(s.txn.portals)
	maps.DeleteFunc(running, func(_ string, p *portal) bool { return p.cursor != nil })
	maps.DeleteFunc(s.txn.portals, func(name string, _ *portal) bool { return running[name] != nil })
	readOnly, level := s.txn.readOnly, s.login.level()
	if commit {
		s.refuseLoneKey()
		err = s.commit()
	} else {
		err = s.batch.keepMarks()
		s.rollback()
		s.runner.setPolled(false)
	}
	if err == nil && commit {
		s.batch.keepAnswers()
	}
	s.open()
	s.txn.followsCommit = err == nil && commit
	s.env.TxnTime = s.engine.config.WallClock()
	s.portals.swapUnnamedPortal(unnamed)
	s.txn.portals = running
	s.txn.queried = true
	s.txn.statements = 1
	if chain {
		s.txn.readOnly, s.txn.level = s.txn.readOnly || readOnly, level
	}
	s.restoreSettings(s.settings)
	return err
}
