package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/kv"
)

// PendingElement is what a migration that has yet to commit asks of a table's other writers, so that what it finds out about the
// rows stays true. It is committed apart from the migration, and no query sees it. However the migration ends, its
// pending elements are removed: see Pin.Lock and Pin.Reopen.
type PendingElement struct {
	// One of these is set.
	Index      *Index      `json:",omitempty"` // keep this up
	Check      *Check      `json:",omitempty"` // obey this
	ForeignKey *ForeignKey `json:",omitempty"` // obey this as its child, or as its parent if Child is set
	Closed     bool        `json:",omitempty"` // wait

	Child ID `json:",omitempty"`
	// Columns are those that Index or Check uses, as the migration has them. Where it has added one, every row that
	// others write has its Missing value.
	Columns []*Column `json:",omitempty"`
}

var (
	// ErrUnfinished is for a write that an index or a constraint would refuse, which may never come to be.
	ErrUnfinished = fmt.Errorf("%w: the write conflicts with a schema change that is under way", kv.ErrConflict)
	// ErrClosed is for a statement that must wait for a migration, or a subscription's large transaction, to end.
	ErrClosed = fmt.Errorf("%w: a migration has closed the table to other writers", kv.ErrConflict)
)

// Closed reports whether a migration keeps other writers out of the table. Out of a materialized view a refresh
// keeps the readers, and out of a sequence all that would move it.
func (t *Table) Closed() bool {
	return slices.ContainsFunc(t.PendingElements, func(trial *PendingElement) bool { return trial.Closed })
}

// UsesClosedView reports whether the transaction reads a materialized view that is Closed.
func (p *Pin) UsesClosedView() bool {
	return slices.ContainsFunc(p.used, func(t *Table) bool { return t.Closed() && t.IsMaterialized() })
}

// Tried returns the tables that have pending elements.
func (s *Snapshot) Tried() []*Table {
	return slices.DeleteFunc(All[*Table](s), func(t *Table) bool { return t.PendingElements == nil })
}

func (s *Snapshot) withoutPendingElements() *Snapshot {
	for _, t := range s.Tried() {
		t = t.Clone()
		t.PendingElements = nil
		s = s.With(t)
	}
	return s.withoutForthcoming()
}

// WithPendingElement returns a snapshot in which a table has another pending element, or has it in place of one for the
// same index. The snapshot must have the types of its columns.
func (s *Snapshot) WithPendingElement(table ID, trial PendingElement) *Snapshot {
	t := *Get[*Table](s, table)
	t.PendingElements = slices.Clone(t.PendingElements)
	if index := trial.Index; index != nil {
		t.LastIndex = max(t.LastIndex, index.Number)
		t.PendingElements = slices.DeleteFunc(t.PendingElements, func(o *PendingElement) bool { return o.Index != nil && o.Index.Number == index.Number })
	}
	t.PendingElements = append(t.PendingElements, &trial)
	return s.With(t.Clone())
}

// unlessAmbiguous takes the error of a step's commit. Of the client's own transaction, nothing is in doubt.
func unlessAmbiguous(err error) error {
	if errors.Is(err, kv.ErrAmbiguous) {
		return fmt.Errorf("%w: a step of the schema change did not end in time", kv.ErrUnavailable)
	}
	return err
}

// Announce commits a snapshot that differs from Committed only in what no query sees. It does so gently, and apart
// from the pin's transaction, which must be Locked.
func (p *Pin) Announce(ctx context.Context, next *Snapshot) error {
	return p.commitApart(ctx, next, p.store.lease.Define(writesBetween(p.cached.Snapshot, next, announcesGently)))
}

// AnnounceInPlace is Announce for a transaction that goes on reading rows at its snapshot, and so must not rely on
// what others do to rows once they have been told.
func (p *Pin) AnnounceInPlace(ctx context.Context, next *Snapshot) error {
	minReadTime, raised := p.minReadTime, p.raised
	err := p.Announce(ctx, next)
	p.minReadTime, p.raised = minReadTime, raised
	return err
}

// announcesGently is false where only the catalog's lease can stop the others. A barrier waits only for a table's writers,
// and not for the readers of a materialized view, nor for the draws from a sequence.
func announcesGently(was, _ *Table) bool { return !was.IsMaterialized() && was.Kind != Sequence }

// Reopen follows Lock, in a transaction that may last. What an ended migration has asked of others is then lifted at
// once, and not by this one's commit. That asks nothing of any node, so it waits for none, not even a dead one.
// It reports whether there was anything to lift.
func (p *Pin) Reopen(ctx context.Context) (lifted bool, _ error) {
	next := p.cached.withoutDemands()
	if next.Same(p.cached.Snapshot) {
		return false, nil
	}
	if err := p.commitApart(ctx, next, nil); err != nil {
		return false, err
	}
	p.private = p.cached.withoutPendingElements()
	p.asFound = p.private
	return true, nil
}

// withoutDemands returns a snapshot whose pending elements hold up nobody. An index stays, as Clearing, since its keys
// may be discarded only behind a barrier.
func (s *Snapshot) withoutDemands() *Snapshot {
	demands := func(e *PendingElement) bool { return e.Index == nil || !e.Index.Clearing }
	for _, t := range s.Tried() {
		if !slices.ContainsFunc(t.PendingElements, demands) {
			continue
		}
		open := t.Clone()
		open.PendingElements = nil
		s = s.With(open)
		for _, e := range t.PendingElements {
			if e.Index != nil {
				index := *e.Index
				index.Clearing = true
				s = s.WithPendingElement(t.ID, PendingElement{Index: &index, Columns: e.Columns})
			}
		}
	}
	return s.withoutForthcoming()
}

func (p *Pin) commitApart(ctx context.Context, next *Snapshot, notice kv.Guard) error {
	txn := p.store.db.Begin(kv.Options{Guard: notice})
	defer txn.Rollback()
	err := write(ctx, txn, p.cached.Snapshot, next, announcesGently)
	if err == nil {
		err = unlessAmbiguous(txn.Commit(ctx))
	}
	if err != nil {
		return err
	}
	current, err := p.store.Reload(ctx)
	if err != nil {
		return err
	} else if current.counters.Changes != p.cached.counters.Changes+1 {
		return ErrOvertaken
	}
	p.moveTo(current)
	p.tried = current.Tried()
	p.Change(p.private)
	return nil
}
