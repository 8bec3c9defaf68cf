package txn

import (
	"context"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/commit"
)

// maxSideRequestBytes bounds the rows that a side request keeps, since nothing counts their memory.
const maxSideRequestBytes = 256 << 10

// sideRequest travels beside a transaction's own request, for an answer that it will probably need next. If it fails,
// the transaction asks in the ordinary way.
type sideRequest struct {
	at    base.Timestamp // of the request
	done  host.Signal
	ended atomic.Bool

	failed bool // set before ended
}

// start sends a request in the background. take gets each answer that is no refusal, on another task.
func (e *sideRequest) start(t *Txn, request rpc.Request, take func(rpc.Footprint, *rpc.Reply)) {
	c := t.c
	t.sentSideRequest = true
	e.at = request.Time
	e.done = c.cfg.Host.NewSignal()
	call := newCall(request)
	call.Signal = c.cfg.Host.NewSignal()
	if t.options.Catalog != nil {
		call.Catalog = t.options.Catalog.ReadAt()
	}
	if request.Kind == rpc.Get || request.Kind == rpc.Recheck {
		t.useReadLeases(call)
	}
	bytes := 0
	each := func(share rpc.Footprint, reply *rpc.Reply) error {
		if reply.Status == rpc.Waiting {
			return nil
		}
		err := failIfRefused(share, reply)
		for i := range reply.Rows {
			bytes += len(reply.Rows[i].Row)
		}
		if bytes > maxSideRequestBytes {
			err = kv.ErrTooLarge
		} else if err == nil {
			take(share, reply)
		}
		return err
	}
	c.cfg.Host.Go(func() {
		defer call.Free()
		e.failed = c.cfg.Router.Do(c.life, call, route.Handlers{Each: each}) != nil
		e.ended.Store(true)
		e.done.Notify()
	})
}

// await reports whether the side request has succeeded.
func (e *sideRequest) await(ctx context.Context) bool {
	for !e.ended.Load() && ctx.Err() == nil {
		e.done.Wait(ctx, commit.Grace)
	}
	return e.ended.Load() && !e.failed
}
