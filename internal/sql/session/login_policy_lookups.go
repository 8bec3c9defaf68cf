package session

import (
	"cmp"
	"fmt"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/settings"
)

// A guard is a policy, another role's SECURITY DEFINER routine, or a view that lends its owner's rights. It may look a role
// up in a table of members or tokens. Whoever asks for READ COMMITTED, or for no level, counts on the loss of such a right
// taking effect at the next statement, though a transaction here has one snapshot. So a statement with a guard obeys one rule:
//
//	It first moves the snapshot to the present. If earlier reads forbid that, then the rows that its guards have read, and
//	all that it has read of the catalog, must still be the same at the present. Otherwise it fails with a conflict.
//
// Both kinds of reads are noted as they happen, so the rule needs no list of the ways in which a right can go. Rows are the
// same if none has come or gone, and none differs in a column that a plan with a guard uses.
//
// If no level has been named, a routine is a guard only when a policy or a view of the client's calls it. A report can
// then read a busy table through a routine, at one snapshot.

// lookups is what a transaction knows of its guards.
type lookups struct {
	areDue bool     // they have to be checked before the next answer
	tables []lookup // that they have read

	statement          int  // that the rest is about
	tookSnapshot       bool // it began with none
	hasTried, isBehind bool // to move the snapshot, and in vain
	viewsLend          bool // the views of one of its plans read a table that the role could not
	guardsCall         bool // the policies or the views of a plan that runs with the client's rights call a routine
	// viewTables are the look-ups of its views that lend nothing, unless a routine that they call does.
	viewTables []*catalog.Table
}

// lookup is a table that guards have read.
type lookup struct {
	table   *catalog.Table
	columns []row.Column // as in kv.RowSet
}

var errLookupChanged = fmt.Errorf(
	"%w: a row or a definition that a policy, a view or a SECURITY DEFINER routine relies on has changed", kv.ErrConflict)

// noteLookups comes before each plan runs.
func (lg *login) noteLookups(p *exec.Plan) error {
	s := lg.s
	if !lg.expectsFreshLookups() {
		return nil
	}
	l := &s.txn.lookups
	if l.statement != s.txn.statements {
		*l = lookups{areDue: l.areDue, tables: l.tables, statement: s.txn.statements, tookSnapshot: !lg.hasSnapshot()}
		if !l.areDue {
			s.pin.WatchReads(p.CatalogReads)
		}
	}
	tables, isGuarded := lg.lookupsOf(p)
	if !isGuarded {
		return nil
	}
	if !l.hasTried {
		moved, err := lg.moveToPresent(p)
		if err != nil {
			return err
		}
		l.hasTried = true
		l.isBehind = !moved
	}
	if !l.isBehind {
		return nil
	}
	l.areDue = true
	for _, t := range addStored(nil, tables) {
		if slices.Contains(l.viewTables, t) { // another plan reads it
			l.add(lookup{table: t})
		} else {
			l.add(lookup{t, plan.ColumnsUsed(p, t)})
		}
	}
	return nil
}

func (l *lookups) add(more lookup) {
	i := slices.IndexFunc(l.tables, func(known lookup) bool { return known.table == more.table })
	if i < 0 {
		l.tables = append(l.tables, more)
		return
	}
	known := &l.tables[i]
	if known.columns == nil || more.columns == nil {
		known.columns = nil
		return
	}
	for _, column := range more.columns {
		if !slices.Contains(known.columns, column) {
			known.columns = append(slices.Clip(known.columns), column) // a cursor may share them
		}
	}
}

// addStored adds to a set those of some tables that have rows.
func addStored(set, tables []*catalog.Table) []*catalog.Table {
	for _, t := range tables {
		if t.Kind == catalog.Stored && !slices.Contains(set, t) {
			set = append(set, t)
		}
	}
	return set
}

// pauseLookups is for a cursor's query that has given a row. If its look-ups had to be checked, so have those that it
// makes once it goes on, in whichever statement that is. The cursor then calls the result.
func (lg *login) pauseLookups() (resume func()) {
	l := &lg.s.txn.lookups
	if !l.areDue {
		return func() {}
	}
	tables := slices.Clone(l.tables)
	return func() {
		l.areDue = true
		for _, paused := range tables {
			l.add(paused)
		}
	}
}

// lookupsOf returns the tables that a plan reads for a guard, and reports whether it is part of a guard or has one.
func (lg *login) lookupsOf(p *exec.Plan) (tables []*catalog.Table, isGuarded bool) {
	s := lg.s
	l := &s.txn.lookups
	runsAsOther := !lg.confinement.cascades && lg.gainsRightsOf(lg.definer)
	routinesGuard := lg.level() == settings.SnapshotPerStatement
	if !runsAsOther {
		l.guardsCall = l.guardsCall || p.PolicyCalls != nil || p.ViewCalls != nil
	} else if isCalledByGuard := l.guardsCall && s.routines.policyCalls+s.routines.viewCalls > 0; !isCalledByGuard && !routinesGuard {
		return nil, false
	} else if s.routines.viewCalls > 0 {
		return slices.Concat(p.Uses, l.viewTables), true
	}
	if runsAsOther || s.routines.policyCalls > 0 || s.routines.viewCalls > 0 && l.viewsLend {
		return p.Uses, true
	}
	callsDefiner := slices.ContainsFunc(p.Needs, func(need access.Need) bool {
		r, isRoutine := need.Object.(*catalog.Routine)
		return isRoutine && r.Definer && lg.gainsRightsOf(r.OwnerID())
	})
	if p.ViewCalls != nil && callsDefiner || (p.ViewLookups != nil || p.ViewCalls != nil) && slices.ContainsFunc(p.Uses, lg.cannotRead) {
		l.viewsLend = true
		return slices.Concat(p.PolicyUses, p.ViewLookups), true
	}
	if p.ViewCalls != nil {
		l.viewTables = addStored(l.viewTables, p.ViewLookups)
	}
	return p.PolicyUses, p.PolicyUses != nil || p.PolicyCalls != nil || callsDefiner && routinesGuard
}

// caller returns the role that the client acts as, or nil if that has been dropped.
func (lg *login) caller() *catalog.Role {
	return catalog.Get[*catalog.Role](lg.s.pin.Snapshot(), lg.callerID())
}

// gainsRightsOf reports whether a role, which may be zero, can have rights that the client lacks.
func (lg *login) gainsRightsOf(role catalog.ID) bool {
	return role != 0 && role != lg.callerID() && access.CheckSuperuser(lg.caller(), "") != nil
}

// cannotRead reports whether a table has rows that the client could not select by itself.
func (lg *login) cannotRead(t *catalog.Table) bool {
	return t.Kind == catalog.Stored && !access.ReadsAll(lg.s.pin.Snapshot(), lg.caller(), t)
}

// moveToPresent comes before the first plan of a statement that has a guard. It reports whether the statement's snapshot
// and its catalog are, or will be, from after the statement began.
func (lg *login) moveToPresent(p *exec.Plan) (bool, error) {
	s := lg.s
	if err := s.engine.lease.Witness(s.env.Context, s.runner.Asked()); err != nil {
		return false, err
	}
	if canMove, err := s.pin.CanCatchUp(s.env.Context); !canMove {
		return false, err
	} else if s.txn.lookups.tookSnapshot {
		return true, nil
	}
	outer := s.execution.plan
	isScanning := s.portals.mayBeReading() || outer != nil && outer != p && outer.Stored()
	return !isScanning && s.txn.kv.TryAdvance(s.env.Context), nil
}

func (lg *login) hasSnapshot() bool {
	txn := lg.s.txn.kv
	if txn == nil {
		return false
	}
	snapshot, _ := txn.Observed()
	return snapshot != 0
}

func (lg *login) expectsFreshLookups() bool {
	s := lg.s
	if s.runner.isOneShot() || s.txn.stale || s.wantedPast() != 0 {
		return false
	}
	level := lg.level()
	if level == settings.Unnamed { // which is also that of the node's own work
		return s.txn.statements > 0 && !s.internal && lg.callerID() != catalog.OwnerRole
	}
	return level == settings.SnapshotPerStatement
}

// level returns the one that the client has asked for, and that AND CHAIN hands on. It goes by the default of the
// transaction's start, and by one that was set in its query string, whichever checks more.
func (lg *login) level() settings.Level {
	s := lg.s
	level := cmp.Or(s.txn.level, s.settings.current.DefaultIsolation, settings.Unnamed)
	if !s.txn.open {
		return level
	}
	atStart := cmp.Or(s.txn.level, s.txn.settings.current.DefaultIsolation, settings.Unnamed)
	if atStart == settings.SnapshotPerStatement || level == settings.OneSnapshot {
		return atStart
	}
	return level
}

// confirmLookups is a part of validate.
func (lg *login) confirmLookups() error {
	s := lg.s
	l := &s.txn.lookups
	if !l.areDue {
		return nil
	}
	keysOf := func(index *catalog.Index) kv.KeySet { return kv.KeySet{Span: index.Span(), Only: index.TableFilter()} }
	var sets []kv.RowSet
	for _, read := range l.tables {
		sets = append(sets, kv.RowSet{KeySet: keysOf(read.table.Primary), Columns: read.columns})
		for _, index := range read.table.Indexes {
			sets = append(sets, kv.RowSet{KeySet: keysOf(index)})
		}
	}
	isOfOldRows := func(read lookup) bool { return s.pin.ReadsOldRows(read.table) }
	if sets != nil && !s.txn.kv.ReadsHoldIn(s.env.Context, sets) {
		return errLookupChanged
	} else if slices.ContainsFunc(l.tables, isOfOldRows) { // no later write shows in those
		return errLookupChanged
	} else if holds, err := s.pin.WatchedReadsHold(s.env.Context); !holds {
		return cmp.Or(err, errLookupChanged)
	}
	if s.execution.plan == nil { // or else it is streaming, and may look up more
		l.areDue = false
		l.tables = nil
	}
	return nil
}
