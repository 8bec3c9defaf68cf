package txn

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/sorted"
)

// Ingest adds a block to what the transaction's commit writes.
func (t *Txn) Ingest(rows sorted.Block, vacancy kv.Vacancy) error {
	if t.isMember() || t.hasPeeked { // their commits know only single rows
		return kv.ErrWrongAssumption
	} else if rows.Len() == 0 {
		return nil
	}
	clumps, _ := rows.Clumps(t.c.cfg.Router.SpanAround) // every range in a block's span takes part in the commit
	for _, rows := range clumps {
		item := rpc.SpanItem{Span: rows.Span(), Ingests: true, Rows: rows.Packed(), Absent: vacancy != kv.AnyKeys}
		if vacancy == kv.UnwrittenKeys {
			item.UnwrittenSince = t.options.At
		}
		t.buf.Ingest(item)
	}
	if t.buf.Bytes > t.c.cfg.Sizes.Transaction() {
		return kv.ErrTooLarge
	}
	return t.account()
}

// RelyOn counts some keys as read.
func (t *Txn) RelyOn(keys kv.KeySet) { t.noteRead([]base.Span{keys.Span}, keys.Only) }

// occupied returns the error for the keys that a leaseholder has named.
func occupied(conflicts []rpc.Conflict) error {
	err := new(kv.OccupiedError)
	for _, c := range conflicts {
		if c.Outdated {
			err.Taken = append(err.Taken, c.Key)
		} else {
			err.InUse = append(err.InUse, c.Key)
		}
	}
	return err
}

// blockSplits returns the keys at which ranges must begin, for none to get more than so many rows of one block.
func (t *Txn) blockSplits(limit int) (splits []rpc.Item) {
	for _, block := range t.buf.Blocks() {
		for rest := block.Rows; rest.Len() > limit; {
			part := rest
			rest = sorted.Block{}
			if in := t.c.cfg.Router.RangeOf(part.Key(0)); in != nil {
				part, rest = part.Cut(in.Span.End)
			}
			for i := limit; i < part.Len(); i += limit {
				if key := part.Key(i); len(key) <= rpc.MaxSplitKey {
					splits = append(splits, rpc.Item{Key: key})
				}
			}
		}
	}
	return splits
}
