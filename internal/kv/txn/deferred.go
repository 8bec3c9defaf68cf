package txn

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/refusal"
)

// deferredRow is a kv.Op.After. What a change makes of its row depends on which others commit below it, so that is
// known only once it has committed.
type deferredRow struct {
	entry *buffer.Entry
	delta *row.Delta // all that the transaction had done to the row, up to that operation
	to    *[]byte
}

// readDeferredRows reads the owed rows as the transaction found them, and does to each what it did.
func (t *Txn) readDeferredRows(ctx context.Context, committed base.Version) error {
	if len(t.predicted.deferredRows) == 0 {
		return nil
	}
	entries := make([]*buffer.Entry, len(t.predicted.deferredRows))
	found := map[base.Key][]byte{}
	for i, o := range t.predicted.deferredRows {
		entries[i] = o.entry
	}
	call := route.NewCall(rpc.Get)
	defer call.Free()
	call.Time = committed.Time
	call.Txn = committed.Txn
	call.Signal = t.taskSignal()
	call.Footprint = buffer.Keys(entries, call.Room(len(entries)))
	each := func(share rpc.Footprint, reply *rpc.Reply) error {
		if reply.Status != rpc.OK {
			return refusal.Of(reply)
		}
		for i, got := range reply.Rows {
			if got.Row == nil {
				return errors.New("their table has since been dropped or emptied")
			}
			found[share.Items[i].Key] = got.Row
		}
		return nil
	}
	check := t.c.committer.GraceCheck(ctx) // it has committed, so a cancellation comes too late
	if err := t.c.cfg.Router.Do(t.c.life, call, route.Handlers{Each: each, Check: check}); err != nil {
		return fmt.Errorf("%w: its results could not be read: %v", kv.ErrAmbiguous, err)
	}
	for _, o := range t.predicted.deferredRows {
		*o.to = o.delta.Apply(found[o.entry.Key])
	}
	return nil
}
