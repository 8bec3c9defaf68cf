// Package route gets a request to the leaseholders of its keys, however the ranges split and move meanwhile.
//
// A call is cut into sub-requests, one for each range, and all are sent at once. A sub-request that is turned away, or
// whose leaseholder has changed, is cut and sent again. The gateway learns of a death from the directory,
// when the successor speaks, and not from a time-out.
//
// A small call that meets no trouble allocates nothing (call.go), has no timer, and wakes its task once (park.go).
package route

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

const (
	// CallTimeout is how long a call goes without progress before it fails: a failover is promised within it.
	CallTimeout = 10 * time.Second
	// resendAfter covers a lost message.
	resendAfter = 2 * time.Second
	// A large request adds its ExtraTime to both of those. One that follows a lease is sent whole again, and gets that
	// time again, up to maxMoves times.
	maxMoves = 2
	// A call looks at the directory again this often: at first, and at most.
	firstLook, lastLook = 5 * time.Millisecond, 100 * time.Millisecond
	// An outcome is acknowledged late, as it waits for an entry to share.
	resolveLook = 400 * time.Millisecond
	// A call that outlasts an ordinary failover is stalled, and each of those puts off every call's next look by a
	// little. So all together look 5,000 times a second at most, and leave the cores to the elections that they wait for.
	stalledAfter, perStalled, slowestLook = 3 * time.Second, 200 * time.Microsecond, 3 * time.Second
)

// Config is what a Router needs.
type Config struct {
	Host       host.Host
	Network    host.Network
	Directory  *directory.Map
	Sizes      rpc.SizeLimits
	Running    func(base.Process) bool                 // whether it answers
	Answering  func(base.Process) bool                 // the same, but false as soon as an answer is overdue
	CutOff     func() bool                             // whether this node seems to have lost the other regions
	Limiter    *admission.Limiter                      // takes the grants that come with replies
	Unanswered func(base.NodeID)                       // called when a leaseholder has left a request unanswered for long
	Wanted     func(*directory.Descriptor)             // called while a request waits for a range's election
	Nearby     func(*directory.Descriptor) base.NodeID // a live replica in this region, or zero
	IsFar      func(base.NodeID) bool                  // whether it is in another region
	RoundTrip  func(base.NodeID) time.Duration
	Unreadable func(base.NodeID, host.Port) // called for a reply that cannot be parsed

	// CanAttest reports whether two leaseholders are enough as a commit's witnesses: see clock.Service.CanAttest.
	CanAttest func(a, b base.Process) (sharesMachine, enough bool)

	// Shorthanded, unless nil, reports whether at least half of this region's nodes are down, where another's are not.
	Shorthanded func() bool

	// Proxy returns a healthy replica of a range in this region that reaches its leaseholder in another, or else zero.
	Proxy             func(*directory.Entry) base.NodeID
	ProxyAnswers      func(base.NodeID) bool // false as soon as its answer to a ping is overdue
	SendVia           func(via, to base.NodeID, class host.Class, port host.Port, message []byte)
	AlwaysUsesProxies bool // even while the gateway is not busy
}

// Router sends calls. It is safe for concurrent use.
type Router struct {
	cfg     Config
	serial  atomic.Uint64 // see table
	stalled atomic.Int64  // calls

	awaiting       atomic.Int64 // calls that Admit holds until their ranges have leaseholders
	turnsAwayUntil atomic.Int64 // see turnsClientsAway

	largeRepliesAt sync.Map // by node, when its last large reply came, or is due

	proxyUse proxyUse
	proxy    proxy

	watching atomic.Bool // a task is running watch
	tables   [tables]table
}

// New returns a router.
func New(cfg Config) *Router {
	r := &Router{cfg: cfg}
	r.proxyUse.directUntil = map[base.NodeID]time.Duration{}
	r.proxy.grants = map[base.NodeID]int{}
	r.serial.Store(cfg.Host.Random() >> 19) // so that no answer to an earlier run is taken for ours
	for i := range r.tables {
		r.tables[i] = table{serial: &r.serial, number: uint64(i), slots: make([]slot, fewestSlots)}
	}
	return r
}

// Handlers is what a call's task does while it waits. They are not in the Call, so that they need not be on the heap.
type Handlers struct {
	// Each, if not nil, takes the answer for one range's share. It must copy the reply to keep it, and may share the
	// reply's slices. An error ends the call.
	Each func(share rpc.Footprint, reply *rpc.Reply) error
	// Check, if not nil, is asked whenever the task wakes. An error ends the call.
	Check func() error
	// BeforeLast, if not nil, is called when all shares have been sent but that of the nearest leaseholder. It may wait,
	// and change the request for the copies that are yet to be sent. An error ends the call, with that share unsent.
	BeforeLast func() error
	// MayAttest says that BeforeLast only waits for witnesses, and is left out if two leaseholders can stand in for those.
	MayAttest bool
	// AfterSending, if not nil, is called before any answer is taken. It may wait.
	AfterSending func()
}

// Do sends the call, and returns once every range has answered.
func (r *Router) Do(ctx context.Context, c *Call, h Handlers) error {
	wait := latency.Begin(ctx, c.stage())
	defer func() { wait.End(c.Awaited()) }()
	defer r.endCall(c)
	defer r.abandon(c)
	c.holding = h.BeforeLast != nil
	if err := r.start(ctx, c); err != nil {
		return err
	}
	if c.holding && h.MayAttest && r.chooseAttesters(c) {
		c.holding = false
		for _, l := range c.subRequests {
			r.launch(l, true, c.startedAt)
		}
	} else if c.holding {
		if err := r.sendNearestLast(c, h.BeforeLast); err != nil {
			return err
		}
	}
	if h.AfterSending != nil {
		h.AfterSending()
	}
	return r.await(c, h, r.park(c))
}

// sendNearestLast sends the sub-requests of a call that was holding them all. The nearest has the most time to spare.
func (r *Router) sendNearestLast(c *Call, beforeLast func() error) error {
	c.holding = false
	if len(c.subRequests) == 0 {
		return beforeLast()
	}
	distance := func(l *subRequest) time.Duration {
		if l.entry == nil {
			return host.Forever
		}
		return r.cfg.RoundTrip(l.entry.Publisher.Node)
	}
	last := slices.MinFunc(c.subRequests, func(a, b *subRequest) int { return cmp.Compare(distance(a), distance(b)) })
	for _, l := range c.subRequests {
		if l != last {
			r.launch(l, true, c.startedAt)
		}
	}
	if err := beforeLast(); err != nil {
		return err
	}
	r.launch(last, true, r.cfg.Host.Now())
	return nil
}

// start sends the call to the ranges that have a leaseholder.
func (r *Router) start(ctx context.Context, c *Call) error {
	r.begin(c)
	c.ctx = ctx
	if !r.fits(c) {
		c.addSubRequest().footprint = c.Footprint // for Undelivered
		return fmt.Errorf("%w: what it reads and writes does not fit in one message", kv.ErrTooLarge)
	}
	if c.ranges == nil { // otherwise there may be news already
		c.news = r.cfg.Directory.News()
	}
	whole := subRequest{footprint: c.Footprint, first: true, nearby: c.Flags&rpc.Stale != 0 || c.Vouchers != nil}
	r.dispatch(c, &whole, c.ranges, c.startedAt)
	if c.Kind == rpc.Prepare {
		c.rangesNews = c.news
		c.ranges = c.rangeRoom[:0]
		for _, l := range c.subRequests {
			c.ranges = append(c.ranges, l.entry)
		}
	}
	return nil
}

// begin readies a call for dispatch.
func (r *Router) begin(c *Call) {
	assert.That(c.table == nil, "a call is sent twice")
	c.table = &r.tables[r.cfg.Host.Random()%tables] // not in turn, as leaseholders sample requests by their ids
	c.startedAt = r.cfg.Host.Now()
	c.subRequests = c.listRoom[:0]
	c.answered = c.answerRoom[:0]
}

// await takes the answers to a call that has been started, and sends its requests again where that is needed. The
// caller abandons those that are left.
func (r *Router) await(c *Call, h Handlers, isParked bool) error {
	ctx := c.ctx
	if !isParked {
		c.Signal.Notify() // for the answers that have come already
	}
	now := c.startedAt
	creditsEnd := now + admission.CreditLife
	extra := c.Footprint.ExtraTime()
	patience := CallTimeout + extra
	giveUp := now + patience
	look := now + c.firstLook()
	stallAt := now + stalledAfter
	stalled := false
	defer func() {
		if stalled {
			r.stalled.Add(-1)
		}
	}()
	for left := len(c.subRequests); ; {
		if now >= look {
			look, left = r.lookAgain(c, now)
			if left == 0 {
				return nil
			}
		}
		if !stalled && now > stallAt {
			stalled = true
			r.stalled.Add(1)
		}
		if isParked {
			c.sleep()
			isParked = false
		} else {
			c.Signal.Wait(ctx, max(look-now, min(time.Duration(r.stalled.Load())*perStalled, slowestLook)))
		}
		now = r.cfg.Host.Now()
		if now > creditsEnd {
			r.reviewCredits(c, now)
		}
		answered := c.takeAnswers()
		for i := range answered {
			a := &answered[i]
			l := a.subRequest
			reply := a.reply()
			switch {
			case reply.ID != l.id:
				continue // it has been sent again since
			case reply.IsNotice() && l.nearby:
				continue // its link is quick, and only silence tells of that replica's death
			case reply.Status == rpc.Waiting && len(reply.Holders) == 0: // it is behind a large record, or is large
				l.due = max(l.due, now+l.silence()+reply.Foreseen)
				if !reply.IsNotice() || c.reads() || !l.maybe { // or else each new copy would announce it again
					giveUp = max(giveUp, now+patience+reply.Foreseen)
				}
				continue
			case reply.Status == rpc.Waiting:
				l.due = now + resendAfter
			case reply.Status == rpc.Elsewhere || reply.Status == rpc.Dropped:
				l.id, l.maybe = 0, l.maybe || reply.Status == rpc.Dropped
				l.due = now + l.pause
				if l.nearby {
					l.due = now
					l.nearby = false
				}
				look = min(look, now+min(l.due-now, firstLook))
				continue
			default:
				l.id = 0
				l.done = true
				c.heardLast = l.entry.Publisher.Node
				left += r.askForRest(c, l, reply, now) - 1
			}
			giveUp = max(giveUp, now+patience)
			if h.Each != nil {
				if err := h.Each(l.footprint, reply); err != nil {
					return err
				}
			}
			freeReply(reply)
		}
		if left == 0 {
			return nil
		} else if err := ctx.Err(); err != nil {
			return err
		} else if now > giveUp+time.Duration(min(c.moves, maxMoves))*extra {
			return r.timedOut(c, now)
		} else if err := r.noteLateRead(c, now); err != nil {
			return err
		} else if err := r.giveUpInDoubt(c, now); err != nil {
			return err
		} else if h.Check != nil {
			if err := h.Check(); err != nil {
				return err
			}
		}
	}
}

// fits reports whether each range's share of the call can be sent.
func (r *Router) fits(c *Call) bool {
	limit := r.cfg.Sizes.Request()
	if c.Size() <= limit {
		return true
	}
	for rest := c.Footprint; !rest.Empty(); {
		q := c.Request
		_, end := r.cfg.Directory.Find(rest.First())
		q.Footprint, rest = rest.Cut(end)
		if q.Anchor < q.First() || q.Anchor >= end {
			q.AllKeys = nil
		}
		if q.Size() > limit {
			return false
		}
	}
	return true
}

// paged reports whether the call's keys may be answered a page at a time.
func (c *Call) paged() bool { return c.Kind == rpc.Get || c.Kind == rpc.Lock }

// askForRest cuts a sub-request down to the keys that a reply has answered, and sends the others again. It returns how
// many sub-requests that has added.
func (r *Router) askForRest(c *Call, l *subRequest, reply *rpc.Reply, now time.Duration) int {
	answered := len(reply.Rows)
	if !c.paged() || reply.Status != rpc.OK || answered >= len(l.footprint.Items) {
		return 0
	}
	rest := subRequest{footprint: rpc.Footprint{Items: l.footprint.Items[answered:]}, nearby: l.nearby}
	l.footprint.Items = l.footprint.Items[:answered]
	before := len(c.subRequests)
	r.dispatch(c, &rest, nil, now)
	return len(c.subRequests) - before
}

// firstLook returns how soon a call that has just been dispatched needs attention, if no answer asks for it.
func (c *Call) firstLook() time.Duration {
	if len(c.subRequests) == 0 || slices.ContainsFunc(c.subRequests, func(l *subRequest) bool { return l.id == 0 }) {
		return 0
	}
	return c.lookEvery()
}

func (c *Call) lookEvery() time.Duration {
	if c.Kind == rpc.Resolve {
		return resolveLook
	}
	return lastLook
}

// Post sends the request once to each range that has a leaseholder, and waits for nothing.
func (r *Router) Post(request rpc.Request) {
	if request.Empty() {
		return
	}
	c := NewCall(request.Kind)
	c.Request = request
	r.begin(c)
	r.dispatch(c, &subRequest{footprint: c.Footprint, first: true}, nil, c.startedAt)
	r.abandon(c)
	c.Free()
}

// lookAgain sends the sub-requests that are due, or that the directory has news of.
func (r *Router) lookAgain(c *Call, now time.Duration) (next time.Duration, left int) {
	news := r.cfg.Directory.News()
	quiet := news == c.news
	c.news = news
	for _, l := range c.subRequests {
		lost := !l.done && r.proxyFailed(l)
		if l.done || l.id != 0 && now < l.due && quiet && !lost {
			continue
		}
		e, _ := r.cfg.Directory.Find(l.footprint.First())
		if now >= l.due && r.mayRepeat(l, e) {
			l.unanswered = true
			l.due = now + l.silence()
			r.cfg.Unanswered(e.Publisher.Node)
			r.transmit(l, e.Publisher.Node)
		} else if now >= l.due || lost || moved(l.entry, e, l.id != 0) {
			again := subRequest{footprint: l.footprint, pause: l.pause, maybe: l.maybe || l.id != 0, unanswered: l.id != 0 && now >= l.due}
			c.leftProxy = c.leftProxy || l.id != 0 && l.via != 0
			if again.unanswered && l.via != 0 {
				r.avoidProxiesTo(l.entry.Publisher.Node, now)
			}
			if again.unanswered {
				r.cfg.Unanswered(l.entry.Publisher.Node)
			} else if l.id != 0 {
				c.moves++
			}
			if l.entry != nil && e != nil && e.Publisher != l.entry.Publisher {
				c.movedFrom = l.entry.Publisher.Node
			}
			r.forget(l)
			l.done = true
			r.dispatch(c, &again, nil, now)
		}
	}
	next = now + c.lookEvery()
	for _, l := range c.subRequests {
		if !l.done {
			c.subRequests[left] = l
			left = left + 1
			if l.id == 0 {
				next = min(next, now+max(l.pause/4, 4*firstLook))
			}
		}
	}
	c.subRequests = c.subRequests[:left]
	return next, left
}

// mayRepeat reports whether a request that is due can be sent again under the same ID, so that the answer to any copy
// will do. That is so for a read which goes to the same leaseholder. Its answer may be too large to come in time.
func (r *Router) mayRepeat(l *subRequest, e *directory.Entry) bool {
	direct := l.id != 0 && l.via == 0 && !l.nearby
	return direct && l.call.reads() && e == l.entry && e.Leased && r.cfg.Running(e.Publisher)
}

func (c *Call) reads() bool { return c.Kind == rpc.Get || c.Kind == rpc.Scan }

func moved(old, e *directory.Entry, inFlight bool) bool {
	if e == nil || !e.Leased || e == old {
		return false
	}
	return old == nil || e.ID != old.ID || e.Term != old.Term || !inFlight && e.Generation != old.Generation
}

// dispatch cuts a sub-request by the directory, and sends each piece that has somewhere to go.
func (r *Router) dispatch(c *Call, whole *subRequest, expected []*directory.Entry, now time.Duration) {
	for rest := whole.footprint; !rest.Empty(); {
		l := c.addSubRequest()
		l.nearby = whole.nearby
		l.maybe = whole.maybe
		l.unanswered = whole.unanswered
		l.pause = min(max(2*whole.pause, 4*firstLook), 4*lastLook)
		var entry *directory.Entry
		var end base.Key
		if len(expected) > 0 && expected[0] != nil && expected[0].Span.Contains(rest.First()) {
			entry = expected[0]
			end = expected[0].Span.End
			expected = expected[1:]
		} else {
			entry, end = r.cfg.Directory.Find(rest.First())
		}
		l.footprint, rest = rest.Cut(end)
		l.entry = entry
		l.due = now + l.pause
		if !c.holding {
			r.launch(l, whole.first, now)
		}
	}
}

// launch sends a sub-request, if it has somewhere to go. first says that no copy of its share has been sent before.
func (r *Router) launch(l *subRequest, first bool, now time.Duration) {
	c, entry := l.call, l.entry
	if entry == nil {
		return
	}
	var to base.NodeID
	if l.nearby && (c.Flags&rpc.Stale != 0 || l.voucher() != nil) {
		to = r.cfg.Nearby(entry.Descriptor)
	}
	l.nearby = to != 0
	if to == 0 && entry.Leased && r.cfg.Running(entry.Publisher) {
		to = entry.Publisher.Node
		if first && c.Flags&rpc.ByProxy != 0 {
			l.via = r.proxyFor(entry)
		}
	}
	if to != 0 {
		l.due = now + l.silence()
		r.send(l, to, now)
	} else if !r.cfg.Running(entry.Publisher) {
		r.cfg.Wanted(entry.Descriptor)
	}
}

// silence returns how long the sub-request may go unanswered. Messages are seldom lost, but a full link is slow, and
// sending again only makes it fuller. So a page of a scan gets longer, and so does a second copy of anything.
func (l *subRequest) silence() time.Duration {
	d := resendAfter + l.footprint.ExtraTime()
	if l.call.Kind == rpc.Scan || l.unanswered {
		d *= 2
	}
	return d
}

func (r *Router) forget(l *subRequest) {
	if l.id != 0 {
		t := l.call.table
		t.mu.Lock()
		if s := t.find(l.id); s != nil {
			t.remove(s)
			l.call.inFlight--
		}
		t.mu.Unlock()
	}
	l.maybe = l.maybe || l.id != 0
	l.id = 0
}

func (r *Router) abandon(c *Call) {
	for _, l := range c.subRequests {
		r.forget(l)
	}
}

// Undelivered reports, after Do has failed, whether some range's share was never acted on and never will be.
func (c *Call) Undelivered() bool {
	for _, l := range c.subRequests {
		if !l.done && !l.maybe {
			return true
		}
	}
	return false
}

// Resent reports whether a prepare has been sent again, of which an earlier copy may have been acted on.
func (c *Call) Resent() bool { return c.resent }

// timedOut is the error for a call that has gone unanswered for too long.
func (r *Router) timedOut(c *Call, now time.Duration) error {
	for _, l := range c.subRequests {
		if l.done || l.entry == nil {
			continue
		}
		// A leaseholder that is sending this node large rows has not failed. The answer is behind those. They may
		// also fill its links so that it gives up the lease, which leaves its successor too little of the call's time.
		leaseholder := l.entry.Publisher
		crowded := r.sentLargeReplies(leaseholder.Node, now) || r.sentLargeReplies(c.movedFrom, now)
		if c.reads() && l.id != 0 && r.cfg.Answering(leaseholder) && crowded {
			return r.refusal("too many large rows are being read from a node that it needs")
		}
		return unavailable(l.entry)
	}
	return unavailable(nil)
}

// unavailable is the error for a range that has not served for Patience. The entry is nil if the directory has none.
func unavailable(entry *directory.Entry) error {
	if entry == nil {
		return fmt.Errorf("%w: no node has held the lease for some keys for %v", kv.ErrUnavailable, CallTimeout)
	}
	reason := fmt.Sprintf("range %d has not answered for %v; it may have no majority, or this node may be cut off",
		entry.ID, CallTimeout)
	return &kv.UnservedError{Span: entry.Span, Reason: reason}
}
