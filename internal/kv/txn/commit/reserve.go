package commit

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Reservation is records that keep some spans as they are, so that their owner can commit in the past: see kv.BatchJobs.
// They never commit. Whoever asks a range about one ends it, so those of a dead gateway end with an ordinary recovery.
type Reservation struct {
	// At is the highest of the records' timestamps.
	At      base.Timestamp
	attempt *attempt
	whole   rpc.Footprint
}

// Reserve prepares a reservation of some spans. If a range refuses, it returns why in place of that.
func (c *Committer) Reserve(
	ctx context.Context, owner base.TxnID, spans []rpc.SpanItem, yields bool,
) (_ *Reservation, refused, _ error) {
	now, err := c.Now(ctx)
	if err != nil {
		return nil, nil, err
	}
	call := &route.Call{Request: rpc.Request{Kind: rpc.Prepare, Owner: owner}, Signal: c.cfg.Host.NewSignal()}
	if yields {
		call.Flags = rpc.NoWait
	}
	for _, s := range spans {
		call.SpanItems = append(call.SpanItems, rpc.SpanItem{Span: s.Span, Only: s.Only, Reserves: true})
	}
	r := &Reservation{attempt: c.newAttempt(now.Latest), whole: call.Outline()}
	call.Txn = r.attempt.id
	call.Anchor = call.Footprint.First()
	call.SetAllKeys(&r.whole)
	var heard answers
	each := func(share rpc.Footprint, reply *rpc.Reply) error { return heard.note(share, reply, false) }
	err = c.cfg.Router.Do(c.life, call, route.Handlers{Each: each, Check: ctx.Err})
	if err == nil {
		r.At = heard.at
		return r, nil, nil
	}
	r.End()
	if heard.firstRefusal != nil {
		return nil, heard.firstRefusal, nil
	}
	return nil, nil, err
}

// End does not wait. An attempt that is still on its way is refused wherever it arrives later.
func (r *Reservation) End() {
	c := r.attempt.committer
	c.cfg.Host.Go(func() {
		end := rpc.Request{Kind: rpc.QueryTxn, Flags: rpc.OutcomeOnly, Txn: r.attempt.id, Footprint: r.whole}
		_ = c.send(end, nil) // if that fails, a recovery ends what is left
		r.attempt.finished.Store(true)
	})
}
