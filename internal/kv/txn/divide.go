package txn

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// A leaseholder admits, logs, applies and releases a transaction's part of its range in one step each, and its shard
// does nothing else meanwhile. So no range is given a large part. Before a large transaction locks or prepares, its
// gateway splits the ranges that would get too many of its keys. journal/holding-a-shard.md has the alternatives.

// samplesPerPart is how many of the keys in a full part are looked up in the directory.
const samplesPerPart = 8

// divide splits ranges until none holds much more of the transaction's keys than SizeLimits.PartItems.
func (t *Txn) divide(ctx context.Context) error {
	limit := t.c.cfg.Sizes.PartItems()
	splits := t.blockSplits(limit)
	if t.buf.Len() > limit {
		splits = append(splits, t.splitKeys(limit/samplesPerPart)...)
	}
	if len(splits) == 0 {
		return nil
	}
	slices.SortFunc(splits, func(a, b rpc.Item) int { return cmp.Compare(a.Key, b.Key) })
	request := rpc.Request{Kind: rpc.Split, Flags: rpc.Unpinned, Footprint: rpc.Footprint{Items: splits}}
	return t.c.cfg.Router.Do(ctx, &route.Call{Request: request, Signal: t.taskSignal()}, route.Handlers{})
}

// splitKeys looks at every so many of the transaction's keys, and returns those at which a range should begin.
func (t *Txn) splitKeys(stride int) (splits []rpc.Item) {
	var current *directory.Entry
	samples := 0 // in the current range, since its start or the last split key
	for i := 0; i < t.buf.Len(); i += stride {
		key := t.buf.KeyAt(i)
		if current == nil || !current.Span.Contains(key) {
			current = t.c.cfg.Router.RangeOf(key)
			samples = 0
		}
		if samples >= samplesPerPart && len(key) <= rpc.MaxSplitKey {
			splits = append(splits, rpc.Item{Key: key})
			samples = 0
		}
		samples++
	}
	return splits
}
