package bulk

import (
	"context"
	"errors"
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
)

var errOrphan = errors.New("a row has no parent")

// AllHaveParents reports whether each row's parent has existed at some moment since the call began. That proves a foreign
// key which writers obey already, as they would have refused to remove the parent before its children.
//
// parentsOf returns the keys that some rows refer to. Those that were found are remembered, in so many bytes.
func (s Source) AllHaveParents(
	ctx context.Context, memory int, parents *catalog.Index,
	parentsOf func(context.Context, []kv.Pair) ([]base.Key, error),
) (bool, error) {
	asked := askedKeys{keys: map[base.Key]struct{}{}, limit: memory / 2}
	const bytesPerRead = 500
	finders := make(chan *finder, Readers)
	for range Readers {
		f := &finder{source: s, span: parents.Span(), mostKeys: memory / 2 / Readers / bytesPerRead}
		defer f.close()
		finders <- f
	}
	err := s.Read(ctx, Readers, func(ctx context.Context, page Page) error {
		keys, err := parentsOf(ctx, page.Rows)
		if err != nil {
			return err
		}
		ops := asked.gets(keys)
		f := <-finders
		err = retry.ThroughFailover(ctx, func() error { return f.get(ctx, page.At, ops) })
		finders <- f
		if err == nil && slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Row == nil }) {
			return errOrphan
		}
		return err
	})
	if err == errOrphan {
		return false, nil
	}
	return err == nil, err
}

// finder looks keys of a span up in this region. It keeps a transaction for a while, since that has its vouchers.
type finder struct {
	source         Source
	span           base.Span
	txn            kv.FullTxn
	at             base.Timestamp
	keys, mostKeys int // that txn remembers
}

func (f *finder) get(ctx context.Context, at base.Timestamp, ops []kv.Op) (err error) {
	if len(ops) == 0 {
		return nil
	}
	if f.txn == nil || f.at != at || f.keys > f.mostKeys {
		f.close()
		f.txn, f.at = f.source.beginAt(at), at
		err = f.txn.Vouch(ctx, []base.Span{f.span}, rangesPerVouch, kv.Wait)
	}
	f.keys += len(ops)
	if err == nil {
		err = f.txn.Do(ctx, ops)
	}
	if err != nil {
		f.close()
	}
	return err
}

func (f *finder) close() {
	if f.txn != nil {
		f.txn.Rollback()
	}
	f.txn, f.keys = nil, 0
}

// askedKeys are those that some reader has looked up lately, or is about to.
type askedKeys struct {
	mu           sync.Mutex
	keys         map[base.Key]struct{}
	bytes, limit int
}

// gets returns the operations for those of some keys that are not among them, and adds those.
func (a *askedKeys) gets(keys []base.Key) (ops []kv.Op) {
	const perKey = 48
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.bytes > a.limit {
		clear(a.keys)
		a.bytes = 0
	}
	for _, key := range keys {
		if _, asked := a.keys[key]; !asked {
			a.keys[key] = struct{}{}
			a.bytes += len(key) + perKey
			ops = append(ops, kv.Op{Kind: kv.Get, Key: key})
		}
	}
	return ops
}
