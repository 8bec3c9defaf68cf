package catalog

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
)

// A range turns away a catalog from before its latest schema change. But a transaction that only reads is at its snapshot,
// where that catalog is still the right one. So its pin stays behind: it keeps the old catalog, and shows the ranges the
// timestamp of a new one. It can then never write.
//
// The change may have given a table or an index other keys. The old ones are read only while they have a reprieve, since a
// range that has discarded them would just show no rows.

// behind is the state of a pin that has done so.
type behind struct {
	present   *Cached // the newest catalog that it has seen, or nil if it has not stayed behind
	reprieves retention.Reprieves
}

// stayOrAdopt follows a barrier, and takes a catalog from after that.
func (p *Pin) stayOrAdopt(ctx context.Context, next *Cached) error {
	if p.Client == nil || p.private != nil || p.at == 0 || next.Same(p.cached.Snapshot) {
		return p.adopt(next)
	}
	may, prefers := p.Client.KeepsSnapshot()
	if !may || slices.ContainsFunc(p.used, func(t *Table) bool { return !p.staysOpen(t, next) }) {
		return p.adopt(next)
	}
	wasBehind := p.isBehind()
	p.behind.present = next // first, as the check of its reads may meet the barrier too
	if !wasBehind && !prefers && p.canAdopt(next) && p.Client.ReadsHold(ctx) {
		return p.adopt(next) // so that it can still write
	}
	return nil
}

// staysOpen reports whether a table's old rows may still be shown under its old definition. They may unless it has been
// dropped or truncated, or its row security has changed.
func (p *Pin) staysOpen(was *Table, in *Cached) bool {
	now := Get[*Table](in.Snapshot, was.ID)
	switch {
	case was.Kind != Stored || now == was:
		return true
	case now == nil || now.Truncations != was.Truncations || now.Withholding != nil || now.HasDoubts():
		return false
	case !now.RowSecurity:
		return true
	}
	return was.RowSecurity && now.ForceRowSecurity == was.ForceRowSecurity && now.OwnerID() == was.OwnerID() &&
		slices.Equal(in.Policies(was.ID), p.cached.Policies(was.ID))
}

// retiredSpans returns those of a table's spans that another definition of it does not keep up.
func retiredSpans(was, now *Table) (spans []base.Span) {
	if was.Kind != Stored || was == now {
		return nil
	}
	for _, index := range append([]*Index{was.Primary}, was.Indexes...) {
		isSame := func(other *Index) bool {
			return !other.Building && other.Span() == index.Span() && other.TableFilter() == index.TableFilter()
		}
		if !index.Building && !isSame(now.Primary) && !slices.ContainsFunc(now.Indexes, isSame) {
			spans = append(spans, index.Span())
		}
	}
	return spans
}

// Replaced returns the spans that a change has retired, of the tables that it has neither dropped nor truncated.
func Replaced(before, after *Snapshot) (spans []base.Span) {
	for _, was := range All[*Table](before) {
		if now := Get[*Table](after, was.ID); now != nil && now.Truncations == was.Truncations {
			spans = append(spans, retiredSpans(was, now)...)
		}
	}
	return spans
}

// ConfirmOldRows follows Confirm. If the pin has stayed behind, it makes sure that none of the rows which the transaction
// has read so far had been discarded.
func (p *Pin) ConfirmOldRows(ctx context.Context) error {
	b := &p.behind
	if !p.isBehind() {
		return nil
	}
	var retired []base.Span
	for _, t := range p.used {
		if !p.staysOpen(t, b.present) {
			return p.CatchUp()
		}
		retired = append(retired, retiredSpans(t, Get[*Table](b.present.Snapshot, t.ID))...)
	}
	if retired == nil {
		return nil
	}
	if kept, err := b.reprieves.Keep(ctx, p.store.db, retired, p.at); err != nil || kept {
		return err
	}
	return p.CatchUp()
}

func (p *Pin) isBehind() bool {
	return p.behind.present != nil && p.behind.present.ReadAt > p.cached.ReadAt
}

// CanCatchUp reports whether the transaction's earlier statements would be the same with the present catalog. If not,
// its snapshot cannot move up.
func (p *Pin) CanCatchUp(ctx context.Context) (bool, error) {
	if p.private != nil {
		return true, nil
	}
	current, err := p.store.confirmed(ctx, p.asked(), p.watched())
	return err == nil && p.canAdopt(current), err
}

// WatchReads begins to collect what is read of the catalog from now on, after the reads of a plan, which may be nil.
func (p *Pin) WatchReads(plan *Reads) {
	p.reads.recent = new(kv.Footprint)
	clear(p.reads.included[:])
	p.reads.include(plan)
}

// WatchedReadsHold reports whether the present catalog gives the same answers as the pin's to all that has been read since
// WatchReads. The pin stays where it is.
func (p *Pin) WatchedReadsHold(ctx context.Context) (bool, error) {
	if p.private != nil || p.reads.recent == nil {
		return true, nil
	}
	current, err := p.store.confirmed(ctx, p.asked(), p.reads.recent)
	return err == nil && !p.store.writesBetween(p.cached.Snapshot, current.Snapshot).Overlaps(p.reads.recent), err
}

// ReadsOldRows reports whether the pin has stayed behind a change that gave a table or one of its indexes other keys.
func (p *Pin) ReadsOldRows(t *Table) bool {
	if !p.isBehind() {
		return false
	}
	now := Get[*Table](p.behind.present.Snapshot, t.ID)
	return now == nil || retiredSpans(t, now) != nil
}

// CatchUp comes before the transaction writes or locks. If the pin has stayed behind, it fails as Refresh would have.
func (p *Pin) CatchUp() error {
	if !p.isBehind() {
		return nil
	}
	return p.adopt(p.behind.present)
}

// RaiseSnapshot comes before a statement reads. It has the snapshot follow a catalog that the pin has moved to. Confirm
// would do that too, but by then the statement's own reads would have to hold across the move. txn may be nil.
func (p *Pin) RaiseSnapshot(ctx context.Context, txn kv.Txn) (err error) {
	if !p.raised {
		return nil
	} else if snapshot, _ := observed(txn); snapshot != 0 && snapshot < p.minReadTime {
		_, err = txn.Snapshot(ctx, p.minReadTime)
	}
	return err
}
