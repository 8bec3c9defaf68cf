package ordering

import (
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// As in PostgreSQL, a return to a savepoint ends the uses of tables that have begun since. Their writes are undone, so no
// LOCK TABLE need wait for those, and no closing refuse them. A later write comes through the turnstiles and the gate anew.
//
// But the locks of rows stay here, and so does the use of a table that has such a row. Or else a locker would get the table
// and wait for the row, whose holder would then wait for the table.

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
	l.users.leaveIf(func(a arrival) bool { return a.number >= mark.arrivals && a.use <= Writes && !l.keepsRowsOf(a.table) })
	p := &l.passages
	for _, undone := range l.takeUndone(&p.shared, mark.shared) {
		l.env.Txn().Unshare(catalog.GateKey(undone.table))
		l.stopKeepingGate(undone.table)
	}
	for _, undone := range l.takeUndone(&p.open, mark.open) {
		l.stopKeepingGate(undone.table)
	}
	p.parents = p.parents[:min(mark.parents, len(p.parents))]
	p.drawnFor = 0
}

// takeUndone removes the passages that end, from a position on, and returns them.
func (l *Locks) takeUndone(list *[]Passage, from int) (undone []Passage) {
	kept := (*list)[:min(from, len(*list))]
	for _, p := range (*list)[len(kept):] {
		if l.keepsRowsOf(p.table) {
			kept = append(kept, p)
		} else {
			undone = append(undone, p)
		}
	}
	*list = kept
	return undone
}

// keepsRowsOf reports whether the transaction may have the lock of a table's row, or of its entry in an index.
func (l *Locks) keepsRowsOf(id catalog.ID) bool {
	txn, snapshot := l.env.Begun(), l.pin.Snapshot()
	if txn == nil || snapshot == nil {
		return false
	}
	table := catalog.Get[*catalog.Table](snapshot.Unnoted(), id)
	return table != nil && table.Kind == catalog.Stored && slices.ContainsFunc(table.AllIndexes(), func(x *catalog.Index) bool {
		return txn.MayLockRows(kv.KeySet{Span: x.Span(), Only: x.TableFilter()})
	})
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
