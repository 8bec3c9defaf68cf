package session

import (
	"slices"

	"regionfast/internal/sql/frontend"
)

// This file looks ahead at the steps of a transaction, to tell whether it is whole and how it may run.

// shape is what a look ahead has found out about the steps of one transaction.
type shape struct {
	steps      int // up to its end, or as far as there are any
	oneShot    bool
	onlyOnce   bool // it would be one-shot, but for a statement that cannot run again
	mayAssume  bool // it may write, and all its statements can run on assumptions
	mayWrite   bool
	repeatable bool // it has only statements that can run provisionally, and does not roll back
	rollsBack  bool // it would be repeatable, but ends in ROLLBACK
	queries    int  // statements of classQuery
	lastQuery  *statement
	statements int // that are executed, BEGIN and COMMIT included
	work       int // those of them that are not SET or SHOW
	implicit   bool
	nests      bool // it has a SAVEPOINT
	lingers    bool // a message that may take long to answer follows an executed statement
}

func (found *shape) isLoneStatement() bool { return found.implicit && found.statements == 1 }

// binding is a name that a step not yet run will give to a statement or a portal.
type binding struct {
	portal    bool
	name      string
	statement *statement
}

func (r *runner) forgetNames() {
	clear(r.names)
	r.names = r.names[:0]
}

// planningRequests may plan a statement, and execute none.
var planningRequests = []frontend.RequestKind{
	frontend.Parse, frontend.Bind, frontend.DescribeStatement, frontend.DescribePortal,
}

// survey looks ahead to the end of the transaction. One that has begun counts as whole if it has not yet
// read or written, as after a BEGIN that came by itself.
func (r *runner) survey(steps []step) shape {
	s := r.s
	found := shape{oneShot: s.txn.untouched() && !s.locks.TxnHasLocked(), implicit: !s.txn.explicit}
	canAssume := true
	ended := false
	r.forgetNames()
	for !ended && found.steps < len(steps) && steps[found.steps].kind != stepReady {
		step := &steps[found.steps]
		found.steps++
		st, executes := r.foresee(step)
		ended = step.kind == stepFinish && found.implicit
		if !executes {
			plans := slices.Contains(planningRequests, step.request.Kind)
			found.lingers = found.lingers || plans && found.statements > 0
			continue
		}
		found.statements++
		if st == nil {
			found.oneShot = false
			continue
		}
		if st.class != classSetting {
			found.work++
		}
		found.mayWrite = found.mayWrite || st.mayWrite
		switch st.class {
		case classQuery:
			found.queries++
			found.lastQuery = st
		case classBegin:
			found.implicit = false
		case classCommit:
			ended = true
		case classRollback:
			ended = true
			found.rollsBack = canAssume
			canAssume = false
		case classCopyFrom:
			found.oneShot = found.oneShot && found.steps == 1 // asking for its data sends what is held
		case classOnlyOnce:
			found.onlyOnce = true
		case classUtility:
			found.nests = found.nests || st.node.GetTransactionStmt() != nil
			canAssume = canAssume && st.node.GetTransactionStmt() != nil // SAVEPOINT and RELEASE do no harm
		case classRollbackTo:
			canAssume = false
		}
	}
	whole := found.oneShot && ended && found.statements > 0
	found.onlyOnce = found.onlyOnce && whole
	found.oneShot = whole && !found.onlyOnce
	found.mayAssume = found.mayWrite && canAssume
	found.repeatable = canAssume
	return found
}

// foresee returns the statement that a step will execute, which is nil if that cannot be told.
func (r *runner) foresee(step *step) (st *statement, executes bool) {
	names := &r.names
	request := step.request
	find := func(portal bool, name string) *statement {
		for _, b := range slices.Backward(*names) {
			if b.portal == portal && b.name == name {
				return b.statement
			}
		}
		if p := r.s.portals.preparedNamed(name); p != nil && !portal {
			return p.statement
		}
		return nil
	}
	switch {
	case step.kind == stepSimple:
		st = step.statement
	case request.Kind == frontend.Execute:
		st = find(true, request.Portal)
	case request.Kind == frontend.Parse:
		*names = append(*names, binding{false, request.Statement, step.statement})
		return nil, false
	case request.Kind == frontend.Bind:
		*names = append(*names, binding{true, request.Portal, find(false, request.Statement)})
		return nil, false
	default:
		return nil, false
	}
	if st != nil && st.class == classUtility && st.node.GetExecuteStmt() != nil {
		if target := find(false, st.node.GetExecuteStmt().Name); target != nil {
			st = target
		}
	}
	return st, true
}

// refusedStatement returns the statement of the step that has failed, or nil. For a commit, that is the last before it.
func (r *runner) refusedStatement() (refused *statement) {
	s := r.s
	if s.batch.current != nil && s.batch.current.statement != nil {
		return s.batch.current.statement
	}
	r.forgetNames()
	for i := range s.batch.steps {
		st := &s.batch.steps[i]
		executed, executes := r.foresee(st)
		switch {
		case executes:
			refused = executed
		case st.request.Kind == frontend.Parse, st.request.Kind == frontend.Bind:
			refused = r.names[len(r.names)-1].statement
		}
		if st == s.batch.failedStep {
			return refused
		}
	}
	return nil
}
