// Package pgwire serves PostgreSQL's wire protocol. It moves bytes and admits clients; what the
// messages mean is package session's business.
//
// A transaction that the engine sees whole commits in one round, so a connection does not answer
// messages as they come. It gathers them until the client asks for answers, and runs them as a batch:
//
//	Bind Execute Bind Execute ... Sync  ──read──▶  Session.Run(batch)  ──write──▶  all the answers
//
// The protocol allows this: a server owes nothing before a Sync, a Flush or a simple Query. Each
// connection has one goroutine, and reuses its buffers from batch to batch.
//
// Whatever a client sends, or fails to send, ends at most its own connection.
package pgwire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base/priority"
	"regionfast/internal/cluster/health"
	"regionfast/internal/network/preauth"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/session"
	"regionfast/internal/sql/sqlerr"
)

const (
	// MaxSessions is the most that any node takes. An idle connection usually holds some 50 KiB.
	MaxSessions = 20_000
	// reservedSessions more are for superusers, so that a role which has all the others can be dealt with.
	reservedSessions = 16
	// shutdownGrace is ample for a transaction of a few statements across regions.
	shutdownGrace = 2 * time.Second
	// farewellTimeout is how long a connection that is ending waits to send its last message.
	farewellTimeout = time.Second
)

// Config says whom a Server admits.
type Config struct {
	// TLS, if nil, admits everybody, unencrypted. Otherwise clients must use TLS and prove who they are.
	// Their certificates are verified against its ClientCAs.
	TLS *tls.Config
	Log *slog.Logger
	// MaxSessions, unless zero, replaces the constant. One too many is refused with 53300.
	MaxSessions int
	// Scheduler, if not nil, slows logins while transactions have a backlog.
	Scheduler *priority.Scheduler
}

// Server serves one engine's SQL. It is safe for concurrent use.
type Server struct {
	engine     *session.Engine
	tls        *tls.Config
	log        *slog.Logger
	draining   atomic.Bool
	dismissing atomic.Bool // see SetDismissing
	notEmpty   sync.Map    // by user, the last stored key that isEmptyPassword has passed

	// See strangers.go.
	arriving, proving preauth.Set
	queued            preauth.Set
	turns             *turns // see nodeTurns
	logins            loginPacer
	forwarding        chan struct{} // an item for each cancel request that was lately sent to another node
	warnedOfCrowd     atomic.Int64  // when, in Unix nanoseconds
	refusals          audit.Refusals
	unloggedRefusals  atomic.Int64 // since the last that was logged

	maxSessions int // the constant, but in tests
	mu          sync.Mutex
	listeners   []net.Listener
	conns       map[*conn]struct{}
	sessions    map[uint32]*conn // by process id
	sessionsOf  map[health.ClientID]int
	away        []health.ClientID // see SendAway
}

// NewServer returns a server, which does nothing until Serve.
func NewServer(engine *session.Engine, config Config) *Server {
	s := &Server{
		engine:      engine,
		maxSessions: cmp.Or(config.MaxSessions, MaxSessions),
		tls:         config.TLS.Clone(),
		log:         config.Log,
		arriving:    preauth.Set{Size: maxStrangers},
		queued:      preauth.Set{Size: min(maxQueued, max(cmp.Or(config.MaxSessions, MaxSessions), maxStrangers))},
		proving:     preauth.Set{Size: maxStrangers},
		turns:       nodeTurns(config.TLS != nil, config.Scheduler),
		logins:      loginPacer{scheduler: config.Scheduler, addresses: map[netip.Addr]*clientAddress{}},
		forwarding:  make(chan struct{}, maxForwarded),
		conns:       map[*conn]struct{}{},
		sessions:    map[uint32]*conn{},
		sessionsOf:  map[health.ClientID]int{},
	}
	if s.log == nil {
		s.log = slog.New(slog.DiscardHandler)
	}
	if s.tls != nil && s.tls.ClientCAs != nil && s.tls.ClientAuth == tls.NoClientCert {
		s.tls.ClientAuth = tls.VerifyClientCertIfGiven
	}
	if s.tls != nil {
		s.tls = takingTurns(s.tls)
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. It closes the listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mu.Lock()
	s.listeners = append(s.listeners, listener)
	s.mu.Unlock()
	done := make(chan struct{})
	defer close(done)
	go s.watchForHangUps(done)

	door := door{listener: listener, scheduler: s.turns.scheduler, loginCost: s.turns.cost}
	for !s.draining.Load() {
		socket, err := door.accept()
		if err == nil {
			c := newConn(s, socket)
			s.mu.Lock()
			s.conns[c] = struct{}{}
			s.mu.Unlock()
			go c.serve()
			continue
		}
		switch {
		case s.draining.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of file descriptors, most likely, which passes
			s.log.Warn("cannot accept an SQL connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// Shutdown ends every connection with FATAL 57P01: at once if it is between transactions, and otherwise
// when its transaction ends, or after a moment. It returns when all are gone, or when ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	s.draining.Store(true)
	s.mu.Lock()
	for _, listener := range s.listeners {
		listener.Close()
	}
	s.mu.Unlock()

	grace, cancel := context.WithTimeout(ctx, shutdownGrace)
	defer cancel()
	// Repeating the interruption spares connections a lock around every change of their state.
	for ; ; time.Sleep(10 * time.Millisecond) {
		last := ctx.Err() != nil
		conns := s.connections()
		for _, c := range conns {
			if grace.Err() != nil {
				c.interrupt()
			} else {
				c.wakeIfAtRest()
			}
		}
		if len(conns) == 0 || last {
			return
		}
	}
}

func (s *Server) connections() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	conns := make([]*conn, 0, len(s.conns))
	for c := range s.conns {
		conns = append(conns, c)
	}
	return conns
}

// register counts a connection's session, unless there are too many, or its client has been sent away.
func (s *Server) register(c *conn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	most := s.maxSessions
	if c.session.BeganAsSuperuser() {
		most += reservedSessions
	}
	if len(s.sessions) >= most {
		return sqlerr.New(sqlerr.TooManyConnections, "sorry, too many clients already")
	}
	if slices.Contains(s.away, c.client) {
		return errSentAway
	}
	s.sessions[c.session.ID()] = c
	if c.client != 0 {
		s.sessionsOf[c.client]++
	}
	return nil
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	if c.session == nil || s.sessions[c.session.ID()] != c {
		return
	}
	delete(s.sessions, c.session.ID())
	if s.sessionsOf[c.client] > 1 {
		s.sessionsOf[c.client]--
	} else {
		delete(s.sessionsOf, c.client)
	}
}
