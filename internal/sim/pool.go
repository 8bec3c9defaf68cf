package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/cluster/health"
	"regionfast/internal/kv"
	kvrun "regionfast/internal/kv/run"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

// The clients of an overload behave as the benchmark's do (package lab/client), and these times are the same.
const (
	silence       = second   // after which a client hangs up, and tries another node
	probeInterval = 250 * ms // between tries at a node that is shunned
	maxPause      = 200 * ms // between tries of a request

	// hangUpNoticed is how long a node takes, at most, to notice that a client has gone (package pgwire).
	hangUpNoticed = 250 * ms
)

// How a try ends, if not with the node's answer.
var (
	errSilence        = errors.New("the node was silent for a second")
	errConnectionLost = errors.New("the connection was lost")
	errNoConnection   = errors.New("no connection became free")
)

// fleet is an application's servers in all regions. They are outside the world's processes, and cost nothing.
type fleet struct {
	c           *cluster
	pools       map[*node]*pool
	connections int // to one node, at most
	probe       func(world.Region) *order
	secure      bool // connections use TLS
	closed      bool // requests that have no answer yet are given up

	opened   int // connections, so far
	silences int // tries that timed out, so far
	sessions int // under way at the nodes
}

// pool is the connections to one node, and what the clients think of it.
type pool struct {
	node    *node
	process *world.Process // that the idle connections lead to
	logins  *logins        // of that process
	idle    int
	lent    int
	waiters []*waiter // for a connection, oldest first

	sentAway   bool // by that process
	shunned    bool
	answeredAt time.Duration
}

// Sessions implements health.Clients. The whole fleet is one client, as the benchmark's is on one machine.
func (p *pool) Sessions() map[health.ClientID]int {
	if p.sentAway || p.idle+p.lent == 0 {
		return nil
	}
	return map[health.ClientID]int{1: p.idle + p.lent}
}

// SendAway implements health.Clients.
func (p *pool) SendAway(clients []health.ClientID) { p.sentAway = len(clients) > 0 }

// meet begins the connections to the node's present process.
func (p *pool) meet() {
	p.process = p.node.process
	p.idle = 0
	p.logins = &logins{}
	p.sentAway = false
	if p.process.Alive() {
		p.node.Health().SetClients(p)
	}
}

// isRefused reports whether the node ends the clients' connections.
func (p *pool) isRefused() bool { return p.node.clientsShouldLeave() || p.sentAway }

func (n *node) clientsShouldLeave() bool {
	reception, _ := n.Reception()
	return reception == core.Leave
}

type waiter struct {
	proceed func()
	over    bool // it has proceeded or timed out
}

func (f *fleet) pool(n *node) *pool {
	p := f.pools[n]
	if p == nil {
		p = &pool{node: n}
		f.pools[n] = p
	}
	return p
}

// openAll gives the clients all the connections to a node that they may have, at no cost.
func (f *fleet) openAll(n *node) {
	p := f.pool(n)
	p.meet()
	p.idle = f.connections
}

// request sends an order for a client in a region, again and again until it has a final answer.
func (f *fleet) request(from world.Region, o *order, answered func(error)) {
	c := f.c
	tries := 0
	p := f.choose(from, func(*pool) bool { return false })
	var try func()
	try = func() {
		if f.closed {
			return
		}
		tries++
		f.try(p, world.RoundTrip(from, p.node.region), o, func(err error) {
			overloaded := errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrBacklogged) // both are 53000
			conflict := errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrDeadlock)
			switch {
			case isNodesFault(err):
				f.blame(p, err)
				// The nodes of a region that has just been cut off all look alive, so two failures are enough to leave.
				failed := p
				leave := tries%2 == 0
				p = f.choose(from, func(q *pool) bool { return q == failed || leave && q.node.region == failed.node.region })
			case !overloaded && !conflict:
				p.answeredAt = c.Now()
				answered(err)
				return
			}
			var pause time.Duration
			if overloaded {
				pause = maxPause/2 + c.upTo(maxPause)
			} else if tries > 1 && err != errSilence {
				pause = c.upTo(min(maxPause, time.Duration(tries)*10*ms))
			}
			c.After(pause, try)
		})
	}
	try()
}

// isNodesFault reports whether another node might do better.
func isNodesFault(err error) bool {
	faults := []error{errSilence, errConnectionLost, errNoConnection, kv.ErrAmbiguous, kv.ErrUnavailable}
	return slices.ContainsFunc(faults, func(fault error) bool { return errors.Is(err, fault) })
}

// choose picks one of the nearest nodes that are neither shunned nor to be avoided, or any node if there is none. Each
// is equally likely, so that they divide a shunned node's share.
func (f *fleet) choose(from world.Region, avoid func(*pool) bool) *pool {
	distance := func(p *pool) time.Duration { return world.RoundTrip(from, p.node.region) }
	var all, nearest []*pool
	for _, n := range f.c.nodes {
		p := f.pool(n)
		all = append(all, p)
		switch {
		case avoid(p) || p.shunned:
		case len(nearest) == 0 || distance(p) < distance(nearest[0]):
			nearest = append(nearest[:0], p)
		case distance(p) == distance(nearest[0]):
			nearest = append(nearest, p)
		}
	}
	if len(nearest) == 0 {
		nearest = all
	}
	return nearest[f.c.rand.IntN(len(nearest))]
}

// blame shuns a node that is gone, or that answers nobody, until a probe gets through.
func (f *fleet) blame(p *pool, err error) {
	answersSome := f.c.Now()-p.answeredAt < silence/2
	if p.shunned || err != errConnectionLost && answersSome {
		return
	}
	p.shunned = true
	var probe func()
	probe = func() {
		f.try(p, 0, f.probe(p.node.region), func(err error) {
			p.shunned = err != nil
			if p.shunned && !f.closed {
				f.c.After(probeInterval, probe)
			}
		})
	}
	probe()
}

// try runs an order once, on one of a node's connections, which are a round trip away.
func (f *fleet) try(p *pool, distance time.Duration, o *order, ended func(error)) {
	giveBack := func(err error) {
		if err != errSilence && err != errConnectionLost {
			p.idle++
		}
		f.passOn(p)
		ended(err)
	}
	serve := func(s *session) error { return s.runWhole(o) }
	proceed := func() {
		if p.process != p.node.process {
			p.meet()
		}
		if p.idle > 0 {
			p.idle--
			f.exchange(p.node, distance, serve, giveBack)
			return
		}
		f.opened++
		f.exchange(p.node, 0, f.accept(p), func(err error) {
			if err == nil {
				f.exchange(p.node, distance, serve, giveBack)
			} else {
				giveBack(err)
			}
		})
	}
	if p.lent < f.connections {
		p.lent++
		proceed()
		return
	}
	w := &waiter{proceed: proceed}
	p.waiters = append(p.waiters, w)
	f.c.After(silence, func() {
		if !w.over {
			w.over = true
			ended(errNoConnection)
		}
	})
}

// passOn gives a connection's place in the pool to whoever has waited longest.
func (f *fleet) passOn(p *pool) {
	for len(p.waiters) > 0 {
		w := p.waiters[0]
		p.waiters = p.waiters[1:]
		if !w.over {
			w.over = true
			w.proceed()
			return
		}
	}
	p.lent--
}

// accept is a node's side of a new connection.
func (f *fleet) accept(p *pool) func(*session) error {
	n := p.node
	logins := p.logins
	return func(s *session) error {
		if !n.Ready() || p.isRefused() {
			return errConnectionLost
		}
		kind := plainLogin
		if f.secure {
			kind = secureLogin
		}
		logins.serve(s, kind, n.scheduler)
		return nil
	}
}

// exchange has a node serve something, and calls ended once: with its answer, or when the client hangs up.
func (f *fleet) exchange(n *node, distance time.Duration, serve func(*session) error, ended func(error)) {
	c := f.c
	process := n.process
	over := false
	end := func(err error) {
		if !over {
			over = true
			ended(err)
		}
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	c.After(silence, func() {
		if over {
			cancel(nil)
			return
		}
		f.silences++
		c.After(c.upTo(hangUpNoticed), func() { cancel(kv.ErrClientGone) })
		end(errSilence)
	})
	c.After(distance/2, func() {
		err := errConnectionLost
		answer := func() { c.After(distance/2, func() { end(err) }) }
		if !process.Alive() || f.pool(n).isRefused() {
			answer()
			return
		}
		s := &session{c: c, ctx: ctx, process: process, db: n.DB(), cached: n.catalog}
		process.Go(func() {
			f.sessions++
			defer func() { // also when the node is killed
				f.sessions--
				answer()
			}()
			process.Compute(exchangeCost)
			err = serve(s)
		})
	})
}

// runWhole runs an order as package sql runs a one-shot transaction, with all its retries.
func (s *session) runWhole(o *order) (err error) {
	s.ticket = s.db.NewTicket(func() uint64 {
		o.fingerprint = cmp.Or(o.fingerprint, s.c.rand.Uint64())
		return o.fingerprint
	})
	defer func() { s.ticket.End(err) }()
	s.begin()
	if o.whole {
		if err := s.ticket.Enter(s.ctx); err != nil {
			return err
		}
	}
	policy := kvrun.Policy{Mode: kvrun.ModeOf(o.whole, o.whole)}
	var next kvrun.Decision
	for {
		s.process.Compute(statementCost) // BEGIN, the idempotency key and COMMIT
		failure := s.runIn(o, policy.Mode, next)
		if failure.Err == nil {
			return nil
		}
		next = s.decide(&policy, failure)
		if !next.Again {
			return failure.Err
		}
	}
}
