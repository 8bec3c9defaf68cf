package catalog

import (
	"context"
	"errors"
	"slices"

	"regionfast/internal/kv"
)

// This file is the part of a Pin for a transaction that changes the catalog.

// Lock readies the transaction to change the catalog. Schema changes take turns, so any pending elements are of a
// migration that has ended, and this one's commit removes them.
func (p *Pin) Lock(ctx context.Context, txn kv.Txn, wait kv.WaitPolicy) error {
	if p.private != nil {
		return nil
	}
	p.queued = true
	next, err := p.store.lock(ctx, txn, wait)
	if err != nil {
		return err
	}
	// The statement's privileges have been checked already. It can check them again only if it has yet to run a plan.
	if err := p.adopt(next); errors.Is(err, ErrReplan) && p.running {
		return ErrOutdated
	} else if err != nil {
		return err
	}
	p.private = next.withoutPendingElements()
	p.asFound = p.private
	p.reads.noteAll() // snapshots that come from private take no notes
	p.Keep()
	if err := p.reserveLeftovers(ctx); err != nil {
		p.private = nil // so that the next statement looks again
		return err
	}
	return nil
}

// Change makes a snapshot, which comes from the present one or an earlier, the transaction's catalog.
func (p *Pin) Change(next *Snapshot) {
	// The keys of pending elements and of loads stay in use, even if their statements are undone.
	if reserved := p.cached.counters.NextSpace; next.counters.NextSpace < reserved {
		next = next.withNextSpace(reserved)
	}
	for _, tried := range slices.Concat(p.tried, p.numbered) {
		if t := Get[*Table](next, tried.ID); t != nil && t.LastIndex < tried.LastIndex {
			t = t.Clone()
			t.LastIndex = tried.LastIndex
			next = next.With(t)
		}
	}
	for _, area := range p.reserved {
		next = next.withCountersPast(area)
	}
	p.private = next
}

// RollbackTo returns to what Snapshot said at a savepoint, at which the pin was or was not Locked.
func (p *Pin) RollbackTo(s *Snapshot, locked bool) {
	if locked {
		p.Change(s)
	} else if p.private != nil {
		p.Change(p.cached.withoutPendingElements())
	}
}

// Gently says that writers who do not know of the transaction's changes can go on beside those who do. Its commit
// then fences nothing, and whoever is to rely on the changes must first retire the older catalogs.
func (p *Pin) Gently() { p.online = true }

// NoteStatement takes the catalog from before a statement. A table is changed as after Gently if all the statements that
// have changed it were gentle. Either every statement of a transaction is noted, or none.
func (p *Pin) NoteStatement(before *Snapshot, gentle bool) {
	if p.gentle == nil {
		p.gentle = map[ID]bool{}
	}
	for _, t := range All[*Table](before) {
		if soFar, known := p.gentle[t.ID]; !p.private.Has(t) {
			p.gentle[t.ID] = gentle && (soFar || !known)
		}
	}
}

// Prepare puts the transaction's changes to the catalog, if any, into txn, which is about to commit.
// allTables is as for Traced.
func (p *Pin) Prepare(ctx context.Context, txn kv.FullTxn, allTables bool) (err error) {
	p.Keep()
	if p.private == nil || p.private.Same(p.cached.Snapshot) {
		return nil
	}
	// A slot that has lost its publication may come to send any table.
	endsPublication := turn{before: p.cached.Snapshot, after: p.private.Unnoted()}.endsPublication()
	if err := p.writeFeedNote(ctx, txn, allTables || endsPublication); err != nil {
		return err
	}
	gently := func(was, _ *Table) bool { return (p.online || p.gentle[was.ID]) && was.PendingElements == nil }
	for _, table := range All[*Table](p.cached.Snapshot) {
		if table.Kind == Stored && !p.private.Has(table) && !gently(table, nil) {
			for _, span := range table.Spans() {
				txn.SetBarrier(span)
			}
		}
	}
	// No query sees a pending element, so removing leftover ones needs no notice. The tables that a dead node's
	// migration has closed then open again at once, and not when that node's lease has run out.
	if !p.private.Same(p.asFound) {
		writes := writesBetween(p.cached.Snapshot, p.private, gently)
		if endsPublication || p.private.Unnoted().publishesMore(p.cached.Snapshot) {
			writes.Merge(FeedChange())
			p.change = p.store.lease.Change(writes)
		} else {
			p.change = p.store.lease.Define(writes)
		}
	}
	var unclaimed []ID
	if p.yields && p.change != nil {
		unclaimed = p.affectedTables()
	}
	return write(ctx, txn, p.cached.Snapshot, p.private, gently, unclaimed...)
}
