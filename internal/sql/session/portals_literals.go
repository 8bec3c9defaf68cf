package session

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types"
)

// Some drivers write values into the text, so that no two of their statements are the same, and parsing
// and planning a transfer would cost thirty times as much as running it. Such a statement is run as its
// template (see parse.Template) if that works without a hitch, and otherwise as it was written.

// querySteps appends a step for each statement of a Query.
func (b *batch) querySteps(r *frontend.Request) {
	s := b.s
	if s.replication.replicates && s.replication.replicationStep(r) {
		return
	}
	first := len(b.steps)
	if templates := parse.Templates(r.SQL); templates != nil {
		for i, t := range templates {
			statements, err := s.memory.parse(t.Text)
			if err != nil || t.Literals != nil && statements[0].class != classQuery {
				break
			}
			b.steps = append(b.steps, step{kind: stepSimple, request: r, statement: statements[0], alone: len(templates) == 1, literals: t.Literals, position: i})
		}
		if len(b.steps) == first+len(templates) {
			return
		}
		b.steps = b.steps[:first]
	}
	statements, err := s.memory.parse(r.SQL)
	for _, st := range statements {
		b.steps = append(b.steps, step{kind: stepSimple, request: r, statement: st, err: err, alone: len(statements) == 1})
	}
}

// bindLiterals gives a portal the literals of its template, or else the statement as it was written.
func (ps *portals) bindLiterals(p *portal, at *step) error {
	if ps.fillTemplate(p, at.literals) {
		p.template = at
		p.filledFrom = ps.s.pin.Committed()
		return nil
	}
	p.close()
	statements, err := ps.s.memory.parse(at.request.SQL)
	if err == nil {
		p.prepared = prepared{statement: statements[at.position], simple: true}
	}
	return err
}

// refillTemplate binds a portal's literals again if the transaction has since moved to another catalog.
// A literal may name a sequence, or be of an enum.
func (ps *portals) refillTemplate(p *portal) error {
	at := p.template
	if at == nil || p.filledFrom.Same(ps.s.pin.Committed()) {
		return nil
	}
	p.close()
	p.prepared = prepared{statement: at.statement, simple: true}
	err := ps.bindLiterals(p, at)
	p.done = true
	return err
}

func (ps *portals) fillTemplate(p *portal, literals []parse.Literal) bool {
	p.declared = make([]types.OID, len(literals))
	for i, literal := range literals {
		p.values = append(p.values, types.Null)
		if !literal.Quoted {
			v, t, err := types.NumberLiteral(literal.Text)
			if err != nil {
				return false
			}
			p.values[i] = v
			p.declared[i] = t.OID
		}
	}
	plan, err := ps.s.planAsCached(p.statement, p.declared, false)
	if err != nil || plan.ReusesParam || slices.ContainsFunc(plan.Uses, indexesLiterals) {
		return false
	}
	for i, literal := range literals {
		if literal.Quoted && plan.Params[i].Base() == types.Interval {
			return false // what a bare number means depends on the column's unit, which a parameter lacks
		}
		if literal.Quoted {
			if p.values[i], err = plan.Params[i].Parse(&ps.s.env, literal.Text); err != nil {
				return false
			}
		}
	}
	p.params = plan.Params
	return true
}

// indexesLiterals reports whether a table has an index that only a statement with literals might match.
func indexesLiterals(t *catalog.Table) bool {
	return slices.ContainsFunc(t.Indexes, func(x *catalog.Index) bool {
		return x.Where != "" || slices.ContainsFunc(x.Keys, func(key catalog.IndexKey) bool { return key.Expr != "" })
	})
}
