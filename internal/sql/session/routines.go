package session

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// runningRoutines is what the routines and triggers that are now running, one inside the other, mean for their session.
type runningRoutines struct {
	calledUnderKey   bool           // the innermost one began under an idempotency key
	enclosures       int            // EXCEPTION blocks, and routines with SET or SECURITY DEFINER, none of which may commit
	scopedRoutines   int            // routines with SET or SECURITY DEFINER
	outermostDefiner catalog.ID     // the SECURITY DEFINER routine that no other has called
	callersStaleness time.Duration  // regionfast.max_staleness outside those routines
	policyCalls      int            // routines that a policy has called
	viewCalls        int            // routines that a view has called
	loops            []func() error // see host.BeforeEnd
	triggerDepth     int
	schemaChanges    int // that any routine has begun so far
	validations      validationPace
}

func (r *runningRoutines) enterTrigger() { r.triggerDepth++ }
func (r *runningRoutines) leaveTrigger() { r.triggerDepth-- }

// Call implements exec.Session.
func (s *Session) Call(c *exec.Context, call *exec.Expr, args []types.Value) ([]types.Value, error) {
	if err := s.login.permitCall(c, call); err != nil {
		return nil, err
	}
	r := call.Routine
	if c.CallsForPolicy(r) {
		s.routines.policyCalls++
		defer func() { s.routines.policyCalls-- }()
	}
	if c.CallsForView(r) {
		s.routines.viewCalls++
		defer func() { s.routines.viewCalls-- }()
	}
	defer func(outer bool) { s.routines.calledUnderKey = outer }(s.routines.calledUnderKey)
	s.routines.calledUnderKey = s.txn.key != ""
	s.login.noteCall(r)
	return routine.Call(host{s}, c, r, args)
}

// Fire implements exec.Session.
func (s *Session) Fire(c *exec.Context, t *exec.Trigger, old, now types.Value) (types.Value, error) {
	s.routines.enterTrigger()
	defer s.routines.leaveTrigger()
	if s.pin.Locked() { // the transaction may have replaced the routine since it deferred the trigger
		t = new(*t)
		t.Routine = cmp.Or(catalog.Get[*catalog.Routine](s.pin.Snapshot(), t.Routine.ID), t.Routine)
	}
	return routine.Fire(host{s}, c, t, old, now)
}

// callsUserFunction reports whether a query is just the call of something that is not built in, as in SELECT
// transfer(...). That may well write.
func callsUserFunction(s *pg.SelectStmt) bool {
	var call *pg.FuncCall
	if len(s.FromClause) == 0 && len(s.TargetList) == 1 {
		call = s.TargetList[0].GetResTarget().Val.GetFuncCall()
	} else if len(s.FromClause) == 1 && s.FromClause[0].GetRangeFunction() != nil {
		call = s.FromClause[0].GetRangeFunction().Functions[0].GetList().Items[0].GetFuncCall()
	}
	return call != nil && builtin.Overloads(strings.TrimPrefix(strings.Join(plan.Strings(call.Funcname), "."), "pg_catalog.")) == nil
}

// host is the session as package routine sees it.
type host struct{ *Session }

// Censored is called with each error that a handler catches.
func (h host) Censored(e *sqlerr.Error) *sqlerr.Error {
	h.auditor.noteCaught(e)
	return h.login.censored(e)
}

// Cache implements routine.Session.
func (h host) Cache() *routine.Cache { return &h.engine.routines }

// Optimistic is false for a member of a group. It reads every row that it relies on, and its time is bounded.
func (h host) Optimistic() bool { return h.Session.Optimistic() && h.runner.member == nil }

func (h host) Validate() error {
	if h.runner.member != nil {
		return nil // its group validates what a handler has seen, before any of it has an effect
	}
	return h.validate()
}

func (h host) Enter(r *catalog.Routine) (leave func(), err error) {
	if !r.Definer && r.Settings == nil {
		return func() {}, nil
	}
	definer, outermost := h.login.definer, h.routines.outermostDefiner
	outside := h.settings.current
	if h.routines.scopedRoutines == 0 {
		h.routines.callersStaleness = outside.MaxStaleness
	}
	h.routines.enclosures++
	h.routines.scopedRoutines++
	before := make([]string, len(r.Settings))
	if r.Definer {
		h.login.setDefiner(r.OwnerID())
		h.routines.outermostDefiner = cmp.Or(outermost, r.ID)
	}
	for i, setting := range r.Settings {
		before[i], _ = h.Setting(setting[0])
		h.settings.ofRoutines = append(slices.Clip(h.settings.ofRoutines), settings.Fold(setting[0]))
		err = cmp.Or(err, h.set(setting[0], setting[1], true))
	}
	leave = func() {
		for i, setting := range slices.Backward(r.Settings) {
			h.endRoutineSetting(setting[0], before[i], &outside)
		}
		h.login.setDefiner(definer)
		h.routines.outermostDefiner = outermost
		h.routines.enclosures--
		h.routines.scopedRoutines--
	}
	if err != nil {
		leave()
	}
	return leave, err
}

func (h host) Statement(p *exec.Plan, run func() error) error {
	t := &h.txn
	defer h.login.restorePermitted(h.login.permitted)
	err := h.login.permitPlan(p)
	if err == nil && p.Writes != "" {
		err = h.beginWrite(p)
	}
	if err == nil && p.ReadsCatalog {
		err = h.freshCatalog()
	}
	if err != nil {
		return err
	} else if !p.Stored() {
		return run()
	}
	t.usedTables = true
	err = h.asStatement(run)
	if p.Writes == exec.ForUpdate {
		h.draws.endDrawing()
	}
	t.wrote = t.wrote || err == nil && p.Writes != "" && p.Writes != exec.ForUpdate
	if err != nil {
		return err
	}
	return h.validateForRoutine()
}

func (h host) Writes() kv.Savepoint { return h.savepoint("").writes }

func (h host) Utility(c *exec.Context, n *pg.Node, o plan.Options) (rows int64, _ error) {
	var tag string
	err := h.runUtility(c, n, o, &tag)
	if count, ok := strings.CutPrefix(tag, "SELECT "); ok && err == nil {
		return strconv.ParseInt(count, 10, 64)
	}
	return 0, err
}

// runUtility sets the tag if the statement is a schema change.
func (h host) runUtility(c *exec.Context, n *pg.Node, o plan.Options, tag *string) (err error) {
	inBlock := &step{kind: stepSimple}
	switch set := n.GetVariableSetStmt(); {
	case set != nil:
		_, err = h.setStatement(set, inBlock)
		return err
	case n.GetLockStmt() != nil: // which is at most an advisory lock
		return h.lockTables(n.GetLockStmt(), inBlock)
	case h.Session.Optimistic():
		return routine.ErrNoGuessing
	case n.GetListenStmt() != nil:
		return h.notifier.listen(n.GetListenStmt().Conditionname, true)
	case n.GetUnlistenStmt() != nil:
		return h.notifier.listen(n.GetUnlistenStmt().Conditionname, false)
	case n.GetVacuumStmt() != nil:
		_, err = h.vacuum(n.GetVacuumStmt(), inBlock)
		return err
	case c.Busy() && !ddl.OnlyAddsTemporary(n):
		return sqlerr.Unsupported("%s in a trigger, or in a function whose caller is using a table,", plan.Describe(n))
	case n.GetConstraintsSetStmt() != nil:
		return h.setConstraints(n.GetConstraintsSetStmt())
	case access.Tag(n) != "":
		h.auditor.noteAccessChange(n)
		if access.OnlySetsPassword(n) { // see permitOwnPassword
			err = h.login.permit(func() error { return access.CheckSuperuser(h.login.role(), "change a password from a routine") })
		}
		if err != nil {
			return err
		}
		return h.login.changeAccess(n)
	case !ddl.Handles(n):
		return sqlerr.Unsupported("%s in a routine", plan.Describe(n))
	case ddl.Standalone(n) != "":
		return h.outsideBlock(inBlock, ddl.Standalone(n))
	}
	if notice := ddl.SkippedTemporary(h.Scope(), n); notice != nil {
		if err = h.mayWrite(ddl.Command(n)); err == nil {
			h.Notice(notice)
		}
		return err
	}
	h.routines.schemaChanges++
	return h.schema.asSchemaStatement(n, func() (err error) {
		*tag, err = ddl.Run(innerChanger{changer(h), c}, n, o)
		return err
	})
}

// innerChanger runs the queries of a schema change in the Context of the routine that makes it.
type innerChanger struct {
	changer
	context *exec.Context
}

func (innerChanger) Alone() bool { return false }

func (c innerChanger) idleContext() (*exec.Context, error) {
	if c.context.Running() { // as when the rows of one plan are written by another
		return c.context.Inner(true)
	}
	return c.context, nil
}

func (c innerChanger) Run(p *exec.Plan, emit func([]types.Value) error) error {
	run, err := c.idleContext()
	if err != nil {
		return err
	}
	return runRows(run, p, emit)
}

// Fill makes no load, as no INSERT of a routine does.
func (c innerChanger) Fill(p *exec.Plan, produce func(func([]types.Value) error) error) (rows int64, err error) {
	count := func() error {
		rows++
		return nil
	}
	err = produce(func(input []types.Value) error {
		run, err := c.idleContext()
		if err != nil {
			return err
		}
		return run.Run(p, input, count)
	})
	return rows, err
}

func (h host) UnlessStale(err error) error {
	return cmp.Or(h.pin.Freshen(h.env.Context), err)
}

func (h host) Replaced(r *catalog.Routine) bool {
	r = cmp.Or(r.Generic, r)
	return r.ID != 0 && !h.pin.Snapshot().Has(r) && !h.pin.Committed().Has(r) // a DO block has no ID
}

// LocksCatalog implements routine.Session.
func (h host) LocksCatalog() bool { return h.pin.Locked() }

// Enclose implements routine.Session.
func (h host) Enclose(by int) { h.routines.enclosures += by }

func (h host) Mark() (undo func() error, release func(), bytes int) {
	point := h.savepoint("")
	portals := h.portals.made
	committed := h.pin.Committed()
	undo = func() error {
		for name, p := range h.txn.portals {
			if p.number > portals {
				h.portals.closePortal(name)
			}
		}
		if err := h.rollBackTo(point); err != nil {
			return err
		}
		return h.draws.reopenSequences(func(closed *catalog.Table) bool {
			was := catalog.Get[*catalog.Table](committed.Unnoted(), closed.ID)
			return was != nil && was.Closed() // for the sake of something outside the block
		})
	}
	release = func() { h.txn.readOnly = point.readOnly } // unlike other settings, it ends with its savepoint
	return undo, release, point.settings.current.Bytes()
}

// maxHeldNotices bounds what a routine may say, since none of it is sent before the statement ends.
const maxHeldNotices = 64 << 20

func (h host) Report(severity string, notice *sqlerr.Error) error {
	v := h.settings.current
	switch {
	case severity == "DEBUG", severity == "LOG", severity == "NOTICE" && v.HideNotices, severity == "WARNING" && v.HideWarnings:
	case h.client.Buffered() > maxHeldNotices:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a statement may raise at most %d MiB of notices", maxHeldNotices>>20)
	default:
		h.sendNotice(severity, notice)
		return h.memory.recount(0)
	}
	return nil
}
