package session

import (
	"cmp"
	"errors"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// execute runs a portal, or goes on with one that was suspended.
func (s *Session) execute(p *portal, at *step) error {
	s.batch.beginStatementTime(at)
	return s.runPortal(p, at)
}

// runPortal is execute within a statement that has begun.
func (s *Session) runPortal(p *portal, at *step) error {
	s.presence.publish(p.statement)
	// These do not wait for the check, so that they work while the cluster is unavailable.
	if p.statement.class != classRollback && !p.statement.housekeeping {
		if err := s.locks.CheckTokens(); err != nil {
			return err
		}
	}
	limit := at.request.MaxRows
	switch {
	case p.statement.class == classEmpty:
		s.client.EmptyQuery()
		return nil
	case p.statement.command != nil:
		return s.replication.runReplicationCommand(p.statement.command)
	case p.cursor != nil:
		return s.portals.resume(p, at)
	case p.done && p.returnsRows:
		s.portals.complete(countedTag("SELECT", 0))
		return nil
	case p.done:
		return errCannotRun(at.request.Portal)
	}
	p.done = true
	s.txn.statements++
	s.runner.beginStatement(p)
	if err := s.portals.mayStart(p); err != nil {
		return err
	}
	if err := s.portals.startBoundPortals(p); err != nil {
		return err
	}
	if !p.statement.isInsert {
		s.draws.endDrawing()
		defer s.draws.endDrawing()
	}
	if p.statement.class != classQuery {
		return s.utility(p, at)
	}
	if limit > 0 && p.returnsRows {
		if err := s.portals.openCursor(p, limit); err != nil {
			return err
		}
		return s.portals.resume(p, at)
	}
	return s.query(p, at)
}

// query runs a portal's query to its end, and sends the result.
func (s *Session) query(p *portal, at *step) error {
	return s.replanning(func() error {
		if err := s.portals.refillTemplate(p); err != nil {
			return err
		}
		plan, err := s.currentPlan(p)
		if p.template != nil && !p.filledFrom.Same(s.pin.Committed()) {
			return catalog.ErrReplan
		} else if err != nil {
			return err
		}
		if p.simple && plan.ReturnsRows {
			s.portals.sendColumns(plan.Columns, p.formats)
		}
		var rows int64
		if s.onlyShowsCatalog(plan) {
			rows, err = s.runCatalogQuery(plan, p.values, (*dataRows)(p))
		} else {
			rows, err = s.runner.runClientsPlan(plan, p)
		}
		if err == nil {
			s.presence.tracker.noteRows(rows)
			s.portals.complete(countedTag(plan.Command, rows))
		}
		return err
	})
}

// replanning runs a statement, and again if it turns out to have been planned with a stale catalog.
func (s *Session) replanning(run func() error) error {
	var from statementStart
	from.save(s)
	earlier := from.mark - s.out.unsentFrom // the step's answers so far, such as the description that EXECUTE has sent
	for tries := 1; ; tries++ {
		err := run()
		isClosed := errors.Is(err, catalog.ErrClosed)
		if isClosed && s.runner.isOneShot() {
			s.runner.noteClosed(s.settings.current.LockTimeout)
		} else if isClosed && s.schema.mayAwaitMigration() {
			if err = s.schema.awaitMigration(s.env.Context, s.pin.Snapshot(), s.settings.current.LockTimeout); err == nil {
				_, err = s.pin.Reload(s.env.Context)
			}
			tries = 0
			err = cmp.Or(err, catalog.ErrReplan)
		}
		// A whole transaction starts over instead, which renews the descriptions that the client gets too.
		replans := errors.Is(err, catalog.ErrReplan) && tries < maxAttempts
		if !replans || !s.canStartOver(&from) || s.runner.isOneShot() {
			return err
		}
		s.out.takeBack(s.client, s.out.unsentFrom+earlier)
		if t := &s.txn; t.key != from.state.key && t.doomed == nil { // it has written a key, and may make up another
			t.kv.RollbackTo(t.keyAt)
			t.statementState = from.state
		}
		from.lasting.restore(s)
		s.pin.Restart()
	}
}

// currentPlan is planToRun for a statement that is about to run.
func (s *Session) currentPlan(p *portal) (*exec.Plan, error) {
	plan, err := s.portals.planToRun(p)
	if err != nil || !plan.ReadsCatalog || s.pin.Excused() {
		return plan, err
	}
	if err := s.freshCatalog(); err != nil {
		return nil, err
	}
	if s.txn.explicit && s.txn.readOnly && !s.runner.isOneShot() {
		// Having read the whole catalog, the transaction cannot move past any schema change. So it takes its
		// snapshot now, and not at its first row.
		if _, err := s.Txn().Snapshot(s.env.Context, s.pin.MinReadTime()); err != nil {
			return nil, err
		}
	}
	return s.portals.planToRun(p)
}

// sink is where a result's rows go: to the client's buffer, or else it says how many bytes it has kept.
type sink interface {
	take(s *Session, row []types.Value) (kept int, _ error)
}

// dataRows sends rows as a portal describes them.
type dataRows portal

func (p *dataRows) take(s *Session, row []types.Value) (int, error) {
	return 0, s.portals.sendDataRow(p.columns, p.formats, row)
}

type sinkFunc func(row []types.Value) (kept int, _ error)

func (f sinkFunc) take(_ *Session, row []types.Value) (int, error) { return f(row) }

// execution is the plan that a session is running. It lives in the session, so that running one allocates nothing.
type execution struct {
	plan           *exec.Plan
	input          []types.Value
	to             sink
	rows           int64
	runs           int
	defers         bool       // it has been told that it CanDeferReturning
	diversion      *diversion // of a large INSERT
	triedDiversion bool
	statementStart
}

// runPlan runs a plan as a statement, and returns its count of rows. The sink may be nil.
func (s *Session) runPlan(plan *exec.Plan, params, input []types.Value, to sink) (rows int64, err error) {
	if err := s.beginQuery(plan); err != nil {
		return 0, err
	} else if err := s.pin.RaiseSnapshot(s.env.Context, s.txn.kv); err != nil {
		return 0, err
	}
	t := &s.txn
	s.run.Params = params
	s.execution = execution{plan: plan, input: input, to: to}
	s.execution.save(s)
	defer func() {
		s.execution.diversion.close()
		s.execution = execution{}
	}()
	point := s.savepoint("")
	if plan.Stored() {
		err = s.Txn().Statement(s.env.Context, s.bound.runOnce)
	} else { // each statement of a routine that it calls is one of the transaction's
		err = s.runOnce()
	}
	if d := s.execution.diversion; d != nil && err == nil {
		err = d.finish(point.writes)
	}
	err = s.runner.witnessIfShown(plan, err)
	err = s.confirmed(s.unlessFinished(err))
	if errors.Is(err, kv.ErrConflict) { // it may be planned and run again
		s.returnTo(point)
	}
	if err != nil {
		if plan.Writes != "" {
			s.client.Truncate(s.execution.mark)
			s.runner.keepGaps(s.execution.gaps)
		}
		return 0, err
	}
	t.wrote = t.wrote || plan.Writes != "" && plan.Writes != exec.ForUpdate
	return s.execution.rows, s.placer.Apply()
}

// beginQuery checks that the transaction may run a plan, and decides whether it is a lone SELECT.
func (s *Session) beginQuery(plan *exec.Plan) error {
	s.txn.usedTables = s.txn.usedTables || plan.Stored()
	if err := s.login.permitPlan(plan); err != nil {
		return err
	}
	if plan.ReadsStatementTime {
		if err := s.batch.settleStatementTime(); err != nil {
			return err
		}
	}
	s.txn.queried = true
	if plan.Writes != "" {
		return s.beginWrite(plan)
	}
	a := s.runner.shape()
	if s.txn.kv == nil && a.oneShot && a.implicit && a.work == 1 && !a.mayAssume && !plan.Volatile {
		s.txn.stale = s.settings.current.MaxStaleness > 0
	}
	// A stale snapshot is no older than the pin's catalog, which may lack a change to tables that the plan does not use.
	isStale := (s.txn.stale || s.txn.readOnly) && s.allowedStaleness() > 0
	if isStale && s.txn.kv == nil && (plan.Stored() || plan.Calls) {
		return s.pin.Freshen(s.env.Context)
	}
	return nil
}

func (s *Session) beginWrite(plan *exec.Plan) error {
	if s.txn.readOnly && s.schema.allTemporary(plan.Targets...) {
		return sqlerr.Unsupported("writing to a temporary table in a read-only transaction")
	}
	s.txn.locksRows = true
	if err := s.pin.CatchUp(); err != nil {
		return err
	}
	if err := s.runner.expectWrites(plan); err != nil {
		return err
	}
	if err := s.mayWrite(plan.Writes); err != nil || !s.pin.Locked() {
		return err
	}
	return ddl.CloseAltered(changer{s}, plan.Scans)
}

// runOnce runs the plan, which package kv may have it do more than once.
func (s *Session) runOnce() error {
	e := &s.execution
	e.runs++
	if e.runs > 1 {
		if err := s.startOver(&e.statementStart); err != nil {
			return err
		}
		e.rows = 0
		e.diversion.close()
		e.diversion = nil
		e.triedDiversion = false
	}
	s.run.Staged = 0
	s.placer.Forget()
	return s.run.Run(e.plan, e.input, s.bound.emit)
}

func (s *Session) emit() error {
	e := &s.execution
	e.rows++
	if !e.plan.ReturnsRows && s.engine.loadSizes.mayDivert(e.rows, &s.run) {
		return s.loader.divertRow()
	} else if e.to == nil || !e.plan.ReturnsRows {
		return nil
	} else if e.rows == 1 && e.plan.Writes == "" { // its rows may be sent before it ends
		if err := s.runner.witnessIfShown(e.plan, nil); err != nil {
			return err
		}
	}
	s.out.row = s.out.row[:0]
	for _, c := range e.plan.Columns {
		s.out.row = append(s.out.row, s.run.Value(c.Slot))
	}
	if s.run.DeferredRow.Row != nil {
		return s.runner.leaveGap(s.out.row)
	}
	if err := s.memory.makeRoomForRow(s.out.row); err != nil {
		return err
	}
	before := s.client.Buffered()
	kept, err := e.to.take(s, s.out.row)
	if err != nil {
		return err
	}
	if kept > 0 || e.plan.Writes != "" || e.plan.Calls && e.plan.Volatile { // it may yet start over, so nothing can be sent
		return s.run.Grow(kept + s.client.Buffered() - before)
	}
	return s.portals.stream()
}

// unlessFinished has a statement planned again if it broke an index or a constraint that is no longer unfinished.
// The last step of an online change is gentle, so neither the lease nor the ranges would say so.
func (s *Session) unlessFinished(err error) error {
	if err != catalog.ErrUnfinished {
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
	count, err := s.runPlan(plan, params, nil, sinkFunc(func(row []types.Value) (int, error) {
		rows = append(rows, slices.Clone(row))
		return exec.SizeOf(row), nil
	}))
	return rows[max(0, len(rows)-int(count)):], err // a statement that started over has sent some twice
}
