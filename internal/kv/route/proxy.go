package route

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

// In a large cluster a gateway seldom has two messages for the same node of another region, so each is a packet of its
// own, and a hot range's leaseholder pays for all of them. But the replicas of a range write to each other all the
// time. So a busy gateway sends a prepare for another region by way of the range's replica in its own: the proxy.
//
//	gateway --prepare--> proxy =====prepare=====> leaseholder ==append==> followers        == rides in a frame
//	                     proxy <====stored======= leaseholder                                 that is sent anyway
//	                     proxy <====stored=============================== followers
//	gateway <----OK----- proxy, once it has counted a quorum
//
// The proxy counts by the same rule as a gateway, and keeps nothing that matters. If it fails, the request or its
// answer is lost, and the gateway sends the request again, directly. journal/fewer-packets.md has the measurements.

const (
	// A gateway that begins so many commits in a busyWindow uses proxies in the next ten. A quieter one has packets to
	// spare, and saves the time of the extra hop.
	busyCommits, busyWindow = 25, 250 * time.Millisecond
	// directFor is how long a leaseholder is asked directly, after a proxied request to it has gone unanswered.
	directFor = 30 * time.Second
	// A proxy keeps a count for between one and two of these periods, or until it has begun so many more. A count that
	// is dropped too soon costs a little time, since the leaseholder's own answer follows.
	tallyLife, maxTallies = time.Second, 1 << 16
)

// proxyUse is a gateway's side of this. It is safe for concurrent use.
type proxyUse struct {
	mu          sync.Mutex
	windowEnd   time.Duration
	commits     int // in this window
	busyUntil   time.Duration
	directUntil map[base.NodeID]time.Duration // by leaseholder
}

// UsesProxies notes that a small commit is about to be sent, and reports whether its requests should be rpc.ByProxy.
// That must be the same for a prepare and for its outcome, or an abort could overtake the prepare.
func (r *Router) UsesProxies() bool {
	u := &r.proxyUse
	now := r.cfg.Host.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	if now >= u.windowEnd {
		u.windowEnd = now + busyWindow
		u.commits = 0
		maps.DeleteFunc(u.directUntil, func(_ base.NodeID, until time.Duration) bool { return now >= until })
	}
	u.commits++
	if u.commits >= busyCommits {
		u.busyUntil = now + 10*busyWindow
	}
	return now < u.busyUntil || r.cfg.AlwaysUsesProxies
}

// proxyFor returns the node by which a ByProxy request should reach a range's leaseholder, or zero.
func (r *Router) proxyFor(e *directory.Entry) base.NodeID {
	via := r.cfg.Proxy(e)
	if via == 0 {
		return 0
	}
	u := &r.proxyUse
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, direct := u.directUntil[e.Publisher.Node]; direct {
		return 0
	}
	return via
}

func (r *Router) avoidProxiesTo(leaseholder base.NodeID, now time.Duration) {
	u := &r.proxyUse
	u.mu.Lock()
	defer u.mu.Unlock()
	u.directUntil[leaseholder] = now + directFor
}

// MayOvertake reports, after Do has failed, whether a copy of the call may still be on a path that the next request for
// the same keys would not take: with a proxy, without one, or on another connection.
func (r *Router) MayOvertake(c *Call) bool {
	bypassed := func(l *subRequest) bool {
		return !l.done && l.maybe && l.entry != nil && c.Flags&rpc.ByProxy != 0 && r.proxyFor(l.entry) != l.via
	}
	return c.leftProxy || c.wentAsBulk || slices.ContainsFunc(c.subRequests, bypassed)
}

// proxyFailed reports whether a request is in flight by way of a node that has stopped answering.
func (r *Router) proxyFailed(l *subRequest) bool {
	return l.id != 0 && l.via != 0 && !r.cfg.ProxyAnswers(l.via)
}

// proxy is a node's work for the other gateways of its region. It is safe for concurrent use.
type proxy struct {
	passed atomic.Int64 // replies

	mu         sync.Mutex
	fresh, old map[proxiedRequest]*proxyTally
	agedAt     time.Duration
	grants     map[base.NodeID]int // the latest credits from each node, which are the same for all gateways
}

type proxiedRequest struct {
	gateway base.NodeID
	id      uint64
}

type proxyTally struct {
	tally
	answered bool // the gateway has been sent its OK
}

// Proxied returns how many replies this node has passed on to other gateways.
func (r *Router) Proxied() int64 { return r.proxy.passed.Load() }

// passOn takes a reply that is for another gateway.
func (r *Router) passOn(from base.NodeID, reply *rpc.Reply) {
	gateway := reply.For
	reply.For = 0
	class := host.Unhurried
	var grant rpc.Reply
	if ofPrepare := reply.Status == rpc.Stored || reply.Time != 0; ofPrepare {
		var first bool
		grant, first = r.proxy.answer(r.cfg.Host.Now(), gateway, from, reply)
		if !first {
			return
		}
		class = host.Live
	}
	e := encoders.Get().(*encoder)
	defer e.free()
	coder := &e.coder
	if grant.Status == rpc.Grant {
		grant.AddTo(coder)
	}
	reply.AddTo(coder)
	r.cfg.Network.Send(gateway, class, host.ReplyPort, coder.Written())
	r.proxy.passed.Add(1)
}

// answer takes a Stored or an OK for a prepare, and reports whether the gateway is now to be answered. If so it leaves
// the answer in reply, and returns the leaseholder's grant, if that is known.
func (y *proxy) answer(now time.Duration, gateway, from base.NodeID, reply *rpc.Reply) (grant rpc.Reply, first bool) {
	y.mu.Lock()
	defer y.mu.Unlock()
	t := y.tallyOf(now, proxiedRequest{gateway, reply.ID})
	if t.answered {
		return grant, false
	}
	leaseholder := from
	if reply.Status == rpc.Stored {
		if !t.add(reply) {
			return grant, false
		}
		leaseholder = t.leader.replica.Node()
	}
	t.answered = true
	if credits, known := y.grants[leaseholder]; known {
		grant = rpc.Reply{Status: rpc.Grant, For: leaseholder, Credits: credits}
	}
	return grant, true
}

func (y *proxy) tallyOf(now time.Duration, request proxiedRequest) *proxyTally {
	if y.fresh == nil || now-y.agedAt > tallyLife || len(y.fresh) >= maxTallies {
		y.old = y.fresh
		y.fresh = make(map[proxiedRequest]*proxyTally, len(y.old))
		y.agedAt = now
	}
	t := y.fresh[request]
	if t == nil {
		t = y.old[request]
	}
	if t == nil {
		t = new(proxyTally)
		y.fresh[request] = t
	}
	return t
}

func (y *proxy) noteGrant(from base.NodeID, credits int) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.grants[from] = credits
}
