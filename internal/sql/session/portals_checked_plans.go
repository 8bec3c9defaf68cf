package session

import (
	"slices"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
)

// A named statement runs again and again with the same plan. To find that plan among the statement's, and to check that
// it still fits what the client knows, touches a dozen places in memory, most of which are in no cache by then. So the
// statement remembers the plan that has passed, for as long as the session's scope stays the same.

// checkedPlan is a plan that planFor has returned for a prepared statement.
type checkedPlan struct {
	plan  *exec.Plan // or nil
	scope uint64     // the checkedPlans.scopes of that time; a portal's copy can outlast that scope
}

// checkedPlans is a session's named statements that have a checkedPlan. Those are all for one scope, so that an idle
// session does not keep an old catalog alive for each.
type checkedPlans struct {
	scope      catalog.Scope
	reads      scopeReads // of that scope
	scopes     uint64     // counts the calls of forget
	statements []*prepared
	bytes      int // of their plans
}

// maxCheckedBytes bounds checkedPlans.bytes, at some thirty everyday plans. The statement cache counts those, but it
// may have dropped one to make room for another search path's.
const maxCheckedBytes = budget.Allowance

func (c *checkedPlans) forget() {
	for _, p := range c.statements {
		p.checked = checkedPlan{}
	}
	*c = checkedPlans{scopes: c.scopes + 1, statements: slices.Delete(c.statements, 0, len(c.statements))}
}

// checkedPlansHold reports whether they are for the session's present scope. It notes what Session.Scope would.
func (ps *portals) checkedPlansHold() bool {
	c := &ps.checked
	if c.scope.Snapshot == nil {
		return false
	}
	return ps.s.login.reuseScope(&c.scope, &c.reads) || c.holdFor(&ps.s.login)
}

func (c *checkedPlans) holdFor(lg *login) bool {
	scope, reads := lg.scope()
	if !resolvesAlike(&c.scope, &scope) || c.scope.UserID != scope.UserID {
		return false
	}
	c.reads = reads
	return true
}

// rememberPlan follows planFor for a named statement.
func (ps *portals) rememberPlan(p *prepared, plan *exec.Plan) {
	c := &ps.checked
	if p.checked == (checkedPlan{plan, c.scopes}) || plan.Bytes > commonBytes || plan.Diagnoses || ps.s.pin.Locked() {
		return
	}
	if !ps.checkedPlansHold() || c.bytes+plan.Bytes > maxCheckedBytes {
		c.forget()
		c.scope, c.reads = ps.s.login.scope()
	}
	if p.checked.plan == nil {
		c.statements = append(c.statements, p)
	}
	p.checked = checkedPlan{plan, c.scopes}
	c.bytes += plan.Bytes
}

// recallPlan is planFor for a statement whose checkedPlan still holds. For any other it returns nil.
func (ps *portals) recallPlan(p *prepared) (*exec.Plan, error) {
	plan := p.checked.plan
	if plan == nil || p.checked.scope != ps.checked.scopes {
		return nil, nil
	}
	return resolved(ps.s, func() (*exec.Plan, error) {
		if !ps.checkedPlansHold() {
			ps.checked.forget()
			return nil, nil
		} else if !plan.Current() {
			return nil, nil
		}
		ps.s.pin.Snapshot().Reuse(plan.CatalogReads)
		return plan, nil
	})
}
