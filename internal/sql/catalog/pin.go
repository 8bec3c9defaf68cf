package catalog

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// ErrReplan means that the running statement was planned with definitions that have since changed.
// Nothing earlier in its transaction was, so the statement can be planned and run again.
var ErrReplan = fmt.Errorf("%w: a table's definition has changed", kv.ErrConflict)

// Pin is one transaction's hold on the catalog. It implements kv.Catalog.
type Pin struct {
	store   *Store
	cached  *Cached
	private *Snapshot // once the transaction has locked the catalog, what it has made of it
	tried   []*Table  // those of cached that have the transaction's trials
	gentle  bool
	used    []*Table
	earlier int // so many of used were used before the running statement
}

// Reset starts the pin afresh on the store's newest catalog.
func (p *Pin) Reset(store *Store) { *p = Pin{store: store, cached: store.Current(), used: p.used[:0]} }

// Copy returns a pin with the same catalog, for a transaction that only reads.
func (p *Pin) Copy() Pin { return Pin{store: p.store, cached: p.cached, private: p.private} }

// Snapshot returns the catalog to plan with.
func (p *Pin) Snapshot() *Snapshot {
	if p.private != nil {
		return p.private
	}
	return p.cached.Snapshot
}

// Locked reports whether the transaction has begun to change the catalog.
func (p *Pin) Locked() bool { return p.private != nil }

// Committed returns the catalog without the transaction's own changes.
func (p *Pin) Committed() *Snapshot { return p.cached.Snapshot }

// NextStatement begins a statement, on the node's newest catalog if what came before allows that.
func (p *Pin) NextStatement() {
	p.earlier = len(p.used)
	if current := p.store.Current(); current != p.cached && p.private == nil && p.unchanged(current, p.used) {
		p.cached = current
	}
}

// Use notes definitions that the running statement relies on. It fails with ErrReplan if the pin has
// already moved past one.
func (p *Pin) Use(tables []*Table) error {
	for _, table := range tables {
		if p.private != nil || slices.Contains(p.used, table) {
			continue
		}
		if !p.cached.Has(table) {
			p.used = p.used[:p.earlier]
			return ErrReplan
		}
		p.used = append(p.used, table)
	}
	return nil
}

// ReadAt implements kv.Catalog.
func (p *Pin) ReadAt() base.Timestamp { return p.cached.ReadAt }

// Refresh implements kv.Catalog.
func (p *Pin) Refresh(ctx context.Context, fence base.Timestamp) error {
	next, err := p.store.CatchUp(ctx, fence)
	if err != nil {
		return err
	}
	return p.adopt(next)
}

// Reload brings in every change that has committed, and reports whether there was any. It fails as
// Refresh does.
func (p *Pin) Reload(ctx context.Context) (changed bool, err error) {
	if p.private != nil {
		return false, nil
	}
	before := p.cached.Snapshot
	next, err := p.store.Reload(ctx)
	if err != nil {
		return false, err
	}
	return next.Snapshot != before, p.adopt(next)
}

func (p *Pin) unchanged(next *Cached, tables []*Table) bool {
	return next.Snapshot == p.cached.Snapshot || !slices.ContainsFunc(tables, func(t *Table) bool { return !next.Has(t) })
}

func (p *Pin) adopt(next *Cached) error {
	if p.private != nil && next.Snapshot != p.cached.Snapshot || !p.unchanged(next, p.used[:p.earlier]) {
		return fmt.Errorf("%w: the definition of a table that this transaction uses has changed", kv.ErrConflict)
	}
	current := p.unchanged(next, p.used)
	if p.cached = next; !current {
		p.used = p.used[:p.earlier]
		return ErrReplan
	}
	return nil
}

// Lock readies the transaction to change the catalog. Schema changes take turns, so any trials are of a
// migration that has ended, and this one's commit removes them.
func (p *Pin) Lock(ctx context.Context, txn kv.Txn, wait kv.WaitPolicy) error {
	if p.private != nil {
		return nil
	}
	next, err := p.store.lock(ctx, txn, wait)
	if err == nil {
		err = p.adopt(next)
	}
	if err == nil {
		p.private = next.withoutTrials()
	}
	return err
}

// Change makes a snapshot, which comes from the present one or an earlier, the transaction's catalog.
func (p *Pin) Change(next *Snapshot) {
	for _, tried := range p.tried { // a trial's keys stay in use, even if its statement is undone
		if t := Get[*Table](next, tried.ID); t != nil && t.LastIndex < tried.LastIndex {
			t = t.Clone()
			t.LastIndex = tried.LastIndex
			next = next.With(t)
		}
	}
	p.private = next
}

// RollbackTo returns to what Snapshot said at a savepoint, at which the pin was or was not Locked.
func (p *Pin) RollbackTo(s *Snapshot, locked bool) {
	if locked {
		p.Change(s)
	} else if p.private != nil {
		p.Change(p.cached.withoutTrials())
	}
}

// Gently says that writers who do not know of the transaction's changes can go on beside those who do. Its commit
// then fences nothing, and whoever is to rely on the changes must first retire the older catalogs.
func (p *Pin) Gently() { p.gentle = true }

// Prepare puts the transaction's changes to the catalog, if any, into txn, which is about to commit.
func (p *Pin) Prepare(ctx context.Context, txn kv.Txn) error {
	if p.earlier = len(p.used); p.private == nil || p.private == p.cached.Snapshot {
		return nil
	}
	for _, table := range All[*Table](p.cached.Snapshot) {
		if !p.private.Has(table) && (!p.gentle || table.Trials != nil) {
			fence(txn, p.cached.Snapshot, table)
		}
	}
	return write(ctx, txn, p.cached.Snapshot, p.private)
}
