package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
)

// grantLife is how long a gateway believes a grant. A gateway that uses its credits gets a new grant with every reply.
const grantLife = 2 * time.Second

// unlimited is the limit of an account that gets no grants.
const unlimited = 1 << 30

// Limiter is a gateway's credits, and the transactions that wait for them. It is safe for concurrent use.
type Limiter struct {
	self base.NodeID
	host host.Host

	expectsRetries atomic.Bool // refusals is not empty
	loginsQueue    atomic.Bool // see SetLoginsQueue

	mu         sync.Mutex
	own        account    // for all of this gateway's calls, wherever they go
	ownPeak    int        // the most own credits in use since takeUse
	admitted   admissions // since takeUse
	nodes      map[base.NodeID]*account
	short      map[Scope]*account // of the ranges that have lately been short
	rows       rows               // for shipments
	quick      budget             // for quick refusals
	refusals   refusals
	departures departures
	misses     misses
	lapses     lapses
	delay      time.Duration // the lasting one in the node's queues
	stats      Stats

	roles        map[uint64]*role // all that have logged in here
	noRole       role             // of the tickets that name none
	busiest      *role            // which had the highest load when that last rose
	waitingRoles int
	places       Wait // that all waits take

	heard heardStrays

	// unread has each node's latest grant that came while mu was held. The clients' tasks never take unreadMu.
	unreadMu sync.Mutex
	unread   map[base.NodeID]grant
}

// grant is a node's word on how many calls the gateway may have under way there.
type grant struct {
	credits int
	at      time.Duration
}

// Stats are a limiter's numbers.
type Stats struct {
	AdmissionWaiting int64         `help:"Transactions that wait for credits now."`
	AdmissionWaits   int64         `counter:"" help:"Transactions that had to wait for credits."`
	AdmissionCredits int64         `help:"Credits that this node's own clients hold now, here and at leaseholders."`
	AdmissionWindow  int64         `help:"Calls that this node's own clients may have under way."`
	QueueDelay       time.Duration `help:"How long work waits in this node's queues, as the median over 0.4 s."`
}

// account is the gateway's credits in one scope.
type account struct {
	scope     Scope
	limit     int
	grantedAt time.Duration // zero if the limit does not expire
	inUse     int
	ceiling   ceiling
	waiting   queues

	shards     shardTimes    // of a node
	steering   steering      // of a range
	strainedAt time.Duration // when a range or a row last showed that it is short
}

func (a *account) hasRoom(now time.Duration) bool {
	if !a.ceiling.allows(a.inUse, now) {
		return false
	}
	if a.grantedAt != 0 && now-a.grantedAt > grantLife {
		return a.inUse < idleWindow
	}
	return a.inUse < a.limit
}

// NewLimiter returns the limiter of a node.
func NewLimiter(self base.NodeID, h host.Host) *Limiter {
	g := &Limiter{self: self, host: h, own: account{limit: idleWindow}, nodes: map[base.NodeID]*account{}}
	g.short = map[Scope]*account{}
	g.quick.setCores(1)
	g.refusals.period = rememberFor
	g.heard.firstTries.period = keepStraysFor
	g.roles = map[uint64]*role{}
	g.busiest = &g.noRole
	g.rows.executor.account = account{scope: RowScope(0), limit: unlimited}
	return g
}

// Stats returns the limiter's numbers.
func (g *Limiter) Stats() Stats {
	g.mu.Lock()
	defer g.mu.Unlock()
	stats := g.stats
	stats.QueueDelay = g.delay
	stats.AdmissionWindow = int64(g.own.limit)
	stats.AdmissionCredits = int64(g.own.inUse)
	for _, a := range g.nodes {
		stats.AdmissionCredits += int64(a.inUse)
	}
	return stats
}

// OwnCreditsInUse returns how many of this gateway's transactions are running, or have a call under way.
func (g *Limiter) OwnCreditsInUse() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.own.inUse
}

// Clients returns how many of this gateway's transactions have one of its credits, or wait for any.
func (g *Limiter) Clients() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.own.inUse + int(g.stats.AdmissionWaiting)
}

// Crowded reports whether more than a few transactions wait for credits.
func (g *Limiter) Crowded() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stats.AdmissionWaiting > fewWaiters
}

// TakeGrant takes a node's word on how many calls this gateway may have under way there.
//
// It never waits for the limiter. The caller reads a link, so all of that node's replication would wait too, and in an
// overload thousands of clients queue for the limiter: see journal/lock-convoys.md.
func (g *Limiter) TakeGrant(from base.NodeID, credits int) {
	if from == g.self {
		return
	}
	now := g.host.Now()
	if !g.mu.TryLock() {
		g.unreadMu.Lock()
		defer g.unreadMu.Unlock()
		if g.unread == nil {
			g.unread = map[base.NodeID]grant{}
		}
		g.unread[from] = grant{credits, now}
		return
	}
	defer g.mu.Unlock()
	g.applyGrant(from, grant{credits, now}, now)
}

func (g *Limiter) applyGrant(from base.NodeID, latest grant, now time.Duration) {
	a := g.account(from)
	if latest.at >= a.grantedAt {
		a.limit = latest.credits
		a.grantedAt = latest.at
		g.serve(a, now)
	}
}

// applyUnread applies the grants that found the limiter busy. The caller holds the limiter's mutex.
func (g *Limiter) applyUnread(now time.Duration) {
	g.unreadMu.Lock()
	unread := g.unread
	g.unread = nil
	g.unreadMu.Unlock()
	for from, latest := range unread { // the simulator runs one task at a time, and so never has any
		g.applyGrant(from, latest, now)
	}
}

func (g *Limiter) account(node base.NodeID) *account {
	a := g.nodes[node]
	if a == nil {
		a = &account{scope: NodeScope(node), limit: idleWindow}
		if node == g.self {
			// The own credits already limit these calls. They are counted so that the grant follows the heaviest sender.
			a.limit = unlimited
		}
		g.nodes[node] = a
	}
	return a
}

func (g *Limiter) setOwnLimit(limit int, delay time.Duration) {
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applyUnread(now)
	g.takeBackLapsed(now)
	g.closeLapsed(now)
	g.rows.closeLapsed(now)
	g.own.limit = limit
	g.delay = delay
	g.serve(&g.own, now)
}

// takeUse returns the most own credits that were in use since the last call, and what was admitted. It takes
// the node's cores.
func (g *Limiter) takeUse(cores float64) (peak int, admitted admissions) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.quick.setCores(cores)
	peak = g.ownPeak
	admitted = g.admitted
	g.ownPeak = g.own.inUse
	g.admitted = admissions{}
	return peak, admitted
}

// serve moves an account's oldest waiters on, while the account has room.
func (g *Limiter) serve(a *account, now time.Duration) {
	for len(a.waiting) > 0 && a.hasRoom(now) {
		t := a.waiting.next()
		a.waiting.remove(t)
		t.passed++
		if g.advance(t, now) {
			t.signal.Notify()
		}
	}
}

// advance takes a ticket past each account that has room. If one has none, the ticket joins that account's queue.
// Otherwise the ticket gets all its credits, and advance returns true.
//
// A ticket holds no credit while it waits, because a wait for one slow node would then block the transactions of
// healthy nodes. Nor does it go back to an account that it has passed, because it might never find room in two busy
// accounts at once. So it may overdraw an account, which the next waiters there make up for.
func (g *Limiter) advance(t *Ticket, now time.Duration) bool {
	for ; t.passed <= len(t.needs); t.passed++ {
		a := &g.own
		if t.passed > 0 {
			a = t.needs[t.passed-1].account
		}
		if !a.hasRoom(now) {
			t.waitsAt = a
			a.waiting.add(t)
			return false
		}
	}
	t.waitsAt = nil
	g.take(t, now)
	return true
}

// take gives a ticket its credits, whether or not the accounts have room.
func (g *Limiter) take(t *Ticket, now time.Duration) {
	if !t.admitted && len(t.needs) > 0 {
		g.admitted.count++
		g.admitted.waited += now - cmp.Or(t.firstTry, now)
	}
	if !t.holdsOwn {
		t.holdsOwn = true
		g.own.inUse++
		t.role.inUse++
		g.noteLoad(t.role)
		g.ownPeak = max(g.ownPeak, g.own.inUse)
	}
	for i := range t.needs {
		need := &t.needs[i]
		need.account.inUse++
		need.inUse = need.account.inUse
	}
	t.holdsNeeds = true
	g.setLapse(t, now)
}

// giveBack returns whatever credits a ticket holds.
func (g *Limiter) giveBack(t *Ticket, now time.Duration) {
	if t.holdsNeeds {
		t.holdsNeeds = false
		for _, need := range t.needs {
			need.account.inUse--
			assert.That(need.account.inUse >= 0, "more credits were returned than taken")
			g.serve(need.account, now)
		}
	}
	g.giveBackOwn(t, now)
}

func (g *Limiter) giveBackOwn(t *Ticket, now time.Duration) {
	if t.holdsOwn {
		g.lapses.remove(t)
		t.holdsOwn = false
		g.own.inUse--
		t.role.inUse--
		g.serve(&g.own, now)
	}
}

// queue is a heap of waiting tickets, with the oldest first.
type queue []*Ticket

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].firstTry < q[j].firstTry }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place = i
	q[j].place = j
}

func (q *queue) Push(x any) {
	t := x.(*Ticket)
	t.place = len(*q)
	*q = append(*q, t)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return t
}
