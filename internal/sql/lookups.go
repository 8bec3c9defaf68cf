package sql

import (
	"cmp"
	"fmt"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/settings"
)

// A policy may look a role up in a table of members or tokens. Whoever asks for READ COMMITTED counts on the deletion of
// such a row taking effect at the next statement, though a transaction here has one snapshot. So that statement first
// moves the snapshot up. If earlier reads do not allow it, what the policies have read must still hold.

// lookups has the tables whose reads are to be checked before the next answer.
type lookups struct {
	tables    []*catalog.Table
	statement int  // the last that has tried to move the snapshot
	isBehind  bool // it could not
	inRoutine bool // its policies call a routine, whose plans are not told from others'
}

var errLookupChanged = fmt.Errorf("%w: a row that a policy has looked up has changed", kv.ErrConflict)

// noteLookups comes before each plan runs.
func (s *Session) noteLookups(p *exec.Plan) error {
	l := &s.txn.lookups
	isFirst := l.statement != s.txn.statements
	inRoutine := l.inRoutine && !isFirst
	if p.PolicyUses == nil && p.PolicyCalls == nil && !inRoutine || !s.expectsFreshLookups() {
		return nil
	}
	if isFirst {
		snapshot, _ := s.txn.kv.Observed()
		*l = lookups{tables: l.tables, statement: s.txn.statements}
		l.isBehind = snapshot != 0 && (len(s.txn.portals) > 0 || !s.txn.kv.ReadsHold(s.env.Context))
		if snapshot != 0 && !l.isBehind {
			return s.catchUp()
		}
	}
	if !l.isBehind {
		return nil
	}
	tables := p.PolicyUses
	if inRoutine {
		tables = p.Uses
	}
	for _, t := range tables {
		if t.Kind == catalog.Stored && !slices.Contains(l.tables, t) {
			l.tables = append(l.tables, t)
		}
	}
	l.inRoutine = inRoutine || p.PolicyCalls != nil
	return nil
}

func (s *Session) expectsFreshLookups() bool {
	asked := cmp.Or(s.txn.level, s.settings.current.DefaultIsolation)
	return asked == settings.SnapshotPerStatement && s.txn.kv != nil && !s.runner.isOneShot() && !(lockEnv{s}).SnapshotIsFixed()
}

// confirmLookups is a part of validate.
func (s *Session) confirmLookups() error {
	var sets []kv.KeySet
	for _, t := range s.txn.lookups.tables {
		for _, index := range append([]*catalog.Index{t.Primary}, t.Indexes...) {
			sets = append(sets, kv.KeySet{Span: index.Span(), Only: index.Member()})
		}
	}
	if sets != nil && !s.txn.kv.ReadsHoldIn(s.env.Context, sets) {
		return errLookupChanged
	}
	if s.execution.plan == nil { // or else it is streaming, and may look up more
		s.txn.lookups.tables = nil
	}
	return nil
}
