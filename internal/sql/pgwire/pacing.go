package pgwire

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"regionfast/internal/base/priority"
)

// When a region fails, a connection pool tries to open thousands of connections at once. A TLS login costs the client
// about as much CPU as the server. If all of them start together they share that CPU, all finish after the client's
// timeout, and all are started again. The pool's open connections time out meanwhile, and add to the demand.
//
// A client does no cryptography until its request for TLS is answered. So a node holds that answer back while the same
// address has enough logins under way. Those then finish quickly, and one that is given up while it waits has cost
// neither side anything. The limit is for each address, so a client that stalls its logins delays only its own.
//
// How many are enough depends on the client's CPU, on how many nodes it is dialling, and on this node's share for logins.
// So the limit follows the time from the answer to the start of the key exchange, as TCP Vegas follows a round trip.

const (
	// loginQueueing is how much longer than the address's quickest that time may be. A login has three such trips.
	loginQueueing = 40 * time.Millisecond
	// farthestClient bounds that quickest time, in case the address's first logins came in a storm.
	farthestClient = 150 * time.Millisecond
	// fewestLogins may always be under way. A client that dials 50 nodes then has some 0.1 s of CPU to spend on them.
	fewestLogins = 4
	// slowestLogin is how long a login counts as under way, so that stalled ones cannot shut an address out.
	slowestLogin = 250 * time.Millisecond
	// freshLogin is how long a login can wait for its turn and still finish within the second that clients allow.
	// Under TLS it has more trips left, each through the queues of a busy node.
	freshLogin, freshSecureLogin = 550 * time.Millisecond, 250 * time.Millisecond
	// A login whose turn comes between these two ages would be finished just as such a client gives it up. Pools dial in
	// bursts, so a fifth of all handshakes were wasted so. It is held until the client has shown that it waits longer.
	doubtfulFrom, doubtfulUntil = 600 * time.Millisecond, 1100 * time.Millisecond
)

// loginsAtOnce is the most logins that one address may have under way. 64 are enough for 700 a second from a client that
// is 30 ms away. A large node allows more, so that one load balancer can use all its turns.
func loginsAtOnce() int { return max(64, keyExchanges()) }

// loginPacer limits the logins that each client address has under way. It is safe for concurrent use.
type loginPacer struct {
	scheduler *priority.Scheduler // for the addresses' turns; it may be nil
	atOnce    int                 // unless zero, in place of loginsAtOnce

	mu        sync.Mutex
	addresses map[netip.Addr]*clientAddress // only those that have a connection
}

// clientAddress is the TLS connections from one address.
type clientAddress struct {
	pacer   *loginPacer
	address netip.Addr
	logins  turns

	// These are guarded by the pacer's mutex.
	connections int
	quickest    time.Duration // from an invitation to the key exchange
}

func (p *loginPacer) most() int { return cmp.Or(p.atOnce, loginsAtOnce()) }

// enter counts a new connection. The caller calls leave when it ends.
func (p *loginPacer) enter(client net.Addr) *clientAddress {
	var address netip.Addr
	if tcp, ok := client.(*net.TCPAddr); ok {
		address = tcp.AddrPort().Addr()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.addresses[address]
	if a == nil {
		a = &clientAddress{pacer: p, address: address, quickest: farthestClient}
		a.logins = turns{limit: p.most(), freshFor: freshSecureLogin, scheduler: p.scheduler}
		p.addresses[address] = a
	}
	a.connections++
	return a
}

// awaitTurn waits until a connection may begin its login. The caller calls end when that has succeeded or failed.
func (a *clientAddress) awaitTurn(ctx context.Context, socket net.Conn) (end func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	asked := time.Now().Add(-sinceLastData(socket)) // it may have waited to be accepted
	waited, err := a.logins.take(ctx)
	if age := time.Since(asked); err == nil && age > doubtfulFrom && age < doubtfulUntil {
		a.logins.end()
		time.Sleep(doubtfulUntil - age)
		if hungUp(socket) {
			return nil, errClientLeft
		}
		waited, err = a.logins.take(ctx)
	}
	if err != nil {
		return nil, err
	}
	if (waited || time.Since(asked) > doubtfulFrom) && hungUp(socket) {
		a.logins.end()
		return nil, errClientLeft
	}
	expiry := time.AfterFunc(slowestLogin, a.logins.end)
	return func() {
		if expiry.Stop() {
			a.logins.end()
		}
	}, nil
}

// invitation is the answer to a request for TLS.
type invitation struct {
	at       time.Time
	underWay int           // logins of the address at that time
	lead     time.Duration // from then until the key exchange began
}

// invite is called as that answer is sent.
func (a *clientAddress) invite() invitation {
	return invitation{at: time.Now(), underWay: a.logins.inUse()}
}

// noteLogin follows a login that has succeeded. Others do not count, so no stranger can slow those behind its proxy.
func (a *clientAddress) noteLogin(i invitation) {
	a.pacer.mu.Lock()
	a.quickest = min(a.quickest, i.lead)
	queueing := i.lead - a.quickest
	a.pacer.mu.Unlock()
	a.logins.resize(func(limit int) int {
		if queueing <= loginQueueing {
			return min(limit+1, a.pacer.most())
		}
		inTime := int(time.Duration(i.underWay) * loginQueueing / queueing)
		return max(min(limit, inTime), fewestLogins)
	})
}

// leave undoes enter.
func (a *clientAddress) leave() {
	a.pacer.mu.Lock()
	defer a.pacer.mu.Unlock()
	a.connections--
	if a.connections == 0 {
		delete(a.pacer.addresses, a.address)
	}
}
