package session

import (
	"slices"

	"regionfast/internal/sql/frontend"
)

// A statement that a shipped transaction prepares stays with the session at the gateway, which prepares it there before
// any step has run. But what a Parse fixes, which is its types and the meaning of its literal times, depends on settings
// that the transaction may change first. So the executor prepares it in both ways, and sends the transaction back if the
// two differ. That happens once for each statement of a connection.

// prepareAsGateway prepares, before a member runs, the statements that will outlast it and that follow another of its
// statements. It reports whether it could.
func (r *runner) prepareAsGateway(steps []step) bool {
	executes := func(st step) bool { return st.kind == stepSimple || st.request.Kind == frontend.Execute }
	first := slices.IndexFunc(steps, executes)
	isReplaced := false // the unnamed statement
	for i := len(steps) - 1; i > first; i-- {
		st := &steps[i]
		if st.request.Kind != frontend.Parse {
			continue
		}
		lasts := st.request.Statement != "" || !isReplaced
		isReplaced = isReplaced || st.request.Statement == ""
		if !lasts || st.statement.query == nil {
			continue
		}
		p, ok := r.prepareAside(st.statement, st.request.ParamOIDs)
		if !ok {
			return false
		} else if r.member.lastingParses == nil {
			r.member.lastingParses = map[int]prepared{}
		}
		r.member.lastingParses[i] = p
	}
	return true
}

// gatewayPreparesAlike follows a member's step. It reports false for a Parse that has fixed something else than the
// gateway has.
func (r *runner) gatewayPreparesAlike(number int, st *step) bool {
	theirs, lasts := r.member.lastingParses[number]
	if !lasts {
		return true
	}
	ours := r.s.portals.preparedNamed(st.request.Statement)
	sameNotation := (ours.notation == nil) == (theirs.notation == nil) && !r.s.portals.hasOtherNotation(&theirs)
	return sameNotation && ours.signature() == theirs.signature()
}
