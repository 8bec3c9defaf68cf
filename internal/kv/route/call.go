package route

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

const (
	// fewSubRequests is as many as most calls have, with attestations. A call has room for these, and allocates others.
	fewSubRequests = 6
	// A call that is freed keeps the memory for so many items, and for so many bytes of their keys.
	keptItems, keptBytes = 32, 2 << 10
)

// Call is a request for any number of ranges. It is sent once.
type Call struct {
	rpc.Request
	// Signal is the calling task's.
	Signal host.Signal
	// Warmer, if not nil, is called when that task wakes.
	Warmer Warmer

	// Unhurried says that no client waits for the call, so it may wait a little to share a packet.
	Unhurried bool
	// BeforePrepares says that the ticket has the credits for the prepares that follow, which the call only borrows.
	BeforePrepares bool
	// Repeatable says that the transaction has an idempotency key, so an unknown outcome costs only a retry.
	Repeatable bool
	// Vouchers, if not nil, has a read try a replica in this region first, for each share that has a voucher.
	Vouchers Vouchers

	ranges []*directory.Entry // in order of key: where it is expected to go, and afterwards where it first went
	news   uint64             // the directory's, when it was last looked at

	ticket        *admission.Ticket // holds the call's credits, from Admit until they are returned
	client        *admission.Ticket // that Admit was given, with or without credits
	unserved      *directory.Entry  // a range that Admit last found without a leaseholder
	abandonableAt time.Duration     // from when a Repeatable commit is late, or zero
	refusableAt   time.Duration     // from when a transaction's first read is late, or zero
	lateRead      bool              // it is counted as an admission.ForLateRead
	lateCommit    bool              // the limiter has been told that it is late

	ctx         context.Context
	sender      Sender // if it is sent by Deliver
	subRequests []*subRequest
	startedAt   time.Duration
	rangesNews  uint64 // the directory's, as of ranges
	moves       int    // how often an unanswered request has been sent on to a new leaseholder
	leftProxy   bool   // a request has been sent again while a copy of it was with a proxy
	holding     bool   // its sub-requests are cut, but not yet sent: see Handlers.BeforeLast
	resent      bool
	wentAsBulk  bool // a request was too large for the Live connection

	attesters []attester // none, two, or one beside an attestation

	movedFrom base.NodeID // the last leaseholder that a request has had to leave
	heardLast base.NodeID // the leaseholder of the last share that was answered

	// The table has the ids of its requests, and guards the fields below.
	table    *table
	state    state
	trouble  bool // some answer was not OK
	inFlight int
	answered []answer

	// The rest is memory, so that a small call allocates nothing.
	items        []rpc.Item  // see Room
	packer       codec.Coder // see SetAllKeys
	roomUsed     int
	room         [fewSubRequests]subRequest
	listRoom     [fewSubRequests]*subRequest
	rangeRoom    [fewSubRequests]*directory.Entry
	answerRoom   [fewSubRequests]answer
	attesterRoom [2]attester
}

// Vouchers is what leaseholders have vouched for at a call's timestamp.
type Vouchers interface {
	// For returns the voucher for all of one range's share, or nil.
	For(share rpc.Footprint) *rpc.Voucher
}

// voucher returns the one for the sub-request, or nil.
func (l *subRequest) voucher() *rpc.Voucher {
	if l.call.Vouchers == nil {
		return nil
	}
	return l.call.Vouchers.For(l.footprint)
}

// answer is a reply. Most say no more than how it went and when, and a whole one is six times as large.
type answer struct {
	subRequest *subRequest
	id         uint64
	status     rpc.Status
	time       base.Timestamp
	fullReply  *rpc.Reply // from replies
}

// reply returns the answer as one that the caller may pass to freeReply.
func (a *answer) reply() *rpc.Reply {
	if a.fullReply != nil {
		return a.fullReply
	}
	reply := replies.Get().(*rpc.Reply)
	reply.ID, reply.Status, reply.Time = a.id, a.status, a.time
	return reply
}

func freeReply(reply *rpc.Reply) {
	*reply = rpc.Reply{}
	replies.Put(reply)
}

// subRequest is one range's share of a call. It has one id at most: a copy with another id is another subRequest.
type subRequest struct {
	call       *Call
	footprint  rpc.Footprint
	entry      *directory.Entry // by which it was cut
	id         uint64           // zero unless it is in flight
	due        time.Duration    // when to send it again, even if the directory has no news
	pause      time.Duration
	answeredAt time.Duration // or zero; the table guards it
	via        base.NodeID   // the proxy of the copy in flight, or zero
	done       bool

	first      bool // no copy has been sent before
	nearby     bool // a replica near by is yet to be tried
	unanswered bool // the last copy was
	maybe      bool // an earlier copy may have been acted on

	tally *tally // from tallies; guarded by the call's table
}

// Nothing that is taken from these pools may show what it was used for, or a simulation would not repeat.
var (
	calls   = sync.Pool{New: func() any { return new(Call) }}
	replies = sync.Pool{New: func() any { return new(rpc.Reply) }}
	tallies = sync.Pool{New: func() any { return new(tally) }}
)

// NewCall returns an empty call of some kind, in the memory of one that has been freed if there is any.
func NewCall(kind rpc.Kind) *Call {
	c := calls.Get().(*Call)
	c.Kind = kind
	return c
}

// Free lets the memory of a call that is not under way be used again, with its Room. Calling it is optional.
func (c *Call) Free() {
	assert.That(c.inFlight == 0 && c.ticket == nil, "a call is freed while it is under way")
	items := c.items
	if cap(items) > keptItems {
		items = nil
	}
	clear(items)
	packer := c.packer
	packer.Reset()
	*c = Call{}
	c.items = items[:0]
	c.packer = packer
	calls.Put(c)
}

// Room returns an empty list with room for so many items. It lasts until the call is freed, or Room is called again.
func (c *Call) Room(items int) []rpc.Item {
	if items > cap(c.items) {
		c.items = make([]rpc.Item, items, max(items+2, 8)) // two for attestations
	}
	c.items = c.items[:max(items, len(c.items))] // as much as Free must clear
	return c.items[:0:items]
}

// AddItems appends to the footprint, in the call's Room if its items are there.
func (c *Call) AddItems(items ...rpc.Item) {
	all := len(c.Items) + len(items)
	if len(c.Items) > 0 && len(c.items) > 0 && &c.Items[0] == &c.items[0] && all <= cap(c.items) {
		c.Items = c.Room(all)[:len(c.Items)]
	}
	c.Items = append(c.Items, items...)
}

// SetAllKeys packs an outline of the footprint into AllKeys.
func (c *Call) SetAllKeys(outline *rpc.Footprint) {
	if outline.Size() > keptBytes {
		c.AllKeys = outline.Pack()
		return
	}
	outline.CodeStored(&c.packer)
	c.AllKeys = c.packer.Written()
}

// Follow has the call go where an earlier one with the same keys first went, which spares the directory.
func (c *Call) Follow(earlier *Call) {
	c.ranges = append(c.rangeRoom[:0], earlier.ranges...)
	c.news = earlier.rangesNews
}

// Awaited returns the leaseholder that Do waited for longest, or zero.
func (c *Call) Awaited() base.NodeID {
	for _, l := range c.subRequests {
		if !l.done && l.entry != nil && !c.trouble {
			return l.entry.Publisher.Node
		}
	}
	return c.heardLast
}

// stage returns what a client that waits for the call is waiting for.
func (c *Call) stage() latency.Stage {
	switch c.Kind {
	case rpc.Prepare:
		return latency.Prepare
	case rpc.Lock:
		return latency.Lock
	}
	return latency.Read
}

// ForgetRanges follows a change of the footprint after Admit.
func (c *Call) ForgetRanges() { c.ranges = nil }

// addSubRequest returns a new one, which names only its call.
func (c *Call) addSubRequest() (l *subRequest) {
	if c.roomUsed < len(c.room) {
		l = &c.room[c.roomUsed]
		c.roomUsed++
	} else {
		l = new(subRequest)
	}
	l.call = c
	c.subRequests = append(c.subRequests, l)
	return l
}
