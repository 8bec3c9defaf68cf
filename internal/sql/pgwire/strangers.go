package pgwire

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/base/priority"
	"regionfast/internal/network/preauth"
	"regionfast/internal/sql/sqlerr"
)

// A client is a stranger until it has authenticated. Strangers must neither keep others out, nor take the CPU from
// those who are in. During a failover, thousands of honest ones arrive each second.
//
//	accept --> [arriving] --> [queued] for its address's turn (see pacing.go) --> [arriving] for the node's
//	       --> key exchange --> [proving] --> authenticated
//
// Each bracket is a waiting set, in which the newest connection pushes out the oldest (see package preauth). The key
// exchange is the costly step, so only a few run at once. Those who have had it wait in a waiting set of their own, so
// that a flood of arrivals cannot push them out and waste that work.

const (
	// maxStrangers is the size of two waiting sets. A login takes up to five round trips of 150 ms, so that is room for
	// over 2,500 logins a second from the furthest region. A stranger holds about 10 KiB if it is silent, and at most
	// 100.
	maxStrangers     = 2048
	handshakeTimeout = 10 * time.Second
	// maxQueued is the size of the set of those that the node itself keeps waiting, which hold little.
	maxQueued = 4 * maxStrangers
	// freshKeyExchange is how long a key exchange may wait before newer ones go ahead of it. It has already waited for
	// its address's turn.
	freshKeyExchange = 150 * time.Millisecond
	// These are the CPU that a login and its first statements take: see journal/connection-storms.md.
	secureLoginCost, plainLoginCost = 800 * time.Microsecond, 200 * time.Microsecond
	// crowdWarningInterval spaces the warnings that strangers are being pushed out.
	crowdWarningInterval = time.Minute
)

// keyExchanges is how many may hold a turn at once. Most of those only wait for a core (see takeTurn), so each round of
// the scheduler has eight for each core at most, which delays an established connection by about 4 ms. A full node's
// rounds take some 25 ms, so logins still get a sixth of it. With less, a pool that had to grow a little timed out.
func keyExchanges() int { return 8 * min(runtime.GOMAXPROCS(0), priority.Cores()) }

// nodeTurns returns a node's turns: of key exchanges, or without TLS of logins, of which five times as many run at once.
func nodeTurns(secure bool, scheduler *priority.Scheduler) *turns {
	if secure {
		return &turns{limit: keyExchanges(), freshFor: freshKeyExchange, scheduler: scheduler, cost: secureLoginCost}
	}
	return &turns{limit: 5 * keyExchanges(), freshFor: freshLogin, scheduler: scheduler, cost: plainLoginCost}
}

// stranger is a connection as a waiting set sees it.
type stranger struct{ *conn }

// RemoteAddr lets a crowd from one address push out only its own.
func (s stranger) RemoteAddr() net.Addr { return s.socket.RemoteAddr() }

// Close pushes the connection out.
func (s stranger) Close() error {
	s.cancel(nil)
	server := s.server
	now := time.Now().UnixNano()
	last := server.warnedOfCrowd.Load()
	if now-last >= int64(crowdWarningInterval) && server.warnedOfCrowd.CompareAndSwap(last, now) {
		server.log.Warn("too many SQL connections have not logged in, so the oldest are being closed",
			"client", s.socket.RemoteAddr().String())
	}
	if !s.inTLS.Load() {
		writeWithoutWaiting(s.socket, tooManyLogins)
	}
	return s.socket.Close()
}

// writeWithoutWaiting sends as much of a last message as the socket has room for.
func writeWithoutWaiting(socket net.Conn, message []byte) {
	withDescriptor, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := withDescriptor.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { _, _ = syscall.Write(int(fd), message) })
}

// tooManyLogins has a pool pause. One that gets no answer takes the node for dead, and drops its other connections too.
var tooManyLogins, _ = (&pgproto3.ErrorResponse{
	Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: string(sqlerr.TooManyConnections),
	Message: "too many connections are logging in",
}).Encode(nil)

// moveTo puts the connection in another waiting set.
func (c *conn) moveTo(set *preauth.Set) {
	c.leavePreauth()
	c.leavePreauth = set.Enter(stranger{c})
}

// handshaker is a connection's socket beneath TLS. It holds a turn from the client's hello until the answer is ready,
// and so never while it waits for the client.
type handshaker struct {
	net.Conn
	c       *conn
	hasTurn bool
}

var errClientLeft = errors.New("the client left before its turn")

// takingTurns returns settings that are like config, but wait for a turn once a client's hello has come.
func takingTurns(config *tls.Config) *tls.Config {
	waiting := config.Clone()
	waiting.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*handshaker).awaitTurn(); err != nil {
			return nil, err
		}
		if config.GetConfigForClient == nil {
			return config, nil
		}
		return config.GetConfigForClient(hello)
	}
	return waiting
}

// takeTurn waits for one of the node's turns, for at most handshakeTimeout. Unless it fails, the caller ends the turn.
func (c *conn) takeTurn() error {
	turns := c.server.turns
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	waited, err := turns.take(ctx)
	if err != nil {
		return err
	}
	if waited && hungUp(c.socket) { // it must not use up the share of those who are still there
		turns.end()
		return errClientLeft
	}
	turns.scheduler.Login(ctx, turns.cost)
	// Without this yield a login would end before the next began, so the turns would never run out, and a storm would
	// queue for the cores ahead of everything else. With it, each round of the scheduler has only a few.
	runtime.Gosched()
	if hungUp(c.socket) {
		turns.end()
		return errClientLeft
	}
	return nil
}

// awaitTurn waits until the key exchange may begin.
func (h *handshaker) awaitTurn() error {
	c := h.c
	if err := c.takeTurn(); err != nil {
		return err
	}
	h.hasTurn = true
	c.invitation.lead = time.Since(c.invitation.at)
	c.moveTo(&c.server.proving)
	return nil
}

func (h *handshaker) endTurn() {
	if h.hasTurn {
		h.hasTurn = false
		h.c.server.turns.end()
	}
}

func (h *handshaker) Read(p []byte) (int, error) {
	h.endTurn()
	objects := h.c.memory.objects // now, while the way to it is in the cache
	n, err := h.Conn.Read(p)
	objects.Fetch() // before TLS needs its keys
	return n, err
}

func (h *handshaker) Write(p []byte) (int, error) {
	h.endTurn()
	return h.Conn.Write(p)
}
