package txn

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// A client is told that its transaction has ended before the release of its locks reaches their leaseholders. That only
// delays those who wait. But one who will not wait would be told of a lock that it knows to be free. So before it
// gives up, it asks the holder's gateway, and tries again if the holder has ended. It must not release that lock
// itself, since a transaction that is retried keeps its id.

// maxEndedHolders bounds the tries of one call of Do, at a lock that passes from one short transaction to the next.
const maxEndedHolders = 8

// holderHasEnded reports whether the holder that has refused an entry its lock has ended, so that it may ask again.
func (t *Txn) holderHasEnded(ctx context.Context, e *buffer.Entry) bool {
	holder, named := t.locks.refusedBy[e.Key]
	if !named || t.locks.endedHolders == maxEndedHolders {
		return false
	}
	ended := t.locks.vertex.HasEnded(ctx, holder)
	if ended {
		t.locks.endedHolders++
	}
	return ended
}

// noteRefusals takes in the holders that a range has named, one for each lock that it has not granted.
func (t *Txn) noteRefusals(share rpc.Footprint, reply *rpc.Reply) {
	holders := reply.Holders
	for i := 0; i < len(reply.Rows) && len(holders) > 0; i++ {
		it, got := &share.Items[i], reply.Rows[i]
		if got.Granted || it.Mode != rpc.Write && (!it.OnlyShares() || got.Written != 0) {
			continue
		}
		if t.locks.refusedBy == nil {
			t.locks.refusedBy = map[base.Key]base.TxnID{}
		}
		t.locks.refusedBy[share.Items[i].Key] = holders[0]
		holders = holders[1:]
	}
}
