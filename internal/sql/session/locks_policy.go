package session

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// lockPolicy is the kv.LockPolicy of a session's transaction.
type lockPolicy struct{ s *Session }

func (p lockPolicy) LockTimeout() time.Duration {
	if p.s.txn.awaitsTurn {
		return p.s.schema.patienceForTurn()
	}
	timeout := p.s.settings.current.LockTimeout
	if most := p.s.engine.maxBorrowedTurn; p.s.txn.borrowedTurn {
		return min(cmp.Or(timeout, most), most)
	}
	return timeout
}

func (p lockPolicy) HasWaitedOut(holder base.TxnID) bool {
	return p.s.runner.hasWaitedOut(holder)
}

// Preempts returns the keys of the tables that the transaction has altered or truncated, and all the gates. All other
// schema changes wait for it meanwhile, so it must not wait for a client that is idle.
func (p lockPolicy) Preempts() (sets []kv.KeySet) {
	pin := &p.s.pin
	for _, lock := range p.s.runner.chosenLocks() { // the table's other writers would wait behind that job
		sets = append(sets, kv.KeySet{Span: base.Point(catalog.GateKey(lock.table))})
	}
	if p.s.txn.rewritesAhead { // likewise
		sets = append(sets, kv.KeySet{Span: catalog.Gates})
	}
	if !pin.Locked() {
		return sets
	}
	// A role that has only made temporary tables has no business with the gates, and its wait is bounded.
	if !p.s.txn.borrowedTurn || p.s.schema.loan().migrates {
		sets = append(sets, kv.KeySet{Span: catalog.Gates})
	}
	for _, table := range catalog.All[*catalog.Table](pin.Committed()) {
		if table.Kind == catalog.Stored && (pin.Alters(table) || slices.Contains(p.s.txn.truncated, table.ID)) {
			for _, index := range append([]*catalog.Index{table.Primary}, table.Indexes...) {
				sets = append(sets, kv.KeySet{Span: index.Span(), Only: index.TableFilter()})
			}
		}
	}
	return sets
}

func (c changer) Truncating(t *catalog.Table) { c.txn.truncated = append(c.txn.truncated, t.ID) }

// LockTimeout implements catalog.Client.
func (r *runner) LockTimeout() time.Duration { return r.s.settings.current.LockTimeout }
