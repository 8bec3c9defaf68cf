package txn

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// A transaction that has waited for a lock gets a row that is newer than all it has seen, and must validate before it
// can answer. It would make that trip holding the locks that everyone else wants. So the leaseholder tells the next
// in line when the holder begins to commit, and the trip is made beside that commit.
//
// After a long wait, a transaction's next row has probably changed during that wait too, even if its lock is free. So
// the request for that lock also has the trip made beside it.

// maxEarlyItems bounds the keys and spans that are rechecked before it is known to be needed.
const maxEarlyItems = 64

// earlyRecheck is a Recheck that runs in the background, while its transaction waits for a lock.
type earlyRecheck struct {
	sideRequest
	locked []*buffer.Entry // whose rows it checks, beside all snapshot reads
}

// recheckEarly starts to check that the transaction's reads and locked rows hold at a timestamp, or at the present.
func (t *Txn) recheckEarly(atLeast base.Timestamp) {
	now, ok := t.c.cfg.Clock.Now()
	if !ok || t.view.fixed || t.buf.Len()+t.buf.Reads() > maxEarlyItems {
		return
	}
	early := new(earlyRecheck)
	t.buf.Scan(func(_ base.Key, e *buffer.Entry) bool {
		if e.LockedAt != 0 && !e.Read {
			early.locked = append(early.locked, e)
		}
		return true
	})
	request := recheckRequest(max(atLeast, now.Latest), t.readsToRecheck(), early.locked)
	if request.Empty() {
		return
	}
	t.locks.early = early
	early.start(t, request, func(rpc.Footprint, *rpc.Reply) {})
}

// useEarlyRecheck follows the request during which one may have begun, before the transaction reads anything else. If
// the recheck failed or was too early, Validate makes its own.
func (t *Txn) useEarlyRecheck(ctx context.Context) {
	early := t.locks.early
	if early == nil || early.at < t.view.seen.from {
		return
	}
	if t.Validated() && !t.behind() {
		return // the new rows are old enough, so there is nothing to wait for
	}
	if !early.await(ctx) {
		return
	}
	for _, e := range early.locked {
		e.LockedAt = max(e.LockedAt, early.at)
	}
	if t.view.snapshot != 0 {
		t.view.snapshot = max(t.view.snapshot, early.at)
	}
}
