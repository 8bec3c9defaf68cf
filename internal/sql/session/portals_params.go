package session

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has the rows among a portal's parameters and results follow their tables through schema changes.

// noteType records by which type a parameter's value was read.
func (p *portal) noteType(i int, t *types.Type) {
	if t.Kind != types.KindList || !t.FollowsCatalog() {
		return
	} else if p.readAs == nil {
		p.readAs = make([]*types.Type, len(p.params))
	}
	p.readAs[i] = t
}

// planToRun is planFor for a plan that is to get the portal's values.
func (ps *portals) planToRun(p *portal) (*exec.Plan, error) {
	plan, err := ps.planFor(&p.prepared)
	if err != nil {
		return nil, err
	}
	return ps.inKeptNotation(&p.prepared, plan), ps.carryValues(p, plan)
}

// carryValues gives a portal's values the types that a plan takes them for, or fails.
func (ps *portals) carryValues(p *portal, to *exec.Plan) error {
	for i, t := range p.readAs {
		if t == nil || p.values[i].IsNull() {
			continue
		}
		c := ps.s.pin.Snapshot().CarrierOf(t)
		if !c.Type.IsLaidOutAs(to.Params[i]) {
			return sqlerr.New(sqlerr.FeatureNotSupported, "the type of parameter $%d has changed since it was bound", i+1)
		}
		p.values[i] = c.Carry(p.values[i])
		p.readAs[i] = c.Type
	}
	return nil
}

// carryRow does not modify the row, which a cursor may give again.
func carryRow(carriers []catalog.Carrier, row []types.Value) []types.Value {
	if !slices.ContainsFunc(carriers, func(c catalog.Carrier) bool { return !c.KeepsValues() }) {
		return row
	}
	carried := make([]types.Value, len(carriers))
	for i, c := range carriers {
		carried[i] = c.Carry(row[i])
	}
	return carried
}
