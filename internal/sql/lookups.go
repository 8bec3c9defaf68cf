package sql

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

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
	tables             []*catalog.Table
	statement          int  // that the rest is about
	hasTried, isBehind bool // to move the snapshot, and in vain
	// A plan counts as a look-up if it uses a table that is named in the text of the routines which policies have called.
	called      []catalog.ID
	routines    string
	isOpenEnded bool // every later plan counts, as they have dynamic SQL, or read a view that calls others
}

var errLookupChanged = fmt.Errorf("%w: a row that a policy has looked up has changed", kv.ErrConflict)

// noteLookups comes before each plan runs.
func (s *Session) noteLookups(p *exec.Plan) error {
	if !s.expectsFreshLookups() {
		return nil
	}
	l := &s.txn.lookups
	if l.statement != s.txn.statements {
		*l = lookups{tables: l.tables, statement: s.txn.statements}
	}
	if !l.hasTried && (p.PolicyUses != nil || p.PolicyCalls != nil) {
		if err := s.engine.lease.Witness(s.env.Context, s.runner.Asked()); err != nil {
			return err
		}
		canMove, err := s.pin.CanCatchUp(s.env.Context)
		if err != nil {
			return err
		}
		snapshot, _ := s.txn.kv.Observed()
		outer := s.execution.plan
		isScanning := len(s.txn.portals) > 0 || outer != nil && outer != p && outer.Stored()
		l.hasTried = true
		l.isBehind = snapshot != 0 && (isScanning || !canMove || !s.txn.kv.TryAdvance(s.env.Context))
	}
	if !l.isBehind {
		return nil
	}
	tables := p.PolicyUses
	if l.isOpenEnded || slices.ContainsFunc(p.Uses, func(t *catalog.Table) bool { return catalog.HasWord(l.routines, t.Name) }) {
		tables = p.Uses
		l.isOpenEnded = l.isOpenEnded || p.Calls && slices.ContainsFunc(p.Uses, func(t *catalog.Table) bool { return t.View != nil })
	}
	for _, t := range tables {
		if t.Kind == catalog.Stored && !slices.Contains(l.tables, t) {
			l.tables = append(l.tables, t)
		}
	}
	for _, r := range p.PolicyCalls {
		if in := s.pin.Snapshot().Unnoted(); !slices.Contains(l.called, r.ID) {
			l.called = append(l.called, r.ID)
			l.routines += " " + strings.ToLower(strings.Join(in.WithCallees(in.RoutineText(r)), " "))
			l.isOpenEnded = l.isOpenEnded || catalog.HasWord(l.routines, "execute")
		}
	}
	return nil
}

func (s *Session) expectsFreshLookups() bool {
	return s.asksForReadCommitted() && s.txn.kv != nil && !s.runner.isOneShot() && !s.txn.stale && s.wantedPast() == 0
}

// asksForReadCommitted goes by the default of the transaction's start, and by one that was set in its query string.
func (s *Session) asksForReadCommitted() bool {
	return cmp.Or(s.txn.level, s.txn.settings.current.DefaultIsolation) == settings.SnapshotPerStatement ||
		cmp.Or(s.txn.level, s.settings.current.DefaultIsolation) == settings.SnapshotPerStatement
}

// chainedLevel is the level that AND CHAIN hands on, whatever becomes of the default.
func (s *Session) chainedLevel() settings.Level {
	if s.asksForReadCommitted() {
		return settings.SnapshotPerStatement
	}
	return settings.OneSnapshot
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
	} else if slices.ContainsFunc(s.txn.lookups.tables, s.pin.ReadsOldRows) { // no later write shows in those
		return errLookupChanged
	}
	if s.execution.plan == nil { // or else it is streaming, and may look up more
		s.txn.lookups.tables = nil
	}
	return nil
}
