package session

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// PostgreSQL reads a literal date or time when its statement is prepared, and again after a change of that statement's
// tables. Here all sessions share a plan, which reads its literals as it runs. So a prepared statement says by which
// settings.

// keptNotation is shared by a prepared statement and its portals.
type keptNotation struct {
	types.Notation
	tables []*catalog.Table // as they were when it was noted
}

// keepNotation follows the planning of a prepared statement.
func (ps *portals) keepNotation(p *prepared, plan *exec.Plan) {
	if !plan.ReadsLiterals || p.simple {
		return
	} else if p.notation == nil {
		p.notation = &keptNotation{ps.s.env.Notation(), plan.Uses}
	} else if !slices.Equal(p.notation.tables, plan.Uses) {
		*p.notation = keptNotation{ps.s.env.Notation(), plan.Uses}
	}
}

// hasOtherNotation reports whether the statement would mean something else if it were prepared now.
func (ps *portals) hasOtherNotation(p *prepared) bool {
	return p.notation != nil && !p.notation.Equal(ps.s.env.Notation())
}

// inKeptNotation returns a plan that reads its literals as the statement does.
func (ps *portals) inKeptNotation(p *prepared, plan *exec.Plan) *exec.Plan {
	if ps.hasOtherNotation(p) {
		plan = new(*plan)
		plan.Notation = new(p.notation.Notation)
	}
	return plan
}
