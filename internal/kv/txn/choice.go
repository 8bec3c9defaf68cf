package txn

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// maxCandidates bounds those of one request, and so an rpc.Item's Rank.
const maxCandidates = 4096

// choice is the kv.Choice of the request for locks that is under way.
type choice struct {
	kv.Choice
	ranks   map[base.Key]uint16
	written map[base.Key]base.Timestamp // as the leaseholders have answered
}

// choose is Do for the candidates of a kv.Choice. Each range grants the best that it has. If several ranges do, the
// surplus is given back at once.
func (t *Txn) choose(ctx context.Context, ops []kv.Op) error {
	c := &choice{Choice: *ops[0].Choice, ranks: map[base.Key]uint16{}, written: map[base.Key]base.Timestamp{}}
	t.locks.choice = c
	defer func() { t.locks.choice = nil }()
	// A row that the transaction has a claim on must never be given back, so it is asked for alone.
	isClaimed := func(op kv.Op) bool {
		e, ok := t.buf.Get(op.Key)
		return ok && (e.LockedAt != 0 || e.Shared || e.Matters())
	}
	for len(ops) > 0 && c.Rows > 0 {
		some := ops[:min(len(ops), maxCandidates)]
		if claimed := slices.IndexFunc(some, isClaimed); claimed >= 0 {
			some = some[:max(claimed, 1)]
		}
		for i := range some {
			c.ranks[some[i].Key] = uint16(i)
		}
		if err := t.lockCandidates(ctx, some); err != nil {
			return err
		}
		for i := range some {
			if op := &some[i]; op.Done && c.Rows > 0 {
				c.Rows--
			} else if op.Done {
				t.Unlock(op.Key)
				t.Unshare(op.Key)
				op.Row = nil
				op.Done = false
			} else {
				op.Written = c.written[op.Key]
			}
		}
		ops = ops[len(some):]
	}
	return nil
}

func (t *Txn) lockCandidates(ctx context.Context, ops []kv.Op) error {
	if !t.locks.choice.Shares {
		return t.Do(ctx, ops)
	}
	keys := make([]base.Key, len(ops))
	for i := range ops {
		keys[i] = ops[i].Key
	}
	skipped, err := t.Share(ctx, keys, kv.SkipLocked, nil)
	for i := range ops {
		ops[i].Done = !skipped[keys[i]]
	}
	return err
}

// addTo makes the items of a Lock the candidates.
func (c *choice) addTo(request *rpc.Request) {
	request.Limit = c.Rows
	for i := range request.Items {
		it := &request.Items[i]
		it.Rank = c.ranks[it.Key]
		it.ReadAt = c.ReadAt
	}
}
