package subscription

import (
	"context"
	"errors"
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
// A blind write needs neither, as it leaves a version that nobody will revert.

// Shield returns a transaction that is kept from the parts in some withheld tables.
func Shield(txn kv.Txn, db kv.DB, cluster kv.Cluster, tables []*catalog.Table) kv.Txn {
	return &shield{txn, withheldIndexes(db, cluster, tables)}
}

type shield struct {
	kv.Txn
	indexes []withheldIndex
}

func (x withheldIndex) holds(key base.Key) bool {
	return x.Span().Contains(key) && x.Member().Holds(key)
}

func (x withheldIndex) overlaps(set kv.KeySet) bool {
	return x.Span().Overlaps(set.Span) && (set.Only == x.Member() || set.Only == row.Member{})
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
		} else if at, err = s.Snapshot(ctx, now); err != nil {
			return err
		}
	}
	return nil
}

func (s *shield) clearKeys(ctx context.Context, keys []base.Key) error {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	for _, x := range s.indexes {
		var spans []base.Span
		for _, key := range keys {
			if x.holds(key) {
				spans = append(spans, base.Point(key))
			}
		}
		if err := s.clear(ctx, x, spans); err != nil {
			return err
		}
	}
	return nil
}

func (s *shield) Do(ctx context.Context, ops []kv.Op) error {
	const present = -1
	places := map[int][]int{} // of the operations, by the index whose earlier rows they read
	var keys []base.Key
	for i, op := range ops {
		of := slices.IndexFunc(s.indexes, func(x withheldIndex) bool {
			return op.Kind == kv.Get && x.table.IsTakingParts() && x.holds(op.Key)
		})
		places[of] = append(places[of], i)
		if of == present {
			keys = append(keys, op.Key)
		}
	}
	if err := s.clearKeys(ctx, keys); err != nil {
		return err
	} else if len(keys) == len(ops) {
		return s.Txn.Do(ctx, ops)
	}
	for of, some := range places {
		do := func(txn kv.Txn) error { return doSome(ctx, txn, ops, some) }
		var err error
		if of == present {
			err = do(s.Txn)
		} else {
			err = s.readBefore(ctx, s.indexes[of], do)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func doSome(ctx context.Context, txn kv.Txn, ops []kv.Op, places []int) error {
	some := make([]kv.Op, len(places))
	for i, place := range places {
		some[i] = ops[place]
	}
	err := txn.Do(ctx, some)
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
		if x.table.IsTakingParts() && q.Only == x.Member() && x.Span().Covers(q.Bounds()) {
			err := s.readBefore(ctx, x, func(then kv.Txn) (err error) {
				page, err = then.Read(ctx, q)
				return err
			})
			return page, err
		} else if err := s.clear(ctx, x, x.Span().Clip(q.Spans)); err != nil {
			return page, err
		}
	}
	return s.Txn.Read(ctx, q)
}

func (s *shield) Scan(ctx context.Context, span base.Span, limit int, reverse bool) ([]kv.Pair, base.Span, error) {
	return kv.ScanBy(ctx, s.Read, span, limit, reverse)
}

func (s *shield) Share(ctx context.Context, keys []base.Key, policy kv.WaitPolicy) (map[base.Key]bool, error) {
	if err := s.clearKeys(ctx, keys); err != nil {
		return nil, err
	}
	return s.Txn.Share(ctx, keys, policy)
}

func (s *shield) LockedBy(ctx context.Context, keys []base.Key) (map[base.Key]base.TxnID, error) {
	if err := s.clearKeys(ctx, keys); err != nil {
		return nil, err
	}
	return s.Txn.LockedBy(ctx, keys)
}

// Ingest would judge by the parts whether a key is free.
func (s *shield) Ingest(rows sorted.Block, vacancy kv.Vacancy) error {
	for key := range rows.All() {
		if slices.ContainsFunc(s.indexes, func(x withheldIndex) bool { return x.holds(key) }) {
			return catalog.ErrAwaitSubscription
		}
	}
	return s.Txn.Ingest(rows, vacancy)
}

// A transaction can do without the following, and must on a withheld table.

func (s *shield) Foresee(ctx context.Context, rows kv.IndexedRows) error {
	for _, span := range rows.Entries.Spans {
		if s.covers([]kv.KeySet{{Span: base.Point(span.Start)}}) {
			return nil
		}
	}
	return s.Txn.Foresee(ctx, rows)
}

func (s *shield) Sweep(ctx context.Context, sets []kv.KeySet) (kv.Sweeper, error) {
	if s.covers(sets) {
		return nil, nil
	}
	return s.Txn.Sweep(ctx, sets)
}

func (s *shield) Fence(ctx context.Context, sets []kv.KeySet) (bool, error) {
	if s.covers(sets) {
		return false, nil
	}
	return s.Txn.Fence(ctx, sets)
}

func (s *shield) Reserve(ctx context.Context, sets []kv.KeySet, yields bool) (bool, error) {
	if s.covers(sets) {
		return false, nil
	}
	return s.Txn.Reserve(ctx, sets, yields)
}
