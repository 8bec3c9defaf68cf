package sql

import (
	"errors"
	"slices"
	"time"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/settings"
)

// A batch of named statements that a session has run before is compiled: its shape, statements and plans are kept in
// a row, and its next runs go through that row, without the survey, the look-ups or the steps. Before each statement
// the run checks that the session is as it was, and otherwise hands the rest over to the general path.

const (
	maxCompiled  = 8 // of a session
	compileEvery = 4 // of the batches that are not compiled, so that a session with many kinds spends little on it
)

// compiledBatches is a session's compiled batches, which are all for one catalog and the same settings.
type compiledBatches struct {
	list     []compiledBatch
	catalog  *catalog.Snapshot
	settings settings.Values
	misses   int
	running  []compiledCall
}

type compiledBatch struct {
	shape
	calls []compiledCall
}

// compiledCall is a Bind of the unnamed portal, perhaps a Describe of that, and an Execute of all its rows.
type compiledCall struct {
	name  string
	steps int
	prepared
}

// callAt returns how many of the first steps make up a call, or 0.
func callAt(steps []step) int {
	for i := range min(len(steps), 3) {
		switch r := steps[i].request; {
		case steps[i].kind != stepRequest || r.Portal != "" || (i == 0) != (r.Kind == Bind):
			return 0
		case r.Kind == Execute && r.MaxRows == 0:
			return i + 1
		case r.Kind != Bind && r.Kind != DescribePortal:
			return 0
		}
	}
	return 0
}

func (b *compiledBatch) matches(steps []step) bool {
	for i := range b.calls {
		c := &b.calls[i]
		if callAt(steps) != c.steps || steps[0].request.Statement != c.name {
			return false
		}
		steps = steps[c.steps:]
	}
	return !b.implicit || len(steps) > 0 && steps[0].kind == stepFinish
}

func (r *runner) findCompiled(steps []step) *compiledBatch {
	for i := range r.compiled.list {
		if b := &r.compiled.list[i]; !r.s.txn.open && b.matches(steps) {
			return b
		}
	}
	return nil
}

func (r *runner) compiledHold() bool {
	s := r.s
	c := &r.compiled
	return c.list != nil && c.catalog.Same(s.pin.Snapshot()) && c.settings.SameAs(&s.settings.current) &&
		s.tempSchema == "" && !s.pin.Locked()
}

// compile follows a whole transaction that has committed on the general path.
func (r *runner) compile(steps []step, found shape) {
	s := r.s
	c := &r.compiled
	c.misses++
	if c.misses%compileEvery != 0 || s.settings.current.StatementTimeout > 0 || s.txn.open {
		return
	}
	if scope := s.Scope(); !s.checked.holdFor(&scope) {
		return
	}
	b := compiledBatch{shape: found}
	for len(steps) > 0 && steps[0].kind != stepFinish {
		n := callAt(steps)
		name := steps[0].request.Statement
		p := s.prepared[name]
		if n == 0 || p == nil {
			return
		}
		plan := p.checked.plan
		isPlain := plan != nil && !plan.ReadsCatalog && !plan.ReadsStatementTime
		if !isPlain && p.statement.class != classBegin && p.statement.class != classCommit {
			return
		}
		b.calls = append(b.calls, compiledCall{name, n, *p})
		steps = steps[n:]
	}
	if !r.compiledHold() {
		*c = compiledBatches{catalog: s.pin.Committed(), settings: s.settings.current}
	}
	c.list = append(slices.Delete(c.list, 0, max(0, len(c.list)+1-maxCompiled)), b)
}

// runCompiled is Session.runSteps, and begins with the calls that have been found, if any.
func (r *runner) runCompiled(steps []step) error {
	s := r.s
	calls := r.compiled.running
	r.compiled.running = nil
	if calls == nil {
		return s.runSteps(steps)
	}
	s.open()
	s.inQueryBlock = false
	s.deadline = time.Time{}
	s.env.Context = s.ctx
	s.env.Zone = s.settings.current.Zone
	s.env.Styles = s.settings.current.Styles
	for i := range calls {
		c := &calls[i]
		if bound, err := r.bindCompiled(c, steps[0].request); err != nil {
			s.failedStep = &steps[0]
			return err
		} else if !bound {
			break
		}
		at := &steps[c.steps-1]
		if err := s.executeCompiled(c.checked.plan, at, c.steps > 2); err != nil {
			s.failedStep = at
			return err
		}
		steps = steps[c.steps:]
	}
	return s.runSteps(steps)
}

func (r *runner) bindCompiled(c *compiledCall, bind *Request) (bound bool, _ error) {
	s := r.s
	s.pin.NextStep(s.txn.kv)
	if !r.compiledHold() {
		r.compiled = compiledBatches{}
		return false, nil
	}
	if s.ctx.Err() != nil || s.txn.portals != nil || s.locks.Count() > 0 || s.client.Buffered() > holdBytes ||
		checkBind(bind, &c.prepared) != nil {
		return false, nil
	}
	if plan := c.checked.plan; plan != nil {
		if !s.txn.queried {
			s.Scope() // for what that notes
		}
		s.pin.Snapshot().Reuse(plan.CatalogReads)
		if err := s.pin.Confirm(s.ctx, s.txn.kv); err != nil && !errors.Is(err, catalog.ErrReplan) {
			return false, err
		}
		if !r.compiledHold() || !plan.Current() {
			return false, nil
		}
	}
	p := &s.portal
	p.close()
	p.prepared = c.prepared
	p.formats = append(p.formats, bind.ResultFormats...)
	if s.bindValues(p, bind) != nil {
		return false, nil
	}
	s.client.BindComplete()
	return true, nil
}

func (s *Session) executeCompiled(plan *exec.Plan, at *step, describes bool) (err error) {
	p := &s.portal
	if describes {
		_ = s.describe(&p.prepared, p.formats) // the transaction has not failed
	}
	s.out.unsentFrom = s.client.Buffered()
	if s.tracker.on {
		err = s.executeAndValidate(p, at)
	} else {
		s.queryText = p.statement.source
		s.current = p
		s.audited = audited{}
		s.viewer.ForgetLocks()
		s.publish(p.statement)
		p.done = true
		s.txn.statements++
		class := p.statement.class
		if plan == nil || plan.Command != "INSERT" {
			s.endDrawing()
			defer s.endDrawing()
		}
		if plan == nil {
			err = s.utility(p, at)
		} else {
			var rows int64
			if rows, err = s.runPlan(plan, p.values, nil, (*dataRows)(p)); err == nil {
				s.complete(countedTag(plan.Command, rows))
			}
		}
		err = s.validateExecuted(class, err)
	}
	if confirmed := s.confirmed(err); confirmed != err {
		err = confirmed
		s.takeBackStep()
	} else if err != nil {
		s.withholdUnchecked(err)
	}
	s.pin.EndStatement()
	s.locks.ReleaseAdvisoryAside()
	s.account.ReleaseScratch()
	return err
}
