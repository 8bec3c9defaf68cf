package session

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// changer is the session as package ddl sees it.
type changer struct{ *Session }

func (c changer) Env() *types.Env               { return &c.env }
func (c changer) Change(next *catalog.Snapshot) { c.pin.Change(next) }

// SplitEdit implements ddl.Session.
func (c changer) SplitEdit() { c.pin.SplitEdit(c.Txn()) }

// Scope implements ddl.Session. No policy applies in it.
func (c changer) Scope() catalog.Scope {
	scope := c.Session.Scope()
	scope.UserID = 0
	return scope
}

func (c changer) Permit(p *exec.Plan) error { return c.permitPlan(p) }

func (c changer) Role() *catalog.Role { return c.role() }

func (c changer) Run(p *exec.Plan, emit func([]types.Value) error) error {
	return runRows(c.newContext(), p, emit)
}

func runRows(run *exec.Context, p *exec.Plan, emit func([]types.Value) error) error {
	return run.Run(p, nil, func() error {
		row := make([]types.Value, len(p.Columns))
		for i, column := range p.Columns {
			row[i] = run.Value(column.Slot)
		}
		return emit(row)
	})
}

// againWithTurn runs a statement that changes the catalog. It starts again if what it has read before its turn came, such
// as its role, has changed by then. It has the turn by then, so once is enough.
func (s *Session) againWithTurn(change func() error) error {
	err := change()
	if errors.Is(err, catalog.ErrReplan) && !s.pin.Running() && !s.pin.Locked() && !s.runner.isOneShot() {
		s.pin.Restart()
		err = change()
	}
	return err
}

// mostRefusals is how often an overloaded node may turn a schema change away before its client is told.
const mostRefusals = 8

var errRefusedChange = fmt.Errorf("%w: an overloaded node has turned the schema change away", kv.ErrConflict)

// changeSchema runs a DDL statement. Tools such as pg_restore send none again, even if their own jobs are the overload.
func (s *Session) changeSchema(n *pg.Node, at *step) (tag string, err error) {
	tag, err = s.trySchemaChange(n, at)
	if errors.Is(err, catalog.ErrClosed) {
		s.runner.noteClosed(s.settings.current.LockTimeout)
	}
	if !errors.Is(err, kv.ErrOverloaded) || !s.runner.holdsBack() || at.refusals == mostRefusals {
		return tag, err
	}
	at.refusals++
	s.runner.queueing.Unbounded = true
	return "", cmp.Or(sleep.For(s.env.Context, time.Duration(at.refusals)*100*time.Millisecond), errRefusedChange)
}

func (s *Session) trySchemaChange(n *pg.Node, at *step) (tag string, err error) {
	if command := ddl.Standalone(n); command != "" {
		if err := s.outsideBlock(at, command); err != nil {
			return "", err
		}
	}
	if drop := n.GetDropdbStmt(); drop != nil {
		if err := s.vacateDatabase(drop); err != nil {
			return "", err
		}
	}
	if err := s.awaitLockers(n); err != nil {
		return "", err
	}
	tag, online := ddl.Online(n)
	if done, err := s.truncatesNothing(n); done || err != nil {
		return tag, err
	}
	// Only a statement that is a whole transaction by itself can be made into several.
	if s.runner.isLone() {
		switch ahead, err := s.workAhead(n, at); {
		case err != nil:
			return "", err
		case (ahead != nil || ddl.IsBrief(n)) && !at.hasLed && s.mayChangeTogether():
			at.hasLed = true // if it runs again, the others may be why
			return tag, s.changeTogether(n, ahead)
		case ahead != nil:
			return tag, s.runAhead(n, ahead)
		case online:
			return tag, s.changeOnline(n, tag)
		}
	}
	err = s.asSchemaStatement(n, func() (err error) {
		if drop := n.GetDropdbStmt(); drop != nil {
			tag, err = s.dropDatabase(n, drop.Dbname)
		} else {
			tag, err = ddl.Run(changer{s}, n, plan.Options{})
		}
		return err
	})
	return tag, err
}

// asSchemaChange is changeCatalog for a change that the audit log shows.
func (s *Session) asSchemaChange(command string, change func() error) error {
	return s.changeCatalog(command, s.withAuditEntry(command, nil, change))
}

// asSchemaStatement is asSchemaChange for a statement of package ddl.
func (s *Session) asSchemaStatement(n *pg.Node, change func() error) error {
	return s.changeCatalogBy(n, ddl.Command(n), s.withAuditEntry(ddl.Command(n), n, change))
}

func (s *Session) withAuditEntry(command string, n *pg.Node, change func() error) func() error {
	return func() error {
		s.auditSchemaChange(command, n) // if the change fails, this is undone with it
		return change()
	}
}

// changeCatalog runs change as a statement that has the catalog to itself. Deferred checks wait for the commit.
func (s *Session) changeCatalog(command string, change func() error) error {
	return s.changeCatalogBy(new(pg.Node), command, change)
}

// changeCatalogBy is changeCatalog for a statement that may alter a table on which checks have been deferred.
func (s *Session) changeCatalogBy(n *pg.Node, command string, change func() error) error {
	err := s.mayWrite(command)
	if err == nil && len(s.txn.deferred) > 0 && n.Node != nil {
		err = s.settleEarly(ddl.Upsets(s.Scope(), s.role(), n))
	}
	if err == nil && s.pin.Running() { // in a routine
		err = s.awaitLockers(n)
	}
	if err == nil {
		err = s.takeTurn()
	}
	if err != nil {
		return err
	}
	s.publish(nil) // it is not among those that a gentle change waits for
	s.txn.queried = true
	s.txn.wrote = true
	before := s.pin.Snapshot()
	return s.asStatement(func() error {
		s.pin.Change(before)
		start := s.pin.BeginEdit(s.Txn())
		if err := change(); err != nil {
			return err
		}
		if err := s.checkCatalogSize(n, before); err != nil {
			return err
		}
		if len(s.txn.deferred) > 0 {
			deferred, err := plan.Recompiled(changer{s}.Scope(), s.txn.deferred)
			if err != nil {
				return err
			}
			s.txn.deferred = deferred
		}
		s.pin.EndEdit(s.Txn(), start)
		return nil
	})
}

// checkCatalogSize refuses a statement that has made the catalog too large. Every node holds all of it, from the moment
// that it starts, so one that did not fit would stop the whole cluster for good.
func (s *Session) checkCatalogSize(n *pg.Node, before *catalog.Snapshot) error {
	bytes, growth := s.pin.Snapshot().Measure(before)
	grant := n.GetGrantStmt()
	// These add a few bytes at most, and an operator may need them at any time.
	exempt := n.Node == nil || n.GetAlterRoleStmt() != nil || grant != nil && !grant.IsGrant
	if most := s.engine.maxCatalogBytes; bytes > most && growth > 0 && !exempt {
		return budget.Exhausted().WithDetail("The definitions of all objects and roles may take %d MiB.", most>>20).
			WithHint("Drop some, or give every node more with --memory.")
	}
	if growth <= 0 || !s.clientIsOrdinary() || n.Node == nil || n.GetAlterRoleStmt() != nil {
		return nil
	}
	// No role takes more than it leaves free, and the last sixteenth is for superusers.
	most := s.engine.maxCatalogBytes
	if free := most - bytes; free < most/16 || free < bytes && free < s.pin.Snapshot().BytesOf(s.roleID()) {
		return budget.Exhausted().WithDetail("The role's definitions have used up its share of %d MiB.", most>>20).
			WithHint("Drop some, or give every node more with --memory.")
	}
	return nil
}

// settleEarly makes some deferred checks as the commit would have: with the client's rights, and not a definer's.
func (s *Session) settleEarly(isDue func(exec.DeferredCheck) bool) error {
	if err := s.unlessRestricted("fire deferred trigger"); err != nil {
		return err
	}
	defer func(definer catalog.ID) { s.definer = definer }(s.definer)
	s.definer = 0
	return s.settleWhere(isDue)
}

// ownTransaction runs work as a transaction in the middle of a statement, retrying conflicts.
func (s *Session) ownTransaction(work func() error) (err error) {
	mark := s.client.Buffered()
	for tries := 1; tries <= maxAttempts; tries++ {
		s.client.Truncate(mark) // the notices of the last try
		s.open()
		s.pin.NextStep(nil)
		s.pin.Yield()
		if err = work(); err == nil {
			err = s.commit()
		}
		s.rollback()
		if !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrDeadlock) {
			break
		}
	}
	return err
}

// Alone implements ddl.Session.
func (c changer) Alone() bool { return c.runner.isLone() }
