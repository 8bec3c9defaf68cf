package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/catalog"
)

// This file lets others use a withheld table, and see nothing of its parts.
//
// While the table takes parts, nobody else writes it. So its committed rows are those from before the first part, whatever
// a reader's snapshot is, and only its keys are read there. The release changes the table's definition, which is what
// conflicts with such a read.
//
// Once the parts have been given up, a transaction reverts each key before it uses it, and moves its snapshot past that.
// A blind write needs neither, as it leaves a version that nobody will revert. A reader whose snapshot cannot move has
// the old rows laid over the parts instead: see overlay.go.

// Shield returns a transaction that is kept from the parts in some withheld tables.
func Shield(txn kv.FullTxn, db kv.DB, cluster kv.Cluster, tables []*catalog.Table, reader Reader) kv.FullTxn {
	return &shield{txn, withheldIndexes(db, cluster, tables), reader}
}

// Reader is what a shield must know of its transaction.
type Reader struct {
	OnlyReads bool // so it reverts nothing
	// BarSpeculation has all reads be at the snapshot, or returns false.
	BarSpeculation func() bool
}

type shield struct {
	kv.FullTxn
	indexes []withheldIndex
	reader  Reader
}

func (x withheldIndex) holds(key base.Key) bool {
	return x.Span().Contains(key) && x.TableFilter().Holds(key)
}

func (x withheldIndex) overlaps(set kv.KeySet) bool {
	return x.Span().Overlaps(set.Span) && (set.Only == x.TableFilter() || set.Only == row.TableFilter{})
}

func (s *shield) covers(sets []kv.KeySet) bool {
	return slices.ContainsFunc(s.indexes, func(x withheldIndex) bool { return slices.ContainsFunc(sets, x.overlaps) })
}

// clear makes sure that the transaction finds no part in some spans of an index. It reverts only so many pages of keys,
// and then has the statement wait for the worker.
func (s *shield) clear(ctx context.Context, x withheldIndex, spans []base.Span) error {
	const maxPages = 8 // of which some may be lost to others who revert the same keys
	if len(spans) == 0 {
		return nil
	} else if x.table.IsTakingParts() {
		return catalog.ErrAwaitSubscription
	}
	at, err := s.Snapshot(ctx, x.table.Withholding.Undoing.Until)
	if err != nil {
		return err
	}
	for pages := 0; len(spans) > 0; {
		parts, rest, err := x.findParts(ctx, spans, at, bytesAtOnce)
		switch {
		case err != nil:
			return err
		case parts == nil:
			spans = rest
			continue
		case pages == maxPages:
			return catalog.ErrAwaitSubscription
		}
		pages++
		if err := x.revertKeys(ctx, parts, at); err == nil {
			spans = rest
		} else if !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrAmbiguous) { // neither is the client's
			return err
		}
		now, err := kv.View(x.db, func(txn kv.Txn) (base.Timestamp, error) { return txn.Snapshot(ctx, 0) })
		if err != nil {
			return err
		} else if !s.TryAdvance(ctx) { // a failed Snapshot would fail all later reads too
			return cmp.Or(ctx.Err(), errSnapshotStays)
		} else if at, err = s.Snapshot(ctx, now); err != nil {
			return err
		}
	}
	return nil
}

// clearOrOverlay is clear for a read that takes no lock. It reports whether that must be overlaid instead.
func (s *shield) clearOrOverlay(ctx context.Context, x withheldIndex, spans []base.Span) (bool, error) {
	if len(spans) > 0 && s.reader.OnlyReads && !x.table.IsTakingParts() {
		if _, err := s.Snapshot(ctx, x.table.Withholding.Undoing.Until); err != nil || s.mayOverlay(x) {
			return true, err
		}
	}
	err := s.clear(ctx, x, spans)
	if errors.Is(err, errSnapshotStays) && s.mayOverlay(x) {
		return true, nil
	}
	return false, err
}

var errSnapshotStays = fmt.Errorf("%w: the snapshot cannot move past the undoing of a subscription's parts", kv.ErrConflict)

// pointsOf returns the spans of the index's keys among some.
func (x withheldIndex) pointsOf(keys []base.Key) (spans []base.Span) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key base.Key) bool { return !x.holds(key) })
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		spans = append(spans, base.Point(key))
	}
	return spans
}

func (s *shield) clearKeys(ctx context.Context, keys []base.Key) error {
	for _, x := range s.indexes {
		if err := s.clear(ctx, x, x.pointsOf(keys)); err != nil {
			return err
		}
	}
	return nil
}

// doAtPresent runs operations that do not read a table which is taking parts.
func (s *shield) doAtPresent(ctx context.Context, ops []kv.Op) (err error) {
	keys := make([]base.Key, len(ops))
	for i := range ops {
		keys[i] = ops[i].Key
	}
	var overlaid []withheldIndex
	for _, x := range s.indexes {
		var overlays bool
		if slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Kind != kv.Get }) {
			err = s.clear(ctx, x, x.pointsOf(keys))
		} else {
			overlays, err = s.clearOrOverlay(ctx, x, x.pointsOf(keys))
		}
		if err != nil {
			return err
		} else if overlays {
			overlaid = append(overlaid, x)
		}
	}
	err = s.FullTxn.Do(ctx, ops)
	for i := 0; i < len(overlaid) && err == nil; i++ {
		err = s.overlayGets(ctx, overlaid[i], ops, keys)
	}
	return err
}

func (s *shield) Do(ctx context.Context, ops []kv.Op) error {
	const present = -1
	places := map[int][]int{} // of the operations, by the index whose earlier rows they read
	for i, op := range ops {
		of := slices.IndexFunc(s.indexes, func(x withheldIndex) bool {
			return op.Kind == kv.Get && x.table.IsTakingParts() && x.holds(op.Key)
		})
		places[of] = append(places[of], i)
	}
	if len(places[present]) == len(ops) {
		return s.doAtPresent(ctx, ops)
	}
	for of, some := range places {
		var err error
		if of == present {
			err = doSome(ctx, s.doAtPresent, ops, some)
		} else {
			err = s.readBefore(ctx, s.indexes[of], func(then kv.Txn) error { return doSome(ctx, then.Do, ops, some) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func doSome(ctx context.Context, do func(context.Context, []kv.Op) error, ops []kv.Op, places []int) error {
	some := make([]kv.Op, len(places))
	for i, place := range places {
		some[i] = ops[place]
	}
	err := do(ctx, some)
	for i, place := range places {
		ops[place] = some[i]
	}
	return err
}

// readBefore takes the transaction's own snapshot too, since that is where its catalog is checked.
func (s *shield) readBefore(ctx context.Context, x withheldIndex, read func(kv.Txn) error) error {
	if _, err := s.Snapshot(ctx, x.table.WithheldSince()); err != nil {
		return err
	}
	then := x.before()
	defer then.Rollback()
	return read(then)
}

func (s *shield) Read(ctx context.Context, q kv.Query) (page kv.Page, _ error) {
	for _, x := range s.indexes {
		if len(q.Spans) == 0 || !x.overlaps(kv.KeySet{Span: q.Bounds(), Only: q.Only}) {
			continue
		}
		isWithin := q.Only == x.TableFilter() && x.Span().Covers(q.Bounds())
		if !isWithin {
			if err := s.clear(ctx, x, x.Span().Clip(q.Spans)); err != nil {
				return page, err
			}
		} else if x.table.IsTakingParts() {
			err := s.readBefore(ctx, x, func(then kv.Txn) (err error) {
				page, err = then.Read(ctx, q)
				return err
			})
			return page, err
		} else if overlays, err := s.clearOrOverlay(ctx, x, q.Spans); err != nil {
			return page, err
		} else if overlays {
			return s.overlayRead(ctx, x, q)
		}
	}
	return s.FullTxn.Read(ctx, q)
}

func (s *shield) Scan(ctx context.Context, span base.Span, limit int, reverse bool) ([]kv.Pair, base.Span, error) {
	return kv.ScanBy(ctx, s.Read, span, limit, reverse)
}

func (s *shield) Share(ctx context.Context, keys []base.Key, policy kv.WaitPolicy, user kv.RowUser) (map[base.Key]bool, error) {
	if err := s.clearKeys(ctx, keys); err != nil {
		return nil, err
	}
	return s.FullTxn.Share(ctx, keys, policy, user)
}

func (s *shield) LockedBy(ctx context.Context, keys []base.Key) (map[base.Key]base.TxnID, error) {
	if err := s.clearKeys(ctx, keys); err != nil {
		return nil, err
	}
	return s.FullTxn.LockedBy(ctx, keys)
}

// Ingest would judge by the parts whether a key is free.
func (s *shield) Ingest(rows sorted.Block, vacancy kv.Vacancy) error {
	for key := range rows.All() {
		if slices.ContainsFunc(s.indexes, func(x withheldIndex) bool { return x.holds(key) }) {
			return catalog.ErrAwaitSubscription
		}
	}
	return s.FullTxn.Ingest(rows, vacancy)
}

// A transaction can do without the following, and must on a withheld table.

func (s *shield) Foresee(ctx context.Context, rows kv.IndexedRows) error {
	for _, span := range rows.Entries.Spans {
		if s.covers([]kv.KeySet{{Span: base.Point(span.Start)}}) {
			return nil
		}
	}
	return s.FullTxn.Foresee(ctx, rows)
}

func (s *shield) Sweep(ctx context.Context, sets []kv.KeySet) (kv.Sweeper, error) {
	if s.covers(sets) {
		return nil, nil
	}
	return s.FullTxn.Sweep(ctx, sets)
}

func (s *shield) Fence(ctx context.Context, sets []kv.KeySet) (bool, error) {
	if s.covers(sets) {
		return false, nil
	}
	return s.FullTxn.Fence(ctx, sets)
}

func (s *shield) Reserve(ctx context.Context, sets []kv.KeySet, yields bool) (bool, error) {
	if s.covers(sets) {
		return false, nil
	}
	return s.FullTxn.Reserve(ctx, sets, yields)
}
