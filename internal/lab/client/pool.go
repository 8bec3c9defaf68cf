package client

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// refillsAtOnce bounds the connections that a fixed pool opens while no request waits for them.
const refillsAtOnce = 16

// pool is the connections to one node. A request that finds none idle waits in line, and the pool opens one
// connection for each request that waits. The request at the head of the line takes the next connection, whether that
// is new or has been given back.
type pool struct {
	dial     func(context.Context) (*Conn, error)
	limit    int           // of connections that are idle, lent out or being opened
	maxDials int           // under way at once
	patience time.Duration // of a request in the line
	fixed    bool          // a broken connection is replaced before any request needs it
	counts   *poolCounts

	mu      sync.Mutex
	idle    []*Conn   // a stack, so that the same few stay hot; empty while any request waits
	line    list.List // of *waiter, oldest first
	size    int       // what limit bounds
	dialing int
	closed  bool
}

// poolCounts is shared by all pools of a fleet. See Stats.
type poolCounts struct{ dials, waits atomic.Int64 }

type waiter struct {
	since time.Time
	place *list.Element // nil once it has left the line
	loan  chan loan     // has room for its one value
}

type loan struct {
	conn *Conn
	err  error
}

// borrow returns a connection, which the caller must give back.
func (p *pool) borrow() (*Conn, error) {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle = p.idle[:last]
		p.mu.Unlock()
		return c, nil
	}
	w := &waiter{since: time.Now(), loan: make(chan loan, 1)}
	w.place = p.line.PushBack(w)
	p.dialUpTo(p.line.Len())
	if p.dialing < p.line.Len() {
		p.counts.waits.Add(1)
	}
	p.mu.Unlock()

	timer := time.AfterFunc(p.patience, func() { p.giveUp(w) })
	defer timer.Stop()
	l := <-w.loan
	return l.conn, l.err
}

func (p *pool) giveUp(w *waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case w.place == nil:
	case p.dialing > 0:
		p.answer(w, loan{err: context.DeadlineExceeded})
	default:
		p.answer(w, loan{err: errNoConnection})
	}
}

// answer takes a request out of the line. The caller holds p.mu.
func (p *pool) answer(w *waiter, l loan) {
	p.line.Remove(w.place)
	w.place = nil
	w.loan <- l
}

// oldest returns the request at the head of the line, or nil. The caller holds p.mu.
func (p *pool) oldest() *waiter {
	if p.line.Len() == 0 {
		return nil
	}
	return p.line.Front().Value.(*waiter)
}

// dialUpTo starts to open connections until so many are under way, or a limit is reached. The caller holds p.mu.
func (p *pool) dialUpTo(dials int) {
	for p.dialing < min(dials, p.maxDials) && p.size < p.limit {
		p.dialing++
		p.size++
		p.counts.dials.Add(1)
		go p.open()
	}
}

func (p *pool) open() {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), Silence)
	defer cancel()
	c, err := p.dial(ctx)

	p.mu.Lock()
	p.dialing--
	if err == nil {
		p.keepAndUnlock(c)
		return
	}
	defer p.mu.Unlock()
	p.size--
	// A request that came after this dial began has not yet met a whole second of silence.
	if w := p.oldest(); w != nil && !(silent(err) && w.since.After(began)) {
		p.answer(w, loan{err: err})
	}
	p.dialUpTo(p.line.Len())
}

// giveBack ends a loan.
func (p *pool) giveBack(c *Conn) {
	p.mu.Lock()
	p.keepAndUnlock(c)
}

// keepAndUnlock hands a connection to the oldest request, or else puts it among the idle ones, or closes it. Closing is
// a system call, and under TLS a write, so it is done without the lock, which every request to this node needs.
func (p *pool) keepAndUnlock(c *Conn) {
	w := p.oldest()
	usable := !c.broken && (w != nil || !p.closed)
	switch {
	case !usable:
		p.size--
	case w != nil:
		p.answer(w, loan{conn: c})
	default:
		p.idle = append(p.idle, c)
	}
	p.dialUpTo(p.line.Len())
	if p.fixed && usable && !p.closed { // only a connection that works shows that the node is worth dialling
		p.dialUpTo(refillsAtOnce)
	}
	p.mu.Unlock()
	if !usable {
		c.close()
	}
}

// grow opens one connection, unless the pool has so many already. It reports whether it did.
func (p *pool) grow(ctx context.Context, size int) (bool, error) {
	p.mu.Lock()
	if p.size >= min(size, p.limit) {
		p.mu.Unlock()
		return false, nil
	}
	p.size++
	p.mu.Unlock()

	c, err := p.dial(ctx)
	p.mu.Lock()
	if err != nil {
		p.size--
		p.mu.Unlock()
		return false, err
	}
	p.keepAndUnlock(c)
	return true, nil
}

// dropIdle closes the connections that are not in use.
func (p *pool) dropIdle() {
	p.mu.Lock()
	idle := p.idle
	p.idle = nil
	p.size -= len(idle)
	p.mu.Unlock()
	for _, c := range idle {
		c.close()
	}
}

// close closes every connection, those in use as soon as they come back.
func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.dropIdle()
}
