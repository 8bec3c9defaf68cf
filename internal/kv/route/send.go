package route

import (
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
)

// encoder is the memory in which a request is put together. Both parts would escape from a stack.
type encoder struct {
	coder   codec.Coder
	request rpc.Request
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func (e *encoder) free() {
	e.coder.Reset()
	e.request = rpc.Request{}
	encoders.Put(e)
}

func (r *Router) send(l *subRequest, to base.NodeID, now time.Duration) {
	c := l.call
	t := c.table
	t.mu.Lock()
	l.id = t.add(l, c.nextWatch(now))
	c.inFlight++
	t.mu.Unlock()
	r.transmit(l, to)
}

func (r *Router) transmit(l *subRequest, to base.NodeID) {
	c := l.call
	e := encoders.Get().(*encoder)
	defer e.free()
	q, coder := &e.request, &e.coder
	*q = c.Request
	q.ID, q.Range, q.Footprint = l.id, l.entry.ID, l.footprint
	q.Via = l.via
	if l.nearby && c.Vouchers != nil {
		q.Flags |= rpc.Vouched
		q.Voucher = l.voucher()
	}
	if q.Kind == rpc.Lock {
		q.Term = l.entry.Term
		q.Generation = l.entry.Generation
	}
	if c.paged() {
		q.Items = q.Items[:min(len(q.Items), rpc.MaxPageItems)]
	}
	if c.ticket != nil {
		q.CreditsInUse = c.ticket.InUse(to)
	}
	if q.Kind == rpc.Prepare && l.maybe {
		q.Flags |= rpc.Resent
		c.resent = true
	}
	l.nameAttester(q)
	if !l.entry.Span.Contains(q.Anchor) {
		q.AllKeys = nil
	}
	tag := uint8(rpc.RequestTag)
	codec.Uint(coder, &tag)
	q.Code(coder)
	class := host.Live
	if c.Unhurried {
		class = host.Unhurried
	}
	if c.Kind == rpc.Prepare && len(coder.Written()) > r.cfg.Sizes.Live() {
		class = host.Bulk
		c.wentAsBulk = true
	}
	if l.via != 0 {
		r.cfg.SendVia(l.via, to, class, rpc.Port(q.Range), coder.Written())
	} else {
		r.cfg.Network.Send(to, class, rpc.Port(q.Range), coder.Written())
	}
}
