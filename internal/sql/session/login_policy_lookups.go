package session

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/partition"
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
	present            *catalog.Snapshot
	compared           []*catalog.Table // with that
	isRedefined        bool             // a relation or a routine that a policy has used means something else there
	// A plan counts as a look-up if it uses a table that is named in the text of the routines which policies have called.
	called      []catalog.ID
	routines    string
	isOpenEnded bool // every later plan counts, as they have dynamic SQL, or read a view that calls others
}

var errLookupChanged = fmt.Errorf("%w: a row that a policy has looked up has changed", kv.ErrConflict)

// noteLookups comes before each plan runs.
func (lg *login) noteLookups(p *exec.Plan) error {
	s := lg.s
	if !lg.expectsFreshLookups() {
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
		canMove, present, err := s.pin.CanCatchUp(s.env.Context)
		if err != nil {
			return err
		}
		snapshot, _ := s.txn.kv.Observed()
		outer := s.execution.plan
		isScanning := len(s.txn.portals) > 0 || outer != nil && outer != p && outer.Stored()
		l.hasTried = true
		l.present = present
		l.isBehind = snapshot != 0 && (isScanning || !canMove || !s.txn.kv.TryAdvance(s.env.Context))
	}
	if !l.isBehind {
		return nil
	}
	in := s.pin.Snapshot().Unnoted()
	tables := p.PolicyUses
	if l.isOpenEnded || slices.ContainsFunc(p.Uses, func(t *catalog.Table) bool { return catalog.HasWord(l.routines, t.Name) }) {
		tables = p.Uses
		l.isOpenEnded = l.isOpenEnded || p.Calls && slices.ContainsFunc(p.Uses, func(t *catalog.Table) bool { return t.View != nil })
	}
	for _, t := range tables {
		if !in.Same(l.present) && !slices.Contains(l.compared, t) {
			l.compared = append(l.compared, t)
			l.isRedefined = l.isRedefined || hasOtherSources(t, in, l.present) || hasOtherNamesakes(t, in, l.present)
		}
		if t.Kind == catalog.Stored && !slices.Contains(l.tables, t) {
			l.tables = append(l.tables, t)
		}
	}
	for _, r := range p.PolicyCalls {
		if !slices.Contains(l.called, r.ID) {
			l.called = append(l.called, r.ID)
			reached := reachedFrom(r.ID, in)
			l.isRedefined = l.isRedefined || reached != reachedFrom(r.ID, l.present)
			l.routines += " " + strings.ToLower(reached)
			l.isOpenEnded = l.isOpenEnded || catalog.HasWord(l.routines, "execute")
		}
	}
	return nil
}

// hasOtherSources reports whether a relation takes its rows or its columns from elsewhere in a later catalog.
func hasOtherSources(t *catalog.Table, in, later *catalog.Snapshot) bool {
	if catalog.IsSystem(t) || t.Kind == catalog.Sequence {
		return false
	}
	now := catalog.Get[*catalog.Table](later, t.ID)
	isGone := func(c *catalog.Column) bool {
		return !slices.ContainsFunc(now.Columns, func(kept *catalog.Column) bool { return kept.ID == c.ID && kept.Name == c.Name })
	}
	if now == nil || slices.ContainsFunc(t.Columns, isGone) {
		return true
	} else if t.Partitioning == nil {
		return !reflect.DeepEqual(now.View, t.View) ||
			t.View != nil && !slices.Equal(in.WithCallees(t.View.Query), later.WithCallees(t.View.Query))
	}
	return !slices.EqualFunc(t.Partitioning.Parts, now.Partitioning.Parts, func(a, b partition.Part) bool { return a.Table == b.Table })
}

// hasOtherNamesakes reports whether a routine that finds a table by its name may find another in a later catalog.
func hasOtherNamesakes(t *catalog.Table, in, later *catalog.Snapshot) bool {
	schemasOfNamesakes := func(s *catalog.Snapshot) map[catalog.ID]string {
		found := map[catalog.ID]string{}
		for _, other := range catalog.All[*catalog.Table](s) {
			if schema := catalog.Get[*catalog.Schema](s, other.Parent); other.Name == t.Name && schema != nil {
				found[other.ID] = schema.Name
			}
		}
		return found
	}
	return !maps.Equal(schemasOfNamesakes(in), schemasOfNamesakes(later))
}

// reachedFrom returns the text of a routine, and of those that it may call.
func reachedFrom(routine catalog.ID, in *catalog.Snapshot) string {
	r := catalog.Get[*catalog.Routine](in, routine)
	if r == nil {
		return ""
	}
	return strings.Join(in.WithCallees(in.RoutineText(r)), " ")
}

func (lg *login) expectsFreshLookups() bool {
	s := lg.s
	return lg.asksForReadCommitted() && s.txn.kv != nil && !s.runner.isOneShot() && !s.txn.stale && s.wantedPast() == 0
}

// asksForReadCommitted goes by the default of the transaction's start, and by one that was set in its query string.
func (lg *login) asksForReadCommitted() bool {
	s := lg.s
	return cmp.Or(s.txn.level, s.txn.settings.current.DefaultIsolation) == settings.SnapshotPerStatement ||
		cmp.Or(s.txn.level, s.settings.current.DefaultIsolation) == settings.SnapshotPerStatement
}

// chainedLevel is the level that AND CHAIN hands on, whatever becomes of the default.
func (lg *login) chainedLevel() settings.Level {
	if lg.asksForReadCommitted() {
		return settings.SnapshotPerStatement
	}
	return settings.OneSnapshot
}

// confirmLookups is a part of validate.
func (lg *login) confirmLookups() error {
	s := lg.s
	if s.txn.lookups.isRedefined {
		return errLookupChanged
	}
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
