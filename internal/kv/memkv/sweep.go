package memkv

import (
	"context"
	"iter"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// DivideEvery has kv.BulkReads.Divide cut spans into pieces of so many keys, so that SQL takes small tables for large ones.
// With 0, as at first, it cuts none.
func (db *DB) DivideEvery(keys int) { db.pieceKeys.Store(int64(keys)) }

// PieceKeys returns what DivideEvery has set.
func (db *DB) PieceKeys() int { return int(db.pieceKeys.Load()) }

// Vouch does nothing, as there are no replicas.
func (t *txn) Vouch(context.Context, []base.Span, int, kv.WaitPolicy) error { return nil }

func (t *txn) Survey(context.Context, []base.Span) {}

func (t *txn) IsVouched(base.Span) bool { return false }

func (t *txn) Divide(span base.Span) iter.Seq2[base.Span, kv.PieceKind] {
	return func(yield func(base.Span, kv.PieceKind) bool) {
		size := int(t.db.pieceKeys.Load())
		if size == 0 {
			yield(span, kv.SmallRange)
			return
		}
		for rest := span; !rest.Empty(); {
			piece := rest
			t.db.mu.Lock()
			keys := firstKeys(&t.db.rows, rest, size+1, false)
			t.db.mu.Unlock()
			if len(keys) > size {
				piece.End = keys[size]
			}
			if !yield(piece, kv.PartOfRange) {
				return
			}
			rest.Start = piece.End
		}
	}
}

func (t *txn) Sweep(ctx context.Context, sets []kv.KeySet) (kv.Sweeper, error) {
	for _, set := range sets {
		if t.Holds(set.Span) {
			return nil, nil
		}
	}
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.begin()
	if err := t.forgoSpeculation(); err != nil { // as on a cluster, where so many rows are too many to peek at
		return nil, err
	}
	for _, set := range sets {
		if err := t.checkBarriers(ctx, set.Span); err != nil {
			return nil, err
		}
		t.reads = append(t.reads, read{set.Span, set.Only})
	}
	t.db.stats.Sweeps++
	return sweeper{t.db, t.snapshot}, nil
}

type sweeper struct {
	db *DB
	at base.Timestamp
}

// Scan gives up at some keys, as one that meets trouble would.
func (s sweeper) Scan(
	_ context.Context, set kv.KeySet, filter *row.Pushdown, visit func(base.Key, []byte) error,
) (base.Span, error) {
	for rest := set.Span; ; {
		key, stored := s.first(rest)
		if key == "" {
			return base.Span{}, nil
		} else if isTroubled(key) {
			return rest, nil
		}
		if stored != nil && set.Only.Holds(key) && filter.Sift(string(key), stored, nil) {
			if err := visit(key, stored); err != nil {
				return rest, err
			}
		}
		rest.Start = key.Next()
	}
}

// ScanPage reads as far as Scan does.
func (s sweeper) ScanPage(ctx context.Context, set kv.KeySet, visit func(base.Key, []byte) error) (base.Span, error) {
	return s.Scan(ctx, set, nil, visit)
}

// Get leaves out the same keys.
func (s sweeper) Get(_ context.Context, ops []kv.Op) {
	s.db.mu.Lock()
	defer s.db.mu.Unlock()
	for i := range ops {
		if op := &ops[i]; !isTroubled(op.Key) {
			op.Row = s.db.read(op.Key, s.at).row
			op.Done = true
			s.db.stats.SweptGets++
		}
	}
}

func isTroubled(key base.Key) bool { return key[len(key)-1]%7 == 0 }

func (s sweeper) first(span base.Span) (base.Key, []byte) {
	s.db.mu.Lock()
	defer s.db.mu.Unlock()
	keys := firstKeys(&s.db.rows, span, 1, false)
	if len(keys) == 0 {
		return "", nil
	}
	return keys[0], s.db.read(keys[0], s.at).row
}
