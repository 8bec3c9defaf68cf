package memkv

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/sorted"
)

type block struct {
	rows    sorted.Block
	vacancy kv.Vacancy
}

func (t *txn) Ingest(rows sorted.Block, vacancy kv.Vacancy) error {
	if t.speculating {
		return kv.ErrWrongAssumption
	}
	t.blocks = append(t.blocks, block{rows, vacancy})
	return nil
}

func (t *txn) RelyOn(keys kv.KeySet) {
	t.reads = append(t.reads, read{span: keys.Span, only: keys.Only})
}

// checkBlocks fails unless the keys of the transaction's blocks are vacant.
func (t *txn) checkBlocks() error {
	var occupied kv.OccupiedError
	for _, b := range t.blocks {
		for key := range b.rows.All() {
			switch newest := t.db.read(key, t.db.now); {
			case b.vacancy != kv.AnyKeys && newest.row != nil:
				occupied.Taken = append(occupied.Taken, key)
			case b.vacancy == kv.UnwrittenKeys && newest.at > t.options.At, len(t.db.locks[key]) > 0:
				occupied.InUse = append(occupied.InUse, key)
			}
		}
	}
	if occupied.Taken == nil && occupied.InUse == nil {
		return nil
	}
	return &occupied
}

// Divide implements kv.Cluster. A DB has only the ranges that were asked for.
func (db *DB) Divide(context.Context, []base.Key) error { return nil }
