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

// schemaChanges runs a session's changes of the catalog. It takes the turn for them, and carries out their long steps.
type schemaChanges struct {
	s          *Session
	tempSchema string // once it has made a temporary table
}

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

func (c changer) Permit(p *exec.Plan) error { return c.login.permitPlan(p) }

func (c changer) Role() *catalog.Role { return c.login.role() }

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
func (sc *schemaChanges) againWithTurn(change func() error) error {
	s := sc.s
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
func (sc *schemaChanges) changeSchema(n *pg.Node, at *step) (tag string, err error) {
	s := sc.s
	tag, err = sc.trySchemaChange(n, at)
	if errors.Is(err, catalog.ErrClosed) {
		s.runner.noteClosed(s.settings.current.LockTimeout)
	}
	if !errors.Is(err, kv.ErrOverloaded) || !s.runner.holdsBack() || at.refusals == mostRefusals {
		return tag, err
	}
	at.refusals++
	s.runner.queueWithoutLimit()
	return "", cmp.Or(sleep.For(s.env.Context, time.Duration(at.refusals)*100*time.Millisecond), errRefusedChange)
}

func (sc *schemaChanges) trySchemaChange(n *pg.Node, at *step) (tag string, err error) {
	s := sc.s
	if command := ddl.Standalone(n); command != "" {
		if err := s.outsideBlock(at, command); err != nil {
			return "", err
		}
	}
	if drop := n.GetDropdbStmt(); drop != nil {
		if err := sc.vacateDatabase(drop); err != nil {
			return "", err
		}
	}
	if err := s.awaitLockers(n); err != nil {
		return "", err
	}
	tag, online := ddl.Online(n)
	if done, err := sc.truncatesNothing(n); done || err != nil {
		return tag, err
	}
	// Only a statement that is a whole transaction by itself can be made into several.
	if s.runner.isLone() {
		switch ahead, err := sc.workAhead(n, at); {
		case err != nil:
			return "", err
		case (ahead != nil || ddl.IsBrief(n)) && !ahead.Locks() && !at.hasLed && sc.mayChangeTogether():
			at.hasLed = true // if it runs again, the others may be why
			return tag, sc.changeTogether(n, ahead)
		case ahead != nil:
			return tag, sc.runAhead(n, ahead)
		case online:
			return tag, sc.changeOnline(n, tag)
		}
	} else if done, err := sc.rewriteAheadInBlock(n, at); done || err != nil {
		return tag, err
	}
	err = sc.asSchemaStatement(n, func() (err error) {
		if drop := n.GetDropdbStmt(); drop != nil {
			tag, err = sc.dropDatabase(n, drop.Dbname)
		} else {
			tag, err = ddl.Run(changer{s}, n, plan.Options{})
		}
		return err
	})
	return tag, err
}

// asSchemaChange is changeCatalog for a change that the audit log shows.
func (sc *schemaChanges) asSchemaChange(command string, change func() error) error {
	return sc.changeCatalog(command, sc.withAuditEntry(command, nil, change))
}

// asSchemaStatement is asSchemaChange for a statement of package ddl.
func (sc *schemaChanges) asSchemaStatement(n *pg.Node, change func() error) error {
	return sc.changeCatalogBy(n, ddl.Command(n), sc.withAuditEntry(ddl.Command(n), n, change))
}

func (sc *schemaChanges) withAuditEntry(command string, n *pg.Node, change func() error) func() error {
	return func() error {
		sc.s.auditor.auditSchemaChange(command, n) // if the change fails, this is undone with it
		return change()
	}
}

// changeCatalog runs change as a statement that has the catalog to itself. Deferred checks wait for the commit.
func (sc *schemaChanges) changeCatalog(command string, change func() error) error {
	return sc.changeCatalogBy(new(pg.Node), command, change)
}

// changeCatalogBy is changeCatalog for a statement that may alter a table on which checks have been deferred.
func (sc *schemaChanges) changeCatalogBy(n *pg.Node, command string, change func() error) error {
	s := sc.s
	err := s.mayWrite(command)
	if err == nil && len(s.txn.deferred) > 0 && n.Node != nil {
		err = sc.settleEarly(ddl.Upsets(s.Scope(), s.login.role(), n))
	}
	if err == nil && s.pin.Running() { // in a routine
		err = s.awaitLockers(n)
	}
	if err == nil {
		err = sc.takeTurn()
	}
	if err != nil {
		return err
	}
	s.presence.publish(nil) // it is not among those that a gentle change waits for
	s.txn.queried = true
	s.txn.wrote = true
	before := s.pin.Snapshot()
	return s.asStatement(func() error {
		s.pin.Change(before)
		start := s.pin.BeginEdit(s.Txn())
		if err := change(); err != nil {
			return err
		}
		if err := sc.checkCatalogSize(n, before); err != nil {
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
func (sc *schemaChanges) checkCatalogSize(n *pg.Node, before *catalog.Snapshot) error {
	s := sc.s
	bytes, growth := s.pin.Snapshot().Measure(before)
	grant := n.GetGrantStmt()
	// These add a few bytes at most, and an operator may need them at any time.
	exempt := n.Node == nil || n.GetAlterRoleStmt() != nil || grant != nil && !grant.IsGrant
	if most := s.engine.maxCatalogBytes; bytes > most && growth > 0 && !exempt {
		return budget.Exhausted().WithDetail("The definitions of all objects and roles may take %d MiB.", most>>20).
			WithHint("Drop some, or give every node more with --memory.")
	}
	if growth <= 0 || !sc.clientIsOrdinary() || n.Node == nil || n.GetAlterRoleStmt() != nil {
		return nil
	}
	// No role takes more than it leaves free, and the last sixteenth is for superusers.
	most := s.engine.maxCatalogBytes
	if free := most - bytes; free < most/16 || free < bytes && free < s.pin.Snapshot().BytesOf(s.login.roleID()) {
		return budget.Exhausted().WithDetail("The role's definitions have used up its share of %d MiB.", most>>20).
			WithHint("Drop some, or give every node more with --memory.")
	}
	return nil
}

// settleEarly makes some deferred checks as the commit would have: with the client's rights, and not a definer's.
func (sc *schemaChanges) settleEarly(isDue func(exec.DeferredCheck) bool) error {
	s := sc.s
	if err := s.login.unlessRestricted("fire deferred trigger"); err != nil {
		return err
	}
	defer s.login.setDefiner(s.login.definer)
	s.login.setDefiner(0)
	return s.settleWhere(isDue)
}

// ownTransaction runs work as a transaction in the middle of a statement, retrying conflicts.
func (sc *schemaChanges) ownTransaction(work func() error) (err error) {
	s := sc.s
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
