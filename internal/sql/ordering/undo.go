package ordering

import (
	"slices"

	"regionfast/internal/sql/catalog"
)

// As in PostgreSQL, a return to a savepoint ends the uses of tables that have begun since. Their writes are undone, so no
// LOCK TABLE need wait for those, and no closing refuse them. A later write comes through the turnstiles and the gate anew.

// UseMark says how far a transaction has come through turnstiles and gates.
type UseMark struct{ arrivals, open, shared, parents int }

// MarkUses is for UndoUses.
func (l *Locks) MarkUses() UseMark {
	p := &l.passages
	return UseMark{l.users.count, len(p.open), len(p.shared), len(p.parents)}
}

// UndoUses comes before KeepAdvisory. The transaction must commit none of its writes since the mark.
func (l *Locks) UndoUses(mark UseMark) {
	// A remover of keys stays one, as it keeps the locks of its rows.
	l.users.leaveIf(func(a arrival) bool { return a.number >= mark.arrivals && a.use <= Writes })
	p := &l.passages
	open, shared := min(mark.open, len(p.open)), min(mark.shared, len(p.shared))
	for _, undone := range p.shared[shared:] {
		l.env.Txn().Unshare(catalog.GateKey(undone.table))
	}
	for _, undone := range slices.Concat(p.open[open:], p.shared[shared:]) {
		l.stopKeepingGate(undone.table)
	}
	p.open, p.shared = p.open[:open], p.shared[:shared]
	p.parents = p.parents[:min(mark.parents, len(p.parents))]
	p.drawnFor = 0
}

// stopKeepingGate undoes keepGateIfPassed.
func (l *Locks) stopKeepingGate(table catalog.ID) {
	lock := l.gateLock(table)
	if lock == nil || !lock.kept {
		return
	}
	lock.kept = false
	if key := catalog.GateKey(table); !slices.Contains(l.forTxn, key) { // it has outlasted a later savepoint
		l.unlockForTransaction(key)
		l.endAdvisory(key)
	}
}
